package store

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// A snapshot from after a split removes the rows of the right half, which a majority has kept. That does not hold
// if a majority of the disks is old. The replica then keeps its rows until other nodes have reported replicas of them.

// admitShorterSpan reports whether the offered snapshot may remove the replica's rows beyond its span. Otherwise it asks all nodes for them.
func (sd *snapshotDestination) admitShorterSpan(header *snapshot.Offer) bool {
	r := sd.replicas.GetReplica(header.State.Descriptor.RangeID)
	if r == nil || r.check == nil || r.isHeldElsewhere(header.State.Descriptor.Span) || !sd.checks.hasMajorityLostEntries(r) {
		return true
	}
	if !sd.splitter.applyLoggedSplit(r, header.State.ListSplitEntries(), header.From) {
		sd.checks.requestSplitOffRanges(r)
	}
	return false
}

// isHeldElsewhere reports whether the reported ranges cover the replica's keys after kept.
func (r *localReplica) isHeldElsewhere(kept meta.Span) bool {
	for !kept.ContainsSpan(r.state.Descriptor.Span) {
		index := slices.IndexFunc(r.check.splitOffSpans, func(span meta.Span) bool { return span.ContainsKey(kept.End) })
		if index < 0 {
			return false
		}
		kept.End = r.check.splitOffSpans[index].End
	}
	return true
}

// hasMajorityLostEntries reports whether a witness has applied an entry that no quorum can still have.
func (wc *witnessChecks) hasMajorityLostEntries(r *localReplica) bool {
	c := r.check
	return !c.HasQuorum(func(member meta.Replica) bool {
		if member.NodeID == wc.config.NodeID {
			return !r.group.GetLastPosition().IsBefore(c.highestApplied)
		}
		record, _ := wc.deps.Cluster.GetNode(member.NodeID)
		return !record.IsWrittenOff() && !c.IsLogBefore(member.NodeID, c.highestApplied)
	})
}

func (wc *witnessChecks) requestSplitOffRanges(r *localReplica) {
	request := &witnessMessage{startEpoch: wc.health.startEpoch, isAboutSplitOffRanges: true, applied: r.state.Descriptor}
	for record, isKnown := wc.deps.Cluster.GetNode(1); isKnown; record, isKnown = wc.deps.Cluster.GetNode(record.ID + 1) {
		if record.IsLive && record.ID != wc.config.NodeID {
			wc.outboxes.sendEnvelope(record.ID, &envelope{kind: envelopeWitnessRequest, rangeID: r.getRangeID(), from: r.group.GetID(), witness: request})
		}
	}
}

// reportSplitOffRanges answers requestSplitOffRanges, unless the node has no such range.
func (wc *witnessChecks) reportSplitOffRanges(requester meta.Replica, e *envelope) {
	answer, span := &witnessMessage{startEpoch: e.witness.startEpoch, isAboutSplitOffRanges: true}, e.witness.applied.Span
	wc.replicas.VisitFrom(span.Start, func(start []byte, r *localReplica) bool {
		if bytes.Compare(start, span.Start) > 0 && span.EndsAfter(start) && r.isInstalled() && !r.isRemoved() {
			answer.logged = append(answer.logged, r.state.Descriptor)
		}
		return span.EndsAfter(start)
	})
	if len(answer.logged) > 0 {
		wc.outboxes.sendEnvelope(requester.NodeID, &envelope{kind: envelopeWitnessReport, rangeID: e.rangeID, to: requester.ID, witness: answer})
	}
}

func (c *witnessCheck) addSplitOffRanges(descriptors []*meta.Descriptor) {
	for _, descriptor := range descriptors {
		if !slices.ContainsFunc(c.splitOffSpans, func(span meta.Span) bool { return span.ContainsSpan(descriptor.Span) }) {
			c.splitOffSpans = append(c.splitOffSpans, descriptor.Span)
		}
	}
}
