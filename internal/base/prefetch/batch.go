package prefetch

import "unsafe"

// Batch collects prefetches, and issues up to GroupSize together. A prefetch that misses the TLB keeps its entry
// in the processor's instruction window until the page walk ends, so only those that are close together overlap.
// The zero value is empty.
type Batch struct {
	count  int
	ranges [GroupSize]struct{ address, sizeBytes uintptr }
}

// AddBytes adds sizeBytes at start, which need not all belong to one object.
func (b *Batch) AddBytes(start unsafe.Pointer, sizeBytes int) {
	if b.count == len(b.ranges) {
		b.Load()
	}
	b.ranges[b.count].address, b.ranges[b.count].sizeBytes = uintptr(start), uintptr(sizeBytes)
	b.count++
}

// AddObject adds *object, unless object is nil.
func AddObject[T any](b *Batch, object *T) {
	if object != nil {
		b.AddBytes(unsafe.Pointer(object), int(unsafe.Sizeof(*object)))
	}
}

// AddSlice adds the first elements of slice.
func AddSlice[T any](b *Batch, slice []T) {
	if len(slice) > 0 {
		b.AddBytes(unsafe.Pointer(&slice[0]), min(len(slice)*int(unsafe.Sizeof(slice[0])), maxSliceBytes))
	}
}

// Load prefetches the collected memory, and empties the batch.
func (b *Batch) Load() {
	if b.count > 0 {
		loadRanges(&b.ranges[0].address, b.count)
		b.count = 0
	}
}
