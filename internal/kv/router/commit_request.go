package router

import (
	"bytes"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Check is a condition of a commit.
type Check struct {
	Key []byte
	// IfTimestamp is the version that Key must have. Zero requires that it is absent.
	IfTimestamp Timestamp
}

// CommitWrite is a put, a delete or an addition in a commit.
type CommitWrite struct {
	Key, Value []byte
	IsDelete   bool
	// TTL and ExpiresAt are those of WriteOptions.
	TTL       time.Duration
	ExpiresAt Timestamp
	// IsAddition adds Delta to the key's decimal int64, as an increment does. The fields above but Key must then be unset.
	IsAddition bool
	Delta      int64
}

// Interval selects the keys with Prefix, or those in [Start, End). An empty End is the end of the keyspace.
type Interval struct {
	Prefix     []byte
	Start, End []byte
}

// CommitRequest is a transaction. It needs at least one write, and may write each key once.
type CommitRequest struct {
	Checks []Check
	Writes []CommitWrite
	// ReadKeys and ReadIntervals were read at ReadTimestamp. The commit fails if one of them has changed since.
	ReadTimestamp Timestamp
	ReadKeys      [][]byte
	ReadIntervals []Interval
	// MinTimestamp, MaxTimestamp and RequestID are as in WriteOptions. The key of RequestID is the lowest written key.
	MinTimestamp, MaxTimestamp Timestamp
	RequestID                  string
	// A transaction that is repeated after conflicts sets their number, and the ReadTimestamp of its first run.
	// It then takes precedence over younger transactions.
	ConflictCount      int
	FirstReadTimestamp Timestamp

	// absentSince, unless zero, makes the request an insertion.
	absentSince   Timestamp
	needsOneRange bool
}

// NewCommitInOneRange returns a commit that fails with ErrConditionFailed if its writes are in several ranges.
func NewCommitInOneRange(writes []CommitWrite) CommitRequest {
	return CommitRequest{Writes: writes, needsOneRange: true}
}

// NewCommitIfAbsentSince returns a commit of puts that fails unless their keys are absent, and have had no write of any kind after since.
func NewCommitIfAbsentSince(puts []CommitWrite, since Timestamp) CommitRequest {
	return CommitRequest{Writes: puts, absentSince: since}
}

// IncrementResult is the outcome of an increment.
type IncrementResult struct {
	// Value is the key's value after the increment.
	Value     int64
	Timestamp Timestamp
}

// buildTransaction validates the request, and returns a copy: a step can outlive the call.
func (r *CommitRequest) buildTransaction() (whole meta.Transaction, header meta.Write, err *Error) {
	switch {
	case len(r.Writes) == 0:
		return whole, header, meta.NewError(meta.CodeInvalidArgument, "commit has no write, expected at least one")
	case r.ConflictCount < 0 || r.FirstReadTimestamp < 0:
		return whole, header, meta.NewError(meta.CodeInvalidArgument, "conflict_count %d and first_read_timestamp %s must not be negative",
			r.ConflictCount, r.FirstReadTimestamp)
	}
	whole = meta.Transaction{
		Writes: make([]meta.Mutation, len(r.Writes)), Checks: make([]meta.Check, len(r.Checks)),
		ReadTimestamp: r.ReadTimestamp, ReadKeys: make([][]byte, len(r.ReadKeys)), ReadSpans: make([]meta.Span, len(r.ReadIntervals)),
	}
	for i, write := range r.Writes {
		whole.Writes[i] = meta.Mutation(write)
		if write.Delta != 0 && !write.IsAddition {
			return whole, header, meta.NewError(meta.CodeInvalidArgument, "the write of key %.64q has the Delta %d, but not IsAddition", write.Key, write.Delta)
		}
	}
	for i, check := range r.Checks {
		if check.IfTimestamp < 0 {
			return whole, header, meta.NewError(meta.CodeInvalidArgument, "if_timestamp %s of key %.64q must not be negative", check.IfTimestamp, check.Key)
		}
		whole.Checks[i] = meta.Check{Key: bytes.Clone(check.Key), IfTimestamp: check.IfTimestamp}
	}
	if whole.GetSizeBytes() <= meta.MaxTransactionBytes { // Otherwise Validate fails.
		cloneMutations(whole.Writes)
	}
	if whole.AbsentSince = r.absentSince; whole.IsInsertion() {
		slices.SortFunc(whole.Writes, func(a, b meta.Mutation) int { return bytes.Compare(a.Key, b.Key) })
	}
	for i, key := range r.ReadKeys {
		whole.ReadKeys[i] = bytes.Clone(key)
	}
	for i, read := range r.ReadIntervals {
		if whole.ReadSpans[i], err = GetScanSpan(&ScanRequest{Prefix: read.Prefix, Start: read.Start, End: read.End}); err != nil {
			return whole, header, err
		}
	}
	if err := whole.Validate(); err != nil {
		return whole, header, err
	}
	header = meta.Write{Key: whole.FindAnchor(), MinTimestamp: r.MinTimestamp, MaxTimestamp: r.MaxTimestamp}
	if err = header.Validate(); r.RequestID == "" {
		header.Nonce = generateNonce()
	} else {
		header.RequestID = meta.NewRequestID(header.Key, r.RequestID)
	}
	return whole, header, err
}

// cloneMutations replaces the keys and values of writes with copies in one allocation.
func cloneMutations(writes []meta.Mutation) {
	sizeBytes := 0
	for i := range writes {
		sizeBytes += len(writes[i].Key) + len(writes[i].Value)
	}
	buffer := make([]byte, 0, sizeBytes)
	cloneBytes := func(content []byte) []byte {
		buffer = append(buffer[len(buffer):], content...)
		return slices.Clip(buffer)
	}
	for i := range writes {
		writes[i].Key, writes[i].Value = cloneBytes(writes[i].Key), cloneBytes(writes[i].Value)
	}
}
