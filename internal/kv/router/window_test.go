package router_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// repeatCalls runs callerCount loops of call until the test ends. Each pauses for errorPause after an error.
func repeatCalls(t *testing.T, callerCount int, call func(ctx context.Context) error) {
	t.Helper()
	const errorPause = 50 * time.Millisecond
	var callers sync.WaitGroup
	t.Cleanup(callers.Wait)
	for range callerCount {
		callers.Go(func() {
			for t.Context().Err() == nil {
				if call(t.Context()) != nil {
					time.Sleep(errorPause)
				}
			}
		})
	}
}

func commitKey(ctx context.Context, db *router.Client, key string) error {
	return getError(db.Commit(ctx, router.CommitRequest{Writes: []router.CommitWrite{{Key: []byte(key)}}}))
}

func newCommittedVote() meta.Vote {
	return meta.Vote{Kind: meta.VoteFinal, Timestamp: hlc.FromTime(time.Now())}
}

func TestRefusedWriteIsRepeatedAfterRetryAfter(t *testing.T) {
	for _, reason := range []meta.Reason{meta.ReasonWrites, meta.ReasonStorage} {
		refusal := meta.NewOverloadedError(reason, "the node is busy")
		t.Run(string(reason), func(t *testing.T) {
			runWithRefusingLeaseholder(t, refusal, time.Hour, func(t *testing.T, l *refusingLeaseholder) {
				expectResults := l.startWrites(t, 1)
				l.waitForRefusals(t, 1)
				time.Sleep(refusal.RetryAfter * 8 / 10)
				expectEqual(t, "attempts before retry_after", l.refusalCount.Load(), 1)
				l.refusal.Store(nil)
				time.Sleep(refusal.RetryAfter * 3 / 10)
				expectEqual(t, "versions just after retry_after", l.cluster.CountVersions(formatKey(0)), 1)
				expectResults(nil)
			})
		})
	}
}

func TestRefusalOfALimitDelaysNoOtherWrite(t *testing.T) {
	runWithRefusingLeaseholder(t, meta.NewOverloadedError(meta.ReasonLimit, "too many deleted intervals"), time.Hour, func(t *testing.T, l *refusingLeaseholder) {
		start := time.Now()
		l.startWrites(t, 100)(router.ErrOverloaded)
		l.refusal.Store(nil)
		l.startWrites(t, 100)(nil)
		expectAtMost(t, "duration", time.Since(start), time.Second)
	})
}

func TestUnansweredWriteDoesNotCloseTheWindow(t *testing.T) {
	runWithRefusingLeaseholder(t, nil, time.Hour, func(t *testing.T, l *refusingLeaseholder) {
		released := make(chan struct{})
		defer close(released)
		l.cluster.GetNode(1).InterceptWrites(func(write *meta.Write, apply applyFunc) (hlc.Timestamp, *meta.Error) {
			if string(write.Key) == "stuck" {
				<-released
			} else if l.refusalCount.Add(1) == 1 {
				return 0, errNodeBusy
			}
			return apply()
		})
		l.db.WriteAsync(router.Write{Key: []byte("stuck")}, nil)
		l.startWrites(t, 1)(nil)
	})
}

func TestFloodOfWritesDelaysNeitherReadsNorCommits(t *testing.T) {
	runWithRefusingLeaseholder(t, errNodeBusy, 4*time.Second, func(t *testing.T, l *refusingLeaseholder) {
		l.cluster.GetNode(1).HandleSteps(func(*meta.StepRequest) (meta.Vote, *meta.Error) { return newCommittedVote(), nil })
		expectResults := l.startWrites(t, 5000)
		for range 30 {
			time.Sleep(100 * time.Millisecond)
			start := time.Now()
			getKey(t, l.db, "a", strong)
			testkit.RequireNoError(t, getError(l.db.ScanPage(t.Context(), router.ScanRequest{}, stale)))
			testkit.RequireNoError(t, commitKey(t.Context(), l.db, "a"))
			expectAtMost(t, "duration of a get, a scan and a commit", time.Since(start), 10*time.Millisecond)
		}
		expectResults(router.ErrOverloaded)
	})
}

