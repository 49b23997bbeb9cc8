package store

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

const (
	// maxOutgoingSnapshots is high because most ranges are small, and a transfer mostly waits for round trips.
	maxOutgoingSnapshots = 64
	// snapshotTimeout is how long either side waits for the next message of a transfer.
	snapshotTimeout = 5 * time.Second
	// maxSnapshotBurst is how much unused rate a sender may catch up on.
	maxSnapshotBurst = 100 * time.Millisecond
	// maxInflightPieces lets one transfer approach the rate limit between distant regions. Large ones run one at a time.
	maxInflightPieces = 4
)

// snapshotSender streams snapshots, within one rate limit for the node.
type snapshotSender struct {
	waiting []snapshotRequest
	active  []*outgoingSnapshot
	// requested holds what is waiting or active.
	requested map[snapshotRequest]struct{}
	// nextPieceAt is when the rate limit allows the next piece.
	nextPieceAt   hlc.Instant
	transferCount uint32
}

type snapshotRequest struct {
	replica *localReplica
	target  meta.Replica
}

type outgoingSnapshot struct {
	snapshotRequest
	id transferID
	// sentCount and acceptedCount count messages, of which the offer is the first.
	sentCount, acceptedCount int
	// unsent is encoded, and waits to be cut into pieces. After it comes what exporter has not yet read.
	unsent     []byte
	exporter   *dataExporter
	isExported bool
	isReading  bool
	// replyDeadline applies while acceptedCount is below sentCount.
	replyDeadline hlc.Instant
	isFinished    bool
}

func (o *snapshotSender) isSending(r *localReplica) bool {
	return slices.ContainsFunc(o.active, func(transfer *outgoingSnapshot) bool { return transfer.replica == r })
}

// handleMissingReplica creates a member's replica. Applied state is committed, so any replica may
// send it: a candidate must, if it needs the missing member's vote.
func (r *localReplica) handleMissingReplica(missing meta.Replica) {
	member, isMember := r.state.Descriptor.FindReplica(missing.ID)
	if !isMember || r.leader == nil && !r.search.HasRetried() {
		return
	}
	// A member that lacks the right half of a fresh split has usually just not applied the split yet.
	if r.isSplitOff && r.leader != nil && !member.IsLearner {
		r.isSplitOff = false
		return
	}
	r.store.requestSnapshot(r, member)
}

func (s *Store) requestSnapshot(r *localReplica, target meta.Replica) {
	o, request := &s.outgoing, snapshotRequest{replica: r, target: target}
	if _, isRequested := o.requested[request]; isRequested {
		return
	}
	if o.requested == nil {
		o.requested = map[snapshotRequest]struct{}{}
	}
	o.requested[request] = struct{}{}
	o.waiting = append(o.waiting, request)
}

// sendSnapshots advances all transfers, and returns when it must be called again.
func (s *Store) sendSnapshots() hlc.Instant {
	o := &s.outgoing
	o.active = slices.DeleteFunc(o.active, func(transfer *outgoingSnapshot) bool {
		isDone := transfer.isFinished && !transfer.isReading
		if isDone {
			s.recordFatalError(transfer.exporter.Close())
			s.finishSnapshotRequest(transfer.snapshotRequest)
		}
		return isDone
	})
	for len(o.waiting) > 0 && len(o.active) < maxOutgoingSnapshots && s.err == nil {
		request := o.waiting[0]
		o.waiting[0], o.waiting = snapshotRequest{}, o.waiting[1:]
		s.offerSnapshot(request)
	}
	for _, transfer := range o.active {
		for transfer.canContinue() {
			if s.now < o.nextPieceAt {
				return o.nextPieceAt
			}
			s.continueSnapshot(transfer)
		}
	}
	return hlc.Never
}

// finishSnapshotRequest leaves the rest to the leader's heartbeats, which find out what the target has.
func (s *Store) finishSnapshotRequest(request snapshotRequest) {
	delete(s.outgoing.requested, request)
	if r := request.replica; r.leader != nil {
		if follower := r.findFollower(request.target.ID); follower != nil {
			follower.CatchUpIndex = r.state.AppliedIndex
		}
		r.group.FinishSnapshot(request.target.ID)
		r.wakeAfter(0)
	}
}

