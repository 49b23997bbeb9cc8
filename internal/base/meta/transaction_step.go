package meta

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// MaxAttemptLifetime is how long after its start an attempt across ranges may prepare. Its votes stay in memory that long.
const MaxAttemptLifetime = 5 * time.Second

const (
	// RecoveryDelay is how long a prepared part waits for its coordinator. It exceeds a commit between the most distant regions.
	RecoveryDelay = 500 * time.Millisecond
	// MaxExtraRecoveryDelay bounds Step.ExtraRecoveryDelay, so that a part is decided before it delays a 3 s read.
	MaxExtraRecoveryDelay = 1500 * time.Millisecond
	// MaxStartDelay bounds the time for which a leaseholder keeps a part before its attempt starts.
	// Two failed uploads precede that attempt, so no longer one fits the longest timeout of an HTTP request.
	MaxStartDelay = 5 * time.Minute
)

// AttemptID identifies one attempt to commit a transaction.
type AttemptID struct {
	Nonce Nonce
	// Expiration is the highest timestamp at which a part may be prepared.
	Expiration hlc.Timestamp
}

// String returns the name that operators see.
func (id AttemptID) String() string { return fmt.Sprintf("%016x", uint64(id.Nonce)) }

// PartID identifies the part of an attempt whose Participant has Index.
type PartID struct {
	Attempt AttemptID
	Index   int
}

// AppendTo appends the ID's encoding to buffer.
func (id PartID) AppendTo(buffer []byte) []byte {
	return wire.AppendInt(wire.AppendInt(id.Attempt.Nonce.AppendTo(buffer), id.Attempt.Expiration), id.Index)
}

// DecodePartID consumes a PartID.
func DecodePartID(decoder *wire.Decoder) PartID {
	attempt := AttemptID{Nonce: DecodeNonce(decoder), Expiration: wire.ReadInt[hlc.Timestamp](decoder)}
	return PartID{Attempt: attempt, Index: int(wire.ReadInt[uint16](decoder))}
}

// Participant locates one part of an attempt.
type Participant struct {
	// Anchor is the part's lowest written key, or else its lowest key, or a prefix of that. The part belongs to the range that holds it.
	Anchor []byte
	// RangeID and Voters are from the coordinator's cache, and may be outdated. The leaseholder is the first voter.
	RangeID RangeID
	Voters  []NodeID
}

// NewParticipant returns the participant with anchor in the range of info.
func NewParticipant(anchor []byte, info RangeInfo) Participant {
	participant := Participant{Anchor: anchor, RangeID: info.Descriptor.RangeID, Voters: make([]NodeID, 0, len(info.Descriptor.Replicas))}
	for _, member := range info.Descriptor.Replicas {
		if member.NodeID == info.Leaseholder {
			participant.Voters = slices.Insert(participant.Voters, 0, member.NodeID)
		} else if member.IsVoter() {
			participant.Voters = append(participant.Voters, member.NodeID)
		}
	}
	return participant
}

// MatchesDescriptor reports whether the participant has the RangeID and the voters of descriptor.
func (p *Participant) MatchesDescriptor(descriptor *Descriptor) bool {
	voterCount := 0
	for _, member := range descriptor.Replicas {
		if !member.IsVoter() {
			continue
		}
		if voterCount++; !slices.Contains(p.Voters, member.NodeID) {
			return false
		}
	}
	return p.RangeID == descriptor.RangeID && voterCount == len(p.Voters)
}

// AppendParticipants appends the encoding of participants to buffer.
func AppendParticipants(buffer []byte, participants []Participant) []byte {
	buffer = wire.AppendInt(buffer, len(participants))
	for i := range participants {
		participant := &participants[i]
		buffer = wire.AppendInt(wire.AppendInt(wire.AppendBytes(buffer, participant.Anchor), participant.RangeID), len(participant.Voters))
		for _, nodeID := range participant.Voters {
			buffer = wire.AppendInt(buffer, nodeID)
		}
	}
	return buffer
}

// DecodeParticipants consumes what AppendParticipants has appended. The anchors alias the decoder's buffer.
func DecodeParticipants(decoder *wire.Decoder) []Participant {
	const maxVoterCount = 16
	participants := allocateList[Participant](decoder, MaxTransactionRanges)
	voters := make([]NodeID, 0, MinRedundantVoterCount*len(participants))
	for i := range participants {
		participants[i] = Participant{Anchor: decoder.ReadBytes(), RangeID: wire.ReadInt[RangeID](decoder)}
		start, voterCount := len(voters), decoder.ReadCount()
		if voterCount > maxVoterCount {
			decoder.Fail()
			return nil
		}
		for range voterCount {
			voters = append(voters, wire.ReadInt[NodeID](decoder))
		}
		participants[i].Voters = slices.Clip(voters[start:])
	}
	return participants
}

// StepKind says what a Step asks of a range. Raft logs store the numbers.
type StepKind uint8

