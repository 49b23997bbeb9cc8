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
	read.Mode, read.Staleness, read.TrustsLease, read.Bound = history.ModeTimestamp, 0, false, timestamp
	return read
}

// runRetentionReads reads the oldest timestamps that must be readable, which the rest of the load rarely does.
// Each comes from a strong read, so its age is elapsed time.
func (r *recorder) runRetentionReads(ctx context.Context, random *rand.Rand) {
	startPeriodically(ctx, random, 20*time.Millisecond, func(random *rand.Rand) {
		strong := r.getKeys(r.chooseTarget(random), history.Read{Keys: []string{r.keys[r.chooseKeyIndex(random)]}, Route: history.RouteNearest, Mode: history.ModeStrong})
		if strong.Code != history.CodeOK {
			return
		}
		age := r.config.Retention - chooseDuration(random, 0, time.Second)
		sleepFor(ctx, time.Duration(strong.Start.Add(age)-r.getNow()))
		read := r.chooseReadAt(random, strong.Timestamp)
		read.BoundRequestedAt = strong.Start
		r.getKeys(r.chooseTarget(random), read)
	})
}

// runHolds holds one timestamp after another, and reads it while it is older than the retention period.
// Some last longer than the minute after which a hold must have been renewed.
func (r *recorder) runHolds(ctx context.Context, random *rand.Rand) {
	for ; ctx.Err() == nil; sleepFor(ctx, time.Second) {
		timestamp := r.getTimestamp(-followerStaleness)
		hold, err := r.goClients[r.chooseNode(random)].db.HoldHistory(context.Background(), client.Timestamp(timestamp))
		if err != nil {
			continue // The system group may be down.
		}
		sleepFor(ctx, r.config.Retention-followerStaleness)
		readContext, cancel := context.WithTimeout(ctx, chooseElement(random, 20*time.Second, 2*time.Minute))
		startPeriodically(readContext, random, 50*time.Millisecond, func(random *rand.Rand) {
			read := r.chooseReadAt(random, timestamp)
			read.IsHeld = true
			r.getKeys(r.chooseTarget(random), read)
		})
		cancel()
		_ = hold.Release(context.Background()) // After a failure, the hold expires.
	}
}
