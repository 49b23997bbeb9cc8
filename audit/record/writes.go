package record

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

const (
	maxRetryDelay  = 8 * time.Second
	maxRepeatDelay = 3 * time.Minute // From a write's result to its repeat. It spans several faults.
)

func (r *recorder) createPut(key string) history.Write {
	number := r.writeCount.Add(1)
	write := history.Write{Key: key, Value: fmt.Sprintf("value-%d", number)}
	if number%largeValueInterval == 0 {
		write.Value += largeValueSuffix
	}
	return write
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
// An ID is opaque, or a UUIDv7 from a caller whose clock may be wrong.
func chooseRequestID(random *rand.Rand, write *history.Write) string {
	switch {
	case !write.IsDelete() && random.IntN(2) == 0:
		return ""
	case random.IntN(2) == 0:
		return strconv.FormatUint(random.Uint64(), 36)
	}
	milliseconds := time.Now().Add(chooseElement(random, 0, 0, -time.Hour, time.Hour)).UnixMilli()
	return fmt.Sprintf("%08x-%04x-7%03x-8%03x-%012x", milliseconds>>16, milliseconds&0xffff, random.IntN(1<<12), random.IntN(1<<12), random.Int64N(1<<48))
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
	to := target{gateway: r.chooseNode(random), api: chooseElement(random, history.InterfaceGRPC, history.InterfaceGo)}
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
	call := write.Calls[0]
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
		for delay := time.Second; !isSettled(call) && call.Code != history.CodeTimestampRefused && ctx.Err() == nil; delay = min(2*delay, maxRetryDelay) {
			sleepFor(ctx, chooseDuration(random, 0, delay))
			call = r.sendWrite(r.chooseTarget(random), write, request.requestID)
		}
	}
	if (isSettled(call) || call.Code == history.CodeTimestampRefused) && random.IntN(3) == 0 {
		sleepFor(ctx, chooseDuration(random, 0, chooseElement(random, time.Second, 20*time.Second, maxRepeatDelay)))
		if isSettled(call) && random.IntN(3) == 0 { // The first result stands, whatever the repeat asks for.
			altered := *write
			altered.Value = chooseElement(random, "", "altered-"+write.Value)
			request.Write = &altered
		}
		write.Calls = append(write.Calls, r.sendAttempts(r.chooseTarget(random), request)[0])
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
