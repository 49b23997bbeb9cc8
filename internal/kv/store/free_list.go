package store

import (
	"math/bits"
	"unsafe"
)

const (
	// maxFreeElements covers the writes that one pass finishes, and keeps a burst from holding memory. It applies to each capacity.
	maxFreeElements = 4096
	// freeClassCount is the number of capacities, which are the powers of two from 1.
	freeClassCount = 9
)

// freeList recycles the short slices and the objects that a write needs while it is in flight. An idle range thus holds none,
// and a busy one gets memory that is still in the processor's cache. The zero value is empty.
type freeList[T any] struct{ classes [freeClassCount][][]T }

func getFreeClass(capacity int) int { return bits.Len(uint(capacity - 1)) }

// takeSlice returns an empty slice with at least the given capacity, which is positive. Its array is zero.
func (l *freeList[T]) takeSlice(capacity int) (slice []T) {
	class := getFreeClass(capacity)
	if class >= freeClassCount {
		return make([]T, 0, capacity)
	}
	free := l.classes[class]
	if len(free) == 0 {
		return make([]T, 0, 1<<class)
	}
	slice, free[len(free)-1], l.classes[class] = free[len(free)-1], nil, free[:len(free)-1]
	return slice
}

// releaseSlice must follow the last use of slice.
func (l *freeList[T]) releaseSlice(slice []T) {
	if class := getFreeClass(cap(slice)); class < freeClassCount && cap(slice) == 1<<class && len(l.classes[class])<<class < maxFreeElements {
		clear(slice)
		l.classes[class] = append(l.classes[class], slice[:0])
	}
}

// takeObject returns a zero T.
func (l *freeList[T]) takeObject() *T { return &l.takeSlice(1)[:1][0] }

// releaseObject must follow the last use of a result of takeObject.
func (l *freeList[T]) releaseObject(object *T) { l.releaseSlice(unsafe.Slice(object, 1)) }
