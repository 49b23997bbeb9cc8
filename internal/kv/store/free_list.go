package store

import (
	"unsafe"
)

const (
	// maxFreeSlices covers the writes that one pass finishes. maxFreeCapacity keeps a burst from holding memory.
	maxFreeSlices   = 1024
	maxFreeCapacity = 16
)

// freeList recycles the short slices and the objects that a write needs while it is in flight. An idle range thus holds none,
// and a busy one gets memory that is still in the processor's cache. The zero value is empty.
type freeList[T any] struct{ free [][]T }

// appendTo is append, but takes a free slice in place of nil.
func (l *freeList[T]) appendTo(slice []T, elements ...T) []T {
	if last := len(l.free) - 1; slice == nil && last >= 0 {
		slice, l.free[last], l.free = l.free[last], nil, l.free[:last]
	}
	return append(slice, elements...)
}

// releaseSlice must follow the last use of slice.
func (l *freeList[T]) releaseSlice(slice []T) {
	if cap(slice) > 0 && cap(slice) <= maxFreeCapacity && len(l.free) < maxFreeSlices {
		clear(slice)
		l.free = append(l.free, slice[:0])
	}
}

// takeObject returns a zero T, which is the array of a free slice if there is one.
func (l *freeList[T]) takeObject() *T {
	if slice := l.appendTo(nil); slice != nil {
		return &slice[:1][0]
	}
	return new(T)
}

// releaseObject must follow the last use of a result of takeObject.
func (l *freeList[T]) releaseObject(object *T) { l.releaseSlice(unsafe.Slice(object, 1)) }