func TestRefusedScansSendFewRequestsAndNoSmallReadAway(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db, refusal := dialNode(t, cluster, 3), meta.NewOverloadedError(meta.ReasonReads, "too many large reads")
		var refusalCount atomic.Int64
		for nodeID := range router.NodeID(3) {
			cluster.GetNode(nodeID + 1).RefuseLargeReads(func() *meta.Error {
				refusalCount.Add(1)
				return refusal
			})
		}
		const callerCount, duration = 200, 3 * time.Second
		repeatCalls(t, callerCount, func(ctx context.Context) error {
			_, err := db.ScanPage(ctx, router.ScanRequest{}, stale)
			if cause, _ := errors.AsType[*router.Error](err); ctx.Err() == nil && (cause == nil || cause.Reason != meta.ReasonReads) {
				t.Errorf("a scan has ended with %v, expected the reason %s", err, meta.ReasonReads)
			}
			return err
		})
		for start := time.Now(); time.Since(start) < duration; time.Sleep(10 * time.Millisecond) {
			expectEqual(t, "node of a get", getKey(t, db, "a", stale).ServedBy.NodeID, 3)
			page, err := db.ScanPage(t.Context(), router.ScanRequest{Limit: 100}, stale)
			testkit.RequireNoError(t, err)
			expectEqual(t, "node of a small scan", page.ServedBy[0].NodeID, 3)
		}
		// Each node gets the first scans of all callers, a decreasing series of probes, and two requests per RetryAfter.
		expectAtMost(t, "refusals", refusalCount.Load(), 3*(2*callerCount+2*int64(duration/refusal.RetryAfter)))
	})
}

func TestWindowRefusesNoPartOfAReadThatHasResults(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{SplitKeys: formatKeys(1, 20)}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db, options := dialNode(t, cluster, 3), router.ReadOptions{Staleness: stale.Staleness, Route: router.RouteNearestOnly}
		var refuseOnce sync.Once
		cluster.GetNode(3).RefuseLargeReads(func() *meta.Error {
			refuseOnce.Do(func() { db.RefuseTicket(3, connection.ClassPage) })
			return nil
		})
		testkit.RequireNoError(t, getError(db.ScanPage(t.Context(), router.ScanRequest{}, options)))
	})
}

func TestRefusedLargeCommitsWaitForRetryAfterAndDelayNoSmallOne(t *testing.T) {
	const callerCount, duration = 16, 4 * time.Second
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db, refusal := dialNode(t, cluster, 1), meta.NewOverloadedError(meta.ReasonWrites, "the node is busy")
		var refusalCount, keyIndex atomic.Int64
		cluster.GetNode(1).HandleSteps(func(request *meta.StepRequest) (meta.Vote, *meta.Error) {
			if string(request.Header.Key) == "small" {
				return newCommittedVote(), nil
			}
			refusalCount.Add(1)
			return meta.Vote{}, refusal
		})
		value := make([]byte, 300<<10)
		repeatCalls(t, callerCount, func(ctx context.Context) error {
			write := router.CommitWrite{Key: []byte(formatKey(int(keyIndex.Add(1)))), Value: value}
			return getError(db.Commit(ctx, router.CommitRequest{Writes: []router.CommitWrite{write}}))
		})
		for start := time.Now(); time.Since(start) < duration; time.Sleep(100 * time.Millisecond) {
			sentAt := time.Now()
			testkit.RequireNoError(t, commitKey(t.Context(), db, "small"))
			expectAtMost(t, "duration of a small commit", time.Since(sentAt), 10*time.Millisecond)
		}
		expectAtMost(t, "refusals", refusalCount.Load(), 2*callerCount+2*int64(duration/refusal.RetryAfter))
	})
}