// The kinds of step.
const (
	// StepCommit validates and writes a transaction that lies in one range. With a Failure it records that instead.
	StepCommit StepKind = iota
	// StepPrepare validates and locks one part, and stores its values.
	StepPrepare
	// StepQuery returns the vote of a part. If there is none, it prevents the part from being prepared.
	StepQuery
	// StepDecide commits or aborts a prepared part.
	StepDecide
)

// Step is the message of the transaction protocol to one range.
type Step struct {
	Kind StepKind
	ID   PartID
	// CommitTimestamp is that of a StepDecide. Zero aborts the part. A StepQuery has one if it IsConfirmation.
	CommitTimestamp hlc.Timestamp

	// Part and the following fields are for StepCommit and StepPrepare.
	Part Transaction
	// Priority is the cluster time of the transaction's first attempt. A lower one takes precedence in a conflict.
	Priority hlc.Timestamp
	// ConflictCount is the number of validations that the transaction has failed. After several, its keys are reserved for it.
	ConflictCount uint8
	// ExtraRecoveryDelay is added to RecoveryDelay, if a part of an earlier attempt has arrived after its recovery.
	ExtraRecoveryDelay time.Duration
	// Participants lists all parts of the attempt. It is empty for StepCommit.
	Participants []Participant
	// Failure, if not nil, is the outcome of the validation.
	Failure *Failure
}

// AppendTo appends the step's encoding to buffer. Raft logs store it.
func (s *Step) AppendTo(buffer []byte) []byte {
	if buffer = s.ID.AppendTo(wire.AppendInt(buffer, s.Kind)); !s.HasPart() {
		return wire.AppendInt(buffer, s.CommitTimestamp)
	}
	buffer = wire.AppendInt(wire.AppendInt(s.Part.AppendTo(buffer), s.Priority), s.ConflictCount)
	buffer = wire.AppendInt(buffer, s.ExtraRecoveryDelay)
	return s.Failure.appendTo(AppendParticipants(buffer, s.Participants))
}

// DecodeStep consumes a Step, which aliases the decoder's buffer.
func DecodeStep(decoder *wire.Decoder) (s Step) {
	if s.Kind, s.ID = wire.ReadInt[StepKind](decoder), DecodePartID(decoder); s.Kind > StepDecide {
		decoder.Fail()
	}
	if !s.HasPart() {
		s.CommitTimestamp = wire.ReadInt[hlc.Timestamp](decoder)
		return s
	}
	s.Part, s.Priority, s.ConflictCount = DecodeTransaction(decoder), wire.ReadInt[hlc.Timestamp](decoder), wire.ReadInt[uint8](decoder)
	s.ExtraRecoveryDelay = wire.ReadInt[time.Duration](decoder)
	s.Participants, s.Failure = DecodeParticipants(decoder), decodeFailure(decoder)
	return s
}

// HasPart reports whether the step is a StepCommit or a StepPrepare, which get a timestamp like a write.
func (s *Step) HasPart() bool { return s.Kind <= StepPrepare }

// IsConfirmation reports whether the step is a StepQuery that first moves the leaseholder's clock to CommitTimestamp.
func (s *Step) IsConfirmation() bool { return s.Kind == StepQuery && s.CommitTimestamp != 0 }

// GetStartDelay returns how long after present the step's attempt starts. If its parts arrive further apart than
// MaxExtraRecoveryDelay covers, a coordinator lets it start after their upload, which is MaxAttemptLifetime before it expires.
func (s *Step) GetStartDelay(present hlc.Timestamp) time.Duration {
	if s.Kind != StepPrepare || s.ExtraRecoveryDelay < MaxExtraRecoveryDelay {
		return 0
	}
	return max(s.ID.Attempt.Expiration.Sub(present)-MaxAttemptLifetime, 0)
}

// StepRequest is a Step as a coordinator sends it.
type StepRequest struct {
	// Header has the part's anchor as its Key, by which the request is routed. It has no value and no condition.
	// Only the home part, which has the transaction's lowest written key, carries a Nonce or a RequestID.
	Header Write
	Step
	// Sharing is the same for all parts of an attempt. It is not logged.
	Sharing LockSharing
	// SenderActiveAt, unless nil, holds the hlc.Instant of the latest step on the request's connection. It is local to a node.
	SenderActiveAt *atomic.Int64
	// IsSenderDisconnected, unless nil, becomes true when the request's connection ends. It is local to a node.
	IsSenderDisconnected *atomic.Bool
}

// AppendTo appends the request's encoding to buffer.
func (r *StepRequest) AppendTo(buffer []byte) []byte {
	header := &r.Header
	if buffer = r.Step.AppendTo(wire.AppendBytes(buffer, header.Key)); !r.HasPart() {
		return buffer
	}
	for _, timestamp := range [...]hlc.Timestamp{header.MinTimestamp, header.MaxTimestamp, header.PreviousCommit, header.Expiration} {
		buffer = wire.AppendInt(buffer, timestamp)
	}
	buffer = wire.AppendBool(wire.AppendBool(wire.AppendInt(buffer, header.Nonce), header.IsRetry), header.HasRequestID())
	if header.HasRequestID() {
		buffer = header.RequestID.AppendTo(buffer)
	}
	if r.Sharing != SharingNone {
		buffer = wire.AppendInt(buffer, r.Sharing)
	}
	return buffer
}

