package store

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

func decodeRaftBody(e *envelope, body []byte) error {
	decoder := wire.NewDecoder(body)
	e.compactable, e.message.Entries = wire.ReadInt[meta.LogIndex](decoder), e.firstEntry[:0]
	raftutil.DecodeMessage(decoder, &e.message)
	e.message.From, e.message.To = uint64(e.from), uint64(e.to)
	return decoder.Finish()
}

func (dp *dispatcher) handleRaftMessage(r *localReplica, sender meta.Replica, e *envelope) {
	switch e.message.Type {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if !dp.admitLeaderMessage(r, sender, e) {
			return
		}
	case raftpb.MsgPreVote:
		if !r.isTermSuperseded(&e.message) && dp.elector.hasLiveLeaderOtherThan(r, sender.NodeID) {
			dp.replicator.handleAppliedReport(r, sender, e.applied)
			dp.replicator.contactFollower(r, sender)
			return
		}
		if dp.elector.peers.hasPrecedence(r, sender.NodeID, dp.config.NodeID) {
			r.group.YieldToCandidate(&e.message)
		}
		r.recordSender(sender)
		r.commitLoggedChange(sender, &e.message)
	case raftpb.MsgTimeoutNow:
		// Without the lease's entry, the campaign would end the leader's term and then fail.
		// A log from an old disk can reach that index with entries of an earlier term.
		if r.group.GetLastIndex() < meta.LogIndex(e.message.Index) || r.isBehindVerifier() {
			return
		}
	case raftpb.MsgVote:
		if r.recordSender(sender); dp.elector.mustReplaceCandidate(r, sender, &e.message) {
			dp.roles.stepMessage(r, &e.message)
			dp.elector.replaceCandidate(r)
			return
		}
	case raftpb.MsgPreVoteResp:
		if e.message.Reject {
			r.commitLoggedChange(sender, &e.message)
		} else if r.search.HasYielded() {
			return
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if dp.replicator.handleAppliedReport(r, sender, e.applied); dp.replicator.divertToCatchUp(r, sender, e) {
			return
		}
		r.recordProgress()
		if follower := r.findFollower(sender.ID); follower != nil && (e.message.Reject || e.message.Type == raftpb.MsgHeartbeatResp) {
			follower.ResendCommit()
			r.group.AcknowledgeApplied(sender.ID, e.applied)
		}
		// A target that answers in this term has dropped the first request, and this node may not apply the transfer for long.
		if r.leader != nil && r.leader.handover.isEagerFor(sender) {
			dp.outboxes.requestCampaign(r)
		}
	default:
	}
	dp.roles.stepMessage(r, &e.message)
}

// admitLeaderMessage reports whether Raft should get an append or a heartbeat.
func (dp *dispatcher) admitLeaderMessage(r *localReplica, sender meta.Replica, e *envelope) bool {
	r.recordSender(sender)
	isStalled := dp.elector.isStalledLeader(r, sender)
	if isStalled && dp.elector.isInFirstCampaign(r) {
		return false // The message would end the campaign.
	}
	if restartcheck.RevealsLostEntries(&e.message, &r.group) {
		r.group.EnterTerm(meta.Term(e.message.Term) + 1)
	}
	r.compactableIndex = max(r.compactableIndex, e.compactable)
	if term, _ := r.group.GetRole(); meta.Term(e.message.Term) >= term && !isStalled {
		r.search.RecordLeader(sender, dp.now)
	}
	if !dp.replicas.canAppendEntries(r, e.message.Entries) {
		dp.outboxes.sendToReplica(r, sender, &envelope{kind: envelopeNotFound})
		return false
	}
	return true
}

// commitLoggedChange commits the log through the entry that the sender of a pre-vote or its reply has applied,
// if a replica change is pending. raftutil.AttachApplied says why.
func (r *localReplica) commitLoggedChange(sender meta.Replica, message *raftpb.Message) {
	if index, term := raftutil.GetApplied(message); r.group.HasPendingConfigChange() {
		r.group.CommitEntry(replica.EntryID{Index: meta.LogIndex(index), Term: meta.Term(term)}, sender.ID)
	}
}

func (dp *dispatcher) handleApplied(r *localReplica, sender meta.Replica, e *envelope) {
	dp.replicator.handleAppliedReport(r, sender, e.applied)
	dp.replicator.resumeReplication(r, sender, e.applied)
}

func (dp *dispatcher) handleProbe(r *localReplica, sender meta.Replica, e *envelope) {
	dp.replicator.handleAppliedReport(r, sender, e.applied)
	dp.replicator.contactFollower(r, sender)
}
