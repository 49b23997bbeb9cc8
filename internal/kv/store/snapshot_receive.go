package store

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

const (
	// maxIncomingSnapshots bounds the snapshots being assembled in memory.
	maxIncomingSnapshots = 512
	// maxSnapshotBytes keeps a snapshot within one log record.
	maxSnapshotBytes = 1000 << 20
	// The snapshots of one sync are installed in one pass, during which the thread sends no heartbeat.
	// A sync takes no further snapshot once it has maxSnapshotsPerSync, or maxSnapshotBytesPerSync.
	maxSnapshotsPerSync     = 16
	maxSnapshotBytesPerSync = 1 << 20
)

type snapshotReceiver struct {
	transfers []*incomingSnapshot
	// installingCount and installingBytes cover the accepted snapshots that wait for a sync.
	installingCount, installingBytes int
}

type incomingSnapshot struct {
	sender   meta.NodeID
	id       transferID
	sequence int
	header   snapshotHeader
	encoded  []byte
	deadline hlc.Instant
	// isComplete means that the last piece has arrived, and is not answered yet.
	isComplete bool
}

func (in *snapshotReceiver) hasRoomFor(sizeBytes, limitBytes int64) bool {
	for _, transfer := range in.transfers {
		sizeBytes += max(transfer.header.state.SizeBytes, int64(len(transfer.encoded)))
	}
	return len(in.transfers) == 0 || len(in.transfers) < maxIncomingSnapshots && sizeBytes <= limitBytes
}

// abandonTransfers frees the room of a failed sender's transfers at once, because its ranges may need this node for their majority.
func (in *snapshotReceiver) abandonTransfers(sender meta.NodeID) {
	in.transfers = slices.DeleteFunc(in.transfers, func(transfer *incomingSnapshot) bool { return transfer.sender == sender && !transfer.isComplete })
}

// receiveSnapshotMessage reports whether the transfer may go on.
func (s *Store) receiveSnapshotMessage(from meta.NodeID, m *snapshotMessage) (bool, error) {
	in := &s.incoming
	i := slices.IndexFunc(in.transfers, func(transfer *incomingSnapshot) bool { return transfer.sender == from && transfer.id == m.transferID })
	if i < 0 {
		isAccepted := m.kind == snapshotOffer && in.hasRoomFor(m.offer.state.SizeBytes, s.config.IncomingSnapshotBytes) && s.needsSnapshot(&m.offer)
		if isAccepted {
			in.transfers = append(in.transfers, &incomingSnapshot{sender: from, id: m.transferID, header: m.offer, deadline: s.now.Add(snapshotTimeout)})
		} else if m.kind == snapshotOffer {
			s.applySplitOf(m.offer.state.Descriptor, m.offer.from)
		}
		return isAccepted, nil
	}
	transfer := in.transfers[i]
	if m.sequence <= transfer.sequence || transfer.isComplete {
		return m.sequence <= transfer.sequence, nil
	}
	if m.sequence > transfer.sequence+1 {
		// A piece was lost, and none is sent twice.
		in.transfers = slices.Delete(in.transfers, i, i+1)
		return false, nil
	}
	transfer.sequence, transfer.deadline = m.sequence, s.now.Add(snapshotTimeout)
	transfer.encoded, transfer.isComplete = append(transfer.encoded, m.piece...), m.kind == snapshotLastPiece
	if len(transfer.encoded) > maxSnapshotBytes {
		in.transfers = slices.Delete(in.transfers, i, i+1)
		return false, errors.New("the snapshot exceeds the size limit")
	}
	return true, nil
}

