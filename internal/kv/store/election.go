package store

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/election"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// findAnnouncer returns the live peer that announces the range, and the index that it announces.
func (r *localReplica) findAnnouncer() (*peer, meta.LogIndex) {
	var announcer *peer
	var highest meta.LogIndex
	for _, member := range r.state.Descriptor.Replicas {
		if p := r.store.peers.getPeer(member.NodeID); p.isServing {
			if index, _ := p.stream.GetIndex(r.getRangeID()); index > highest {
				announcer, highest = p, index
			}
		}
	}
	return announcer, highest
}

func (r *localReplica) reconcileFollower() {
	s := r.store
	announcer, index := r.findAnnouncer()
	// An announcer that the applied lease has replaced is a former leader that has not noticed.
	isCurrent := announcer != nil && (announcer == r.followed || index > r.state.AppliedIndex)
	if !isCurrent {
		r.seekLeader()
		return
	}
	r.search.Reset()
	// An announcer that stays behind its follower has been deposed, and learns that from the answer to its heartbeat.
	if index != r.state.AppliedIndex {
		if s.now.Sub(r.search.LeaderContactAt) >= retransmitTimeout {
			r.sendToNode(announcer.id, &envelope{kind: envelopeProbe})
		}
		r.wakeAfter(retransmitTimeout)
	}
}

// seekLeader runs while no node serves the range.
func (r *localReplica) seekLeader() {
	s := r.store
	action, wakeAt := r.search.Decide(election.Node{
		Now: s.now, StartedAt: s.health.verifiedAt, PeerTimeout: s.config.PeerTimeout, CloseInterval: s.config.CloseInterval,
		ReplicaCount: s.replicas.getCount(), CanLead: s.canLead(),
	}, r.describeCandidacy(), &s.timers.pace)
	switch action {
	case election.Wait:
	case election.WaitToLead:
		s.health.couldLead = false
	case election.Campaign:
		r.startCampaign()
		wakeAt = r.recordAttempt()
	case election.Probe:
		for _, member := range r.state.Descriptor.Replicas {
			r.sendToNode(member.NodeID, &envelope{kind: envelopeProbe})
		}
		wakeAt = r.recordAttempt()
	}
	s.timers.scheduleWake(r, wakeAt)
}

func (r *localReplica) recordAttempt() (wakeAt hlc.Instant) {
	wakeAt, needsLookUp := r.search.RecordAttempt(r.store.now, r.store.random)
	if needsLookUp {
		r.store.deps.Cluster.LookUpRange(r.getRangeID())
	}
	return wakeAt
}

// resumeElections wakes the unserved replicas once, when the node can lead again in the same epoch.
func (s *Store) resumeElections() {
	couldLead := s.health.couldLead
	if s.health.couldLead = s.canLead(); s.health.couldLead && !couldLead {
		s.replicas.visitAll(func(r *localReplica) {
			if r.search.IsActive() {
				r.requestReconcile()
			}
		})
	}
}

func (r *localReplica) startCampaign() {
	r.store.counts.ElectionCount++
	if term, _ := r.group.GetRole(); term == replica.InitialTerm && r.state.Lease.Holder.NodeID == r.store.config.NodeID {
		r.group.ForceCampaign() // A new range has no leader to disturb.
	} else {
		r.group.Campaign()
	}
	r.observeRole()
	r.store.pipeline.enqueueReplica(r)
}

// waitForCampaignBurst reports whether a retry must wait, and then sets a timer.
func (r *localReplica) waitForCampaignBurst() bool {
	burstEnd := r.store.timers.pace.GetBurstEnd()
	mustWait := r.waiting == nil && r.store.now < burstEnd
	if mustWait {
		r.store.timers.scheduleWake(r, burstEnd)
	}
	return mustWait
}

func (r *localReplica) describeCandidacy() election.Range {
	s, descriptor, holder := r.store, r.state.Descriptor, r.state.Lease.Holder
	described, own := election.Range{HasWaitingRequests: r.waiting != nil}, r.getPriority(s.config.NodeID)
	for _, member := range descriptor.Replicas {
		if member.ID == r.group.GetID() {
			described.IsCandidate = !member.IsLearner && !r.isBehindWitness() && s.canLead() && s.hasLiveQuorum(descriptor)
		} else if !member.IsLearner && s.isAcceptingLeases(member.NodeID) && (r.getPriority(member.NodeID) > own || s.health.isDraining()) {
			described.Rank++
		}
	}
	switch p := s.peers.getPeer(holder.NodeID); {
	case p == s.peers.self:
		described.Holder = election.HolderSelf
	case p != nil && p.liveSince != 0 && !p.isLive:
		described.Holder, described.HolderFailedAt = election.HolderFailed, p.failedAt
	case s.isAcceptingLeases(holder.NodeID) && p.stream.GetEpoch() != holder.Epoch:
		described.Holder = election.HolderRestarted
	}
	return described
}

func (r *localReplica) getPriority(nodeID meta.NodeID) uint32 {
	return election.GetPriority(r.getRangeID(), r.state.Lease.Holder.NodeID, nodeID)
}

// takeLeaseMoveToken paces mass transfers. If it returns false, the replica has a timer to try again.
func (r *localReplica) takeLeaseMoveToken() bool {
	if r.waiting != nil {
		return true
	}
	delay, isGranted := r.store.timers.pace.RequestMove()
	if !isGranted {
		r.wakeAfter(delay)
	}
	return isGranted
}

// hasLiveLeaderOtherThan reports whether a pre-vote from candidate should be ignored, so that one
// node with a bad link cannot depose a leader that the others can reach.
func (r *localReplica) hasLiveLeaderOtherThan(candidate meta.NodeID) bool {
	s := r.store
	if r.leader != nil {
		return s.canLead() && s.hasLiveQuorum(r.state.Descriptor)
	}
	// Below PeerTimeout, so that two followers that lost the same leader agree that it is gone.
	recently := s.now.Add(-s.config.PeerTimeout * 2 / 3)
	if announcer, _ := r.findAnnouncer(); announcer != nil && announcer.id != candidate && announcer == r.followed && announcer.receivedAt > recently {
		return true
	}
	return r.search.Leader.NodeID != candidate && r.search.LeaderContactAt > recently && s.peers.isLive(r.search.Leader.NodeID)
}

// isTermSuperseded reports whether the sender of preVote has applied an entry of a later term than this replica's.
// A deposed leader may have no other evidence: the nodes of its descriptor can be live, and their replicas replaced.
func (r *localReplica) isTermSuperseded(preVote *raftpb.Message) bool {
	term, _ := r.group.GetRole()
	_, appliedTerm := raftutil.GetApplied(preVote)
	return meta.Term(appliedTerm) > term
}

// handleOwnVote adjusts this replica's campaign delay to the answer that it gives a candidate.
func (r *localReplica) handleOwnVote(reply *raftpb.Message) {
	switch {
	case r.leader != nil:
	case reply.Reject && reply.Type == raftpb.MsgPreVoteResp:
		r.search.SkipDelay()
		r.requestReconcile()
	case !reply.Reject && reply.Type == raftpb.MsgVoteResp:
		candidate, _ := r.findRecipient(meta.ReplicaID(reply.To))
		r.search.RecordLeader(candidate, r.store.now)
	}
}
