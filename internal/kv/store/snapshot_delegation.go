package store

import (
	"maps"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

const (
	// maxDelegationCount bounds the snapshots that one node has been asked for, and has not offered.
	// The leaders send the others, except that one of minRegionalSnapshotBytes or more waits for a source in its region.
	maxDelegationCount       = 8
	minRegionalSnapshotBytes = 1 << 20
	// delegationTimeout is the time after which the leader's offer is accepted, if the nearer replica has made none.
	delegationTimeout = time.Second
)

// delegation is the request of a learner's node for its first snapshot from a replica that is nearer than the leader.
type delegation struct {
	nodeID   meta.NodeID
	deadline hlc.Instant
	// isOffered stays true if that transfer fails, so the leader sends the next.
	isOffered bool
}

// chooseSender reports whether the sender of a needed offer should continue. Otherwise it may ask a nearer one.
// Applied state is committed, so any replica's snapshot can create a replica. The leader's log then brings it up to date.
func (sd *snapshotDestination) chooseSender(header *snapshot.Offer) bool {
	descriptor := header.State.Descriptor
	target, _ := descriptor.FindReplica(header.To)
	if !target.IsLearner() || !descriptor.ToleratesVoterLoss() || sd.HasReplica(header) {
		return true
	}
	maps.DeleteFunc(sd.delegations, func(_ meta.RangeID, d *delegation) bool { return sd.now > d.deadline.Add(assignmentTimeout) })
	current := sd.delegations[descriptor.RangeID]
	nearest, isNearer := sd.findNearerReplica(header)
	switch {
	case sd.incoming.IsReceiving(descriptor.RangeID):
		return current == nil
	case current != nil && header.LeaderTerm == 0:
		current.isOffered = true
		return true
	case !isNearer, current != nil && !current.isPending(sd.now):
		return true
	case current == nil && sd.countDelegations(nearest.NodeID) >= maxDelegationCount:
		// A refused leader offers again. Its small snapshots cost less than that wait.
		return sd.getRegion(nearest.NodeID) != sd.getRegion(sd.config.NodeID) || header.State.SizeBytes < minRegionalSnapshotBytes
	case current == nil:
		sd.delegations[descriptor.RangeID] = &delegation{nodeID: nearest.NodeID, deadline: sd.now.Add(delegationTimeout)}
	}
	sd.splitter.outboxes.sendEnvelope(nearest.NodeID, &envelope{kind: envelopeSnapshotRequest, rangeID: descriptor.RangeID, from: header.To, to: nearest.ID})
	return false
}

func (d *delegation) isPending(now hlc.Instant) bool { return !d.isOffered && now < d.deadline }

func (sd *snapshotDestination) countDelegations(nodeID meta.NodeID) (count int) {
	for _, d := range sd.delegations {
		if d.nodeID == nodeID && d.isPending(sd.now) {
			count++
		}
	}
	return count
}

// findNearerReplica returns a live voter or non-voter in this node's region, or else one with less than half of the sender's round trip.
func (sd *snapshotDestination) findNearerReplica(header *snapshot.Offer) (nearest meta.Replica, isFound bool) {
	peers, region := sd.lifecycle.peers, sd.getRegion(sd.config.NodeID)
	sender, _ := header.State.Descriptor.FindReplica(header.From)
	if sd.getRegion(sender.NodeID) == region || peers.GetPeer(sender.NodeID) == nil {
		return nearest, false
	}
	maxRoundTrip := peers.GetPeer(sender.NodeID).GetRoundTrip() / 2
	for _, member := range header.State.Descriptor.Replicas {
		p := peers.GetPeer(member.NodeID)
		switch {
		case p == nil || member.IsLearner() || !peers.IsLive(member.NodeID):
		case sd.getRegion(member.NodeID) == region:
			return member, true
		case p.GetRoundTrip() > 0 && p.GetRoundTrip() < maxRoundTrip:
			nearest, isFound, maxRoundTrip = member, true, p.GetRoundTrip()
		}
	}
	return nearest, isFound
}

func (dp *dispatcher) handleSnapshotRequest(r *localReplica, sender meta.Replica, _ *envelope) {
	if member, isMember := r.state.Descriptor.FindReplica(sender.ID); isMember && member.IsLearner() {
		dp.sources.requestSnapshot(r, member)
	}
}
