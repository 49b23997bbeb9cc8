// Package requeststore keeps the records of callers' request IDs in an engine, under engine.PrefixRequest.
//
// Records sort by the key of their write, so a range's records are one interval, and a split moves none.
package requeststore

import (
	"bytes"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// An engine key is engine.PrefixRequest, the write's key with each zeroByte escaped, engine.KeyTerminator and the digest.
var zeroByte, escapedZeroByte = []byte{0}, []byte{0, 0xff}

// Store holds the records. Its reads are safe for concurrent use, and see what history.Store.Commit has covered.
type Store struct{ keys history.Unversioned }

// New returns the records in keys.
func New(keys history.Unversioned) Store { return Store{keys: keys} }

// encodeBound returns an engine key that is below the records of key, and above those of all lower keys.
func encodeBound(key []byte) []byte {
	escaped := bytes.ReplaceAll(key, zeroByte, escapedZeroByte)
	// The capacity leaves space for the digest and one more byte.
	buffer := make([]byte, 0, 2+len(escaped)+len(engine.KeyTerminator)+len(meta.RequestDigest{}))
	return append(append(append(buffer, engine.PrefixRequest), escaped...), engine.KeyTerminator...)
}

func encodeKey(key replica.RequestKey) []byte { return append(encodeBound(key.Key), key.Digest[:]...) }

func encodeSpan(span meta.Span) meta.Span {
	if len(span.End) == 0 {
		return meta.Span{Start: encodeBound(span.Start), End: []byte{engine.PrefixRequest + 1}}
	}
	return meta.Span{Start: encodeBound(span.Start), End: encodeBound(span.End)}
}

// decodeKey returns a key that does not alias engineKey.
func decodeKey(engineKey []byte) (key replica.RequestKey, err error) {
	escaped, digest, _ := bytes.Cut(engineKey[1:], []byte(engine.KeyTerminator))
	if len(digest) != len(key.Digest) {
		return key, fmt.Errorf("request record key %q: %w", engineKey, wire.ErrMalformed)
	}
	return replica.RequestKey{Key: bytes.ReplaceAll(escaped, escapedZeroByte, zeroByte), Digest: meta.RequestDigest(digest)}, nil
}

// These flags are set in the encoded outcome of a record that ends with its replica.Result.Value, and then its ConflictKey.
const (
	valueFlag       replica.Outcome = 1 << 6
	conflictKeyFlag replica.Outcome = 1 << 5
)

// noSumFlag is set in the encoded outcome of a record with HasNoSum.
const noSumFlag replica.Outcome = 1 << 7

func appendRecord(buffer []byte, record replica.RequestRecord) []byte {
	outcome := record.Result.Outcome
	if record.HasNoSum {
		outcome |= noSumFlag
	}
	if record.Result.Value != 0 || record.HasZeroSum {
		outcome |= valueFlag
	}
	if record.Result.ConflictKey != "" {
		outcome |= conflictKeyFlag
	}
	buffer = wire.AppendInt(wire.AppendInt(buffer, outcome), record.Result.Timestamp)
	if buffer = wire.AppendInt(wire.AppendInt(buffer, record.RecordedAt), record.IssuedAt); outcome&valueFlag != 0 {
		buffer = wire.AppendInt(buffer, record.Result.Value)
	}
	if record.Result.ConflictKey != "" {
		buffer = wire.AppendBytes(buffer, []byte(record.Result.ConflictKey))
	}
	return buffer
}

func decodeRecord(decoder *wire.Decoder) replica.RequestRecord {
	outcome := wire.ReadInt[replica.Outcome](decoder)
	record := replica.RequestRecord{
		Result:     replica.Result{Outcome: outcome &^ (valueFlag | conflictKeyFlag | noSumFlag), Timestamp: wire.ReadInt[hlc.Timestamp](decoder)},
		RecordedAt: wire.ReadInt[hlc.Timestamp](decoder),
		IssuedAt:   wire.ReadInt[hlc.Timestamp](decoder),
		HasNoSum:   outcome&noSumFlag != 0,
	}
	if outcome&valueFlag != 0 {
		record.Result.Value = wire.ReadInt[int64](decoder)
		record.HasZeroSum = record.Result.Value == 0
	}
	if outcome&conflictKeyFlag != 0 {
		record.Result.ConflictKey = string(decoder.ReadBytes())
	}
	return record
}

// WriteRecord adds or replaces a record.
func (s Store) WriteRecord(key replica.RequestKey, record replica.RequestRecord) {
	s.keys.Set(encodeKey(key), appendRecord(make([]byte, 0, 32), record))
}

// DeleteRecord removes a record.
func (s Store) DeleteRecord(key replica.RequestKey) { s.keys.Delete(encodeKey(key)) }

// FindRecord returns the record of key, if there is one.
func (s Store) FindRecord(key replica.RequestKey) (record replica.RequestRecord, isFound bool, err error) {
	value, isFound, err := s.keys.Get(encodeKey(key))
	if !isFound || err != nil {
		return record, false, err
	}
	decoder := wire.NewDecoder(value)
	return decodeRecord(decoder), true, decoder.Finish()
}

// ClearSpan removes the records of span.
func (s Store) ClearSpan(span meta.Span) { s.keys.ClearSpan(encodeSpan(span)) }

// FindFirstKey returns the lowest key in span that has a record, or nil.
func (s Store) FindFirstKey(span meta.Span) (key []byte, err error) {
	cursor, err := s.OpenCursor(span)
	if err != nil {
		return nil, err
	}
	if cursor.MoveToNext() {
		key = cursor.Key.Key
	}
	return key, cursor.Close()
}

// MeasureSpan returns the size of span's records, and a key that divides them about evenly.
// middleKey is nil if they belong to fewer than two keys. It reads the whole span, so call it in the background.
func (s Store) MeasureSpan(span meta.Span) (sizeBytes int64, middleKey []byte, err error) {
	cursor, err := s.OpenCursor(span)
	if err != nil {
		return 0, nil, err
	}
	for cursor.MoveToNext() {
		sizeBytes += cursor.Key.GetSizeBytes()
	}
	var previousKey []byte
	cursor.isStarted = false
	for leftBytes := int64(0); (middleKey == nil || 2*leftBytes <= sizeBytes) && cursor.MoveToNext(); {
		if leftBytes > 0 && !bytes.Equal(cursor.Key.Key, previousKey) {
			middleKey = cursor.Key.Key
		}
		leftBytes, previousKey = leftBytes+cursor.Key.GetSizeBytes(), cursor.Key.Key
	}
	return sizeBytes, middleKey, cursor.Close()
}
