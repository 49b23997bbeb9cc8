package store

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

const (
	// candidateStagger separates the campaigns of a range's replicas by about one election.
	candidateStagger = 450 * time.Millisecond
	// holderPriorityPeriod delays the campaigns of other replicas for an eligible leaseholder, which after a restart
	// has thousands of elections to run.
	holderPriorityPeriod = 5 * time.Second
	// holderPriorityPerReplica extends it once the holder is known to be live. Campaigns against a holder that is
	// still busy with its own add to its load, until no range is served (journal/node-startup.md).
	holderPriorityPerReplica = campaignDuration / 2
	// campaignDuration is a generous estimate of the thread time, on all replicas, from a campaign until the range serves.
	campaignDuration = 500 * time.Microsecond
	// maxElectionBackoff bounds the pause between the attempts of a range that stays unserved.
	maxElectionBackoff = 4 * time.Second
	// leaseMovesPerTick bounds the elections and transfers that a node starts without a request waiting.
	leaseMovesPerTick = 512
)

// election is a follower's state while it looks for a leader. Ranges have no election timer:
// a follower is idle as long as a live peer announces its range.
type election struct {
	// leader is the last replica that sent a message as leader, and leaderContactAt is when it arrived.
	leader          meta.Replica
	leaderContactAt hlc.Instant
	// unservedSince is when the range was found unserved, or zero.
	unservedSince hlc.Instant
	// retryAt is the earliest time of the next campaign or probe.
	retryAt      hlc.Instant
	attemptCount int32
	// skipsCampaignDelay means that a candidate with a shorter log has asked for this replica's vote.
	skipsCampaignDelay bool
	// isProbing means that the last attempt was a probe, because this replica could not win.
	isProbing bool
	// failedHandover is a lease whose holder did not take over the leadership when offered.
	failedHandover meta.LeaseSequence
}

func (e *election) resetAttempts() {
	e.unservedSince, e.retryAt, e.attemptCount, e.skipsCampaignDelay, e.isProbing = 0, 0, 0, false, false
}

func (e *election) recordLeader(leader meta.Replica, now hlc.Instant) {
	e.leader = leader
	e.postponeCampaign(now)
}

// postponeCampaign gives another replica's election or leadership time to take effect.
func (e *election) postponeCampaign(now hlc.Instant) {
	e.leaderContactAt = now
	e.resetAttempts()
}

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
	s, e := r.store, &r.election
	announcer, index := r.findAnnouncer()
	// An announcer that the applied lease has replaced is a former leader that has not noticed.
	isCurrent := announcer != nil && (announcer == r.followed || index > r.state.AppliedIndex)
	if !isCurrent {
		r.seekLeader()
		return
	}
	e.resetAttempts()
	// An announcer that stays behind its follower has been deposed, and learns that from the answer to its heartbeat.
	if index != r.state.AppliedIndex {
		if s.now.Sub(e.leaderContactAt) >= retransmitTimeout {
			r.sendToNode(announcer.id, &envelope{kind: envelopeProbe})
		}
		r.wakeAfter(retransmitTimeout)
	}
}

// seekLeader runs while no node serves the range. It campaigns after the delay of this replica's rank.
// A replica that cannot win probes the others, which may know a leader, or that it was removed.
func (r *localReplica) seekLeader() {
	s, e := r.store, &r.election
	rank, isCandidate := r.getRank()
	if isCandidate && e.isProbing {
		// The backoff of the probes must not delay the first campaign that can succeed.
		e.unservedSince, e.retryAt, e.attemptCount, e.isProbing = 0, 0, 0, false
	}
	if e.unservedSince == 0 {
		e.unservedSince = s.now
	}
	dueAt := max(e.unservedSince, e.leaderContactAt.Add(s.config.PeerTimeout))
	if !e.skipsCampaignDelay {
		dueAt = r.getHolderPriorityEnd(dueAt).Add(time.Duration(rank) * candidateStagger)
	}
	if e.attemptCount > 0 && r.waitForCampaignBurst() {
		return
	}
	if dueAt = max(dueAt, e.retryAt); s.now < dueAt {
		s.timers.scheduleWake(r, min(dueAt, s.now.Add(s.config.PeerTimeout)))
		return
	}
	if !s.canLead() {
		// A node that has lost the system group must not flood it, or its peers, with a request per range.
		// resumeElections ends this wait.
		s.health.couldLead = false
		r.wakeAfter(maxElectionBackoff)
		return
	}
	if !isCandidate && e.attemptCount == 0 && s.now.Sub(e.unservedSince) < s.config.PeerTimeout {
		r.wakeAfter(s.config.CloseInterval)
		return
	}
	if !r.takeLeaseMoveToken() {
		return
	}
	if e.isProbing = !isCandidate; isCandidate {
		r.startCampaign()
	} else {
		for _, member := range r.state.Descriptor.Replicas {
			r.sendToNode(member.NodeID, &envelope{kind: envelopeProbe})
		}
	}
	if e.attemptCount++; e.attemptCount%3 == 0 {
		s.deps.Cluster.LookUpRange(r.getRangeID())
	}
	backoff := min(time.Duration(e.attemptCount)*2*candidateStagger, maxElectionBackoff)
	e.retryAt, e.skipsCampaignDelay = s.now.Add(backoff+time.Duration(s.random.Int64N(int64(backoff/2)))), false
	s.timers.scheduleWake(r, e.retryAt)
}

