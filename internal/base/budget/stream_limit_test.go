package budget

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestStreamPoolChangesItsLimitUnderHoldersAndWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const unitBytes = 1 << 20
		pool := NewStreamPool(16 * unitBytes)
		newPage := pool.NewStream(Consumer{}).NewSnapshotReservation
		held, waiting, other := newPage(), newPage(), newPage()
		held.TryReserve(6 * unitBytes)
		admissions := make(chan error, 1)
		go func() { admissions <- waiting.WaitForBytes(t.Context(), 6*unitBytes) }()
		synctest.Wait()
		pool.SetLimit(4 * unitBytes)
		if synctest.Wait(); len(admissions) > 0 {
			t.Fatal("a waiter was admitted beyond the limit")
		}
		held.ReleaseBytes()
		if err := <-admissions; err != nil {
			t.Fatalf("a waiter that exceeds the new limit has failed: %v", err)
		}
		waiting.ReleaseBytes()
		if !held.TryReserve(unitBytes) || !waiting.TryReserve(unitBytes) || other.TryReserve(unitBytes) {
			t.Fatal("expected exactly two pages in half of the new limit")
		}
		go func() { admissions <- other.WaitForBytes(t.Context(), unitBytes) }()
		synctest.Wait()
		pool.SetLimit(6 * unitBytes)
		if err := <-admissions; err != nil {
			t.Fatalf("a waiter has failed after the limit has risen: %v", err)
		}
		time.Sleep(2 * streamSweepInterval)
	})
}

func TestBatchDuringSetLimitLeaksNoMemory(t *testing.T) {
	const unitBytes = 1 << 20
	pool := NewStreamPool(64 * unitBytes)
	pool.unverifiedMemory.SetLimit(3 * unitBytes) // SetLimit(4 * unitBytes) has not reached snapshotMemory yet.
	batch := pool.NewStream(Consumer{}).NewReservation()
	if err := batch.WaitForBytes(t.Context(), unitBytes); err != nil {
		t.Fatal(err)
	}
	batch.ReleaseBytes()
	pool.SetLimit(4 * unitBytes)
	if !batch.TryReserve(unitBytes) {
		t.Fatal("an empty pool has refused a batch")
	}
	batch.ReleaseBytes()
}
