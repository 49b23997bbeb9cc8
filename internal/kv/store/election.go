package store

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/election"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// lagPerProbeDelay relates the lag of a follower to the delay between its probes.
const lagPerProbeDelay = 8

// elector runs the election.Search of each follower whose range is unserved.
type elector struct {
	*environment
	replicas  *replicaIndex
	scheduler *scheduler
	health    *health
	peers     *peerSet
	outboxes  *outboxSet
	roles     *roleTracker
}

func (el *elector) reconcileFollower(r *localReplica) {
	announcer, index := el.peers.findAnnouncer(r)
	// An announcer that the applied lease has replaced is a former leader that has not noticed.
	isCurrent := announcer != nil && (announcer == r.followed || index > r.state.AppliedIndex)
	if !isCurrent {
		el.seekLeader(r)
		return
	}
	r.search.Reset()
	if index > r.state.AppliedIndex && el.health.isDiskFull {
		return // The leader may be withholding entries, and keeps the timer.
	}
	// An announcer that stays behind its follower has been deposed, and learns that from the answer to its heartbeat.
	if index != r.state.AppliedIndex && !el.scheduler.waitForBurst(r) {
		silence, delay := el.now.Sub(r.search.LeaderContactAt), retransmitTimeout
		if index > r.state.AppliedIndex {
			// A leader sends nothing while the range waits for its catch-up.
			delay = min(max(el.health.measureLag(r.getClosed())/lagPerProbeDelay, delay), election.MaxBackoff)
		}
		if silence >= delay {
			el.outboxes.sendToNode(r, announcer.ID, &envelope{kind: envelopeProbe})
		}
		el.scheduler.wakeAfter(r, delay)
	}
}

// seekLeader runs while no node serves the range.
func (el *elector) seekLeader(r *localReplica) {
	node := election.Node{
		Now: el.now, StartedAt: el.health.verifiedAt, PeerTimeout: el.config.PeerTimeout, CloseInterval: el.config.CloseInterval,
		ReplicaCount: el.replicas.GetCount(), CanLead: el.health.canLead(), QueueDelay: el.deps.Executor.GetQueueDelay(),
	}
	candidacy := el.describeCandidacy(r)
	action, wakeAt := r.search.Decide(node, candidacy, &el.scheduler.pace)
	switch action {
	case election.Wait:
		if el.peers.isLeaderResigning(r, r.search.Leader.NodeID) {
			wakeAt = min(wakeAt, el.now.Add(el.config.CloseInterval)) // Its next update may show a stall.
		}
		// If a holder that has finished starting does not announce the range, that has probably moved or merged while this node was down.
		if holder := r.state.Lease.Holder.NodeID; candidacy.Holder == election.HolderUnknown && el.peers.isAcceptingLeases(holder) && el.peers.IsFit(holder) && r.search.TakeEarlyLookUp(node) {
			el.deps.Cluster.LookUpNewerRange(r.getRangeID(), r.listedVersion)
		}
	case election.WaitToLead:
		el.health.couldLead = false
	case election.WaitForCapacity:
		el.scheduler.candidates.Append(r)
	case election.Campaign:
		el.startCampaign(r)
		wakeAt = el.recordAttempt(r)
	case election.Probe:
		for _, member := range r.state.Descriptor.Replicas {
			el.outboxes.sendToNode(r, member.NodeID, &envelope{kind: envelopeProbe})
		}
		wakeAt = el.recordAttempt(r)
	}
	el.scheduler.scheduleWake(r, wakeAt)
}

func (el *elector) recordAttempt(r *localReplica) (wakeAt hlc.Instant) {
	wakeAt, needsLookUp := r.search.RecordAttempt(el.now, el.random)
	if needsLookUp {
		el.deps.Cluster.LookUpNewerRange(r.getRangeID(), r.listedVersion)
	}
	return wakeAt
}

// resumeElections wakes the unserved replicas once, when the node can lead again in the same epoch.
func (el *elector) resumeElections() {
	couldLead := el.health.couldLead
	if el.health.couldLead = el.health.canLead(); el.health.couldLead && !couldLead {
		el.replicas.visitAll(func(r *localReplica) {
			if r.search.IsActive() {
				el.scheduler.addToBacklog(r)
			}
		})
	}
}

func (el *elector) startCampaign(r *localReplica) {
	el.counts.ElectionCount++
	if term, _ := r.group.GetRole(); term == replica.InitialTerm && r.state.Lease.Holder.NodeID == el.config.NodeID {
		r.group.ForceCampaign() // A new range has no leader to disturb.
	} else {
		r.group.Campaign()
	}
	el.roles.observeRole(r)
	el.scheduler.enqueueReplica(r)
}

