// Package budget bounds the memory and the processors that requests in progress hold.
package budget

import "sync/atomic"

// Budget is a number of bytes that concurrent requests share. It is safe for concurrent use.
type Budget struct {
	limitBytes int64
	usedBytes  atomic.Int64
	// parent, if not nil, is charged too.
	parent *Budget
}

// New returns a budget of limitBytes.
func New(limitBytes int) *Budget { return &Budget{limitBytes: int64(limitBytes)} }

// NewShare returns a budget that may take up to limitBytes of b.
func (b *Budget) NewShare(limitBytes int) *Budget {
	return &Budget{limitBytes: int64(limitBytes), parent: b}
}

// Reserve takes byteCount bytes, or takes nothing and returns false. It never waits.
func (b *Budget) Reserve(byteCount int) bool {
	if b.usedBytes.Add(int64(byteCount)) > b.limitBytes || b.parent != nil && !b.parent.Reserve(byteCount) {
		b.usedBytes.Add(-int64(byteCount))
		return false
	}
	return true
}

// Charge takes bytes that are already in use, even beyond the limit.
func (b *Budget) Charge(byteCount int) { b.Release(-byteCount) }

// HasRoom reports whether byteCount more bytes are within b's own limit.
func (b *Budget) HasRoom(byteCount int) bool {
	return b.usedBytes.Load()+int64(byteCount) <= b.limitBytes
}

// Release returns reserved bytes.
func (b *Budget) Release(byteCount int) {
	for ; b != nil; b = b.parent {
		b.usedBytes.Add(-int64(byteCount))
	}
}

// GetUsedBytes returns the sum of all reservations.
func (b *Budget) GetUsedBytes() int { return int(b.usedBytes.Load()) }
