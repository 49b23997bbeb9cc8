package record

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

const (
	maxOperationCount = 6000
	// repeatWindow leaves a margin to the minute for which a request_id is remembered.
	repeatWindow = 40 * time.Second
	// heldKeyIndex is written only under hold_writes. The next key is the most popular, and is never split from it.
	heldKeyIndex = 0
)

func chooseElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func chooseDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}

func (r *recorder) chooseNode(random *rand.Rand) history.NodeIndex {
	return history.NodeIndex(random.IntN(len(r.cluster.Nodes)))
}

// chooseKeyIndex draws popularity ranks with Zipf exponent 1, and scatters them over the ranges. It never returns heldKeyIndex.
func (r *recorder) chooseKeyIndex(random *rand.Rand) int {
	const stride = 149
	keyCount := len(r.keys)
	rank := int(math.Pow(float64(keyCount), random.Float64())) - 1
	return 1 + rank*stride%(keyCount-1)
}

// runLoad starts operations in an open loop, so that a failed node does not slow the others' load.
func (r *recorder) runLoad(ctx context.Context, random *rand.Rand) {
	const interval = 5 * time.Millisecond
	var group sync.WaitGroup
	defer group.Wait()
	semaphore := make(chan struct{}, maxOperationCount)
	for startedCount, start := 0, time.Now(); ctx.Err() == nil; time.Sleep(interval) {
		for ; float64(startedCount) < time.Since(start).Seconds()*float64(r.config.OperationsPerSecond); startedCount++ {
			operationRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
			select {
			case semaphore <- struct{}{}:
				group.Go(func() {
					r.runOperation(ctx, operationRandom)
					<-semaphore
				})
			default:
			}
		}
	}
}

// getWriteProbability divides the keys into busy, rarely written and idle ranges. A busy range always has a write
// outstanding when its leaseholder fails, which blocks its reads and so hides what the others would get wrong.
func getWriteProbability(keyIndex, keyCount int) float64 {
	switch {
	case keyIndex < keyCount/3:
		return 1
	case keyIndex < keyCount*5/6:
		return 0.15
	}
	return 0
}

