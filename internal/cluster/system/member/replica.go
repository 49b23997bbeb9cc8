package member

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/codec"
	"github.com/tidemark-db/tidemark/internal/cluster/system/leader"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

const (
	// maxInflightAppends and maxInflightChunks bound, in messages and in ChunkBytes, what a follower has not acknowledged.
	maxInflightAppends = 64
	maxInflightChunks  = 4
)

// replica connects an asynchronous Raft group, whose syncs never block the thread, to the member's log, network and state.
type replica struct {
	*host
	id     state.MemberID
	group  raftdriver.Group
	state  *state.State      // nil until the first snapshot
	voters state.VoterConfig // of state
	// lastIndexAtChange is where the log ended when voters last changed. A replica that holds a later entry knows of that change.
	lastIndexAtChange uint64
	election          election
	// leader is set from when this replica has applied an entry of its own term as Raft leader.
	leader    *leader.Leader
	snapshots snapshots
	history   leader.NodeHistory
	// appendSentAt has the time of the last append to each follower.
	appendSentAt map[state.MemberID]hlc.Instant
	// logChangedAt is later than the sending of every node heartbeat in the log or the state.
	logChangedAt hlc.Instant
}

func newReplica(h *host, replayed *replayedLog) *replica {
	r := &replica{host: h, id: replayed.memberID}
	r.logChangedAt = h.Time.ReadMonotonic()
	r.election.receivedAt, r.appendSentAt = make(map[state.MemberID]hlc.Instant), make(map[state.MemberID]hlc.Instant)
	r.snapshots = snapshots{logBytes: replayed.logBytes, snapshotBytes: replayed.snapshotBytes}
	if replayed.state != nil {
		r.installState(replayed.state)
	}
	chunkBytes := uint64(h.config.ChunkBytes)
	limits := raftdriver.Limits{
		MessageBytes: chunkBytes, InflightMessageCount: maxInflightAppends, InflightBytes: maxInflightChunks * chunkBytes,
		TransferHeartbeatCount: leader.SlowTransferTimeoutTicks,
	}
	if r.recordFatalError(r.group.InitAsynchronous(meta.ReplicaID(r.id), r, limits, replayed.hardState, replayed.entries)); r.err != nil {
		return r
	}
	r.HandleReady()
	r.guard.StartCheck(r, &r.group)
	return r
}

// GetAppliedPosition implements raftdriver.StateMachine.
func (r *replica) GetAppliedPosition() restartcheck.Position {
	if r.state == nil {
		return restartcheck.Position{}
	}
	return restartcheck.Position{Term: meta.Term(r.state.AppliedTerm), Index: meta.LogIndex(r.state.AppliedIndex)}
}

// DescribeSnapshot implements raftdriver.StateMachine. The contents of a snapshot are sent separately, in chunks.
func (r *replica) DescribeSnapshot() raftpb.SnapshotMetadata {
	if r.state == nil {
		return raftpb.SnapshotMetadata{}
	}
	return r.state.GetSnapshotMetadata()
}

// processEvents runs the replica's timers and output, and returns its next deadline.
func (r *replica) processEvents(now hlc.Instant) hlc.Instant {
	r.HandleReady()
	if r.state != nil && r.history.UpdateNodes(r.state, &r.config, now) && r.leader != nil {
		r.leader.ReviewMembership()
	}

	next := r.processElection(now)

	if r.leader != nil {
		next = min(next, r.leader.ProcessEvents(now))
	}
	r.processNextVersion()
	r.processSnapshots(now)
	r.HandleReady()
	if r.leader != nil {
		r.leader.PushView(now)
	}
	return next
}

// isRemoved reports whether this replica's removal has committed. The leader sends nothing to a
// removed replica, so it may learn that only from the agent's view.
func (r *replica) isRemoved() bool {
	if r.state == nil {
		return false
	}
	view := r.GetView()
	record, _ := view.GetNode(r.config.NodeID)
	return r.state.GetNode(r.config.NodeID).MemberID != r.id || view.Version > r.state.ViewVersion && !record.IsSystemMember
}

// isAbandoned reports whether the replica has no state yet, and a view from after the proposal of its addition lacks it.
// Such a replica has acknowledged no entry, and the disk check of its successor covers its votes. So it can be dropped even if it has not been removed.
func (r *replica) isAbandoned(now hlc.Instant) bool {
	view := r.GetView()
	record, _ := view.GetNode(r.config.NodeID)
	isLaterView := state.NewMemberID(r.config.NodeID, view.Version) > r.id
	return r.state == nil && !record.IsSystemMember && isLaterView && now.Sub(r.logChangedAt) >= r.config.LivenessTTL
}

