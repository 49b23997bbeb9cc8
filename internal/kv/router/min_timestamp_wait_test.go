package router_test

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

type boundedWrite func(ctx context.Context, db *router.Client, minTimestamp router.Timestamp) error

func listBoundedWrites() map[string]boundedWrite {
	return map[string]boundedWrite{
		"put": func(ctx context.Context, db *router.Client, minTimestamp router.Timestamp) error {
			return getError(db.Put(ctx, []byte("a"), nil, router.WriteOptions{MinTimestamp: minTimestamp}))
		},
		"deletion of an interval": func(ctx context.Context, db *router.Client, minTimestamp router.Timestamp) error {
			return getError(db.DeleteRange(ctx, router.DeleteRangeRequest{Prefix: []byte("a"), MinTimestamp: minTimestamp}))
		},
	}
}

func TestWriteWaitsForAMinTimestampAnywhereWithinItsTimeout(t *testing.T) {
	for name, write := range listBoundedWrites() {
		t.Run(name, func(t *testing.T) {
			runWithBothConnectors(t, fakecluster.Config{}, func(t *testing.T, _ *fakecluster.Cluster, connect func() *router.Client) {
				db := connect()
				minTimestamp := db.ReadClock().Add(62 * time.Second)
				testkit.RequireNoError(t, write(router.WithTimeout(t.Context(), 2*time.Minute), db, minTimestamp))
				expectEqual(t, "the write has waited for min_timestamp", db.ReadClock() >= minTimestamp, true)
			})
		})
	}
}

// A gateway's clock has counted 9 s of a downtime that the cluster time has not.
func TestExpirationFromADowntimeIsARetryableMinTimestamp(t *testing.T) {
	const timeout = 5 * time.Second
	for name, write := range listBoundedWrites() {
		t.Run(name, func(t *testing.T) {
			runWithBothConnectors(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster, connect func() *router.Client) {
				stepStart := hlc.FromTime(time.Now())
				setClockAccuracies(cluster, hlc.Reading{StepID: 2, MinStalenessTimestamp: stepStart})
				db, ctx := connect(), router.WithTimeout(t.Context(), timeout)
				testkit.RequireNoError(t, write(ctx, db, 0))
				expiration := stepStart.Add(9*time.Second + timeout)
				expectError(t, write(ctx, db, expiration), router.ErrUnavailable)
				expectError(t, write(ctx, db, expiration), router.ErrUnavailable)
				testkit.RequireNoError(t, write(ctx, db, expiration))

				// A later one goes to the leaseholder at once. The fake store has no clock bound.
				startedAt := time.Now()
				testkit.RequireNoError(t, write(ctx, db, stepStart.Add(time.Minute)))
				expectEqual(t, "the write has not waited", time.Since(startedAt) < time.Second, true)
			})
		})
	}
}
