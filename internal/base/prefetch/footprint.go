package prefetch

import (
	"reflect"
	"slices"
	"unsafe"
)

// Footprint lists the cache lines of a graph of objects. It turns any depth of pointers, a library's
// private ones included, into one level. It keeps no object alive, and does not follow later allocations.
type Footprint []uintptr

// TraceFootprint returns the lines of *root and of what it reaches through pointers, slices and maps.
// It follows no interface, function or slice element. The graph must have no cycle.
func TraceFootprint[T any](root *T) Footprint {
	t := tracer{lines: make(Footprint, 0, 64)}
	t.traceValue(reflect.ValueOf(root))
	slices.Sort(t.lines)
	return slices.Clone(slices.Compact(t.lines))
}

// LoadLines prefetches the footprint, whose own memory should be in the cache.
func (f Footprint) LoadLines() { loadLines(f) }

// mapHeader is the start of the runtime's map. For up to 8 entries, slots points to all of them.
type mapHeader struct {
	entryCount, seed uintptr
	slots            unsafe.Pointer
}

// smallMapSlotCount slots follow one control byte each.
const smallMapSlotCount = 8

type tracer struct{ lines Footprint }

func (t *tracer) traceValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case kind == reflect.Pointer && !value.IsNil():
		t.addRange(value.Pointer(), value.Type().Elem().Size())
		t.traceValue(value.Elem())
	case kind == reflect.Slice && value.Cap() > 0:
		t.addRange(value.Pointer(), min(uintptr(value.Cap())*value.Type().Elem().Size(), maxSliceBytes))
	case kind == reflect.Struct:
		for i := range value.NumField() { //nolint:modernize // Fields allocates a description of each field.
			t.traceValue(value.Field(i))
		}
	case kind == reflect.Array:
		for i := range value.Len() {
			t.traceValue(value.Index(i))
		}
	case kind == reflect.Map && value.Len() > 0:
		slotBytes := 1 + value.Type().Key().Size() + value.Type().Elem().Size()
		t.addRange(value.Pointer(), unsafe.Sizeof(mapHeader{}))
		t.addRange(uintptr((*mapHeader)(value.UnsafePointer()).slots), smallMapSlotCount*slotBytes)
		for entry := value.MapRange(); entry.Next(); {
			t.traceValue(entry.Value())
		}
	}
}

func (t *tracer) addRange(address, sizeBytes uintptr) {
	for line := address &^ (lineBytes - 1); line < address+sizeBytes; line += lineBytes {
		t.lines = append(t.lines, line)
	}
}
