// Package budget bounds the memory and the processors that requests in progress hold.
package budget

import "sync/atomic"

// Budget is a number of bytes that concurrent requests share. It is safe for concurrent use.
type Budget struct {
	limitBytes int64
	// softLimitBytes refuses a request while the others hold more. So a lone request may use all of limitBytes.
	softLimitBytes atomic.Int64
	usedBytes      atomic.Int64
	// parent, if not nil, is charged too.
	parent *Budget
	// followsParent makes the soft limit three quarters of the parent's.
	followsParent bool
}

// New returns a budget of limitBytes.
func New(limitBytes int) *Budget {
	b := &Budget{limitBytes: int64(limitBytes)}
	b.SetSoftLimit(limitBytes)
	return b
}

// NewShare returns a budget that may take up to limitBytes of b.
func (b *Budget) NewShare(limitBytes int) *Budget {
	share := New(limitBytes)
	share.parent = b
	return share
}

// NewMajorShare returns a budget that is refused while it holds more than three quarters of b's soft limit.
// The rest stays available to b's other requests.
func (b *Budget) NewMajorShare() *Budget {
	return &Budget{limitBytes: b.limitBytes, parent: b, followsParent: true}
}

// SetSoftLimit refuses further requests while those in progress hold more than byteCount.
func (b *Budget) SetSoftLimit(byteCount int) { b.softLimitBytes.Store(int64(byteCount)) }

// Reserve takes byteCount bytes, or takes nothing and returns false. It never waits.
func (b *Budget) Reserve(byteCount int) bool { return b.Extend(0, byteCount) }

// Extend is Reserve for a request that already holds heldBytes.
func (b *Budget) Extend(heldBytes, byteCount int) bool {
	usedBytes := b.usedBytes.Add(int64(byteCount))
	if !b.isWithinLimits(usedBytes, heldBytes+byteCount) || b.parent != nil && !b.parent.Extend(heldBytes, byteCount) {
		b.usedBytes.Add(-int64(byteCount))
		return false
	}
	return true
}

func (b *Budget) isWithinLimits(usedBytes int64, requestBytes int) bool {
	return usedBytes <= b.limitBytes && usedBytes-int64(requestBytes) <= b.getSoftLimit()
}

func (b *Budget) getSoftLimit() int64 {
	if b.followsParent {
		return b.parent.getSoftLimit() / 4 * 3
	}
	return b.softLimitBytes.Load()
}

// Charge takes bytes that are already in use, even beyond the limit.
func (b *Budget) Charge(byteCount int) { b.Release(-byteCount) }

// HasRoom reports whether byteCount more bytes are within b's own limits.
func (b *Budget) HasRoom(byteCount int) bool {
	return b.isWithinLimits(b.usedBytes.Load()+int64(byteCount), byteCount)
}

// Release returns reserved bytes.
func (b *Budget) Release(byteCount int) {
	for ; b != nil; b = b.parent {
		b.usedBytes.Add(-int64(byteCount))
	}
}

// GetUsedBytes returns the sum of all reservations.
func (b *Budget) GetUsedBytes() int { return int(b.usedBytes.Load()) }