// acceptCompleteSnapshots accepts as many as one sync may take. The senders of the others
// get no reply meanwhile, which slows them down to the rate at which this node installs.
func (s *Store) acceptCompleteSnapshots() {
	in := &s.incoming
	for in.installingCount < maxSnapshotsPerSync && in.installingBytes < maxSnapshotBytesPerSync {
		i := slices.IndexFunc(in.transfers, func(transfer *incomingSnapshot) bool { return transfer.isComplete })
		if i < 0 {
			return
		}
		transfer := in.transfers[i]
		in.transfers = slices.Delete(in.transfers, i, i+1)
		isAccepted, err := s.acceptSnapshot(transfer)
		if err != nil {
			s.deps.Logger.Warn("dropped a peer's snapshot", "node", transfer.sender, "error", err)
		}
		s.sendSnapshotReply(transfer.sender, transfer.id, transfer.sequence, isAccepted)
		if isAccepted {
			s.countInstallingSnapshot(len(transfer.encoded))
		}
	}
}

func (s *Store) countInstallingSnapshot(sizeBytes int) {
	in := &s.incoming
	if in.installingCount == 0 {
		s.afterSync(func() {
			in.installingCount, in.installingBytes = 0, 0
			// A new replica may replace the old one before the next heartbeat. Any sync that promotes it includes this record.
			s.logWatermarks(false)
			s.acceptCompleteSnapshots()
		})
	}
	in.installingCount++
	in.installingBytes += sizeBytes
}

func (s *Store) sendSnapshotReply(to meta.NodeID, id transferID, sequence int, isAccepted bool) {
	reply := snapshotMessage{kind: snapshotRefuse, transferID: id, sequence: sequence}
	if isAccepted {
		reply.kind = snapshotAccept
	}
	s.sendSnapshotMessage(to, &reply)
}

// needsSnapshot refuses a snapshot that overlaps another local replica: that one has yet to apply
// a split, which will create the range, or to learn of its removal.
func (s *Store) needsSnapshot(header *snapshotHeader) bool {
	descriptor := header.state.Descriptor
	member, isMember := descriptor.FindReplica(header.to)
	if !isMember || member.NodeID != s.config.NodeID {
		return false
	}
	r := s.replicas.getReplica(descriptor.RangeID)
	if r == nil {
		return !s.health.isDiskLow && !s.replicas.overlapsOther(descriptor) && !s.wasDestroyed(descriptor.RangeID, header.to)
	}
	return r.group.GetID() == header.to && r.isInstalled() && !r.isRemoved && !r.isAwaitingWitnesses() &&
		header.leaderTerm != 0 && header.state.AppliedIndex > r.state.AppliedIndex
}

// acceptSnapshot hands a complete snapshot to Raft, or creates the replica from it.
func (s *Store) acceptSnapshot(transfer *incomingSnapshot) (bool, error) {
	decoded, err := decodeSnapshot(transfer.encoded)
	if err == nil {
		err = decoded.validateSnapshot()
	}
	header := &transfer.header
	if err != nil {
		return false, err
	}
	if header.state = decoded.state; !s.needsSnapshot(header) {
		return false, nil
	}
	sender := meta.Replica{NodeID: transfer.sender, ID: header.from}
	r := s.replicas.getReplica(decoded.state.Descriptor.RangeID)
	if r == nil {
		r = s.addReplica(header.to, &replica.Machine{State: decoded.state})
		r.isPersisting = true
		r.history.Raise(header.closed)
		r.checkCreatedReplica()
		s.pipeline.open.readies = append(s.pipeline.open.readies, pendingReady{replica: r, snapshot: r.persistSnapshot(transfer.encoded)})
	} else {
		r.recordSender(sender)
		// Raft adopts the snapshot's configuration at once, so an older change must not be on its way to apply.
		if r.isPersisting && r.group.HasPendingConfigChange() || r.applyLoggedSplit(header.state.ListSplitEntries(), header.from) {
			return false, nil
		}
		r.stepMessage(&raftpb.Message{
			Type: raftpb.MsgSnap, From: uint64(header.from), To: uint64(header.to), Term: uint64(header.leaderTerm),
			Snapshot: &raftpb.Snapshot{Metadata: raftdriver.DescribeSnapshot(&decoded.state), Data: transfer.encoded},
		})
	}
	r.search.RecordLeader(sender, s.now)
	return true, nil
}
