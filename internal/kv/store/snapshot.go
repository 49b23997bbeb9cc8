package store

import (
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/store/requeststore"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
)

// snapshot is a replica's whole state. It is encoded as the replica.State, the machine's records, and
// then the chunks of a dataExporter, the last two with length prefixes.
type snapshot struct {
	state    replica.State
	requests []byte
	chunks   [][]byte
}

// decodeSnapshot returns a snapshot whose requests and chunks alias encoded.
func decodeSnapshot(encoded []byte) (*snapshot, error) {
	decoder := wire.NewDecoder(encoded)
	decoded := &snapshot{state: replica.DecodeState(decoder), requests: decoder.ReadBytes()}
	for decoder.HasMore() {
		decoded.chunks = append(decoded.chunks, decoder.ReadBytes())
	}
	return decoded, decoder.Err()
}

// splitChunks returns the chunks of versions, and those of request records.
func (sn *snapshot) splitChunks() (versions, requests [][]byte) {
	if i := slices.IndexFunc(sn.chunks, func(chunk []byte) bool { return len(chunk) == 0 }); i >= 0 {
		return sn.chunks[:i], sn.chunks[i+1:]
	}
	return sn.chunks, nil
}

// validateSnapshot makes sure that a snapshot can be installed before it enters the log, where it would be replayed forever.
func (sn *snapshot) validateSnapshot() error {
	versions, requests := sn.splitChunks()
	for _, chunk := range versions {
		if err := mvcc.ValidateChunk(sn.state.Descriptor.Span, chunk); err != nil {
			return err
		}
	}
	for _, chunk := range requests {
		if err := requeststore.VisitChunk(sn.state.Descriptor.Span, chunk, func(replica.RequestKey, replica.RequestRecord) {}); err != nil {
			return err
		}
	}
	return new(replica.Machine).LoadRecords(sn.requests)
}

// persistSnapshot appends a validated snapshot to the log, and restarts the replica's entries after it.
func (r *localReplica) persistSnapshot(encoded []byte) *snapshot {
	decoded, err := decodeSnapshot(encoded)
	if err != nil {
		r.store.recordFatalError(fmt.Errorf("decoding a snapshot of range %d: %w", r.getRangeID(), err))
		return nil
	}
	r.store.appendRecord(r, &logRecord{kind: recordSnapshot, snapshot: encoded})
	r.group.ResetLog(decoded.state.AppliedIndex, decoded.state.AppliedTerm)
	return decoded
}

// installSnapshot replaces the replica's data and state in one commit. Readers continue meanwhile:
// what they may read under the restricted view is the same before and after.
func (r *localReplica) installSnapshot(sn *snapshot) {
	s, previous := r.store, r.state.Descriptor
	sn.state.CollectionThreshold = max(sn.state.CollectionThreshold, r.state.CollectionThreshold)
	span := sn.state.Descriptor.Span
	r.restrictView(sn.state.Descriptor, sn.state.CollectionThreshold)

	s.commitBatch()
	s.recordFatalError(s.pipeline.batch.clearData(previous.Span))
	versions, requests := sn.splitChunks()
	for _, chunk := range versions {
		s.recordFatalError(s.pipeline.batch.Import(span, chunk))
	}
	for _, chunk := range requests {
		s.recordFatalError(requeststore.VisitChunk(span, chunk, s.pipeline.batch.WriteRequest))
	}
	r.deleteSavedRequests()
	r.machine = replica.Machine{State: sn.state}
	s.recordFatalError(r.machine.LoadRecords(sn.requests))
	r.markDirty()
	s.commitBatch()

	r.recordMissedSplits(previous.Span)
	r.handleDescriptorChange(previous)
	r.resumeMaintenance()
	s.counts.SnapshotCount++
}

type snapshotMessageKind uint8

// A transfer is an offer and, once that is accepted, the pieces of the encoded snapshot. Every message is accepted or refused.
const (
	snapshotOffer snapshotMessageKind = iota
	snapshotPiece
	snapshotLastPiece
	snapshotAccept
	snapshotRefuse
)

// transferID is unique among the transfers that one node ever sends.
type transferID uint64

// snapshotMessage is a message on ChannelSnapshot.
type snapshotMessage struct {
	kind       snapshotMessageKind
	transferID transferID
	// sequence numbers the messages of a transfer from 0. An accept repeats it.
	sequence int
	offer    snapshotHeader // snapshotOffer
	piece    []byte         // snapshotPiece, snapshotLastPiece
}

type snapshotHeader struct {
	from, to meta.ReplicaID
	// leaderTerm is zero if the sender is not the leader. Then it can create the replica, but not update it.
	leaderTerm meta.Term
	state      replica.State
	// closed is a promise for the applied index of state.
	closed hlc.Timestamp
}

func (m *snapshotMessage) encodeMessage() []byte {
	buffer := wire.AppendInt(wire.AppendInt(wire.AppendInt(make([]byte, 0, 32+len(m.piece)), m.kind), m.transferID), m.sequence)
	if m.kind == snapshotOffer {
		buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, m.offer.from), m.offer.to), m.offer.leaderTerm)
		buffer = wire.AppendInt(m.offer.state.AppendTo(buffer), m.offer.closed)
	}
	return wire.AppendBytes(buffer, m.piece)
}

func decodeSnapshotMessage(payload []byte) (*snapshotMessage, error) {
	decoder := wire.NewDecoder(payload)
	m := &snapshotMessage{
		kind:       wire.ReadInt[snapshotMessageKind](decoder),
		transferID: wire.ReadInt[transferID](decoder),
		sequence:   wire.ReadInt[int](decoder),
	}
	if m.kind == snapshotOffer {
		m.offer = snapshotHeader{
			from:       wire.ReadInt[meta.ReplicaID](decoder),
			to:         wire.ReadInt[meta.ReplicaID](decoder),
			leaderTerm: wire.ReadInt[meta.Term](decoder),
			state:      replica.DecodeState(decoder),
			closed:     wire.ReadInt[hlc.Timestamp](decoder),
		}
	} else if m.kind > snapshotRefuse {
		decoder.Fail()
	}
	m.piece = decoder.ReadBytes()
	return m, decoder.Finish()
}

func (s *Store) sendSnapshotMessage(to meta.NodeID, m *snapshotMessage) {
	if s.err == nil {
		s.deps.Network.Send(to, meta.ChannelSnapshot, m.encodeMessage())
	}
}

func (s *Store) handleSnapshotMessage(from meta.NodeID, payload []byte) error {
	m, err := decodeSnapshotMessage(payload)
	if err != nil {
		return err
	}
	if m.kind == snapshotAccept || m.kind == snapshotRefuse {
		s.handleSnapshotReply(from, m)
		return nil
	}
	isAccepted, err := s.receiveSnapshotMessage(from, m)
	if isAccepted && m.kind == snapshotLastPiece {
		s.acceptCompleteSnapshots()
	} else {
		s.sendSnapshotReply(from, m.transferID, m.sequence, isAccepted)
	}
	return err
}
