package record

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

const (
	maxConcurrentOperationCount = 6000
	// heldKeyIndex is written only under hold_writes. The next key is the most popular, and is never split from it.
	heldKeyIndex = 0
)

func chooseElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func chooseDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}

// chooseNode returns any node but idleGateway.
func (r *recorder) chooseNode(random *rand.Rand) history.NodeIndex {
	for {
		if index := random.IntN(len(r.cluster.Nodes)); r.cluster.Nodes[index] != r.idleGateway.Load() {
			return history.NodeIndex(index)
		}
	}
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
	semaphore := make(chan struct{}, maxConcurrentOperationCount)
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

// chooseTimestamp draws an offset from now in [low, high). A future timestamp advances a leaseholder's clock, which
// could hide a missing floor, so every other period has none.
func (r *recorder) chooseTimestamp(random *rand.Rand, low, high time.Duration) history.Timestamp {
	const period = 23 * time.Second
	offset := chooseDuration(random, low, high)
	if time.Since(r.startTime)/period%2 == 1 {
		offset = min(offset, 0)
	}
	return r.getTimestamp(offset)
}

// getTimestamp returns the cluster time plus offset, or minTimestamp if that is higher.
func (r *recorder) getTimestamp(offset time.Duration) history.Timestamp {
	return max(history.Timestamp(r.goClients[0].db.ReadClock())+history.Timestamp(offset), r.minTimestamp)
}