// DecodeStepRequest consumes the rest of decoder as a StepRequest, which aliases the decoder's buffer.
func DecodeStepRequest(decoder *wire.Decoder) (r StepRequest) {
	header := &r.Header
	if header.Key, r.Step = decoder.ReadBytes(), DecodeStep(decoder); !r.HasPart() {
		return r
	}
	header.MinTimestamp, header.MaxTimestamp = wire.ReadInt[hlc.Timestamp](decoder), wire.ReadInt[hlc.Timestamp](decoder)
	header.PreviousCommit, header.Expiration = wire.ReadInt[hlc.Timestamp](decoder), wire.ReadInt[hlc.Timestamp](decoder)
	if header.Nonce, header.IsRetry = wire.ReadInt[Nonce](decoder), decoder.ReadBool(); decoder.ReadBool() {
		header.RequestID = DecodeRequestID(decoder)
	}
	if decoder.HasMore() {
		if r.Sharing = wire.ReadInt[LockSharing](decoder); r.Sharing == SharingNone || r.Sharing > SharingAllWrites {
			decoder.Fail()
		}
	}
	return r
}

// Validate checks a request that a node has received.
func (r *StepRequest) Validate() *Error {
	header := r.Header
	if err := (Span{Start: header.Key}).Validate(); err != nil {
		return err
	}
	header.Key = []byte{0} // An anchor may be the bound of a span.
	switch err := header.Validate(); {
	case err != nil:
		return err
	case r.ID.Attempt.Expiration <= 0 || r.CommitTimestamp < 0:
		return NewError(CodeInvalidArgument, "attempt expiration %d or commit timestamp %d is out of range", r.ID.Attempt.Expiration, r.CommitTimestamp)
	case r.CommitTimestamp > r.ID.Attempt.Expiration:
		return NewError(CodeInvalidArgument, "commit timestamp %d is above the attempt's expiration %d", r.CommitTimestamp, r.ID.Attempt.Expiration)
	case !r.HasPart():
		return nil
	case r.ExtraRecoveryDelay < 0 || r.ExtraRecoveryDelay > MaxExtraRecoveryDelay:
		return NewError(CodeInvalidArgument, "extra recovery delay %v is not between 0 and %v", r.ExtraRecoveryDelay, MaxExtraRecoveryDelay)
	case !bytes.Equal(r.Header.Key, r.Part.FindAnchor()) && !r.HasShortAnchor():
		return NewError(CodeInvalidArgument, "key %.64q is not the anchor of the part", r.Header.Key)
	case r.Kind == StepPrepare && (r.ID.Index >= len(r.Participants) || !bytes.Equal(r.Participants[r.ID.Index].Anchor, r.Header.Key)):
		return NewError(CodeInvalidArgument, "part %d is not among the attempt's %d participants", r.ID.Index, len(r.Participants))
	}
	return r.Part.validateWithin(maxPartBytes)
}

// HasShortAnchor reports whether the request is a StepPrepare of a part other than the home part, whose Header.Key is a proper prefix of its FindAnchor.
func (r *StepRequest) HasShortAnchor() bool {
	if r.Kind != StepPrepare || len(r.Header.Key) == 0 || r.Header.Nonce != 0 || r.Header.HasRequestID() {
		return false
	}
	suffix, isPrefix := bytes.CutPrefix(r.Part.FindAnchor(), r.Header.Key)
	return isPrefix && len(suffix) > 0
}

// FindAnchor returns the lowest written key or, if there is none, the lowest key or start of a span.
// That of a whole transaction is its home key, to which its RequestID belongs.
func (t *Transaction) FindAnchor() (anchor []byte) {
	isFound := false
	considerKey := func(key []byte) bool {
		if !isFound || bytes.Compare(key, anchor) < 0 {
			anchor, isFound = key, true
		}
		return true
	}
	for i := range t.Writes {
		considerKey(t.Writes[i].Key)
	}
	if !isFound {
		t.VisitValidatedKeys(considerKey)
		for _, span := range t.ReadSpans {
			considerKey(span.Start)
		}
	}
	return anchor
}

// CheckLifetime returns CodeWriteExpired if the attempt's votes would stay in memory for too long after clock.
func (id AttemptID) CheckLifetime(clock hlc.Timestamp) *Error {
	if id.Expiration.Sub(clock) <= MaxAttemptLifetime+lifetimeTolerance {
		return nil
	}
	requestErr := NewError(CodeWriteExpired, "the attempt's expiration %d does not fit the leaseholder's clock, %d", id.Expiration, clock)
	requestErr.Timestamp = clock
	return requestErr
}