// offerSnapshot fixes the snapshot's content: the applied state, and a view of storage that matches it.
func (s *Store) offerSnapshot(request snapshotRequest) {
	o, r := &s.outgoing, request.replica
	_, isMember := r.state.Descriptor.FindReplica(request.target.ID)
	if r.isRemoved || !isMember || !s.peers.isLive(request.target.NodeID) {
		s.finishSnapshotRequest(request)
		return
	}
	exporter, err := newDataExporter(s.data, s.requests, r.state.Descriptor.Span)
	if err != nil {
		s.recordFatalError(err)
		return
	}
	r.pruneSplitRecords()
	o.transferCount++
	transfer := &outgoingSnapshot{
		snapshotRequest: request,
		id:              transferID(s.health.liveness.Epoch)<<32 | transferID(o.transferCount),
		unsent:          wire.AppendBytes(r.state.AppendTo(nil), r.machine.AppendRecords(nil, 0)),
		exporter:        exporter,
		sentCount:       1,
		replyDeadline:   s.now.Add(snapshotTimeout),
	}
	o.active = append(o.active, transfer)
	header := snapshotHeader{from: r.group.GetID(), to: request.target.ID, state: *r.state, closed: r.getClosed()}
	if r.leader != nil {
		header.leaderTerm = r.leader.term
		r.abandonSplitOffWrites()
	}
	s.sendSnapshotMessage(request.target.NodeID, &snapshotMessage{kind: snapshotOffer, transferID: transfer.id, offer: header})
}

// continueSnapshot sends the next piece, or first reads it on another thread.
func (s *Store) continueSnapshot(transfer *outgoingSnapshot) {
	pieceBytes := s.config.SnapshotChunkBytes
	if len(transfer.unsent) < pieceBytes && !transfer.isExported {
		transfer.isReading = true
		s.deps.Executor.Go(func() {
			chunks, isLast, err := transfer.exporter.readChunks(pieceBytes)
			s.postTask(func() {
				s.recordFatalError(err)
				transfer.unsent, transfer.isExported, transfer.isReading = append(transfer.unsent, chunks...), isLast, false
			})
		})
		return
	}
	m := snapshotMessage{kind: snapshotPiece, transferID: transfer.id, sequence: transfer.sentCount}
	transfer.sentCount++
	size := min(len(transfer.unsent), pieceBytes)
	m.piece, transfer.unsent = transfer.unsent[:size], transfer.unsent[size:]
	if transfer.isAllSent() {
		m.kind = snapshotLastPiece
	}
	s.sendSnapshotMessage(transfer.target.NodeID, &m)
	transfer.replyDeadline = s.now.Add(snapshotTimeout)
	cost := time.Duration(int64(size) * int64(time.Second) / s.config.SnapshotBytesPerSecond)
	s.outgoing.nextPieceAt = max(s.outgoing.nextPieceAt, s.now.Add(-maxSnapshotBurst)).Add(cost)
}

func (t *outgoingSnapshot) isAllSent() bool { return t.isExported && len(t.unsent) == 0 }

func (t *outgoingSnapshot) isAllAccepted() bool { return t.acceptedCount == t.sentCount }

func (t *outgoingSnapshot) canContinue() bool {
	return !t.isFinished && !t.isReading && !t.isAllSent() && t.acceptedCount > 0 && t.sentCount-t.acceptedCount < maxInflightPieces
}

// handleSnapshotReply takes an accept for all messages up to its own, since the receiver accepts them in order.
func (s *Store) handleSnapshotReply(from meta.NodeID, m *snapshotMessage) {
	for _, transfer := range s.outgoing.active {
		if transfer.id != m.transferID || transfer.target.NodeID != from || m.sequence < transfer.acceptedCount || m.sequence >= transfer.sentCount {
			continue
		}
		transfer.acceptedCount = m.sequence + 1
		if p := s.peers.getPeer(from); p != nil && !transfer.target.IsLearner {
			p.extendCatchUp(s.now)
		}
		transfer.isFinished = transfer.isFinished || m.kind == snapshotRefuse || transfer.isAllAccepted() && transfer.isAllSent()
		transfer.replyDeadline = s.now.Add(snapshotTimeout)
	}
}

// expireSnapshots abandons the transfers, in both directions, whose other side has gone silent.
func (s *Store) expireSnapshots() {
	for _, transfer := range s.outgoing.active {
		if !transfer.isAllAccepted() && s.now > transfer.replyDeadline || !s.peers.isLive(transfer.target.NodeID) {
			transfer.isFinished = true
		}
	}
	s.incoming.transfers = slices.DeleteFunc(s.incoming.transfers, func(transfer *incomingSnapshot) bool { return s.now > transfer.deadline })
}
