package meta

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// LockSharing says which blind writes of an attempt may share the lock of their key with those of other attempts.
// A write is blind if its transaction neither reads nor checks the key. journal/shared-write-locks.md has the reasons.
type LockSharing uint8

// The levels of LockSharing. With any but SharingNone, each part is prepared at a timestamp with its AttemptID.GetResidue.
const (
	SharingNone LockSharing = iota
	SharingAdditions
	// SharingAllWrites adds puts and deletes. The coordinator must then obey Vote.StampedThrough.
	SharingAllWrites
)

// ResidueModulus is the number of nanoseconds after which the timestamps with one residue repeat.
const ResidueModulus = 1 << 14

// GetResidue returns the remainder of the attempt's prepare timestamps, and so of its commit timestamp, modulo ResidueModulus.
func (id AttemptID) GetResidue() int64 { return int64(id.Nonce % ResidueModulus) }

// HasAddition reports whether a write of the transaction has IsAddition.
func (t *Transaction) HasAddition() bool {
	return slices.ContainsFunc(t.Writes, func(write Mutation) bool { return write.IsAddition })
}

// AddDelta returns value plus delta, and whether that fits an int64.
func AddDelta(value, delta int64) (sum int64, isInRange bool) {
	sum = value + delta
	return sum, (sum < value) == (delta < 0)
}

// NewAdditionFailure returns the FailureAddition of key, whose version is given.
func NewAdditionFailure(key []byte, version hlc.Timestamp) *Failure {
	failure := NewConflict(key, version)
	failure.Kind = FailureAddition
	return failure
}

// The encoded kinds of a Mutation. The first two are the encodings of a bool.
const (
	encodedPut uint8 = iota
	encodedDelete
	encodedAddition
)

func (m *Mutation) appendTo(buffer []byte) []byte {
	if buffer = wire.AppendBytes(wire.AppendBytes(buffer, m.Key), m.Value); m.IsAddition {
		return wire.AppendInt(wire.AppendInt(buffer, encodedAddition), m.Delta)
	}
	return wire.AppendInt(wire.AppendInt(wire.AppendBool(buffer, m.IsDelete), m.TTL), m.ExpiresAt)
}

func decodeMutation(decoder *wire.Decoder) Mutation {
	m := Mutation{Key: decoder.ReadBytes(), Value: decoder.ReadBytes()}
	switch kind := wire.ReadInt[uint8](decoder); kind {
	case encodedPut, encodedDelete:
		m.IsDelete, m.TTL, m.ExpiresAt = kind == encodedDelete, wire.ReadInt[time.Duration](decoder), wire.ReadInt[hlc.Timestamp](decoder)
	case encodedAddition:
		m.IsAddition, m.Delta = true, wire.ReadInt[int64](decoder)
	default:
		decoder.Fail()
	}
	return m
}

// NewAdditionError returns the error of a FailureAddition.
func NewAdditionError(key []byte, delta int64) *Error {
	requestErr := NewError(CodeConditionFailed, "the value of key %.64q is not a decimal 64-bit integer, or adding delta %d overflows it", key, delta)
	requestErr.Key = slices.Clone(key)
	return requestErr
}
