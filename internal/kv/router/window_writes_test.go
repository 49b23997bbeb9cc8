package router_test

import (
	"errors"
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

var errNodeBusy = meta.NewError(meta.CodeOverloaded, "the node is busy")

// refusingLeaseholder answers each write with refusal, unless that is nil.
type refusingLeaseholder struct {
	cluster      *fakecluster.Cluster
	db           *router.Client
	refusal      atomic.Pointer[meta.Error]
	refusalCount atomic.Int64
}

func runWithRefusingLeaseholder(t *testing.T, refusal *meta.Error, timeout time.Duration, test func(*testing.T, *refusingLeaseholder)) {
	t.Helper()
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		l := &refusingLeaseholder{cluster: cluster}
		l.db = dialWithTimeout(t, l.cluster, timeout, 1)
		l.refusal.Store(refusal)
		l.cluster.GetNode(1).InterceptWrites(func(_ *meta.Write, apply func() (hlc.Timestamp, *meta.Error)) (hlc.Timestamp, *meta.Error) {
			if requestErr := l.refusal.Load(); requestErr != nil {
				l.refusalCount.Add(1)
				return 0, requestErr
			}
			return apply()
		})
		test(t, l)
	})
}

// startWrites returns a function that requires all of the writes to end with expected, which may be nil.
func (l *refusingLeaseholder) startWrites(t *testing.T, writeCount int) (expectResults func(expected error)) {
	t.Helper()
	results := make(chan error, writeCount)
	for index := range writeCount {
		l.db.WriteAsync(router.Write{Key: []byte(formatKey(index))}, func(result router.WriteResult) { results <- result.Err })
	}
	return func(expected error) {
		t.Helper()
		testkit.WaitUntil(t, testTimeout, "all writes have ended", func() bool { return len(results) == writeCount })
		for range writeCount {
			if err := <-results; expected == nil {
				testkit.RequireNoError(t, err)
			} else {
				expectError(t, err, expected)
			}
		}
	}
}

func (l *refusingLeaseholder) waitForRefusals(t *testing.T, count int64) {
	t.Helper()
	testkit.WaitUntil(t, testTimeout, "the writes are refused", func() bool { return l.refusalCount.Load() >= count })
}

func TestThrottledWritesCommitOnceWhenTheCauseEnds(t *testing.T) {
	const writeCount = 500
	for name, endCause := range map[string]func(*refusingLeaseholder){
		"capacity returns": func(l *refusingLeaseholder) { l.refusal.Store(nil) },
		"lease moves":      func(l *refusingLeaseholder) { l.cluster.MoveLease("", 2) },
		"leaseholder dies": func(l *refusingLeaseholder) {
			l.cluster.MoveLease("", 2)
			l.cluster.GetNode(1).Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRefusingLeaseholder(t, errNodeBusy, time.Hour, func(t *testing.T, l *refusingLeaseholder) {
				expectResults := l.startWrites(t, writeCount)
				l.waitForRefusals(t, writeCount)
				endCause(l)
				expectResults(nil)
				for index := range writeCount {
					expectEqual(t, "version count", l.cluster.CountVersions(formatKey(index)), 1)
				}
			})
		})
	}
}

func TestThrottledWritesAreRefusedBeforeTheirTimeoutAfterFewAttempts(t *testing.T) {
	const writeCount = 1000
	runWithRefusingLeaseholder(t, errNodeBusy, 8*time.Second, func(t *testing.T, l *refusingLeaseholder) {
		l.startWrites(t, writeCount)(router.ErrOverloaded)
		expectAtMost(t, "attempt count", l.refusalCount.Load(), 2*writeCount)
	})
}

func TestClientThatDoesNotSlowDownIsRefusedAtOnce(t *testing.T) {
	runWithRefusingLeaseholder(t, errNodeBusy, time.Hour, func(t *testing.T, l *refusingLeaseholder) {
		var refusedCount atomic.Int64
		testkit.WaitUntil(t, testTimeout, "the queued writes and later ones are refused", func() bool {
			for range 1000 {
				l.db.WriteAsync(router.Write{Key: []byte("a")}, func(result router.WriteResult) {
					if result.Err.Error() == errNodeBusy.Error() {
						refusedCount.Add(1)
					}
				})
			}
			return refusedCount.Load() > 20_000
		})
	})
}

