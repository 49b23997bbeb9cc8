// Package keyedqueue has a first-in, first-out queue with one value per key.
package keyedqueue

// Queue is not safe for concurrent use. Its zero value is empty.
type Queue[K comparable, T any] struct {
	keys   []K
	values map[K]T
}

// PutValue replaces the value of a key that is queued, which keeps its position.
func (q *Queue[K, T]) PutValue(key K, value T) {
	if q.values == nil {
		q.values = make(map[K]T)
	}
	if _, isQueued := q.values[key]; !isQueued {
		q.keys = append(q.keys, key)
	}
	q.values[key] = value
}

// GetValue returns false if key is not queued.
func (q *Queue[K, T]) GetValue(key K) (T, bool) {
	value, isQueued := q.values[key]
	return value, isQueued
}

// CountKeys returns the length of the queue.
func (q *Queue[K, T]) CountKeys() int { return len(q.keys) }

// PopValue removes the oldest key. The queue must not be empty.
func (q *Queue[K, T]) PopValue() (K, T) {
	key := q.keys[0]
	value := q.values[key]
	delete(q.values, key)
	if q.keys = q.keys[1:]; len(q.keys) == 0 {
		*q = Queue[K, T]{} // A map never shrinks, and a start fills this one with every lease.
	}
	return key, value
}
