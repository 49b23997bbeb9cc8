package router_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestCommitWaitsForCapacityAfterAFailover(t *testing.T) {
	runCommitTest(t, func(t *testing.T, test *commitTest) {
		var prepareCount atomic.Int32
		test.interceptStep("prepare z", func() *meta.Error {
			if prepareCount.Add(1) > 1 {
				return nil
			}
			return meta.NewError(meta.CodeOverloaded, "the window is full")
		})
		test.cluster.GetNode(2).Kill()
		time.Sleep(10 * time.Millisecond)
		time.AfterFunc(2600*time.Millisecond, func() { test.cluster.MoveLease("z", 3) })
		_, err := test.commitKeys(router.WithTimeout(t.Context(), 5*time.Second))
		testkit.RequireNoError(t, err)
		expectEqual(t, "prepare count", prepareCount.Load(), 2)
	})
}

// A transaction whose reads have waited for the failover has little of its timeout left for the commit.
func TestExpiredCommitInTheBacklogOfAFailoverFailsNoOther(t *testing.T) {
	runBacklogWithExpiredCommit(t, true)
}

func TestExpiredCommitWithoutAFailoverShowsAFlood(t *testing.T) {
	runBacklogWithExpiredCommit(t, false)
}

// runBacklogWithExpiredCommit expects that only a flood fails the commits that have time to wait.
func runBacklogWithExpiredCommit(t *testing.T, hasFailover bool) {
	t.Helper()
	const slotCount, backlogCount, commitDuration = 10, 200, 100 * time.Millisecond
	runInVirtualTime(t, fakecluster.Config{Regions: fakecluster.ThreeRegions}, func(t *testing.T, cluster *fakecluster.Cluster) {
		var usedSlotCount, failureCount atomic.Int64
		cluster.GetNode(2).HandleSteps(func(*meta.StepRequest) (meta.Vote, *meta.Error) { return newCommittedVote(), nil })
		cluster.GetNode(1).HandleSteps(func(*meta.StepRequest) (meta.Vote, *meta.Error) {
			defer usedSlotCount.Add(-1)
			if usedSlotCount.Add(1) > slotCount {
				return meta.Vote{}, meta.NewOverloadedError(meta.ReasonTransactions, "the window is full")
			}
			time.Sleep(commitDuration)
			return newCommittedVote(), nil
		})
		db := dialNode(t, cluster, 1)
		if cluster.MoveLease("", 2); hasFailover {
			testkit.RequireNoError(t, commitKey(t.Context(), db, "before"))
			cluster.GetNode(2).Kill()
		}
		time.Sleep(2 * time.Second)
		cluster.MoveLease("", 1)
		testkit.RequireNoError(t, commitKey(t.Context(), db, "after"))
		var group sync.WaitGroup
		for index := range backlogCount {
			if index == backlogCount*3/4 {
				group.Go(func() {
					expectError(t, commitKey(router.WithTimeout(t.Context(), 2200*time.Millisecond), db, "late"), router.ErrOverloaded)
				})
			}
			group.Go(func() {
				if commitKey(router.WithTimeout(t.Context(), time.Minute), db, formatKey(index)) != nil {
					failureCount.Add(1)
				}
			})
			time.Sleep(time.Microsecond)
		}
		group.Wait()
		expectEqual(t, "absence of other failures", failureCount.Load() == 0, hasFailover)
	})
}
