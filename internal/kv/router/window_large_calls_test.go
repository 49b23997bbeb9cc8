package router_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestExcessLargeGetsAreRefusedBeforeAnyPartIsSent(t *testing.T) {
	const getCount, expectedCount, timeout = 20, 13, 8 * time.Second
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db, keys := disableHedging(dialWithTimeout(t, cluster, timeout, 3)), convertToBytes(formatKeys(1, meta.MaxRequestKeys+1)...)
		getKey(t, db, "a", stale)
		var readCount, refusedCount atomic.Int64
		released := make(chan struct{})
		cluster.GetNode(3).InterceptReads(func() *meta.Error {
			readCount.Add(1)
			<-released
			return nil
		})
		var callers sync.WaitGroup
		for range getCount {
			callers.Go(func() {
				if _, err := db.GetMany(t.Context(), keys, stale); errors.Is(err, router.ErrOverloaded) {
					refusedCount.Add(1)
				} else if err != nil {
					t.Errorf("a get fails with %v, expected success or overloaded", err)
				}
			})
		}
		time.Sleep(timeout/8 + time.Millisecond)
		expectEqual(t, "refused gets", refusedCount.Load(), getCount-expectedCount)
		close(released)
		callers.Wait()
		expectEqual(t, "reads of the node", readCount.Load(), expectedCount)
		testkit.RequireNoError(t, getError(db.GetMany(t.Context(), keys, stale)))
	})
}

// The node finishes one part at a time, and a recovery aborts each that has waited for meta.RecoveryDelay.
func TestCommitsThatRecoveriesAbortLowerTheWindow(t *testing.T) {
	const callerCount, partDuration = 16, 50 * time.Millisecond
	runInVirtualTime(t, fakecluster.Config{SplitKeys: []string{"m"}}, func(t *testing.T, cluster *fakecluster.Cluster) {
		var activeCount, abortedCount atomic.Int64
		cluster.GetNode(1).HandleSteps(func(request *meta.StepRequest) (meta.Vote, *meta.Error) {
			if request.Kind == meta.StepPrepare {
				duration := time.Duration(activeCount.Add(1)) * partDuration
				defer activeCount.Add(-1)
				if time.Sleep(duration); duration > meta.RecoveryDelay {
					abortedCount.Add(1)
					return meta.Vote{Kind: meta.VoteAborted}, nil
				}
			}
			return meta.Vote{Kind: meta.VotePrepared, Timestamp: hlc.FromTime(time.Now()), ValidUntil: hlc.MaxTimestamp}, nil
		})
		db := dialWithTimeout(t, cluster, time.Minute, 1)
		var callers sync.WaitGroup
		var committedCount atomic.Int64
		for caller := range callerCount {
			callers.Go(func() {
				writes := []router.CommitWrite{{Key: fmt.Append(nil, "a", caller)}, {Key: fmt.Append(nil, "z", caller)}}
				for start := time.Now(); time.Since(start) < 20*time.Second; {
					if _, err := db.Commit(t.Context(), router.CommitRequest{Writes: writes}); err == nil {
						committedCount.Add(1)
					}
				}
			})
		}
		callers.Wait()
		expectAtMost(t, "aborted parts", abortedCount.Load(), committedCount.Load())
	})
}