func (r *replica) handleMessage(message *protocol.MemberMessage) {
	now := r.Time.ReadMonotonic()
	if r.leader != nil {
		r.leader.HandleMemberMessage(message, now)
	}
	switch message.Kind {
	case protocol.MessageLeases:
		r.handleLeases(message)
	case protocol.MessageRaft:
		r.handleRaftMessage(message.Raft, now)
	case protocol.MessageChunk:
		r.handleChunk(message, now)
	case protocol.MessageChunkAck:
		r.handleChunkAck(message, now)
	case protocol.MessageProbe, protocol.MessageProbeReply, protocol.MessageOverride, protocol.MessageLeasesAck:
	}
}

func (r *replica) handleRaftMessage(message raftpb.Message, now hlc.Instant) {
	switch message.Type {
	case raftpb.MsgHeartbeat:
		if restartcheck.RevealsLostEntries(&message, &r.group) {
			r.group.EnterTerm(meta.Term(message.Term) + 1)
		}
	case raftpb.MsgApp:
		if r.writer.isFull() {
			return
		}
	case raftpb.MsgTimeoutNow:
		// Without the leader's last entry, the campaign would end its term and then fail.
		if r.getLastIndex() < message.Index || r.guard.IsBehindVerifier() {
			return
		}
		r.election.campaignReason = fmt.Sprintf("node %d handed over", state.MemberID(message.From).GetNodeID())
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if r.writer.isFull() || message.Type == raftpb.MsgPreVote && r.hasWorkingLeader(&message, now) {
			return
		}
	default:
	}
	if message.Type == raftpb.MsgPreVote || message.Type == raftpb.MsgPreVoteResp {
		r.CommitLoggedChange(&message)
	}
	r.recordContact(&message, now)
	r.group.Step(&message)
}

func (r *replica) getLastIndex() uint64 { return uint64(r.group.Log.GetLastIndex()) }

func (r *replica) HandleReady() {
	for r.err == nil && r.group.HasReady() {
		ready := r.group.TakeAsynchronousReady()
		status := r.group.GetStatus()
		if status.RaftState != raft.StateLeader {
			r.stopLeading()
		}
		// All that a new leader appends before it accepts requests is an empty entry.
		isNewLeader := status.RaftState == raft.StateLeader && r.leader == nil
		if len(ready.Entries) > 0 && !isNewLeader || ready.HasSnapshot {
			r.logChangedAt = r.Time.ReadMonotonic()
		}
		r.deliverMessages(ready.BeforeSync)
		r.saveReady(&ready)
		r.applyEntries(ready.Committed, &status)
		r.deliverMessages(ready.AfterApply)
		if afterSync := ready.AfterSync; len(afterSync) > 0 {
			r.writer.runWhenDurable(func() { r.deliverMessages(afterSync) })
		}
		// A leader is announced only once it accepts requests.
		var leaderID state.MemberID
		if r.state != nil && r.state.AppliedTerm == status.Term {
			leaderID = state.MemberID(status.Lead)
		}
		r.publishedLeader.Store(uint32(leaderID.GetNodeID()))
	}
}

// skipEmptyAppend drops most of the appends without entries that Raft sends to a follower that keeps up. The next tick's
// heartbeat carries their commit index, and the next entry reveals a lost one. They were two thirds of an entry's messages.
func (r *replica) skipEmptyAppend(message *raftpb.Message) bool {
	now, to := r.Time.ReadMonotonic(), state.MemberID(message.To)
	isReplicating := r.getProgress(to).State == tracker.StateReplicate
	if len(message.Entries) == 0 && isReplicating && now.Sub(r.appendSentAt[to]) < r.config.HeartbeatInterval {
		return true
	}
	r.appendSentAt[to] = now
	return false
}

func (r *replica) saveReady(ready *raftdriver.AsynchronousReady) {
	use := snapshotUnused
	if ready.HasSnapshot {
		use = snapshotInstall
		r.installState(r.snapshots.incoming.decoder.State)
		r.group.ResetLog(meta.LogIndex(r.state.AppliedIndex), meta.Term(r.state.AppliedTerm))
	} else if len(ready.Entries) == 0 && raft.IsEmptyHardState(ready.HardState) {
		return
	}
	r.recordFatalError(r.group.Append(ready.HardState, ready.Entries))
	record := encodeRaftRecord(use, ready.HardState, ready.Entries)
	r.snapshots.logBytes += len(record)
	if ready.HasSnapshot || ready.MustSync {
		r.writer.appendDurably(record)
	} else {
		r.Log.Append(record) // A commit index can be learned again.
	}
	if ready.HasSnapshot {
		r.finishSnapshot()
	}
}

func (r *replica) deliverMessages(messages []raftpb.Message) {
	r.group.DeliverMessages(messages, r.SendRaftMessage)
}

