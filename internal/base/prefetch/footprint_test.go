package prefetch

import (
	"reflect"
	"slices"
	"testing"
	"unsafe"
)

type leaf struct{ padding [2 * lineBytes]byte }

type graph struct {
	direct *leaf
	buffer []byte
	byID   map[uint64]*leaf
}

func hasLine[T any](footprint Footprint, object *T) bool {
	return slices.Contains(footprint, uintptr(unsafe.Pointer(object))&^(lineBytes-1))
}

func TestFootprintReachesPrivateFields(t *testing.T) {
	root := &graph{direct: new(leaf), buffer: make([]byte, 4096), byID: map[uint64]*leaf{7: new(leaf)}}
	footprint := TraceFootprint(root)
	footprint.LoadLines()
	if !hasLine(footprint, root) || !hasLine(footprint, &root.direct.padding[2*lineBytes-1]) || !hasLine(footprint, &root.buffer[0]) || !hasLine(footprint, root.byID[7]) {
		t.Errorf("footprint %x lacks the root, its pointer, its slice or its map's value", footprint)
	}
	if hasLine(footprint, &root.buffer[4095]) {
		t.Errorf("footprint %x covers more than %d bytes of a slice", footprint, maxSliceBytes)
	}
}

// A change of the runtime's map layout would cost speed and nothing else, so only this test would notice it.
func TestMapHeaderMatchesTheRuntime(t *testing.T) {
	const key, value = 0x1122334455667788, 0x8877665544332211
	header := (*mapHeader)(reflect.ValueOf(map[uint64]uint64{key: value}).UnsafePointer())
	words := unsafe.Slice((*uint64)(header.slots), 1+2*smallMapSlotCount)
	if header.entryCount != 1 || !slices.Contains(words, key) || !slices.Contains(words, value) {
		t.Errorf("the header counts %d entries in the slots %x, expected one entry %x: %x", header.entryCount, words, uint64(key), uint64(value))
	}
}

func TestLoadsAcceptAnyAddress(t *testing.T) {
	allocationCount := testing.AllocsPerRun(1, func() {
		LoadObject[leaf](nil)
		LoadObject(&leaf{})
		LoadSlice([]leaf(nil))
		Footprint(nil).LoadLines()
		Footprint{0, ^uintptr(0)}.LoadLines()
	})
	if allocationCount != 0 {
		t.Errorf("prefetching made %v allocations, expected none", allocationCount)
	}
}
