package budget

import (
	"math/rand/v2"
	"sync"
	"testing"
)

const mebibyte = 1 << 20

func newReservation(share *Share) *Reservation { return new(share.NewReservation()) }

// fillShare starts requests of requestBytes until one is refused, and returns their number.
func fillShare(share *Share, requestBytes int, isWaiting bool) (count int) {
	for ; ; count++ {
		request := newReservation(share)
		if !request.Reserve(requestBytes) || isWaiting && !request.MarkWaiting() {
			request.Close()
			return count
		}
	}
}

func TestBudgetRefusesBeyondItsLimit(t *testing.T) {
	b := New(10)
	if !b.Reserve(6) || b.Reserve(5) || !b.Reserve(4) || b.GetUsedBytes() != 10 {
		t.Fatalf("the budget holds %d bytes, expected 10", b.GetUsedBytes())
	}
}

func TestEachConnectionLeavesMoreThanItTakes(t *testing.T) {
	pool := NewPool(90 * mebibyte)
	for _, expected := range []int{30, 20, 13, 9} {
		if count := fillShare(pool.NewShare(), mebibyte, false); count != expected {
			t.Fatalf("a connection got %d MiB, expected %d", count, expected)
		}
	}
	if pool.TakeContention() {
		t.Error("connections that exceed their own share count as contention")
	}
}

func TestSmallRequestIsAdmittedByAFullPool(t *testing.T) {
	pool := NewPool(3 * mebibyte)
	for range 1000 {
		if fillShare(pool.NewShare(), GuaranteedBytes, false) == 0 {
			t.Fatalf("a new connection is refused while the pool holds %d bytes", pool.GetUsedBytes())
		}
	}
	if !newReservation(pool.NewShare()).Reserve(mebibyte) || newReservation(pool.NewShare()).Reserve(mebibyte) || !pool.TakeContention() {
		t.Error("a full pool does not admit exactly one larger request, or reports no contention")
	}
}

func TestSmallRequestIsAdmittedByAFullConnection(t *testing.T) {
	pool := NewPool(90 * mebibyte)
	share := pool.NewShare()
	fillShare(share, mebibyte, false)
	if count := fillShare(share, GuaranteedBytes/4, false); count != 4 {
		t.Errorf("%d small requests are admitted, expected 4", count)
	}
}

func TestOversizedRequestsTakeTurnsAndDisplaceNoOther(t *testing.T) {
	pool := NewPool(48 * mebibyte)
	pool.SetSoftLimit(6 * mebibyte)
	first, second := newReservation(pool.NewShare()), newReservation(pool.NewShare())
	if !first.Reserve(mebibyte) || !first.Reserve(35*mebibyte) || first.Reserve(1) || !first.MarkWaiting() {
		t.Fatalf("the oversized request holds %d bytes, expected three quarters of the limit", pool.GetUsedBytes())
	}
	if second.Reserve(3*mebibyte) || !second.Reserve(2*mebibyte) {
		t.Fatal("a second request does not get exactly a third of the soft limit")
	}
	if first.Close(); !second.Resize(30*mebibyte) || first.Reserve(1) {
		t.Fatal("the second request is refused after the first has ended, or the first still grows")
	}
}

func TestWaitingRequestsLeaveTheMemoryOfOthers(t *testing.T) {
	pool := NewPool(90 * mebibyte)
	share := pool.NewShare()
	fillShare(share, mebibyte, true)
	for range 100 {
		fillShare(pool.NewShare(), mebibyte, true)
	}
	reused := new(share.NewWaitingReservation())
	if reused.Reset(); !reused.Reserve(mebibyte) || share.usedBytes[classImmediate].Load() != mebibyte {
		t.Error("a reservation still waits after Reset")
	}
	reused.Close()
	if count := fillShare(share, mebibyte, false); count != 30 || pool.GetUsedBytes()-int(pool.oversizedBytes.Load()) > 120*mebibyte {
		t.Errorf("immediate requests got %d MiB, expected 30, and the pool holds %d bytes", count, pool.GetUsedBytes())
	}
}

func TestClosedReservationsLeaveNothing(t *testing.T) {
	pool := NewPool(8 * mebibyte)
	shares := []*Share{pool.NewShare(), pool.NewShare()}
	var callers sync.WaitGroup
	for caller := range 8 {
		callers.Go(func() {
			for range 2000 {
				request := newReservation(shares[caller%len(shares)])
				request.Reserve(rand.N(4 * mebibyte))
				request.MarkWaiting()
				request.Charge(rand.N(1000))
				request.Resize(rand.N(4 * mebibyte))
				request.Close()
				request.Release(1)
			}
		})
	}
	callers.Wait()
	for _, share := range shares {
		if largeBytes := share.largeBytes[classImmediate].Load() | share.largeBytes[classWaiting].Load(); largeBytes != 0 {
			t.Errorf("largeBytes is %d", largeBytes)
		}
	}
	if usedBytes := pool.GetUsedBytes() + shares[0].GetUsedBytes() + shares[1].GetUsedBytes(); usedBytes != 0 || pool.hasOversized.Load() {
		t.Errorf("%d bytes are left, and hasOversized is %t", usedBytes, pool.hasOversized.Load())
	}
}

func TestLargeRequestsOfOtherConnectionsDisplaceNoSmallOne(t *testing.T) {
	pool := NewPool(48 << 20)
	for range 100 {
		stalled := pool.NewShare().NewWaitingReservation()
		stalled.Reserve(2 << 20)
	}
	pool.SetSoftLimit(4 << 20)
	share := pool.NewShare()
	for index := range 200 {
		if small := share.NewWaitingReservation(); !small.Reserve(8 << 10) {
			t.Fatalf("small request %d is refused beside %d bytes of other connections", index, pool.GetUsedBytes()-share.GetUsedBytes())
		}
	}
}