func TestWriteToARangeWithoutDiskSpaceIsNotThrottled(t *testing.T) {
	runWithRefusingLeaseholder(t, meta.NewOverloadedError(meta.ReasonDiskSpace, "the disk is low"), time.Hour, func(t *testing.T, l *refusingLeaseholder) {
		l.startWrites(t, 1)(router.ErrOverloaded)
	})
}

func TestQueuesOfAllNodesCountTowardsOneLimit(t *testing.T) {
	const writeCount = 10_000
	runWithRefusingLeaseholder(t, errNodeBusy, time.Hour, func(t *testing.T, l *refusingLeaseholder) {
		l.cluster.Split(formatKey(writeCount))
		l.cluster.MoveLease(formatKey(writeCount), 2)
		putKey(t, l.db, formatKey(writeCount), "v")
		l.cluster.GetNode(2).InterceptWrites(func(*meta.Write, func() (hlc.Timestamp, *meta.Error)) (hlc.Timestamp, *meta.Error) {
			return 0, errNodeBusy
		})
		l.startWrites(t, 2*writeCount)(router.ErrOverloaded)
	})
}

func TestSmallWritesPassThrottledLargeOnes(t *testing.T) {
	const largeCount = 20
	runWithRefusingLeaseholder(t, nil, time.Hour, func(t *testing.T, l *refusingLeaseholder) {
		l.cluster.GetNode(1).InterceptWrites(func(write *meta.Write, apply func() (hlc.Timestamp, *meta.Error)) (hlc.Timestamp, *meta.Error) {
			if len(write.Value) == 0 {
				return apply()
			}
			l.refusalCount.Add(1)
			return 0, errNodeBusy
		})
		for range largeCount {
			l.db.WriteAsync(router.Write{Key: []byte("a"), Value: make([]byte, 64<<10)}, nil)
		}
		l.waitForRefusals(t, largeCount+1)
		l.startWrites(t, 10)(nil)
	})
}

func TestBatchWaitsLongerAndItsRefusalFailsNoLaterOne(t *testing.T) {
	const timeout = 8 * time.Second
	runWithRefusingLeaseholder(t, errNodeBusy, timeout, func(t *testing.T, l *refusingLeaseholder) {
		start := time.Now()
		results, err := l.db.WriteBatch(t.Context(), []router.Write{{Key: []byte("a")}, {Key: []byte("b")}})
		testkit.RequireNoError(t, err)
		expectError(t, results[0].Err, router.ErrOverloaded)
		expectAtMost(t, "three quarters of the timeout", timeout*3/4, time.Since(start))
		refusalCount := l.refusalCount.Load()
		expectResults := l.startWrites(t, 1)
		l.waitForRefusals(t, refusalCount+1)
		l.refusal.Store(nil)
		expectResults(nil)
	})
}

func TestWritesOfAFloodDoNotQueueForTheRetryBudget(t *testing.T) {
	const writeCount = 20_000
	runWithRefusingLeaseholder(t, errNodeBusy, time.Hour, func(t *testing.T, l *refusingLeaseholder) {
		l.startWrites(t, writeCount)(router.ErrOverloaded)
		l.refusal.Store(meta.NewError(meta.CodeUnavailable, "the lease is moving"))
		var shedCount atomic.Int64
		for index := range writeCount / 2 {
			l.db.WriteAsync(router.Write{Key: []byte(formatKey(index))}, func(result router.WriteResult) {
				if errors.Is(result.Err, router.ErrOverloaded) {
					shedCount.Add(1)
				}
			})
		}
		time.Sleep(500 * time.Millisecond)
		expectAtMost(t, "writes that still wait", writeCount/2-shedCount.Load(), 3000)
	})
}

// The batch exceeds the node's limit, so it succeeds only if its refused writes may wait.
func TestBatchWaitsForCapacitySoonAfterAFloodHasDrained(t *testing.T) {
	const floodWriteCount, batchLength, nodeLimit = 20_000, 1000, 200
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		db := dialNode(t, cluster, 1)
		limitWrites(cluster.GetNode(1), nodeLimit, 100*time.Millisecond, func(int64) {})
		writeRows(t.Context(), db, 0, 1)
		var flood sync.WaitGroup
		for range floodWriteCount / batchLength {
			flood.Go(func() { writeRows(t.Context(), db, 0, batchLength) })
		}
		flood.Wait()
		time.Sleep(600 * time.Millisecond)
		expectEqual(t, "failed writes of the later batch", writeRows(t.Context(), db, 0, batchLength), 0)
	})
}
