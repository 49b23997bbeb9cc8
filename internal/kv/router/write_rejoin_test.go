package router_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestWriteToAPausedLeaseholderIsRepeatedOnlyAfterAnError(t *testing.T) {
	const writeCount, pauseDuration = 20, 1200 * time.Millisecond
	for name, test := range map[string]struct {
		writeDuration time.Duration
		isFirstFailed bool
	}{
		"the reply precedes the retry": {},
		"the retry precedes the reply": {writeDuration: time.Second},
		"an error precedes the retry":  {isFirstFailed: true},
		"the retry precedes an error":  {writeDuration: time.Second, isFirstFailed: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithBothConnectors(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster, connect func() *router.Client) {
				db, leaseholder := connect(), cluster.GetNode(1)
				putKey(t, db, "a", "1")
				var attemptCount atomic.Int64
				leaseholder.InterceptWrites(func(write *meta.Write, apply func() (hlc.Timestamp, *meta.Error)) (hlc.Timestamp, *meta.Error) {
					attemptCount.Add(1)
					if time.Sleep(test.writeDuration); test.isFirstFailed && !write.IsRetry {
						return 0, meta.NewError(meta.CodeUnavailable, "the write has not been proposed")
					}
					return apply()
				})
				leaseholder.SetPaused(true)
				time.AfterFunc(pauseDuration, func() { leaseholder.SetPaused(false) })
				writes := make([]router.Write, writeCount)
				for index := range writes {
					writes[index] = router.Write{Key: []byte(formatKey(index)), Value: []byte("2")}
				}
				results, err := db.WriteBatch(newContext(t), writes)
				testkit.RequireNoError(t, err)
				for index, result := range results {
					testkit.RequireNoError(t, result.Err)
					expectEqual(t, "version", getKey(t, db, formatKey(index), strong).Timestamp, result.Timestamp)
					expectEqual(t, "node", result.NodeID, 1)
				}
				expectedCount := int64(writeCount)
				if test.isFirstFailed {
					expectedCount *= 2
				}
				expectEqual(t, "attempts", attemptCount.Load(), expectedCount)
			})
		})
	}
}
