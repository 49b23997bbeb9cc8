// Package budget bounds the memory and the processors that requests in progress hold.
package budget

import "sync/atomic"

// Budget is a number of bytes that the calls of one client share. It is safe for concurrent use.
type Budget struct {
	limitBytes atomic.Int64
	usedBytes  atomic.Int64
}

// New returns a budget of limitBytes.
func New(limitBytes int) *Budget {
	b := &Budget{}
	b.SetLimit(limitBytes)
	return b
}

// SetLimit changes the limit for later reservations.
func (b *Budget) SetLimit(limitBytes int) { b.limitBytes.Store(int64(limitBytes)) }

// Reserve takes byteCount bytes, or takes nothing and returns false. It never waits.
func (b *Budget) Reserve(byteCount int) bool {
	if b.usedBytes.Add(int64(byteCount)) > b.limitBytes.Load() {
		b.Release(byteCount)
		return false
	}
	return true
}

// Charge takes bytes that are already in use, even beyond the limit.
func (b *Budget) Charge(byteCount int) { b.usedBytes.Add(int64(byteCount)) }

// Release returns reserved bytes.
func (b *Budget) Release(byteCount int) { b.usedBytes.Add(-int64(byteCount)) }

// GetUsedBytes returns the sum of all reservations.
func (b *Budget) GetUsedBytes() int { return int(b.usedBytes.Load()) }
