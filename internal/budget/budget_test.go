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
