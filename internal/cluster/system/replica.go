package system

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

const (
	// transferTimeoutTicks is how long a leadership transfer may block proposals. Only leaders tick.
	// It covers ElectionTimeout from the tick of prioritizeTransfer. An entry after that would cost the successor this replica's vote.
	transferTimeoutTicks = 7
	// slowTransferTimeoutTicks replaces it for a leader with penaltySlowAnswers, and covers getMaxRoundTrip.
	slowTransferTimeoutTicks = 13
	// maxInflightAppends and maxInflightChunks bound, in messages and in ChunkBytes, what a follower has not acknowledged.
	maxInflightAppends = 64
	maxInflightChunks  = 4
)

// replica connects an asynchronous Raft group, whose syncs never block the thread, to the member's log, network and state.
type replica struct {
	*host
	id     memberID
	group  raftdriver.Group
	state  *state      // nil until the first snapshot
	voters voterConfig // of state
	// lastIndexAtChange is where the log ended when voters last changed. A replica that holds a later entry knows of that change.
	lastIndexAtChange uint64
	election          election
	diskCheck         *diskCheck // nil once it has ended
	// leader is set from when this replica has applied an entry of its own term as Raft leader.
	leader        *leader
	snapshots     snapshots
	heartbeatAges heartbeatAges
	outages       outageHistory
	// appendSentAt has the time of the last append to each follower.
	appendSentAt map[memberID]hlc.Instant
	// logChangedAt is later than the sending of every node heartbeat in the log or the state.
	logChangedAt hlc.Instant
}

func newReplica(h *host, recovered *recovery) *replica {
	r := &replica{host: h, id: recovered.memberID}
	r.logChangedAt = h.Time.ReadMonotonic()
	r.election.receivedAt, r.appendSentAt = make(map[memberID]hlc.Instant), make(map[memberID]hlc.Instant)
	r.snapshots = snapshots{logBytes: recovered.logBytes, snapshotBytes: recovered.snapshotBytes}
	if recovered.state != nil {
		r.installState(recovered.state)
	}
	chunkBytes := uint64(h.config.ChunkBytes)
	limits := raftdriver.Limits{
		MessageBytes: chunkBytes, InflightMessageCount: maxInflightAppends, InflightBytes: maxInflightChunks * chunkBytes,
		TransferHeartbeatCount: slowTransferTimeoutTicks,
	}
	if r.recordFatalError(r.group.InitAsynchronous(meta.ReplicaID(r.id), r, limits, recovered.hardState, recovered.entries)); r.err != nil {
		return r
	}
	r.handleReady()
	r.diskCheck = newDiskCheck(r)
	return r
}

// GetAppliedPosition implements raftdriver.StateMachine.
func (r *replica) GetAppliedPosition() restartcheck.Position {
	if r.state == nil {
		return restartcheck.Position{}
	}
	return restartcheck.Position{Term: meta.Term(r.state.appliedTerm), Index: meta.LogIndex(r.state.appliedIndex)}
}

// DescribeSnapshot implements raftdriver.StateMachine. The contents of a snapshot are sent separately, in chunks.
func (r *replica) DescribeSnapshot() raftpb.SnapshotMetadata {
	if r.state == nil {
		return raftpb.SnapshotMetadata{}
	}
	return r.state.getSnapshotMetadata()
}

