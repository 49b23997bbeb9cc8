package routepolicy

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

func isGranted(waiter *WindowWaiter) bool {
	select {
	case <-waiter.Granted:
		return true
	default:
		return false
	}
}

func TestWindowLimitsRequestsFromARefusalUntilItIsIdle(t *testing.T) {
	var window Window
	acquireSlot := func() *WindowWaiter {
		waiter, _ := window.Acquire(0, 0)
		return waiter
	}
	for range 2 {
		for range 100 {
			if acquireSlot() != nil {
				t.Fatal("a request waits, although the node has refused none since it was idle")
			}
		}
		now := window.decreasedAt + 10
		window.RecordRefusal(now-1, now)
		canceled, first, second := acquireSlot(), acquireSlot(), acquireSlot()
		window.Cancel(canceled)
		for range 31 {
			window.RecordRefusal(now-1, now+1)
			window.Release(false)
		}
		if !isGranted(first) || isGranted(second) {
			t.Fatalf("with 69 requests in flight, the waiters have slots: %t and %t; expected only the first", isGranted(first), isGranted(second))
		}
		if window.Cancel(first); !isGranted(second) {
			t.Fatal("a canceled waiter has kept its slot")
		}
		for range 70 {
			window.Release(true)
		}
	}
}

func TestWindowQueuesABurstAndRefusesALastingOverload(t *testing.T) {
	var window Window
	window.RecordRefusal(0, 0)
	for range 100 * minWindow {
		if _, isRefused := window.Acquire(0, 0); isRefused {
			t.Fatal("a request of a burst is refused, expected it to wait")
		}
	}
	if _, isRefused := window.Acquire(0, hlc.Instant(maxWindowDelay)); !isRefused {
		t.Errorf("a request is queued behind others that have waited for %s, expected a refusal", maxWindowDelay)
	}
}

// newFullWindow returns a Window whose minWindow slots are all taken.
func newFullWindow() *Window {
	window := &Window{}
	window.RecordRefusal(0, 0)
	for range minWindow {
		window.Acquire(0, 0)
	}
	return window
}

func TestWindowGrantsSlotsInTheOrderOfCallStarts(t *testing.T) {
	window := newFullWindow()
	var waiters []*WindowWaiter
	for _, startedAt := range []hlc.Instant{50, 20, 40, 10, 20, 30} {
		waiter, _ := window.Acquire(startedAt, 100)
		waiters = append(waiters, waiter)
	}
	window.Cancel(waiters[5])
	for _, index := range []int{3, 1, 4, 2, 0} {
		if window.Release(false); !isGranted(waiters[index]) {
			t.Fatalf("waiter %d with startedAt %d has no slot, expected it to get the released one", index, waiters[index].startedAt)
		}
	}
	if window.Release(false); isGranted(waiters[5]) {
		t.Error("the canceled waiter has a slot, expected none")
	}
}

func TestWindowDetectsAnOverloadByItsLongestWait(t *testing.T) {
	const now = hlc.Instant(maxWindowDelay)
	window := newFullWindow()
	window.Acquire(1, 1)
	for range minWindow {
		window.Acquire(0, now)
	}
	if _, isRefused := window.Acquire(now, now+1); !isRefused {
		t.Errorf("a request is queued although the last waiter in grant order has waited for %s, expected a refusal", maxWindowDelay)
	}
}
