package member

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// maxChunkAttempts is how often a chunk is sent before its transfer fails.
const maxChunkAttempts = 5

// snapshots moves a replica's state to its own log, to followers and from the leader. Each step handles one
// chunk and then waits for the disk or the network, so that heartbeats are processed in between.
type snapshots struct {
	// At most one of checkpoint and incoming is set. Its chunks go to segment, and there have been chunkCount.
	checkpoint *state.SnapshotEncoder
	incoming   *incomingSnapshot
	segment    uint64
	chunkCount int
	// isChunkPending is true while a chunk of the checkpoint is not yet durable.
	isChunkPending bool
	// logBytes is the log's growth since the last snapshot in it, and snapshotBytes is that snapshot's size.
	logBytes, snapshotBytes int

	transfers []*outgoingSnapshot
}

type incomingSnapshot struct {
	nonce      uint64
	decoder    state.SnapshotDecoder
	receivedAt hlc.Instant
}

type outgoingSnapshot struct {
	encoder *state.SnapshotEncoder
	// message holds the chunk that awaits its acknowledgement.
	message             protocol.MemberMessage
	isLast              bool
	firstSentAt, sentAt hlc.Instant
	lastRoundTrip       time.Duration
	attemptCount        int
	// sizer keeps a chunk's time on the link far below the time after which it is sent again.
	sizer snapshot.ChunkSizer
}

func (r *replica) processSnapshots(now hlc.Instant) {
	s := &r.snapshots
	s.transfers = slices.DeleteFunc(s.transfers, func(transfer *outgoingSnapshot) bool {
		// With a fixed timeout, one needless repeat would delay the next chunk enough to repeat that too.
		if now.Sub(transfer.sentAt) < r.config.StallTimeout+min(transfer.lastRoundTrip, 2*r.config.StallTimeout) {
			return false
		}
		if transfer.attemptCount < maxChunkAttempts {
			r.sendChunk(transfer, now)
			return false
		}
		r.group.FinishSnapshot(meta.ReplicaID(transfer.message.Raft.To))
		return true
	})
	if s.incoming != nil && now.Sub(s.incoming.receivedAt) > 2*maxChunkAttempts*r.config.StallTimeout {
		s.incoming = nil
	}
	// Waiting for as many log bytes as the state has bounds the cost of checkpoints by that of the log.
	if r.state != nil && s.checkpoint == nil && s.incoming == nil && s.logBytes > max(r.config.CheckpointBytes, s.snapshotBytes) {
		r.beginSnapshot()
		s.checkpoint = state.NewSnapshotEncoder(r.state)
	}
	if s.checkpoint != nil && !s.isChunkPending {
		r.writeCheckpointChunk()
	}
	if r.state != nil {
		r.compactLog(uint64(r.group.GetAllAcknowledged())) // A checkpoint drops the entries that a follower lacks.
	}
}

// beginSnapshot starts a segment that, with a snapshot of the applied state or a later one, replaces all before it.
func (r *replica) beginSnapshot() {
	s := &r.snapshots
	s.checkpoint, s.incoming, s.chunkCount, s.snapshotBytes = nil, nil, 0, 0
	s.segment = r.startSegment(r.id, true)
	r.writer.appendDurably(encodeRaftRecord(snapshotUnused, r.group.GetHardState(), r.listUnappliedEntries()))
}

func (r *replica) appendChunk(chunk []byte) {
	r.writer.appendDurably(encodeChunkRecord(r.snapshots.chunkCount, chunk))
	r.snapshots.chunkCount++
	r.snapshots.snapshotBytes += len(chunk)
}

// finishSnapshot follows the record that adopts a snapshot.
func (r *replica) finishSnapshot() {
	r.snapshots.checkpoint, r.snapshots.incoming, r.snapshots.logBytes = nil, nil, 0
	r.writer.removeWhenDurable(r.snapshots.segment)
}

func (r *replica) writeCheckpointChunk() {
	s := &r.snapshots
	chunk, isLast := s.checkpoint.EncodeChunk(r.config.ChunkBytes)
	r.appendChunk(chunk)
	s.isChunkPending = true
	r.writer.runWhenDurable(func() { s.isChunkPending = false })
	if !isLast {
		return
	}
	r.writer.appendDurably(encodeRaftRecord(snapshotCheckpoint, raftpb.HardState{}, nil))
	r.finishSnapshot()
	r.compactLog(math.MaxUint64)
}

// compactLog drops the entries up to limit from memory, except the retained ones and those that follow a snapshot in transfer.
func (r *replica) compactLog(limit uint64) {
	compactIndex := min(limit, r.state.AppliedIndex-min(r.state.AppliedIndex, uint64(r.config.RetainedEntryCount)))
	for _, transfer := range r.snapshots.transfers {
		compactIndex = min(compactIndex, transfer.encoder.Index)
	}
	r.group.Log.Compact(meta.LogIndex(compactIndex))
}

