package budget

import "testing"

func TestShareIsBoundedByItselfAndItsParent(t *testing.T) {
	parent := New(10)
	first, second := parent.NewShare(6), parent.NewShare(6)
	if first.Reserve(7) || !first.Reserve(6) || second.Reserve(5) || !second.Reserve(4) {
		t.Fatalf("shares hold %d and %d bytes, expected 6 and 4", first.GetUsedBytes(), second.GetUsedBytes())
	}
	first.Release(6)
	if parent.GetUsedBytes() != 4 || first.GetUsedBytes() != 0 {
		t.Fatalf("parent holds %d bytes and the released share %d, expected 4 and 0", parent.GetUsedBytes(), first.GetUsedBytes())
	}
}

func TestSoftLimitExemptsASingleRequest(t *testing.T) {
	parent := New(100)
	parent.SetSoftLimit(10)
	first, second := parent.NewShare(50), parent.NewShare(50)
	if !first.Reserve(20) || !first.Extend(20, 30) || first.Extend(50, 1) {
		t.Fatalf("a single request holds %d bytes, expected its share of 50", first.GetUsedBytes())
	}
	if second.Reserve(1) || parent.HasRoom(1) {
		t.Fatal("a second request is admitted above the soft limit")
	}
	if first.Release(40); !second.Reserve(1) {
		t.Fatal("a second request is refused at the soft limit")
	}
}
