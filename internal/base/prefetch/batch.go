package prefetch

import "unsafe"

// Batch collects up to GroupSize prefetches, and issues them together. A prefetch that misses the TLB holds its place
// in the processor's instruction window until the page walk ends, so only those that are close together overlap.
// The zero value is empty.
type Batch struct {
	count  int
	ranges [GroupSize]struct{ address, sizeBytes uintptr }
}

// AddBytes adds sizeBytes at start, which need not all belong to one object.
func (b *Batch) AddBytes(start unsafe.Pointer, sizeBytes int) {
	b.ranges[b.count].address, b.ranges[b.count].sizeBytes = uintptr(start), uintptr(sizeBytes)
	b.count++
}

// AddObject adds *object, unless object is nil.
func AddObject[T any](b *Batch, object *T) {
	if object != nil {
		b.AddBytes(unsafe.Pointer(object), int(unsafe.Sizeof(*object)))
	}
}

// Load prefetches the collected memory, and empties the batch.
func (b *Batch) Load() {
	if b.count > 0 {
		loadRanges(&b.ranges[0].address, b.count)
		b.count = 0
	}
}
