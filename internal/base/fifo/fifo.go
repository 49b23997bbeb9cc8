// Package fifo has a queue whose elements are one slice.
package fifo

import "github.com/tidemark-db/tidemark/internal/base/prefetch"

// A queue's array is at most maxSpareFactor times its elements, or else at most minShrunkLength.
const maxSpareFactor, minShrunkLength = 8, 32

// Queue allocates nothing while its length is steady, and an operation usually touches only the elements that it
// adds or removes. The zero value is empty.
type Queue[T any] struct {
	// The elements are array[start:]. All other slots are zero.
	array []T
	start int
	// initial is the array of an empty queue.
	initial []T
}

// Reset empties the queue. From then on it returns to initial, which may be nil, whenever it becomes empty.
// An array within the queue's owner saves a short queue an allocation and a cache miss.
func (q *Queue[T]) Reset(initial []T) {
	clear(q.GetAll())
	*q = Queue[T]{array: initial[:0], initial: initial[:0]}
}

// GetAll returns the elements, oldest first. The slice is valid until the queue changes.
func (q *Queue[T]) GetAll() []T { return q.array[q.start:] }

// GetLength returns the number of elements.
func (q *Queue[T]) GetLength() int { return len(q.array) - q.start }

// Append adds elements, which are not part of the queue's array, as the newest.
func (q *Queue[T]) Append(elements ...T) {
	if len(q.array)+len(elements) > cap(q.array) {
		q.moveToStart(q.GetLength() + len(elements))
	}
	q.array = append(q.array, elements...)
}

// RemoveFirst removes the oldest count elements.
func (q *Queue[T]) RemoveFirst(count int) {
	clear(q.GetAll()[:count])
	q.start += count
	q.releaseSpare()
}

// Truncate removes all but the oldest count elements.
func (q *Queue[T]) Truncate(count int) {
	clear(q.GetAll()[count:])
	q.array = q.array[:q.start+count]
	q.releaseSpare()
}

// PrefetchEnds prefetches the first and the last element and the slot of the next, unless they are in the initial array.
func (q *Queue[T]) PrefetchEnds(batch *prefetch.Batch) {
	if end := len(q.array); cap(q.array) > cap(q.initial) {
		prefetch.AddObject(batch, &q.array[q.start])
		prefetch.AddSlice(batch, q.array[end-1:min(end+1, cap(q.array))])
	}
}

func (q *Queue[T]) releaseSpare() {
	if length := q.GetLength(); length == 0 {
		q.array, q.start = q.initial, 0
	} else if q.isTooLarge(length) {
		q.moveToStart(length)
	}
}

func (q *Queue[T]) isTooLarge(length int) bool {
	return cap(q.array) > max(maxSpareFactor*length, minShrunkLength)
}

// moveToStart ensures a capacity of length elements. Unless the array is the initial one, they fill at most
// two thirds of it, so that moves are rare.
func (q *Queue[T]) moveToStart(length int) {
	old, next := q.array, q.array[:0]
	isInitial := cap(old) == cap(q.initial)
	if length > cap(old) || 3*length > 2*cap(old) && !isInitial || q.isTooLarge(length) {
		next = make([]T, 0, 2*length)
	}
	next = append(next, q.GetAll()...)
	q.array, q.start = next, 0
	if cap(next) == cap(old) {
		old = old[len(q.array):]
	}
	clear(old)
}
