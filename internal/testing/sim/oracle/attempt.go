package oracle

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// WriteAttempt is one attempt of a call at one process.
//
// The process may decide to acknowledge at any moment before it answers, and only on a majority of the voters
// that it has applied by that moment. Replicas never lose what they apply, so each descriptor is judged when it is replaced.
type WriteAttempt struct {
	checker *ProcessChecker
	call    *WriteCall
	// descriptor is the range as the process has last applied it. It is nil until the process has a replica of the key.
	descriptor     *meta.Descriptor
	wasOnAMajority bool
}

// BeginAttempt registers an attempt that the process receives now.
func (c *ProcessChecker) BeginAttempt(call *WriteCall) *WriteAttempt {
	attempt := &WriteAttempt{checker: c, call: call}
	call.attemptCount++
	attempt.updateDescriptor()
	c.attempts = append(c.attempts, attempt)
	return attempt
}

// updateDescriptor follows the first range that held the key, because a split may move the key to another.
func (a *WriteAttempt) updateDescriptor() {
	for _, checked := range a.checker.ranges {
		switch current := checked.info.Descriptor; {
		case a.descriptor == nil && checked.first <= a.call.key && a.call.key < checked.end:
			a.descriptor = current
		case a.descriptor != nil && current.RangeID == a.descriptor.RangeID && current != a.descriptor:
			a.wasOnAMajority, a.descriptor = a.wasOnAMajority || a.call.isAppliedOnMajority(a.descriptor), current
		}
	}
}

// End follows the answer.
func (a *WriteAttempt) End() {
	a.checker.attempts = slices.DeleteFunc(a.checker.attempts, func(other *WriteAttempt) bool { return other == a })
}

// CheckAcknowledgement checks P1. The views of the process must have been checked just before.
func (a *WriteAttempt) CheckAcknowledgement(timestamp hlc.Timestamp) {
	c := a.call
	Require(timestamp == c.committedAt && a.descriptor != nil, "P1: node %d, with the range %v, acknowledges the write of %q to key %s at %d, which committed at %d",
		a.checker.nodeID, a.descriptor, c.write.Value, c.key, timestamp, c.committedAt)
	Require(a.wasOnAMajority || c.isAppliedOnMajority(a.descriptor),
		"P1: the write to key %s at %d is acknowledged before a majority of %v has applied it", c.key, timestamp, a.descriptor.Replicas)
	c.checkRegions()
}