// chooseKeys returns up to maxCount different keys, starting with the one at firstIndex.
func (r *recorder) chooseKeys(random *rand.Rand, firstIndex, maxCount int) []string {
	keys := []string{r.keys[firstIndex]}
	for range 1 + random.IntN(maxCount-1) {
		if key := r.keys[r.chooseKeyIndex(random)]; !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (r *recorder) runOperation(ctx context.Context, random *rand.Rand) {
	keyIndex := r.chooseKeyIndex(random)
	switch percentile := random.IntN(100); {
	case percentile < 1:
		r.runWideRead(ctx, random, keyIndex)
	case percentile < 50:
		r.getKeys(r.chooseTarget(random), r.chooseRead(random, r.keys[keyIndex]))
	case percentile < 62:
		r.getKeys(r.chooseTarget(random), r.chooseRead(random, r.chooseKeys(random, keyIndex, 6)...))
	case percentile < 68:
		start := max(0, keyIndex-random.IntN(20))
		r.scanKeys(ctx, random, start, start+1+random.IntN(50), 3+random.IntN(20))
	case random.Float64() >= getWriteProbability(keyIndex, len(r.keys)):
		r.getKeys(r.chooseTarget(random), history.Read{Keys: r.keys[keyIndex : keyIndex+1], Route: history.RouteNearest, Mode: history.ModeStrong})
	case percentile < 73:
		r.writeAfterRead(ctx, random, keyIndex)
	case percentile < 74:
		r.runSession(random, r.keys[keyIndex])
	case percentile < 75:
		r.runWriteBatch(ctx, random)
	default:
		r.runWrite(ctx, random, r.chooseWrite(random, r.keys[keyIndex]))
	}
}

// runWideRead reads about a hundred keys of many ranges, as a batch of point reads, one get or a scan.
func (r *recorder) runWideRead(ctx context.Context, random *rand.Rand, keyIndex int) {
	const maxKeyCount = 200
	switch random.IntN(3) {
	case 0:
		r.getAsyncBatch(r.chooseNode(random), r.chooseRead(random, r.chooseKeys(random, keyIndex, maxKeyCount)...))
	case 1:
		r.getKeys(r.chooseTarget(random), r.chooseRead(random, r.chooseKeys(random, keyIndex, maxKeyCount)...))
	default:
		start := random.IntN(keyIndex)
		r.scanKeys(ctx, random, start, start+1+random.IntN(2*maxKeyCount), maxKeyCount/2+random.IntN(maxKeyCount))
	}
}

// chooseTimestamp draws an offset from now in [low, high). A future timestamp advances a leaseholder's clock, which
// could hide a missing floor, so every other period has none.
func (r *recorder) chooseTimestamp(random *rand.Rand, low, high time.Duration) history.Timestamp {
	const period = 23 * time.Second
	offset := chooseDuration(random, low, high)
	if time.Since(r.startTime)/period%2 == 1 {
		offset = min(offset, 0)
	}
	return history.Timestamp(r.getNow().Add(offset))
}

func (r *recorder) chooseRead(random *rand.Rand, keys ...string) history.Read {
	read := history.Read{Keys: keys, Route: history.RouteNearest}
	if random.IntN(5) < 2 {
		read.Route = chooseElement(random, history.RouteNearestOnly, history.RouteLeaseholder, history.RouteLocal)
	}
	switch random.IntN(10) {
	case 0, 1, 2:
		read.Mode, read.Staleness = history.ModeStaleness, 3*time.Second
	case 3, 4:
		read.Mode = history.ModeStrong
	case 5, 6: // The newest closed timestamp, where a wrong promise shows first.
		read.Mode, read.Staleness = history.ModeMaxStaleness, chooseElement(random, time.Second, 15*time.Second, 15*time.Second)
	case 7:
		read.Mode, read.Bound = history.ModeTimestamp, r.chooseTimestamp(random, -time.Second, 300*time.Millisecond)
	case 8:
		read.Mode, read.Bound = history.ModeTimestamp, r.chooseTimestamp(random, -3*retention, 0)
	default:
		read.Mode, read.Bound = history.ModeMinTimestamp, r.chooseTimestamp(random, -2*time.Second, 0)
	}
	return read
}

// scanKeys reads the keys at the indexes [start, end) in pages of limit items. Each page goes to a random target.
func (r *recorder) scanKeys(ctx context.Context, random *rand.Rand, start, end, limit int) {
	if end = min(end, len(r.keys)-1); start == end {
		return
	}
	read := r.chooseRead(random)
	read.Limit = limit
	request := scanRequest{first: read, start: r.keys[start], end: r.keys[end]}
	for remainingKeys := r.keys[start:end]; ctx.Err() == nil; sleepFor(ctx, chooseDuration(random, 0, time.Second)) {
		to, startedAt := r.chooseTarget(random), r.getNow()
		result := r.endpoints[to].scanPage(request)
		coveredCount := len(remainingKeys)
		if result.cursor != "" {
			coveredCount = 0
			if len(result.items) > 0 {
				coveredCount = slices.Index(remainingKeys, result.items[len(result.items)-1].Key) + 1
			}
		}
		read.Keys, remainingKeys = remainingKeys[:coveredCount], remainingKeys[coveredCount:]
		r.recordRead(read, result, to, startedAt)
		if result.cursor == "" {
			return
		}
		if read.Mode != history.ModeCursor {
			read.Mode, read.Bound = history.ModeCursor, result.Timestamp
		}
		request.cursor = result.cursor
	}
}

func (r *recorder) createPut(key string) history.Write {
	return history.Write{Key: key, Value: fmt.Sprintf("value-%d", r.writeCount.Add(1))}
}

// writeAfterRead reads one key ahead of the leaseholder's clock and then writes the next, which P3 must move above the read.
func (r *recorder) writeAfterRead(ctx context.Context, random *rand.Rand, keyIndex int) {
	r.getKeys(r.chooseTarget(random), history.Read{
		Keys: r.keys[keyIndex-1 : keyIndex], Route: history.RouteLeaseholder,
		Mode: history.ModeTimestamp, Bound: r.chooseTimestamp(random, 0, 400*time.Millisecond),
	})
	r.runWrite(ctx, random, r.createPut(r.keys[keyIndex]))
}

func (r *recorder) chooseWrite(random *rand.Rand, key string) history.Write {
	write := r.createPut(key)
	if random.IntN(6) == 0 {
		write.Value = ""
	}
	switch random.IntN(8) {
	case 0, 1:
		current := r.getKeys(r.chooseTarget(random), history.Read{Keys: []string{key}, Route: history.RouteNearest, Mode: history.ModeStrong})
		write.IfTimestamp = new(history.Timestamp)
		if len(current.Items) > 0 {
			*write.IfTimestamp = current.Items[0].Timestamp
		}
	case 2:
		write.MinTimestamp = r.chooseTimestamp(random, -100*time.Millisecond, 700*time.Millisecond)
	case 3:
		write.MaxTimestamp = r.chooseTimestamp(random, -100*time.Millisecond, 500*time.Millisecond)
	}
	return write
}

// chooseRequestID gives every delete an ID, so that a repeat can settle its outcome, and half of the puts.
func chooseRequestID(random *rand.Rand, write *history.Write) string {
	if write.IsDelete() || random.IntN(2) == 0 {
		return strconv.FormatUint(random.Uint64(), 36)
	}
	return ""
}

// runWrite sends write, sometimes to two targets at once, and follows it up.
func (r *recorder) runWrite(ctx context.Context, random *rand.Rand, write history.Write) {
	request := attempt{&write, chooseRequestID(random, &write)}
	write.Calls = make([]history.Call, 1)
	if request.requestID != "" && random.IntN(4) == 0 {
		write.Calls = make([]history.Call, 2)
	}
	var group sync.WaitGroup
	for i := range write.Calls {
		to := r.chooseTarget(random)
		group.Go(func() { write.Calls[i] = r.sendAttempts(to, request)[0] })
	}
	group.Wait()
	slices.SortFunc(write.Calls, func(a, b history.Call) int { return cmp.Compare(a.Start, b.Start) })
	r.followUpWrite(ctx, random, request)
}

// runWriteBatch sends one batch of writes to busy keys, and follows each up. A key may occur twice.
func (r *recorder) runWriteBatch(ctx context.Context, random *rand.Rand) {
	attempts := make([]attempt, 2+random.IntN(6))
	for i := range attempts {
		write := r.chooseWrite(random, r.keys[heldKeyIndex+1+random.IntN(len(r.keys)/3-1)])
		attempts[i] = attempt{&write, chooseRequestID(random, &write)}
	}
	to := target{r.chooseNode(random), chooseElement(random, history.InterfaceGRPC, history.InterfaceGo)}
	var group sync.WaitGroup
	for i, call := range r.sendAttempts(to, attempts...) {
		attempts[i].Calls = []history.Call{call}
		writeRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		group.Go(func() { r.followUpWrite(ctx, writeRandom, attempts[i]) })
	}
	group.Wait()
}

func isSettled(call history.Call) bool {
	return call.Code == history.CodeOK || call.Code == history.CodeConditionFailed
}

// followUpWrite reads a write back after its first calls, may repeat it under its request_id, and records it.
func (r *recorder) followUpWrite(ctx context.Context, random *rand.Rand, request attempt) {
	write := request.Write
	defer func() { r.addWrite(*write) }()
	call, deadline := write.Calls[0], write.Calls[0].Start.Add(repeatWindow)
	if other := write.Calls[len(write.Calls)-1]; !isSettled(call) && (isSettled(other) || other.IsAmbiguous()) {
		call = other
	}
	if call.Code == history.CodeOK {
		r.readBack(random, write, call.Timestamp)
	}
	if request.requestID == "" {
		return
	}
	if call.IsAmbiguous() {
		for !isSettled(call) && call.Code != history.CodeTimestampRefused && r.getNow() < deadline {
			sleepFor(ctx, chooseDuration(random, 0, time.Second))
			call = r.sendWrite(r.chooseTarget(random), write, request.requestID)
		}
	}
	if (isSettled(call) || call.Code == history.CodeTimestampRefused) && random.IntN(3) == 0 {
		sleepFor(ctx, chooseDuration(random, 0, repeatWindow/2))
		if isSettled(call) && random.IntN(3) == 0 { // The first result stands, whatever the repeat asks for.
			altered := *write
			altered.Value = chooseElement(random, "", "altered-"+write.Value)
			request.Write = &altered
		}
		if r.getNow() < deadline {
			write.Calls = append(write.Calls, r.sendAttempts(r.chooseTarget(random), request)[0])
		}
	}
}

// readBack follows some acknowledgements with a read at or above committedAt, or with one on every node's own replica.
func (r *recorder) readBack(random *rand.Rand, write *history.Write, committedAt history.Timestamp) {
	read := history.Read{Keys: []string{write.Key}, Route: history.RouteNearest, Bound: committedAt}
	switch choice := random.IntN(8); {
	case choice < 3:
		read.Mode = chooseElement(random, history.ModeMinTimestamp, history.ModeTimestamp, history.ModeStrong)
		r.getKeys(r.chooseTarget(random), read)
	case choice == 3 && r.isProbing.Load():
		read.Mode, read.Route = history.ModeTimestamp, history.RouteLocal
		codes := make([]history.Code, len(r.cluster.Nodes))
		var group sync.WaitGroup
		for _, index := range r.listAllNodes() {
			group.Go(func() { codes[index] = r.getKeys(selectHTTP(index), read).Code })
		}
		group.Wait()
		if r.isProbing.Load() {
			write.LocalReadCodes = codes
		}
	}
}

func (r *recorder) sendAdminCall(gateway history.NodeIndex, path string, body jsonObject) {
	call, _ := r.sendRequest(gateway, path, body)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Administration = append(r.history.Administration, history.AdminCall{Call: call, Request: fmt.Sprint(path, " ", body)})
}

// runAdministration transfers leases and splits ranges. Faults make many of its requests fail, which is no violation.
func (r *recorder) runAdministration(ctx context.Context, random *rand.Rand) {
	for ; ctx.Err() == nil; sleepFor(ctx, chooseDuration(random, 0, 400*time.Millisecond)) {
		gateway := r.chooseNode(random)
		r.administrationMutex.Lock()
		if random.IntN(5) == 0 {
			key := r.keys[heldKeyIndex+2+random.IntN(len(r.keys)-2)]
			r.addBoundary(key, r.getNow())
			r.sendAdminCall(gateway, "/v1/admin/split", jsonObject{"key": key})
		} else {
			key := r.keys[r.chooseKeyIndex(random)]
			if _, reply := r.sendRequest(gateway, "/v1/ranges?key="+key, nil); len(reply.Ranges) > 0 {
				nodeID := chooseElement(random, reply.Ranges[0].Replicas...)
				r.sendAdminCall(gateway, "/v1/admin/transfer-lease", jsonObject{"key": key, "node_id": nodeID})
			}
		}
		r.administrationMutex.Unlock()
	}
}
