package hlc

import "time"

// Clock is a node's hybrid clock: the cluster time, but never at or below anything that the node has
// written or closed in its current epoch. It is not safe for concurrent use.
//
// Every method that moves the clock takes the node's liveness expiration and stays below it,
// which bounds all that the node can have promised when its epoch ends.
type Clock struct {
	source    ClusterSource
	maxOffset time.Duration
	highWater Timestamp
}

// NewClock returns a clock with the given clock bound.
func NewClock(source ClusterSource, maxOffset time.Duration) *Clock {
	return &Clock{source: source, maxOffset: maxOffset}
}

// GetHighWater returns the highest timestamp written or closed in this epoch.
func (c *Clock) GetHighWater() Timestamp { return c.highWater }

// Reset forgets the high water mark. The leases of a new epoch start above the old epoch's expiration.
func (c *Clock) Reset() { c.highWater = 0 }

// IsBeyondBound reports whether timestamp is too far in the future to move the clock to.
func (c *Clock) IsBeyondBound(timestamp Timestamp) bool {
	return timestamp > c.highWater && timestamp > ReadTime(c.source).Add(c.maxOffset)
}

// Next returns a new timestamp above floor and below expiration. It returns false, and leaves the
// clock unchanged, if floor is beyond the clock bound or no such timestamp is left.
func (c *Clock) Next(floor, expiration Timestamp) (Timestamp, bool) {
	return c.NextAt(ReadTime(c.source), floor, expiration)
}

// NextAt is Next with a reading of the cluster time that the caller has taken since its request arrived.
func (c *Clock) NextAt(present, floor, expiration Timestamp) (Timestamp, bool) {
	if c.IsBeyondBound(floor) {
		return 0, false
	}
	next := max(present, c.highWater+1, floor+1)
	return next, c.Advance(next, expiration)
}

// Advance closes timestamp: all later writes are above it. It returns false if timestamp is not below expiration.
func (c *Clock) Advance(timestamp, expiration Timestamp) bool {
	if timestamp >= expiration {
		return false
	}
	c.highWater = max(c.highWater, timestamp)
	return true
}

// Close closes the present, or as much of it as expiration allows, and returns that timestamp.
func (c *Clock) Close(expiration Timestamp) Timestamp {
	c.Advance(min(ReadTime(c.source), expiration-1), expiration)
	return c.highWater
}
