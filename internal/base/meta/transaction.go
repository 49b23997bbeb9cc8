package meta

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// Limits on a transaction. MaxRequestKeys also applies, to the sum of its writes, checks, read keys and read spans.
const (
	MaxTransactionBytes  = 8 << 20
	MaxTransactionRanges = 128
)

// maxPartBytes allows for both bounds of a part's range, at which its read spans are cut.
const maxPartBytes = MaxTransactionBytes + 2*(MaxKeyBytes+1)

// Transaction is a set of writes, which take effect at one timestamp if its checks and reads hold there.
// A part, which is the share of one range, has the same type.
type Transaction struct {
	Writes []Mutation
	Checks []Check
	// ReadKeys and ReadSpans must have the same rows at the commit timestamp as at ReadTimestamp.
	ReadTimestamp hlc.Timestamp
	ReadKeys      [][]byte
	ReadSpans     []Span
	// AbsentSince is zero, except in an insertion.
	AbsentSince hlc.Timestamp
}

// Mutation is a put, a delete or an addition in a Transaction.
type Mutation struct {
	Key, Value []byte
	IsDelete   bool
	// TTL is the time from the commit until the row expires, or zero. ExpiresAt is the alternative.
	TTL       time.Duration
	ExpiresAt hlc.Timestamp
	// IsAddition adds Delta to the key as Write.IsIncrement does. It needs clusterversion.SharedWriteLocks.
	IsAddition bool
	Delta      int64
}

// Check requires that the version of Key is IfTimestamp. Zero requires that the key is absent.
type Check struct {
	Key         []byte
	IfTimestamp hlc.Timestamp
}

// NewAbsenceCheck requires that key is absent, and has had no put, delete or deleted span after the positive timestamp since.
// IfTimestamp holds its negation, which a leaseholder without this kind of check refuses. Applying an entry evaluates no check.
func NewAbsenceCheck(key []byte, since hlc.Timestamp) Check {
	return Check{Key: key, IfTimestamp: -since}
}

// GetAbsentSince returns the timestamp of NewAbsenceCheck, or zero for another check.
func (c Check) GetAbsentSince() hlc.Timestamp { return max(-c.IfTimestamp, 0) }

// FindOldestRead returns the lowest timestamp whose history the validation needs, or hlc.MaxTimestamp.
func (t *Transaction) FindOldestRead() hlc.Timestamp {
	oldest := cmp.Or(t.AbsentSince, hlc.MaxTimestamp)
	if len(t.ReadKeys)+len(t.ReadSpans) > 0 {
		oldest = t.ReadTimestamp
	}
	for _, check := range t.Checks {
		oldest = min(oldest, cmp.Or(check.GetAbsentSince(), oldest))
	}
	return oldest
}

// VisitKeys yields the written, checked and read keys, in that order.
func (t *Transaction) VisitKeys(yield func([]byte) bool) {
	for i := range t.Writes {
		if !yield(t.Writes[i].Key) {
			return
		}
	}
	t.VisitValidatedKeys(yield)
}

// VisitValidatedKeys yields the checked and read keys.
func (t *Transaction) VisitValidatedKeys(yield func([]byte) bool) {
	for i := range t.Checks {
		if !yield(t.Checks[i].Key) {
			return
		}
	}
	for _, key := range t.ReadKeys {
		if !yield(key) {
			return
		}
	}
}

// NeedsValidation reports whether the transaction has checks or reads.
func (t *Transaction) NeedsValidation() bool {
	return t.CountChecks()+len(t.ReadKeys)+len(t.ReadSpans) > 0
}

// CloneReads returns a copy of what the validation needs.
func (t *Transaction) CloneReads() Transaction {
	reads := *t
	if reads.Writes = nil; !t.IsInsertion() {
		for _, write := range t.Writes {
			if write.IsAddition {
				reads.Writes = append(reads.Writes, write)
			}
		}
		return DecodeTransaction(wire.NewDecoder(reads.AppendTo(nil)))
	}
	reads.Writes = make([]Mutation, len(t.Writes))
	keys := make([]byte, 0, len(t.Writes)*len(t.Writes[0].Key))
	for i := range t.Writes {
		keys = append(keys, t.Writes[i].Key...)
		reads.Writes[i].Key = keys[len(keys)-len(t.Writes[i].Key):]
	}
	return reads
}

// HasPut reports whether the transaction needs disk space.
func (t *Transaction) HasPut() bool {
	return slices.ContainsFunc(t.Writes, func(write Mutation) bool { return !write.IsDelete })
}

// IsWithin reports whether span contains all keys and spans of the transaction.
func (t *Transaction) IsWithin(span Span) bool {
	if t.IsInsertion() {
		first, last := t.GetInsertedBounds()
		return span.ContainsKey(first) && span.ContainsKey(last)
	}
	for key := range t.VisitKeys {
		if !span.ContainsKey(key) {
			return false
		}
	}
	return !slices.ContainsFunc(t.ReadSpans, func(read Span) bool { return !span.ContainsSpan(read) })
}

// Overlaps reports whether span has any key of the transaction.
func (t *Transaction) Overlaps(span Span) bool {
	for key := range t.VisitKeys {
		if span.ContainsKey(key) {
			return true
		}
	}
	return slices.ContainsFunc(t.ReadSpans, span.Overlaps)
}

// IsDividedBy reports whether the transaction has keys on both sides of splitKey.
func (t *Transaction) IsDividedBy(splitKey []byte) bool {
	return !t.IsWithin(Span{End: splitKey}) && !t.IsWithin(Span{Start: splitKey})
}

// CountItems returns the number of writes, checks, read keys and read spans.
func (t *Transaction) CountItems() int {
	return len(t.Writes) + len(t.Checks) + len(t.ReadKeys) + len(t.ReadSpans)
}

