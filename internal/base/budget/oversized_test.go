package budget

import "testing"

func TestOnlyOneOversizedWriteExceedsTheSoftLimit(t *testing.T) {
	const writeBytes = 4 << 20
	pool := NewPool(48 << 20)
	pool.SetSoftLimit(4 << 20)
	first, second, small := pool.NewShare().NewWaitingReservation(), pool.NewShare().NewWaitingReservation(), pool.NewShare().NewWaitingReservation()
	if !first.Reserve(writeBytes) || !small.Reserve(1<<20) || !first.Reserve(1<<20) {
		t.Fatal("a lone oversized write, a smaller write beside it, or the growth of the first was refused")
	}
	if second.Reserve(writeBytes) {
		t.Error("a second oversized write was admitted beyond the soft limit")
	}
	if limitedBytes := pool.GetLimitedBytes(); limitedBytes != 1<<20 {
		t.Errorf("GetLimitedBytes is %d, expected %d", limitedBytes, 1<<20)
	}
	if first.Close(); !second.Reserve(writeBytes) {
		t.Error("the second oversized write was refused after the end of the first")
	}
}

func TestShortageRefusesALoneOversizedWrite(t *testing.T) {
	const writeBytes = 7 << 20
	pool, refusalCount := NewPool(48<<20), 0
	pool.SetSoftLimit(4 << 20)
	pool.SetShortage(&Shortage{MaxRequestBytes: writeBytes - 1, OnRefusal: func() { refusalCount++ }})
	write := pool.NewShare().NewWaitingReservation()
	if write.Reserve(writeBytes) || refusalCount != 1 {
		t.Errorf("the write was admitted in a shortage, or OnRefusal ran %d times, expected once", refusalCount)
	}
	if pool.SetShortage(nil); !write.Reserve(writeBytes) {
		t.Error("the write was refused after the shortage")
	}
}
