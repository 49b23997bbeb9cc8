package router_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func (l *refusingLeaseholder) expectLargeBatchOverloaded(t *testing.T) {
	t.Helper()
	results, err := l.db.WriteBatch(t.Context(), slices.Repeat([]router.Write{{Key: []byte("a"), Value: make([]byte, meta.MaxValueBytes)}}, 2))
	testkit.RequireNoError(t, err)
	for _, result := range results {
		if !errors.Is(result.Err, router.ErrOverloaded) {
			t.Errorf("a write has failed with %v, expected %v", result.Err, router.ErrOverloaded)
		}
	}
}

func TestRefusedLargeWritesBackOff(t *testing.T) {
	const maxRefusalCount = 30
	runWithRefusingLeaseholder(t, errNodeBusy, 20*time.Second, func(t *testing.T, l *refusingLeaseholder) {
		if l.expectLargeBatchOverloaded(t); l.refusalCount.Load() > maxRefusalCount {
			t.Errorf("the node has received and refused %d writes of 1 MiB, expected at most %d", l.refusalCount.Load(), maxRefusalCount)
		}
	})
}

func TestLargeWriteOfABatchIsNotResentTooLateForTheQueueOfItsNode(t *testing.T) {
	const timeout, queueDelay = 5 * time.Second, 2 * time.Second
	runWithRefusingLeaseholder(t, errNodeBusy, timeout, func(t *testing.T, l *refusingLeaseholder) {
		deadline := time.Now().Add(timeout)
		l.cluster.GetNode(1).InterceptWrites(func(*meta.Write, func() (hlc.Timestamp, *meta.Error)) (hlc.Timestamp, *meta.Error) {
			if remaining := time.Until(deadline); remaining < queueDelay {
				t.Errorf("a write has arrived %s before its deadline, expected at least %s", remaining, queueDelay)
			}
			return 0, errNodeBusy
		})
		l.expectLargeBatchOverloaded(t)
	})
}

func TestThrottledLargeWriteDoesNotGoToANewLeaseholderAfterItsDeadline(t *testing.T) {
	const timeout = 5 * time.Second
	runWithRefusingLeaseholder(t, errNodeBusy, timeout, func(t *testing.T, l *refusingLeaseholder) {
		l.cluster.GetNode(1).InterceptWrites(func(*meta.Write, func() (hlc.Timestamp, *meta.Error)) (hlc.Timestamp, *meta.Error) {
			if l.refusalCount.Add(1) <= 2 {
				return 0, errNodeBusy
			}
			time.Sleep(timeout / 2)
			return 0, meta.NewError(meta.CodeNotLeaseholder, "the lease has moved")
		})
		l.expectLargeBatchOverloaded(t)
	})
}

func TestLargeWriteAwaitsTheRefusalOfAnOverloadedNodeThatHasLostItsLease(t *testing.T) {
	runWithRefusingLeaseholder(t, errNodeBusy, 5*time.Second, func(t *testing.T, l *refusingLeaseholder) {
		l.cluster.GetNode(2).InterceptWrites(func(*meta.Write, applyFunc) (hlc.Timestamp, *meta.Error) { return 0, errNodeBusy })
		l.cluster.GetNode(1).InterceptWrites(func(*meta.Write, applyFunc) (hlc.Timestamp, *meta.Error) {
			if l.refusalCount.Add(1) == 3 {
				l.cluster.SetDegradedNodes(1)
				l.cluster.MoveLease("", 2)
				time.Sleep(2 * time.Second)
			}
			return 0, errNodeBusy
		})
		l.expectLargeBatchOverloaded(t)
	})
}

func TestLargeWriteThatASlowLeaseholderKeepsRefusingIsOverloaded(t *testing.T) {
	runWithRefusingLeaseholder(t, meta.NewSlowNodeError(errNodeBusy), 5*time.Second, func(t *testing.T, l *refusingLeaseholder) {
		l.expectLargeBatchOverloaded(t)
	})
}

func TestRepeatedWriteAsksAnOverloadedSuccessorForPriority(t *testing.T) {
	runWithRefusingLeaseholder(t, errNodeBusy, 5*time.Second, func(t *testing.T, l *refusingLeaseholder) {
		l.cluster.GetNode(2).InterceptWrites(func(write *meta.Write, apply applyFunc) (hlc.Timestamp, *meta.Error) {
			if !write.IsRetry {
				return 0, errNodeBusy
			}
			return apply()
		})
		l.cluster.GetNode(1).InterceptWrites(func(*meta.Write, applyFunc) (hlc.Timestamp, *meta.Error) {
			if l.refusalCount.Add(1) == 1 {
				l.cluster.SetDegradedNodes(1)
				l.cluster.MoveLease("", 2)
				time.Sleep(2 * time.Second)
			}
			return 0, errNodeBusy
		})
		_, err := l.db.Put(t.Context(), []byte("a"), make([]byte, meta.MaxValueBytes), router.WriteOptions{})
		testkit.RequireNoError(t, err)
	})
}