// GetSizeBytes returns the size of the keys, values and span bounds.
func (t *Transaction) GetSizeBytes() (sizeBytes int) {
	for key := range t.VisitKeys {
		sizeBytes += len(key)
	}
	for i := range t.Writes {
		sizeBytes += len(t.Writes[i].Value)
	}
	for _, span := range t.ReadSpans {
		sizeBytes += len(span.Start) + len(span.End)
	}
	return sizeBytes
}

// Validate checks the limits, and that no key is written twice.
func (t *Transaction) Validate() *Error { return t.validateWithin(MaxTransactionBytes) }

func (t *Transaction) validateWithin(maxBytes int) *Error {
	switch itemCount, sizeBytes := t.CountItems(), t.GetSizeBytes(); {
	case itemCount == 0 || itemCount > MaxRequestKeys:
		return NewError(CodeInvalidArgument, "commit has %d writes, checks and reads, expected 1 to %d", itemCount, MaxRequestKeys)
	case sizeBytes > maxBytes:
		return NewError(CodeInvalidArgument, "commit has %d bytes of keys and values, expected at most %d", sizeBytes, maxBytes)
	case t.ReadTimestamp < 0 || t.ReadTimestamp == hlc.MaxTimestamp:
		return NewError(CodeInvalidArgument, "read_timestamp %s is out of range", t.ReadTimestamp)
	case t.ReadTimestamp == 0 && len(t.ReadKeys)+len(t.ReadSpans) > 0:
		return NewError(CodeInvalidArgument, "commit has read keys or intervals, but no read_timestamp")
	}
	for key := range t.VisitValidatedKeys {
		if err := ValidateKey(key); err != nil {
			return err
		}
	}
	for _, span := range t.ReadSpans {
		if err := span.Validate(); err != nil {
			return err
		}
	}
	return t.validateWrites()
}

func (t *Transaction) validateWrites() *Error {
	for i := range t.Writes {
		write := t.Writes[i].ConvertToWrite()
		if err := write.Validate(); err != nil {
			return err
		}
	}
	if t.hasAscendingWrites() {
		return nil
	}
	keys := make([][]byte, 0, 8)
	for i := range t.Writes {
		keys = append(keys, t.Writes[i].Key)
	}
	slices.SortFunc(keys, bytes.Compare)
	for i := 1; i < len(keys); i++ {
		if bytes.Equal(keys[i-1], keys[i]) {
			return NewError(CodeInvalidArgument, "commit writes key %.64q twice", keys[i])
		}
	}
	return nil
}

// ConvertToWrite returns the unconditional Write that has the same effect.
func (m *Mutation) ConvertToWrite() Write {
	return Write{Key: m.Key, Value: m.Value, IsDelete: m.IsDelete, TTL: m.TTL, ExpiresAt: m.ExpiresAt, IsIncrement: m.IsAddition, Delta: m.Delta}
}

// AppendTo appends the transaction's encoding to buffer. Raft logs store it.
func (t *Transaction) AppendTo(buffer []byte) []byte {
	const itemOverheadBytes = 8
	sizeBytes := t.GetSizeBytes() + itemOverheadBytes*t.CountItems()
	if t.IsInsertion() {
		sizeBytes += len(t.Writes) * (len(t.Writes[0].Key) + 2*itemOverheadBytes)
	}
	buffer = wire.AppendInt(slices.Grow(buffer, sizeBytes), len(t.Writes))
	for i := range t.Writes {
		buffer = t.Writes[i].appendTo(buffer)
	}
	buffer = wire.AppendInt(buffer, t.CountChecks())
	for i := range t.CountChecks() {
		check := t.GetCheck(i)
		buffer = wire.AppendInt(wire.AppendBytes(buffer, check.Key), check.IfTimestamp)
	}
	buffer = wire.AppendInt(wire.AppendInt(buffer, t.ReadTimestamp), len(t.ReadKeys))
	for _, key := range t.ReadKeys {
		buffer = wire.AppendBytes(buffer, key)
	}
	buffer = wire.AppendInt(buffer, len(t.ReadSpans))
	for _, span := range t.ReadSpans {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, span.Start), span.End)
	}
	return buffer
}

// DecodeTransaction consumes a Transaction, which aliases the decoder's buffer.
func DecodeTransaction(decoder *wire.Decoder) (t Transaction) {
	t.Writes = allocateList[Mutation](decoder, MaxRequestKeys)
	for i := range t.Writes {
		t.Writes[i] = decodeMutation(decoder)
	}
	t.Checks = allocateList[Check](decoder, MaxRequestKeys)
	for i := range t.Checks {
		t.Checks[i] = Check{Key: decoder.ReadBytes(), IfTimestamp: wire.ReadInt[hlc.Timestamp](decoder)}
	}
	t.ReadTimestamp = wire.ReadInt[hlc.Timestamp](decoder)
	t.ReadKeys = allocateList[[]byte](decoder, MaxRequestKeys)
	for i := range t.ReadKeys {
		t.ReadKeys[i] = decoder.ReadBytes()
	}
	t.ReadSpans = allocateList[Span](decoder, MaxRequestKeys)
	for i := range t.ReadSpans {
		t.ReadSpans[i] = Span{Start: decoder.ReadBytes(), End: decoder.ReadBytes()}
	}
	t.detectInsertion()
	return t
}

// allocateList consumes a count, and returns that many zero elements. A count above maxCount fails the decoder.
func allocateList[T any](decoder *wire.Decoder, maxCount int) []T {
	count := decoder.ReadCount()
	if count > maxCount {
		decoder.Fail()
	}
	if count == 0 || count > maxCount {
		return nil
	}
	return make([]T, count)
}
