package store

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/witness"
)

// sendToReplica addresses e from this replica to another. The applied index must be visible in storage.
func (r *localReplica) sendToReplica(to meta.Replica, e *envelope) {
	if r.isAwaitingWitnesses() && (e.kind == envelopeRaft || e.kind == envelopeApplied) {
		return
	}
	e.rangeID, e.from, e.to, e.applied = r.getRangeID(), r.group.GetID(), to.ID, r.state.AppliedIndex
	r.store.queueEnvelope(to.NodeID, e, r.getUrgency(to.ID, e))
}

// sendToNode sends e to the range's replica on another node, if there is one.
func (r *localReplica) sendToNode(nodeID meta.NodeID, e *envelope) {
	if member, isMember := r.state.Descriptor.FindNode(nodeID); isMember && member.ID != r.group.GetID() {
		r.sendToReplica(member, e)
	}
}

// sendRaftMessage sends a message of a finished Ready, and reports whether it did.
func (r *localReplica) sendRaftMessage(message *raftpb.Message) bool {
	to, isKnown := r.findRecipient(meta.ReplicaID(message.To))
	if !isKnown {
		return false
	}
	e := envelope{kind: envelopeRaft}
	switch message.Type {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if !r.prepareLeaderMessage(message, to) {
			return false
		}
		e.compactable = r.leader.followers.GetAllApplied(r.state.AppliedIndex)
	case raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		r.handleOwnVote(message)
		fallthrough
	case raftpb.MsgPreVote:
		raftutil.AttachApplied(message, uint64(r.state.AppliedIndex), uint64(r.state.AppliedTerm))
	default:
	}
	if observer := r.store.deps.RaftObserver; observer != nil {
		observer.ObserveSend(r.getRangeID(), message)
	}
	e.message = *message
	r.sendToReplica(to, &e)
	return true
}

func (r *localReplica) findRecipient(id meta.ReplicaID) (meta.Replica, bool) {
	if member, isMember := r.state.Descriptor.FindReplica(id); isMember {
		return member, true
	}
	if i := slices.IndexFunc(r.unlistedSenders, func(sender meta.Replica) bool { return sender.ID == id }); i >= 0 {
		return r.unlistedSenders[i], true
	}
	return meta.Replica{}, false
}

// recordSender lets replies reach a replica that was added after the applied descriptor.
func (r *localReplica) recordSender(sender meta.Replica) {
	if _, isKnown := r.findRecipient(sender.ID); !isKnown {
		r.unlistedSenders = append(r.unlistedSenders, sender)
	}
}

// handleEnvelopes takes ownership of payload.
func (s *Store) handleEnvelopes(p *peer, payload []byte) error {
	defer bufferpool.RecycleBuffer(payload)
	decoder := wire.NewDecoder(payload)
	p.outbox.readUrgency(decoder, s.now)
	// A delayed message of an earlier process would be missing from the reports that the current one relies on.
	if startEpoch := wire.ReadInt[meta.Epoch](decoder); startEpoch != 0 && startEpoch < p.startEpoch {
		return nil
	} else if startEpoch != 0 {
		p.startEpoch = startEpoch
	}
	group := &s.pipeline.envelopes
	usedCount := 0
	for decoder.HasMore() {
		count := 0
		for count < len(group) && decoder.HasMore() {
			if group[count].decodeFrom(decoder); decoder.Err() == nil {
				count++
			}
		}
		for e := range visitPrefetched(group[:count], partsForMessages, func(e *envelope) *localReplica { return s.replicas.getReplica(e.rangeID) }) {
			s.routeEnvelope(p.id, e)
		}
		usedCount = max(usedCount, count)
	}
	clear(group[:usedCount])
	return decoder.Err()
}