func (r *replica) SendRaftMessage(message *raftpb.Message) {
	switch {
	case message.Type == raftpb.MsgSnap:
		r.startTransfer(message)
		return
	case message.Type == raftpb.MsgApp && r.skipEmptyAppend(message):
		return
	case message.Type == raftpb.MsgPreVote || message.Type == raftpb.MsgPreVoteResp:
		applied := r.GetAppliedPosition()
		raftutil.AttachApplied(message, uint64(applied.Index), uint64(applied.Term))
	case message.Type == raftpb.MsgVote:
		r.recordVoteRequest(r.Time.ReadMonotonic())
	case message.Type == raftpb.MsgVoteResp && !message.Reject:
		r.scheduleElection(r.Time.ReadMonotonic(), r.config.ElectionTimeout)
	}
	if r.RaftObserver != nil {
		r.RaftObserver.ObserveSend(raftutil.SystemGroupID, message)
	}
	r.sendToMember(state.MemberID(message.To).GetNodeID(), &protocol.MemberMessage{Kind: protocol.MessageRaft, Raft: *message})
}

func (r *replica) installState(s *state.State) {
	r.state = s
	metadata := s.GetSnapshotMetadata()
	r.voters = state.NewVoterConfig(&metadata.ConfState)
	r.publishDirectory()
}

func (r *replica) publishDirectory() {
	snapshot := r.state.Directory.GetSnapshot()
	r.publishedDirectory.Store(&snapshot)
}

func (r *replica) applyEntries(entries []raftpb.Entry, status *raft.BasicStatus) {
	if len(entries) == 0 {
		return
	}
	for i := range entries {
		entry := &entries[i]
		if r.RaftObserver != nil {
			r.RaftObserver.ObserveApply(raftutil.SystemGroupID, entry)
		}
		if err := r.applyEntry(entry); err != nil {
			r.recordFatalError(fmt.Errorf("apply entry %d of the system log: %w", entry.Index, err))
			return
		}
		r.state.AppliedIndex, r.state.AppliedTerm = entry.Index, entry.Term
		r.publishedTerm.Store(entry.Term)
		if r.leader == nil && status.RaftState == raft.StateLeader && entry.Term == status.Term {
			r.leader = r.startLeading(meta.Term(entry.Term))
		}
	}
	r.activateVersion()
	r.lastAppliedAt.Store(int64(r.Time.ReadMonotonic()))
	r.PublishDirectoryChanges()
}

// PublishDirectoryChanges passes the changed entries to the planner and to readers.
func (r *replica) PublishDirectoryChanges() {
	if changes := r.state.TakeDirectoryChanges(); len(changes) > 0 {
		if r.leader != nil {
			r.leader.RecordDirectoryChanges(changes)
		}
		r.publishDirectory()
	}
}

func (r *replica) applyEntry(entry *raftpb.Entry) error {
	if entry.Type != raftpb.EntryNormal {
		return r.applyMemberChange(entry)
	}
	return r.state.ApplyEntry(entry.Data, func(refusal error) {
		if r.leader != nil {
			r.leader.FinishCommand(refusal)
		}

	})

}

func (r *replica) applyMemberChange(entry *raftpb.Entry) error {
	var change interface {
		raftpb.ConfChangeI
		Unmarshal(data []byte) error
	} = &raftpb.ConfChangeV2{}
	if entry.Type == raftpb.EntryConfChange {
		change = &raftpb.ConfChange{}
	}
	if err := change.Unmarshal(entry.Data); err != nil {
		return err
	}
	config := r.group.ApplyConfigChange(change)
	for _, id := range slices.Concat(config.Voters, config.Learners) {
		if nodeID := state.MemberID(id).GetNodeID(); r.state.GetNode(nodeID) == nil {
			return fmt.Errorf("%w: node %d", errUnknownMember, nodeID)
		}
	}
	r.state.SetMembers(config)
	r.voters, r.lastIndexAtChange = state.NewVoterConfig(config), r.getLastIndex()
	return nil
}

// getProgress returns zeros unless the replica is the Raft leader.
func (r *replica) getProgress(id state.MemberID) tracker.Progress {
	return r.group.GetProgress(meta.ReplicaID(id))
}

// handleLeases needs no term, because the hints of any leader only advance lease sequences.
func (r *replica) handleLeases(message *protocol.MemberMessage) {
	decoder := wire.NewDecoder(message.Chunk)
	hints := codec.DecodeList(decoder, directory.DecodeLeaseHint)
	if r.state == nil || decoder.Finish() != nil {
		return
	}
	for _, hint := range hints {
		r.state.UpdateLease(hint)
	}
	r.publishDirectory()
	r.sendToMember(state.MemberID(message.Raft.From).GetNodeID(), &protocol.MemberMessage{
		Kind: protocol.MessageLeasesAck, Raft: raftpb.Message{From: message.Raft.To, To: message.Raft.From}, Nonce: message.Nonce,
	})
}

// activateVersion stops a member whose binary does not support the version, since it could not apply the next entries.
func (r *replica) activateVersion() {
	r.recordFatalError(r.config.Versions.Activate(r.state.ActiveVersion))
}

func (r *replica) listUnappliedEntries() []raftpb.Entry {
	return r.group.Log.GetEntriesAfter(r.GetAppliedPosition().Index)
}

// errUnknownMember means that the log continues another history than that of the state.
var errUnknownMember = errors.New("a member of the group has no node record")