// The node admits slotCount commits. Those of the hot key take turns, and keep their slots meanwhile.
func TestCommitsOfAHotKeyLeaveTheWindowOfOtherCommits(t *testing.T) {
	testkit.SkipInQuickRun(t)
	const slotCount, hotCallerCount, otherCallerCount = 64, 500, 16
	const commitDuration, duration = 20 * time.Millisecond, 10 * time.Second
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		var usedSlotCount, otherCount, otherFailureCount atomic.Int64
		hotLock := make(chan struct{}, 1)
		cluster.GetNode(1).HandleSteps(func(request *meta.StepRequest) (meta.Vote, *meta.Error) {
			defer usedSlotCount.Add(-1)
			if usedSlotCount.Add(1) > slotCount {
				return meta.Vote{}, meta.NewOverloadedError(meta.ReasonTransactions, "the window is full")
			}
			if string(request.Header.Key) == "hot" {
				hotLock <- struct{}{}
				defer func() { <-hotLock }()
			}
			time.Sleep(commitDuration)
			return newCommittedVote(), nil
		})
		db := dialNode(t, cluster, 1)
		// Without the check, the commits would share the lock.
		hotRequest := router.CommitRequest{Writes: []router.CommitWrite{{Key: []byte("hot")}}, Checks: []router.Check{{Key: []byte("hot")}}}
		repeatCalls(t, hotCallerCount, func(ctx context.Context) error { return getError(db.Commit(ctx, hotRequest)) })
		var keyIndex atomic.Int64
		repeatCalls(t, otherCallerCount, func(ctx context.Context) error {
			err := commitKey(ctx, db, formatKey(int(keyIndex.Add(1))))
			if err == nil {
				otherCount.Add(1)
			} else {
				otherFailureCount.Add(1)
			}
			return err
		})
		time.Sleep(duration)
		unhinderedCount := int64(otherCallerCount * duration / commitDuration)
		expectEqual(t, "failures of other commits", otherFailureCount.Load(), 0)
		expectAtMost(t, "half of the unhindered commits", unhinderedCount/2, otherCount.Load())
	})
}

// A gateway's page waits for an eighth of its timeout, which is far longer than a hedge takes.
func TestFrozenNodeDelaysNoPageInItsWindowUntilItIsDown(t *testing.T) {
	config := fakecluster.Config{Regions: append(slices.Clone(fakecluster.ThreeRegions), fakecluster.ThreeRegions[2])}
	runInVirtualTime(t, config, func(t *testing.T, cluster *fakecluster.Cluster) {
		gateway := cluster.GetNode(4).GetGateway()
		scanPage := func() error { return getError(gateway.ScanPage(newContext(t), router.ScanRequest{}, stale)) }
		testkit.RequireNoError(t, scanPage())
		cluster.GetNode(3).SetPaused(true)
		var scans sync.WaitGroup
		defer scans.Wait()
		scans.Go(func() { _ = scanPage() })
		synctest.Wait()
		gateway.RefuseTicket(3, connection.ClassPage)
		start := time.Now()
		testkit.RequireNoError(t, scanPage())
		expectAtMost(t, "duration of the page", time.Since(start), 250*time.Millisecond)
	})
}

func TestWindowRegainsTheTicketsOfHedgedReads(t *testing.T) {
	runOnBothClients(t, fakecluster.Config{SplitKeys: formatKeys(1, 8)}, func(t *testing.T, _ *fakecluster.Cluster, db *router.Client) {
		for range 20 {
			testkit.RequireNoError(t, getError(db.ScanPage(newContext(t), router.ScanRequest{}, stale)))
		}
		time.Sleep(time.Second)
		expectEqual(t, "cost of the held tickets", db.SumHeldTickets(), 0)
	})
}

