package store

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func (s *Store) newNoReplicaError(rangeID meta.RangeID) *meta.Error {
	if rangeID == 0 {
		return meta.NewError(meta.CodeNoLocalReplica, "node %d has no replica of the key's range", s.config.NodeID)
	}
	refusal := meta.NewError(meta.CodeNoLocalReplica, "node %d has no replica of range %d", s.config.NodeID, rangeID)
	if info, isKnown := s.formerRanges.findRange(rangeID); isKnown {
		refusal.Ranges = []meta.RangeInfo{info}
	}
	return refusal
}

// newMismatchError includes the following range, which after a split is usually the one that the caller needs.
func (s *Store) newMismatchError(info meta.RangeInfo) *meta.Error {
	refusal := meta.NewError(meta.CodeRangeMismatch, "a key is outside range %d", info.Descriptor.RangeID)
	refusal.Ranges = []meta.RangeInfo{info}
	if end := info.Descriptor.Span.End; len(end) > 0 {
		if next, isLocal := s.FindRange(end); isLocal {
			refusal.Ranges = append(refusal.Ranges, next)
		}
	}
	return refusal
}

func newNotClosedError(info meta.RangeInfo, closed, requested hlc.Timestamp) *meta.Error {
	refusal := meta.NewError(meta.CodeNotClosed, "this replica of range %d has closed %d, not yet %d", info.Descriptor.RangeID, closed, requested)
	refusal.Timestamp, refusal.Ranges = closed, []meta.RangeInfo{info}
	return refusal
}

func (r *localReplica) newNotLeaseholderError() *meta.Error {
	refusal := meta.NewError(meta.CodeNotLeaseholder, "node %d is not serving range %d", r.store.config.NodeID, r.getRangeID())
	refusal.Ranges = []meta.RangeInfo{r.state.GetInfo()}
	return refusal
}

func (s *Store) newBeyondBoundError(name string, timestamp hlc.Timestamp) *meta.Error {
	return meta.NewError(meta.CodeTimestampRefused, "%s %d is %v ahead of the leaseholder's clock; the clock bound is %v",
		name, timestamp, timestamp.Sub(hlc.ReadTime(s.deps.Time)), s.config.MaxClockOffset)
}

// newUnavailableError says why a request cannot start or finish.
func (r *localReplica) newUnavailableError() *meta.Error {
	s := r.store
	reason := "replication is slow"
	switch {
	case s.health.isDiskStalled:
		reason = "the node's disk is stalled"
	case !s.hasLiveQuorum(r.state.Descriptor):
		reason = "a majority of its replicas is unreachable"
	case s.now >= s.health.liveness.ValidUntil:
		reason = "the node cannot reach the system group"
	case !r.isServing():
		reason = "its lease is changing hands"
	case !r.state.Lease.IsSettled():
		reason = "the previous leaseholder's epoch has not ended"
	case s.clock.IsBeyondBound(r.state.GetWriteFloor()):
		reason = "the clock has not reached the start of its lease or its last write"
	case !r.isRedundantEnough():
		reason = "it or the system group is still growing to three voters, and a write would not survive a lost disk"
	}
	refusal := meta.NewError(meta.CodeUnavailable, "range %d is unavailable on node %d: %s", r.getRangeID(), s.config.NodeID, reason)
	refusal.Ranges = []meta.RangeInfo{r.state.GetInfo()}
	return refusal
}
