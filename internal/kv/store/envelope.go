package store

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

type envelopeKind uint8

const (
	// envelopeRaft carries a Raft message.
	envelopeRaft envelopeKind = iota
	// envelopeApplied only reports the applied index.
	envelopeApplied
	// envelopeProbe asks the leader, if the receiver is it, to bring the sender up to date.
	envelopeProbe
	// envelopeNotFound answers a message to a replica that the node does not have, or a merge with one.
	envelopeNotFound
	// envelopeRemoved tells a replica that its range has removed it.
	envelopeRemoved
	// envelopeAssignment passes an assignment on to the next leaseholder.
	envelopeAssignment
	// envelopeSplitRequest suggests a split key to the leaseholder.
	envelopeSplitRequest
	// envelopeMaxClosedTimestampRequest asks a predecessor of the lease for an envelopeMaxClosedTimestamp, the highest timestamp that it has closed.
	// Both may pass through a third node; see floor_relay.go.
	envelopeMaxClosedTimestampRequest
	envelopeMaxClosedTimestamp
	// envelopeTermRequest and envelopeTerm confirm a leadership for strong reads; see confirmation.go.
	envelopeTermRequest
	envelopeTerm
	// envelopeRestartCheckRequest and envelopeRestartCheckReport bring a replica that may have lost state up to date; see verifier_check.go.
	envelopeRestartCheckRequest
	envelopeRestartCheckReport
	// envelopeWaiting answers a Raft message to a replica that waits for a verifier; see verifier_wait.go.
	envelopeWaiting
	// envelopeSnapshotRequest asks any voter for the first snapshot of a learner; see snapshot_delegation.go.
	envelopeSnapshotRequest
	// envelopeMergeAborted tells the leader of a right range that the left one has applied the abort; see merge.go.
	envelopeMergeAborted
	// envelopeBusy tells the leaseholder that a follower has too much load for a merge.
	envelopeBusy
	// envelopeCertificate leaves a report for an excluded node with another voter; see restart_check_certificates.go.
	envelopeCertificate
	envelopeCertificateReceipt
	// envelopeReadmission tells a node that its excluded epoch has started, in case the system group's answer does not reach it.
	envelopeReadmission
	envelopeKindCount
)

// envelope is a message from one replica to another. An outbox combines those for one node.
type envelope struct {
	// hasPriority is true if handlePriorityEnvelope has received the envelope. It is not encoded.
	hasPriority bool

	kind     envelopeKind
	rangeID  meta.RangeID
	from, to meta.ReplicaID
	// applied is the sender's applied index.
	applied meta.LogIndex

	message raftpb.Message // envelopeRaft
	// firstEntry is the array of a decoded message's entries, if there is one entry.
	firstEntry [1]raftpb.Entry
	// compactable is an index that all replicas have applied, if the sender is the leader.
	compactable meta.LogIndex // envelopeRaft

	// leaseSequence is the committed lease that names a predecessor.
	leaseSequence       meta.LeaseSequence // envelopeMaxClosedTimestampRequest and envelopeMaxClosedTimestamp
	epoch               meta.Epoch         // envelopeMaxClosedTimestampRequest and envelopeMaxClosedTimestamp
	maxClosed           hlc.Timestamp      // envelopeMaxClosedTimestampRequest and envelopeMaxClosedTimestamp
	origin, destination meta.NodeID        // envelopeMaxClosedTimestampRequest and envelopeMaxClosedTimestamp

	// term is the leader's, in the request and in its reply.
	term          meta.Term                    // envelopeTermRequest and envelopeTerm
	round         raftdriver.ConfirmationRound // envelopeTermRequest and envelopeTerm
	hasHigherTerm bool                         // envelopeTerm

	verifier    *restartCheckMessage // the verifier kinds
	waitVersion peers.WaitVersion    // envelopeWaiting
	certificate *certificateMessage  // envelopeCertificate and envelopeCertificateReceipt

	assignment meta.Assignment   // envelopeAssignment
	mergeID    replica.MergeID   // envelopeMergeAborted
	splitKey   []byte            // envelopeSplitRequest
	splits     []replica.EntryID // envelopeRemoved
	spanEnd    []byte            // envelopeRemoved
}

// estimateSize is usually above the size of the encoding.
func (e *envelope) estimateSize() int {
	const headerBytes, entryHeaderBytes = 96, 16
	sizeBytes := headerBytes
	for i := range e.message.Entries {
		sizeBytes += entryHeaderBytes + len(e.message.Entries[i].Data)
	}
	return sizeBytes
}

// envelopeLengthBytes is the size of the length that precedes an envelope, and lets a receiver skip it.
const envelopeLengthBytes = 4

func (e *envelope) appendTo(buffer []byte) []byte {
	start := len(buffer)
	buffer = wire.AppendInt(wire.AppendInt(binary.LittleEndian.AppendUint32(buffer, 0), e.kind), e.rangeID)
	buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, e.from), e.to), e.applied)
	if e.kind == envelopeRaft {
		buffer = raftutil.AppendMessage(wire.AppendInt(buffer, e.compactable), &e.message)
	} else if appendBody := envelopeTypes[e.kind].appendBody; appendBody != nil {
		buffer = appendBody(buffer, *e)
	}
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-envelopeLengthBytes))
	return buffer
}

// decodeFrom replaces e with the next envelope of batch. Nothing in e aliases the buffer.
// After an error, batch is at the following envelope, or at its end if the length was invalid.
func (e *envelope) decodeFrom(batch *wire.Decoder) error {
	length := batch.ReadFixed(envelopeLengthBytes)
	if err := batch.Err(); err != nil {
		return err
	}
	decoder := wire.NewDecoder(batch.ReadFixed(int(binary.LittleEndian.Uint32(length))))
	// Nearly all envelopes are of envelopeRaft, whose decoding replaces all of its own fields.
	if kind := wire.ReadInt[envelopeKind](decoder); kind != envelopeRaft || e.kind != envelopeRaft {
		*e = envelope{kind: kind}
	}
	e.rangeID, e.from = wire.ReadInt[meta.RangeID](decoder), wire.ReadInt[meta.ReplicaID](decoder)
	e.to, e.applied = wire.ReadInt[meta.ReplicaID](decoder), wire.ReadInt[meta.LogIndex](decoder)
	if e.kind >= envelopeKindCount {
		return fmt.Errorf("unknown envelope kind %d for range %d: %w", e.kind, e.rangeID, wire.ErrMalformed)
	}
	if decodeBody := envelopeTypes[e.kind].decodeBody; decodeBody != nil && decoder.Err() == nil {
		return decodeBody(e, decoder.ReadRest())
	}
	return decoder.Finish()
}