// Strong reads can wait on a node that answers follower reads at once, such as a leaseholder without its quorum.
func TestLimitOnStrongPagesSparesOtherScans(t *testing.T) {
	const maxPagesInFlight = 1024
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.MoveLease("a", 3)
		db := dialNode(t, cluster, 3)
		scanRows := func(limit int, options router.ReadOptions) error {
			return getError(db.ScanPage(t.Context(), router.ScanRequest{Limit: limit}, options))
		}
		testkit.RequireNoError(t, scanRows(0, strong))
		cluster.GetNode(3).SetClosingDelay(2 * time.Second)
		var scans sync.WaitGroup
		defer scans.Wait()
		for range maxPagesInFlight {
			scans.Go(func() { _ = scanRows(0, strong) })
		}
		synctest.Wait()
		expectEqual(t, "cost of the held tickets", db.SumHeldTickets(), maxPagesInFlight)
		expectError(t, scanRows(0, strong), router.ErrOverloaded)
		expectEqual(t, "error of a follower scan", scanRows(0, stale), nil)
		expectEqual(t, "error of a small scan", scanRows(100, strong), nil)
	})
}

func TestWaitingCommitsStartInTheOrderOfTheirCalls(t *testing.T) {
	const commitCount, commitDuration = 8, 50 * time.Millisecond
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db, keys := dialNode(t, cluster, 1), make(chan string, commitCount+1)
		var startTimes sync.Map
		cluster.GetNode(1).HandleSteps(func(request *meta.StepRequest) (meta.Vote, *meta.Error) {
			startTimes.Store(string(request.Header.Key), time.Now())
			keys <- string(request.Header.Key)
			time.Sleep(commitDuration)
			return newCommittedVote(), nil
		})
		var commits sync.WaitGroup
		var expected []string
		canceledCtx, cancel := context.WithCancel(t.Context())
		for index := range commitCount {
			expected = append(expected, formatKey(index))
			commits.Go(func() { expectEqual(t, "error of a commit", commitKey(t.Context(), db, formatKey(index)), nil) })
			if time.Sleep(time.Millisecond); index == 0 {
				for len(keys) == 0 {
					time.Sleep(time.Millisecond)
				}
				db.RefuseTicket(1, connection.ClassCommit)
				commits.Go(func() { _ = commitKey(canceledCtx, db, "canceled") })
			}
		}
		expectEqual(t, "commits that have started", len(keys), 1)
		cancel()
		commits.Wait()
		close(keys)
		var actual []string
		for key := range keys {
			actual = append(actual, key)
		}
		slices.Sort(actual)
		expectEqual(t, "keys of the commits", strings.Join(actual, " "), strings.Join(expected, " "))
		// Commits that get their tickets together reach the node in any order.
		for index := 1; index < commitCount; index++ {
			previous, _ := startTimes.Load(expected[index-1])
			current, _ := startTimes.Load(expected[index])
			expectAtMost(t, "lead of "+expected[index], previous.(time.Time).Sub(current.(time.Time)), commitDuration/2)
		}
	})
}

func TestFloodOfScansStaysLimitedWhileItsNodeIsOverdue(t *testing.T) {
	const callerCount = 200
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db, node := dialNode(t, cluster, 3), cluster.GetNode(3)
		node.RefuseLargeReads(func() *meta.Error { return meta.NewOverloadedError(meta.ReasonReads, "too many large reads") })
		var activeCount atomic.Int64
		repeatCalls(t, callerCount, func(ctx context.Context) error {
			activeCount.Add(1)
			defer activeCount.Add(-1)
			return getError(db.ScanPage(ctx, router.ScanRequest{}, router.ReadOptions{Staleness: stale.Staleness, Route: router.RouteNearestOnly}))
		})
		time.Sleep(time.Second)
		node.SetPaused(true)
		defer node.SetPaused(false)
		for range 40 {
			time.Sleep(10 * time.Millisecond)
			synctest.Wait()
			expectAtMost(t, "scans in progress", activeCount.Load(), callerCount/4)
		}
	})
}