// routeEnvelope never creates a replica. Only a split or a snapshot does, so every replica has data,
// and no split can meet Raft state that already exists.
func (s *Store) routeEnvelope(from meta.NodeID, e *envelope) {
	r := s.replicas.getReplica(e.rangeID)
	sender := meta.Replica{NodeID: from, ID: e.from}
	isReply := e.kind == envelopeNotFound || e.kind == envelopeRemoved
	switch {
	case !s.canExchange(from, e.kind):
	case e.kind == envelopeWitnessRequest:
		s.answerWitnessRequest(sender, r, e)
	case e.kind == envelopeWitnessReport:
		if r != nil {
			r.handleWitnessReport(from, e)
		}
	case e.kind == envelopeRelayedFloorRequest || e.kind == envelopeRelayedFloor:
		s.routeRelayedEnvelope(from, r, e)
	case r == nil:
		if !isReply {
			s.sendEnvelope(from, &envelope{kind: envelopeNotFound, rangeID: e.rangeID, from: e.to, to: e.from})
		}
	case e.to > r.group.GetID():
		// The range has added this node again, so it must have removed the old replica first.
		r.handleInferredRemoval(sender)
	case e.to < r.group.GetID() || r.isRemoved || !r.isInstalled():
	case r.state.Descriptor.HasRemoved(e.from) && !isReply:
		r.sendRemovalNotice(sender)
	default:
		r.handleEnvelope(sender, e)
	}
}

func (r *localReplica) handleEnvelope(sender meta.Replica, e *envelope) {
	if r.check != nil && !r.admitEnvelope(sender, e) {
		return
	}
	switch e.kind {
	case envelopeRaft:
		r.handleRaftMessage(sender, e)
	case envelopeApplied:
		r.handleAppliedReport(sender, e.applied)
		r.resumeReplication(sender, e.applied)
	case envelopeProbe:
		r.handleAppliedReport(sender, e.applied)
		r.contactFollower(sender)
	case envelopeNotFound:
		r.handleMissingReplica(sender)
	case envelopeRemoved:
		r.handleRemovalNotice(sender, e.splits)
	case envelopeFloorRequest:
		r.reportFloor()
	case envelopeFloor:
		r.handleFloor(sender, e)
	case envelopeTermRequest:
		r.reportTerm(sender, e)
	case envelopeTerm:
		r.handleTermReport(sender, e)
	case envelopeOrder:
		r.acceptOrder(e.order)
	case envelopeSplitRequest:
		r.splitForLoad(e.splitKey)
	case envelopeRelayedFloorRequest, envelopeRelayedFloor, envelopeWitnessRequest, envelopeWitnessReport, envelopeKindCount:
	}
}

func (r *localReplica) handleRaftMessage(sender meta.Replica, e *envelope) {
	switch e.message.Type {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		r.recordSender(sender)
		if witness.RevealsLostEntries(&e.message, &r.group) {
			r.group.EnterTerm(meta.Term(e.message.Term) + 1)
		}
		r.compactableIndex = max(r.compactableIndex, e.compactable)
		if term, _ := r.group.GetRole(); meta.Term(e.message.Term) >= term {
			r.search.RecordLeader(sender, r.store.now)
		}
	case raftpb.MsgPreVote:
		if !r.isTermSuperseded(&e.message) && r.hasLiveLeaderOtherThan(sender.NodeID) {
			r.handleAppliedReport(sender, e.applied)
			r.contactFollower(sender)
			return
		}
		r.recordSender(sender)
		r.commitLoggedChange(sender, &e.message)
	case raftpb.MsgVote:
		r.recordSender(sender)
	case raftpb.MsgPreVoteResp:
		if e.message.Reject {
			r.commitLoggedChange(sender, &e.message)
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		r.handleAppliedReport(sender, e.applied)
		if follower := r.findFollower(sender.ID); follower != nil && (e.message.Reject || e.message.Type == raftpb.MsgHeartbeatResp) {
			follower.ResendCommit()
			r.group.AcknowledgeApplied(sender.ID, e.applied)
		}
	default:
	}
	r.stepMessage(&e.message)
}

// commitLoggedChange commits the log through the entry that the sender of a pre-vote or its reply has applied,
// if a replica change is pending. raftutil.AttachApplied says why.
func (r *localReplica) commitLoggedChange(sender meta.Replica, message *raftpb.Message) {
	if index, term := raftutil.GetApplied(message); r.group.HasPendingConfigChange() {
		r.group.CommitEntry(replica.EntryID{Index: meta.LogIndex(index), Term: meta.Term(term)}, sender.ID)
	}
}

// stepMessage delivers a Raft message, and notices at once if it ends or starts a leadership.
func (r *localReplica) stepMessage(message *raftpb.Message) {
	if r.isAdopting {
		return
	}
	r.group.Step(message)
	r.observeRole()
	// The far follower's acknowledgement causes no work, and finishReady looks for the work of a persisting replica.
	if r.waiting != nil || !r.isPersisting && r.group.HasReady() {
		r.store.pipeline.enqueueReplica(r)
	}
}
