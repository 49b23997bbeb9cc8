package meta

import (
	"bytes"
	"hash/fnv"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// VoteKind is the answer of a range to a Step.
type VoteKind uint8

// The kinds of vote.
const (
	VoteNone VoteKind = iota
	// VotePrepared means that the part is locked at Timestamp, and may commit below ValidUntil.
	VotePrepared
	// VoteCommitted means that the attempt has committed at Timestamp.
	VoteCommitted
	// VoteAborted means that the attempt never commits. Without a Failure, another attempt may succeed.
	VoteAborted
	// VoteExpired means that the part is not prepared and never will be. The range may have deleted its vote,
	// so the attempt may have committed. In that case all its parts are decided.
	VoteExpired
	// VoteFinal is the result of the whole call: its Failure, or else its commit Timestamp.
	// As the answer to a StepPrepare it comes from an earlier attempt, and aborts this one.
	VoteFinal
)

// Vote answers a Step.
type Vote struct {
	Kind                  VoteKind
	Timestamp, ValidUntil hlc.Timestamp
	Failure               *Failure
	// Generation is the node's. A recovery from a minority decides all prepared parts, so votes across it do not add up.
	Generation ClusterGeneration
	// HasWaitedForLock tells a conflict from a late arrival, as the cause of a VoteAborted.
	HasWaitedForLock bool
	// Ranges updates the router's cache if the part did not fit its range, or is prepared with an outdated Participant.
	Ranges []RangeInfo
	// StampedThrough is zero unless the part shares the lock of a put. The leaseholder's later timestamps are then above it.
	// A commit at a higher timestamp is acknowledged only after the answer to a Step that IsConfirmation.
	StampedThrough hlc.Timestamp
}

// stampedThroughMarker precedes a Vote.StampedThrough other than zero, and that precedes the VoteKind.
const stampedThroughMarker VoteKind = 64

// AppendTo appends the vote's encoding to buffer.
func (v *Vote) AppendTo(buffer []byte) []byte {
	if v.StampedThrough != 0 {
		buffer = wire.AppendInt(wire.AppendInt(buffer, stampedThroughMarker), v.StampedThrough)
	}
	buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, v.Kind), v.Timestamp), v.ValidUntil)
	buffer = wire.AppendInt(wire.AppendBool(wire.AppendInt(v.Failure.appendTo(buffer), v.Generation), v.HasWaitedForLock), len(v.Ranges))
	for _, info := range v.Ranges {
		buffer = info.AppendTo(buffer)
	}
	return buffer
}

// DecodeVote consumes a Vote, which does not alias the decoder's buffer.
func DecodeVote(decoder *wire.Decoder) Vote {
	kind, stampedThrough := wire.ReadInt[VoteKind](decoder), hlc.Timestamp(0)
	if kind == stampedThroughMarker {
		stampedThrough, kind = wire.ReadInt[hlc.Timestamp](decoder), wire.ReadInt[VoteKind](decoder)
	}
	v := Vote{
		Kind: kind, StampedThrough: stampedThrough, Timestamp: wire.ReadInt[hlc.Timestamp](decoder), ValidUntil: wire.ReadInt[hlc.Timestamp](decoder),
		Failure: decodeFailure(decoder), Generation: wire.ReadInt[ClusterGeneration](decoder), HasWaitedForLock: decoder.ReadBool(),
	}
	if v.Kind > VoteFinal {
		decoder.Fail()
	}
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		v.Ranges = append(v.Ranges, DecodeRangeInfo(decoder))
	}
	return v
}

// FailureKind says why a transaction cannot commit. Raft logs store the numbers.
type FailureKind uint8

// The kinds of failure.
const (
	// FailureConflict means that a check or a read does not hold. Timestamp is the key's version, or zero if it is absent.
	FailureConflict FailureKind = iota + 1
	// FailureTimestampBound means that Timestamp is outside the bounds of the commit timestamp.
	FailureTimestampBound
	// FailureHistoryCollected means that the read timestamp is below Timestamp, the oldest that is retained.
	FailureHistoryCollected
	// FailureRequestIDExpired means that the results of request IDs up to Timestamp have been deleted.
	FailureRequestIDExpired
	// FailureAddition means that the key of an addition has no decimal int64, or that the sum overflows. Timestamp is its version.
	FailureAddition
)

// Failure is a reason that no further attempt removes.
type Failure struct {
	Kind      FailureKind
	Timestamp hlc.Timestamp
	// Key is that of a FailureConflict or a FailureAddition. A recorded result keeps only KeyHash.
	Key     []byte
	KeyHash int64
}

// NewConflict returns the FailureConflict of key, whose version is given.
func NewConflict(key []byte, version hlc.Timestamp) *Failure {
	return &Failure{Kind: FailureConflict, Timestamp: version, Key: bytes.Clone(key), KeyHash: HashKey(key)}
}

// HashKey returns the Failure.KeyHash of key.
func HashKey(key []byte) int64 {
	hash := fnv.New64a()
	_, _ = hash.Write(key)
	return int64(hash.Sum64())
}

// appendTo accepts nil.
func (f *Failure) appendTo(buffer []byte) []byte {
	if f == nil {
		return append(buffer, 0)
	}
	return wire.AppendInt(wire.AppendBytes(wire.AppendInt(wire.AppendInt(buffer, f.Kind), f.Timestamp), f.Key), f.KeyHash)
}

func decodeFailure(decoder *wire.Decoder) *Failure {
	kind := wire.ReadInt[FailureKind](decoder)
	if kind == 0 {
		return nil
	}
	if kind > FailureAddition {
		decoder.Fail()
	}
	return &Failure{Kind: kind, Timestamp: wire.ReadInt[hlc.Timestamp](decoder), Key: bytes.Clone(decoder.ReadBytes()), KeyHash: wire.ReadInt[int64](decoder)}
}
