package record

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
	"github.com/tidemark-db/tidemark/client"
)

// startPeriodically starts operation every interval until ctx ends, and waits for all of them.
func startPeriodically(ctx context.Context, random *rand.Rand, interval time.Duration, operation func(*rand.Rand)) {
	var group sync.WaitGroup
	defer group.Wait()
	for ; ctx.Err() == nil; sleepFor(ctx, interval) {
		operationRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		group.Go(func() { operation(operationRandom) })
	}
}

func (r *recorder) chooseReadAt(random *rand.Rand, timestamp history.Timestamp) history.Read {
	read := r.chooseRead(random, r.keys[r.chooseKeyIndex(random)])
	read.Mode, read.Staleness, read.Bound = history.ModeTimestamp, 0, timestamp
	return read
}

// runRetentionReads reads the oldest timestamps that must be readable, which the rest of the load rarely does.
func (r *recorder) runRetentionReads(ctx context.Context, random *rand.Rand) {
	startPeriodically(ctx, random, 20*time.Millisecond, func(random *rand.Rand) {
		age := retention - chooseDuration(random, 550*time.Millisecond, time.Second)
		r.getKeys(r.chooseTarget(random), r.chooseReadAt(random, history.Timestamp(r.getNow().Add(-age))))
	})
}

// runHolds holds one timestamp after another, and reads it while it is older than the retention period.
// Each hold ends within the minute that it lasts without a renewal.
func (r *recorder) runHolds(ctx context.Context, random *rand.Rand) {
	const readDuration = 20 * time.Second
	for ; ctx.Err() == nil; sleepFor(ctx, time.Second) {
		timestamp := history.Timestamp(r.getNow().Add(-followerStaleness))
		hold, err := r.goClients[r.chooseNode(random)].db.HoldHistory(context.Background(), client.Timestamp(timestamp))
		if err != nil {
			continue // The system group may be down.
		}
		sleepFor(ctx, retention-followerStaleness)
		readContext, cancel := context.WithTimeout(ctx, readDuration)
		startPeriodically(readContext, random, 50*time.Millisecond, func(random *rand.Rand) {
			read := r.chooseReadAt(random, timestamp)
			read.IsHeld = true
			r.getKeys(r.chooseTarget(random), read)
		})
		cancel()
		_ = hold.Release(context.Background()) // After a failure, the hold expires.
	}
}