// processEvents runs the replica's timers and output, and returns its next deadline.
func (r *replica) processEvents(now hlc.Instant) hlc.Instant {
	r.handleReady()
	r.updateHeartbeatAges(now)
	r.updateOutages(now)
	next := r.processElection(now)
	if r.leader != nil {
		next = min(next, r.leader.processEvents(now))
	}
	r.processNextVersion()
	r.processSnapshots(now)
	r.handleReady()
	if r.leader != nil {
		r.leader.pushView(now)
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
	return r.state.getNode(r.config.NodeID).memberID != r.id || view.Version > r.state.viewVersion && !record.IsSystemMember
}

// isAbandoned reports whether the replica has no state yet, and a view from after the proposal of its addition lacks it.
// Such a replica has acknowledged no entry, and the disk check of its successor covers its votes. So it can be dropped even if it has not been removed.
func (r *replica) isAbandoned(now hlc.Instant) bool {
	view := r.GetView()
	record, _ := view.GetNode(r.config.NodeID)
	isLaterView := newMemberID(r.config.NodeID, view.Version) > r.id
	return r.state == nil && !record.IsSystemMember && isLaterView && now.Sub(r.logChangedAt) >= r.config.LivenessTTL
}

// getVersion returns the low 32 bits of the view version at which the replica's addition was proposed.
func (id memberID) getVersion() ViewVersion { return ViewVersion(id >> 32) }

func (r *replica) handleMessage(message *memberMessage) {
	now := r.Time.ReadMonotonic()
	if progress := r.findLeaseCopy(memberID(message.raft.From)); progress != nil {
		progress.handleMessage(message, now)
	}
	switch message.kind {
	case messageLeases:
		r.handleLeases(message)
	case messageRaft:
		r.handleRaftMessage(message.raft, now)
	case messageChunk:
		r.handleChunk(message, now)
	case messageChunkAck:
		r.handleChunkAck(message, now)
	case messageProbe, messageProbeReply, messageOverride, messageLeasesAck:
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
		if r.getLastIndex() < message.Index || r.isBehindVerifier() {
			return
		}
		r.election.campaignReason = fmt.Sprintf("node %d handed over", memberID(message.From).getNodeID())
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if r.writer.isFull() || message.Type == raftpb.MsgPreVote && r.hasWorkingLeader(&message, now) {
			return
		}
	default:
	}
	if message.Type == raftpb.MsgPreVote || message.Type == raftpb.MsgPreVoteResp {
		r.commitLoggedChange(&message)
	}
	r.recordContact(&message, now)
	r.group.Step(&message)
}

func (r *replica) getLastIndex() uint64 { return uint64(r.group.Log.GetLastIndex()) }

func (r *replica) handleReady() {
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
		var leaderID memberID
		if r.state != nil && r.state.appliedTerm == status.Term {
			leaderID = memberID(status.Lead)
		}
		r.publishedLeader.Store(uint32(leaderID.getNodeID()))
	}
}

// skipEmptyAppend drops most of the appends without entries that Raft sends to a follower that keeps up. The next tick's
// heartbeat carries their commit index, and the next entry reveals a lost one. They were two thirds of an entry's messages.
func (r *replica) skipEmptyAppend(message *raftpb.Message) bool {
	now, to := r.Time.ReadMonotonic(), memberID(message.To)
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
		r.installState(r.snapshots.incoming.decoder.state)
		r.group.ResetLog(meta.LogIndex(r.state.appliedIndex), meta.Term(r.state.appliedTerm))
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
	r.group.DeliverMessages(messages, r.sendRaftMessage)
}

func (r *replica) sendRaftMessage(message *raftpb.Message) {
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
	r.sendToMember(memberID(message.To).getNodeID(), &memberMessage{kind: messageRaft, raft: *message})
}

func (r *replica) installState(s *state) {
	r.state = s
	metadata := s.getSnapshotMetadata()
	r.voters = newVoterConfig(&metadata.ConfState)
	r.publishDirectory()
}

func (r *replica) publishDirectory() {
	snapshot := r.state.directory.GetSnapshot()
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
		r.state.appliedIndex, r.state.appliedTerm = entry.Index, entry.Term
		r.publishedTerm.Store(entry.Term)
		if r.leader == nil && status.RaftState == raft.StateLeader && entry.Term == status.Term {
			r.leader = newLeader(r, meta.Term(entry.Term))
		}
	}
	r.activateVersion()
	r.lastAppliedAt.Store(int64(r.Time.ReadMonotonic()))
	r.publishDirectoryChanges()
}

// publishDirectoryChanges passes the changed entries to the planner and to readers.
func (r *replica) publishDirectoryChanges() {
	if len(r.state.directoryChanges) > 0 {
		if r.leader != nil {
			r.leader.controller.recordChanges(r.state.directoryChanges)
		}
		r.state.directoryChanges = nil
		r.publishDirectory()
	}
}

func (r *replica) applyEntry(entry *raftpb.Entry) error {
	if entry.Type != raftpb.EntryNormal {
		return r.applyMemberChange(entry)
	}
	commands, err := decodeEntry(entry.Data)
	if err != nil {
		return err
	}
	for _, command := range commands {
		if requestErr := command.applyTo(r.state); r.leader != nil {
			r.leader.proposals.finishNext(requestErr)
		}
	}
	return nil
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
		if nodeID := memberID(id).getNodeID(); r.state.getNode(nodeID) == nil {
			return fmt.Errorf("%w: node %d", errUnknownMember, nodeID)
		}
	}
	r.state.setMembers(config)
	r.voters, r.lastIndexAtChange = newVoterConfig(config), r.getLastIndex()
	return nil
}

func (r *replica) stopLeading() {
	r.snapshots.transfers = nil
	r.hasSuccessor.Store(false)
	r.isForming.Store(false)
	if leader := r.leader; leader != nil {
		r.leader = nil
		leader.proposals.failAll(&NotLeaderError{})
	}
}
