package prefetch

import "testing"

func TestLoadsAcceptAnyAddress(t *testing.T) {
	type object struct{ _ [3 * lineBytes]byte }
	allocationCount := testing.AllocsPerRun(1, func() {
		LoadObject[object](nil)
		LoadObject(&object{})
		LoadSlice([]object(nil))
	})
	if allocationCount != 0 {
		t.Errorf("prefetching made %v allocations, expected none", allocationCount)
	}
}
