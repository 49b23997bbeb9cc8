package router_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// replicationDelay is how long the leaseholder of a distantWriters takes for a request that it admits.
const replicationDelay = 150 * time.Millisecond

// distantWriters runs closed loops of puts or commits against one leaseholder.
type distantWriters struct {
	cluster  *fakecluster.Cluster
	write    func(ctx context.Context, key string) error
	keyIndex atomic.Int64
}

type writeCounts struct{ successCount, failureCount atomic.Int64 }

func runWithDistantWriters(t *testing.T, run func(*testing.T, *distantWriters)) {
	t.Helper()
	for name, write := range map[string]func(context.Context, *router.Client, string) error{
		"commit": commitKey,
		"put": func(ctx context.Context, db *router.Client, key string) error {
			return getError(db.Put(ctx, []byte(key), nil, router.WriteOptions{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, fakecluster.Config{SplitKeys: []string{"b"}}, func(t *testing.T, cluster *fakecluster.Cluster) {
				db := dialNode(t, cluster, 1)
				run(t, &distantWriters{cluster: cluster, write: func(ctx context.Context, key string) error { return write(ctx, db, key) }})
			})
		})
	}
}

// refuseRequests makes the leaseholder answer with the result of getRefusal, unless that is nil.
func (w *distantWriters) refuseRequests(getRefusal func(key []byte) *meta.Error) {
	w.cluster.GetNode(1).InterceptWrites(func(write *meta.Write, apply applyFunc) (hlc.Timestamp, *meta.Error) {
		if refusal := getRefusal(write.Key); refusal != nil {
			return 0, refusal
		}
		time.Sleep(replicationDelay)
		return apply()
	})
	w.cluster.GetNode(1).HandleSteps(func(request *meta.StepRequest) (meta.Vote, *meta.Error) {
		if refusal := getRefusal(request.Header.Key); refusal != nil {
			return meta.Vote{}, refusal
		}
		time.Sleep(replicationDelay)
		return newCommittedVote(), nil
	})
}

// startCallers spreads the starts over replicationDelay, so that the answers arrive one by one.
func (w *distantWriters) startCallers(t *testing.T, callerCount int, prefix string) *writeCounts {
	t.Helper()
	counts := &writeCounts{}
	for range callerCount {
		repeatCalls(t, 1, func(ctx context.Context) error {
			err := w.write(ctx, fmt.Sprint(prefix, w.keyIndex.Add(1)))
			if err == nil {
				counts.successCount.Add(1)
			} else {
				counts.failureCount.Add(1)
			}
			return err
		})
		time.Sleep(replicationDelay / time.Duration(callerCount))
	}
	return counts
}

func TestRefusedRangeDelaysNoWriteToAnotherRange(t *testing.T) {
	const callerCount, duration = 50, 4 * time.Second
	runWithDistantWriters(t, func(t *testing.T, writers *distantWriters) {
		var hasRecovered atomic.Bool
		writers.refuseRequests(func(key []byte) *meta.Error {
			if key[0] == 'a' && !hasRecovered.Load() {
				return meta.NewOverloadedError(meta.ReasonRange, "the followers of the range are too slow")
			}
			return nil
		})
		healthy, refused := writers.startCallers(t, callerCount, "c"), writers.startCallers(t, 8, "a")
		time.Sleep(duration)
		expectEqual(t, "failures in the healthy range", healthy.failureCount.Load(), 0)
		expectAtMost(t, "writes without any wait", int64(callerCount*(duration/replicationDelay)), healthy.successCount.Load())
		expectAtMost(t, "one failure in the refused range", 1, refused.failureCount.Load())
		hasRecovered.Store(true)
		testkit.WaitUntil(t, 3*time.Second, "the range takes writes again", func() bool { return refused.successCount.Load() >= 16 })
	})
}

func TestBriefRefusalOfAllWritesFailsNone(t *testing.T) {
	runWithDistantWriters(t, func(t *testing.T, writers *distantWriters) {
		var isRefusing atomic.Bool
		writers.refuseRequests(func([]byte) *meta.Error {
			if isRefusing.Load() {
				return meta.NewOverloadedError(meta.ReasonWrites, "the node is busy")
			}
			return nil
		})
		counts := writers.startCallers(t, 200, "c")
		isRefusing.Store(true)
		time.Sleep(2 * replicationDelay)
		isRefusing.Store(false)
		time.Sleep(3 * time.Second)
		expectEqual(t, "failures", counts.failureCount.Load(), 0)
	})
}