func (el *elector) describeCandidacy(r *localReplica) election.Range {
	descriptor, holder := r.state.Descriptor, r.state.Lease.Holder
	described := election.Range{HasWaitingRequests: r.isUrgent(), CanCampaignDirectly: r.group.CanCampaignDirectly()}
	described.IsHandoverStalled = el.peers.isHandoverStalled(r)
	for _, member := range descriptor.Replicas {
		if member.ID == r.group.GetID() {
			described.IsCandidate = member.IsVoter() && !r.isBehindVerifier() && el.health.canLead() && el.peers.HasLiveQuorum(descriptor)
		} else if member.IsVoter() && el.peers.isAcceptingLeases(member.NodeID) && (el.peers.hasPrecedence(r, member.NodeID, el.config.NodeID) || el.health.isDraining()) {
			described.Rank++
		}
	}
	switch p := el.peers.GetPeer(holder.NodeID); {
	case p == el.peers.Self && el.health.isInCrashLoop() && described.Rank > 0:
		// It waits as for an unknown holder, so that another replica wins.
	case p == el.peers.Self:
		described.Holder = election.HolderSelf
	case p != nil && p.LiveSince != 0 && !p.IsLive():
		described.Holder, described.HolderFailedAt = election.HolderFailed, p.FailedAt
	case el.peers.isAcceptingLeases(holder.NodeID) && !p.Status.IsDegraded && p.Stream.GetEpoch() != holder.Epoch && el.peers.hasPrecedence(r, holder.NodeID, el.config.NodeID):
		described.Holder, described.HolderLiveSince = election.HolderRestarted, p.LiveSince
	}
	return described
}

func (r *localReplica) getPriority(nodeID meta.NodeID) uint32 {
	return election.GetPriority(r.getRangeID(), r.state.Lease.Holder.NodeID, nodeID)
}

// hasLiveLeaderOtherThan reports whether a pre-vote from candidate should be ignored, so that one
// node with a bad link cannot depose a leader that the others can reach.
func (el *elector) hasLiveLeaderOtherThan(r *localReplica, candidate meta.NodeID) bool {
	if r.leader != nil {
		return el.health.canLead() && el.peers.HasLiveQuorum(r.state.Descriptor)
	}
	// Below PeerTimeout, so that two followers that lost the same leader agree that it is gone.
	recently := el.now.Add(-el.config.PeerTimeout * 2 / 3)
	if announcer, _ := el.peers.findAnnouncer(r); announcer != nil && announcer.ID != candidate && announcer == r.followed && announcer.ReceivedAt > recently {
		return true
	}
	if el.peers.isLeaderResigning(r, r.search.Leader.NodeID) {
		return false
	}
	return r.search.Leader.NodeID != candidate && r.search.LeaderContactAt > recently && el.peers.IsLive(r.search.Leader.NodeID)
}

// isTermSuperseded reports whether the sender of preVote has applied an entry of a later term than this replica's.
// A deposed leader may have no other evidence: the nodes of its descriptor can be live, and their replicas replaced.
func (r *localReplica) isTermSuperseded(preVote *raftpb.Message) bool {
	term, _ := r.group.GetRole()
	_, appliedTerm := raftutil.GetApplied(preVote)
	return meta.Term(appliedTerm) > term
}

// mustReplaceCandidate reports whether a vote request deposes the leaseholder and cannot succeed, because an append of that
// holder reached this replica after the pre-vote. A slow holder's late updates would keep the followers at rest for seconds.
func (el *elector) mustReplaceCandidate(r *localReplica, candidate meta.Replica, request *raftpb.Message) bool {
	term, _ := r.group.GetRole()
	descriptor, leader := r.state.Descriptor, r.search.Leader.NodeID
	isFollowingHolder := r.leader == nil && r.state.AppliedTerm == term && leader == r.state.Lease.Holder.NodeID && leader != candidate.NodeID
	isBehind := meta.Term(request.Term) > term && meta.Term(request.LogTerm) == term && meta.LogIndex(request.Index) < r.group.GetLastIndex()
	return isFollowingHolder && isBehind && descriptor.CountVoters() == 3 && !descriptor.IsJoint() && !r.isAdopting() && el.describeCandidacy(r).IsCandidate
}

// replaceCandidate needs no pre-vote, since the range has no leader to disturb.
func (el *elector) replaceCandidate(r *localReplica) {
	el.counts.ElectionCount++
	r.group.ForceCampaign()
	el.scheduler.enqueueReplica(r)
}

// handleOwnVote adjusts this replica's campaign delay to the answer that it gives a candidate.
func (el *elector) handleOwnVote(r *localReplica, reply *raftpb.Message) {
	switch {
	case r.leader != nil:
	case reply.Reject && reply.Type == raftpb.MsgPreVoteResp:
		r.search.SkipDelay()
		el.scheduler.requestReconcile(r)
	case reply.Type == raftpb.MsgPreVoteResp:
		if candidate, _ := r.findRecipient(meta.ReplicaID(reply.To)); el.peers.hasPrecedence(r, candidate.NodeID, el.config.NodeID) {
			r.search.Yield()
		}
	case !reply.Reject && reply.Type == raftpb.MsgVoteResp:
		if r.search.IsActive() {
			el.scheduler.pace.RecordElection(el.now, false)
		}
		candidate, _ := r.findRecipient(meta.ReplicaID(reply.To))
		r.search.RecordLeader(candidate, el.now)
	}
}
