package prefetch

import "testing"

func TestLoadsAcceptAnyAddress(t *testing.T) {
	type object struct{ _ [3 * lineBytes]byte }
	allocationCount := testing.AllocsPerRun(1, func() {
		LoadObject[object](nil)
		LoadObject(&object{})
		LoadWholeSlice([]object(nil))
		var batch Batch
		batch.Load()
		for sizeBytes := range 2 * GroupSize {
			batch.AddBytes(nil, sizeBytes*lineBytes/3)
		}
		AddSlice(&batch, []object(nil))
		AddObject(&batch, &object{})
		AddObject[object](&batch, nil)
		batch.Load()
	})
	if allocationCount != 0 {
		t.Errorf("prefetching made %v allocations, expected none", allocationCount)
	}
}