// startTransfer answers a MsgSnap with the current state, which is at least as new as the one that Raft named.
func (r *replica) startTransfer(request *raftpb.Message) {
	transfer := &outgoingSnapshot{
		encoder: state.NewSnapshotEncoder(r.state),
		message: protocol.MemberMessage{
			Kind:  protocol.MessageChunk,
			Raft:  raftpb.Message{From: request.From, To: request.To, Term: request.Term},
			Nonce: r.random.Uint64(),
		},
	}
	r.snapshots.transfers = slices.DeleteFunc(r.snapshots.transfers, func(other *outgoingSnapshot) bool {
		return other.message.Raft.To == request.To
	})
	r.snapshots.transfers = append(r.snapshots.transfers, transfer)
	if r.leader != nil {
		r.leader.RestartLeaseCopy(state.MemberID(request.To))
	}
	r.sendNextChunk(transfer, r.Time.ReadMonotonic())
}

func (r *replica) getChunkBytes(transfer *outgoingSnapshot) int {
	return min(r.config.ChunkBytes, transfer.sizer.GetChunkBytes())
}

func (r *replica) sendNextChunk(transfer *outgoingSnapshot, now hlc.Instant) {
	transfer.message.Chunk, transfer.isLast = transfer.encoder.EncodeChunk(r.getChunkBytes(transfer))
	transfer.attemptCount, transfer.firstSentAt = 0, now
	r.sendChunk(transfer, now)
}

func (r *replica) sendChunk(transfer *outgoingSnapshot, now hlc.Instant) {
	transfer.sentAt = now
	transfer.attemptCount++
	r.sendToMember(state.MemberID(transfer.message.Raft.To).GetNodeID(), &transfer.message)
}

func (r *replica) handleChunkAck(ack *protocol.MemberMessage, now hlc.Instant) {
	index := slices.IndexFunc(r.snapshots.transfers, func(transfer *outgoingSnapshot) bool {
		return transfer.message.Nonce == ack.Nonce && transfer.message.ChunkIndex == ack.ChunkIndex
	})
	if index < 0 {
		return
	}
	if transfer := r.snapshots.transfers[index]; transfer.isLast {
		r.group.ConfirmSnapshot(meta.ReplicaID(transfer.message.Raft.To))
		r.snapshots.transfers = slices.Delete(r.snapshots.transfers, index, index+1)
	} else {
		transfer.message.ChunkIndex++
		// A chunk that mostly skips initial ranges is short, and says nothing about the link.
		if transfer.lastRoundTrip = now.Sub(transfer.firstSentAt); 2*len(transfer.message.Chunk) >= r.getChunkBytes(transfer) {
			transfer.sizer.RecordReply(transfer.lastRoundTrip)
		}
		r.sendNextChunk(transfer, now)
	}
}

func (r *replica) handleChunk(message *protocol.MemberMessage, now hlc.Instant) {
	s := &r.snapshots
	r.HandleReady()
	if message.Raft.Term < r.group.GetHardState().Term || r.writer.isFull() {
		return
	}
	if s.incoming == nil || s.incoming.nonce != message.Nonce {
		if message.ChunkIndex != 0 {
			return
		}
		r.beginSnapshot()
		s.incoming = &incomingSnapshot{nonce: message.Nonce}
	}
	incoming := s.incoming
	incoming.receivedAt = now
	if message.ChunkIndex == s.chunkCount {
		if err := incoming.decoder.DecodeChunk(message.Chunk); err != nil {
			r.Logger.Warn("dropped a snapshot of the system group", "error", err)
			s.incoming = nil
			return
		}
		r.appendChunk(message.Chunk)
	}
	if incoming.decoder.IsComplete {
		// Raft ignores the snapshot if the log has caught up meanwhile. Otherwise saveReady installs it.
		message.Raft.Snapshot = &raftpb.Snapshot{Metadata: incoming.decoder.State.GetSnapshotMetadata()}
		message.Raft.Type = raftpb.MsgSnap
		r.group.Step(&message.Raft)
		r.HandleReady()
		s.incoming = nil
	}
	ack := &protocol.MemberMessage{Kind: protocol.MessageChunkAck, Raft: raftpb.Message{To: message.Raft.From}, Nonce: message.Nonce, ChunkIndex: message.ChunkIndex}
	r.writer.runWhenDurable(func() { r.sendToMember(state.MemberID(ack.Raft.To).GetNodeID(), ack) })
}