// resumeElections wakes the unserved replicas once, when the node can lead again in the same epoch.
func (s *Store) resumeElections() {
	couldLead := s.health.couldLead
	if s.health.couldLead = s.canLead(); s.health.couldLead && !couldLead {
		s.replicas.visitAll(func(r *localReplica) {
			if r.election.unservedSince != 0 {
				r.requestReconcile()
			}
		})
	}
}

func (r *localReplica) startCampaign() {
	r.store.counts.ElectionCount++
	if pace := &r.store.timers.pace; r.election.attemptCount == 0 {
		pace.busyUntil = max(pace.busyUntil, r.store.now).Add(campaignDuration)
	}
	if term, _ := r.group.GetRole(); term == replica.InitialTerm && r.state.Lease.Holder.NodeID == r.store.config.NodeID {
		r.group.ForceCampaign() // A new range has no leader to disturb.
	} else {
		r.group.Campaign()
	}
	r.observeRole()
	r.store.pipeline.enqueueReplica(r)
}

// waitForCampaignBurst reports whether a retry must wait, and then sets a timer. While thousands of campaigns are
// in progress, an unanswered message is queued, not lost, and repeating it would lengthen the queues.
func (r *localReplica) waitForCampaignBurst() bool {
	timers := &r.store.timers
	mustWait := r.waiting == nil && timers.pace.busyUntil > r.store.now.Add(retransmitTimeout)
	if mustWait {
		timers.scheduleWake(r, timers.pace.busyUntil.Add(-retransmitTimeout))
	}
	return mustWait
}

// getRank returns the number of eligible voters that should campaign before this one, and whether this one could win.
func (r *localReplica) getRank() (rank int, isCandidate bool) {
	s, descriptor := r.store, r.state.Descriptor
	own := r.getPriority(s.config.NodeID)
	for _, member := range descriptor.Replicas {
		if member.ID == r.group.GetID() {
			isCandidate = !member.IsLearner && !r.isBehindWitness() && s.canLead() && s.hasLiveQuorum(descriptor)
		} else if !member.IsLearner && s.isAcceptingLeases(member.NodeID) && (r.getPriority(member.NodeID) > own || s.health.isDraining()) {
			rank++
		}
	}
	return rank, isCandidate
}

// getPriority orders a range's nodes as leaders: the holder first, then in an order that differs between ranges.
func (r *localReplica) getPriority(nodeID meta.NodeID) uint32 {
	if nodeID == r.state.Lease.Holder.NodeID {
		return 1 << 31
	}
	const goldenRatio = 0x9e3779b97f4a7c15
	mixed := (uint64(r.getRangeID())<<20 ^ uint64(nodeID)) * goldenRatio
	return uint32((mixed ^ mixed>>32) * goldenRatio >> 33)
}

// getHolderPriorityEnd returns until when this replica leaves an election that is due at dueAt to the leaseholder.
func (r *localReplica) getHolderPriorityEnd(dueAt hlc.Instant) hlc.Instant {
	s, holder := r.store, r.state.Lease.Holder
	p := s.peers.getPeer(holder.NodeID)
	switch {
	case p == s.peers.self:
		return dueAt
	case p != nil && p.liveSince != 0 && !p.isLive:
		// The range may have been unserved for a while. Counted from then, every rank would be due at once, and split the vote.
		return max(dueAt, p.failedAt)
	case s.isAcceptingLeases(holder.NodeID) && p.stream.GetEpoch() != holder.Epoch:
		return dueAt.Add(holderPriorityPeriod + time.Duration(s.replicas.getCount())*holderPriorityPerReplica)
	}
	// A node that has just started cannot tell a failed holder from one that is starting too, unless it has seen it fail.
	return max(dueAt, s.health.verifiedAt.Add(holderPriorityPeriod))
}

// takeLeaseMoveToken paces mass elections and transfers. Ranges with waiting requests go first.
// If it returns false, the replica has a timer to try again.
func (r *localReplica) takeLeaseMoveToken() bool {
	s := r.store
	if r.waiting != nil {
		return true
	}
	pace := &s.timers.pace
	if pace.tick != s.timers.current {
		pace.tick, pace.requestCount = s.timers.current, 0
	}
	pace.requestCount++
	if pace.requestCount <= leaseMovesPerTick {
		return true
	}
	r.wakeAfter(time.Duration(pace.requestCount/leaseMovesPerTick-1) * tickInterval)
	return false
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
	return r.election.leader.NodeID != candidate && r.election.leaderContactAt > recently && s.peers.isLive(r.election.leader.NodeID)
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
		r.election.skipsCampaignDelay = true
		r.requestReconcile()
	case !reply.Reject && reply.Type == raftpb.MsgVoteResp:
		candidate, _ := r.findRecipient(meta.ReplicaID(reply.To))
		r.election.recordLeader(candidate, r.store.now)
	}
}
