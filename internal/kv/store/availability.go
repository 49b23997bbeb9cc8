package store

import "github.com/tidemark-db/tidemark/internal/base/meta"

// availability decides what a replica may do, given the health of its node and of its peers. It has no state.
type availability struct {
	*environment
	health *health
	peers  *peerSet
}

// isServing reports whether this node may make promises for the range. A leader that has applied an
// entry of its own term knows every entry that can ever commit before its next one.
func (av *availability) isServing(r *localReplica) bool {
	leader := r.leader
	return leader != nil && leader.handover == nil && r.state.AppliedTerm == leader.term &&
		r.state.Lease.Holder == av.health.getHolder()
}

// isWritable reports whether this node may propose writes, splits, transfers and replica changes.
// Without a live quorum or disk it refuses up front, which is clearer than an unknown outcome.
func (av *availability) isWritable(r *localReplica) bool {
	return av.hasUsableLease(r) && !r.isPausedByMerge()
}

// isPausedByMerge reports whether the leader r must not propose writes.
func (r *localReplica) isPausedByMerge() bool {
	return r.state.IsFrozen() || r.leader.barrierIndex > r.state.AppliedIndex
}

func (av *availability) hasUsableLease(r *localReplica) bool {
	return av.isServing(r) && r.getProposalLease().IsSettled() && !av.health.isDiskStalled && av.peers.HasLiveQuorum(r.state.Descriptor)
}

// canProposeControl reports whether a split, transfer or replica change may be proposed now.
func (av *availability) canProposeControl(r *localReplica) bool {
	return av.isWritable(r) && r.leader.controlIndex <= r.state.AppliedIndex && r.state.Merge == nil
}

// isRedundantEnough reports whether an acknowledgement would mean what the cluster's size promises.
// It is checked when a write is proposed: a replica that holds the write then also knows the voters that passed the check.
func (av *availability) isRedundantEnough(r *localReplica) bool {
	redundancy := av.deps.Cluster.GetRedundancy()
	if redundancy == meta.RedundancyWaived {
		// A third node starts without this node's knowledge only after the waiver has expired.
		return av.health.liveness.IsGuaranteed(av.now)
	}
	return redundancy >= meta.RedundancyOfSystemGroup && r.state.Descriptor.ToleratesVoterLoss()
}

// holdsAllAcknowledgedWrites reports whether, unless this leader has been replaced, no other replica can have acknowledged
// a write to the span of version. The right half of a split that is only appended here may already run elsewhere.
// A prepared part may belong to an acknowledged transaction.
func (av *availability) holdsAllAcknowledgedWrites(r *localReplica, descriptorVersion meta.DescriptorVersion) bool {
	return r.isInstalled() && av.isServing(r) && r.state.Lease.IsSettled() && !r.machine.Transactions.HasPrepared() &&
		r.state.Descriptor.Version == descriptorVersion && r.leader.controlIndex <= r.state.AppliedIndex && !r.state.IsFrozen()
}

// expectsToServe reports whether this node serves the range, or soon will.
func (av *availability) expectsToServe(r *localReplica) bool {
	if r.isRemoved() || !r.isInstalled() {
		return false
	}
	if r.leader != nil {
		// A degraded node applies its transfer after the other replicas, which can therefore name the new holder sooner.
		return r.leader.handover == nil || r.state.Lease.Holder.NodeID == av.config.NodeID && !av.health.detector.IsDegraded()
	}
	// After a restart the applied lease can name this node long after another has taken over.
	_, announcedIndex := av.peers.findAnnouncer(r)
	return r.state.Lease.Holder.NodeID == av.config.NodeID && announcedIndex <= r.state.AppliedIndex
}

// mayBeReplaced reports whether the other replicas take this node for failed, or the leader that was handing over to it does.
// It cannot learn of their new lease, so a request that waited here would only be kept from finding it.
func (av *availability) mayBeReplaced(r *localReplica) bool {
	leaderNodeID := r.search.Leader.NodeID
	isLeaderSuspected := r.leader == nil && leaderNodeID != 0 && av.now >= av.peers.GetSuspicionTime(leaderNodeID)
	return isLeaderSuspected || av.health.isDiskStalled || !av.peers.HasLiveQuorum(r.state.Descriptor)
}

// newUnavailableError says why a request cannot start or finish.
func (av *availability) newUnavailableError(r *localReplica) *meta.Error {
	reason := "replication is slow"
	switch {
	case av.health.isDiskStalled:
		reason = "the node's disk is stalled"
	case !av.peers.HasLiveQuorum(r.state.Descriptor):
		reason = "a majority of its replicas is unreachable"
	case av.now >= av.health.liveness.ValidUntil:
		reason = "the node cannot reach the system group"
	case !av.isServing(r):
		reason = "the node does not hold the lease, or is transferring it"
	case r.state.IsFrozen():
		reason = "it is merging into the preceding range"
	case !r.state.Lease.IsSettled():
		reason = "the previous leaseholder's epoch has not ended"
	case av.clock.IsBeyondBound(r.state.GetWriteLowerBound()):
		reason = "the clock has not reached the start of its lease or its last write"
	case !av.isRedundantEnough(r):
		reason = "it or the system group is still growing to three voters, which takes three running nodes, and a write would not survive a lost disk"
	}
	requestErr := meta.NewError(meta.CodeUnavailable, "range %d is unavailable on node %d: %s", r.getRangeID(), av.config.NodeID, reason)
	requestErr.Ranges = []meta.RangeInfo{r.state.GetInfo()}
	return requestErr
}
