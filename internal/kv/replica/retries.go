package replica

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// RetryRecords holds the results of a range's unexpired writes by meta.Nonce. The zero value is empty.
//
// No write is proposed above its expiration, and timestamps follow the log. So the range's last write is a
// replicated floor: every attempt of a write that expires at or below it is refused, and its record is released.
// Lookups ignore expired records, so the moment of the release changes no result.
//
// A first attempt can repeat only a retry that overtook it. While the range has seen no retry,
// there is nothing to look up, and a write costs one append. Records are released only when their buffer is full.
type RetryRecords struct {
	// buffer holds the records in log order, after releasedBytes of released ones.
	buffer        []byte
	releasedBytes int
	// droppedBytes is the size of all released records, those in buffer included.
	droppedBytes int
	// index is nil only if no unexpired record is that of a retry.
	index *retryIndex
}

// retryIndex locates all of a range's records.
type retryIndex struct {
	// offsets count from the first byte ever appended.
	offsets map[meta.Nonce]int
	// neededUntil is at least the expiration of every retry's record.
	neededUntil hlc.Timestamp
}

type retryRecord struct {
	nonce      meta.Nonce
	expiration hlc.Timestamp
	result     Result
	isRetry    bool
}

// A record is its nonce, its expiration and its result's timestamp in 8 bytes each, and one byte with the rest.
// A Result.Value other than zero follows in 8 more, and a Result.ConflictKey after its length in 1.
// A longer key than that allows is dropped, which bounds the memory of a record.
const (
	retryRecordBytes = 25
	retryValueBytes  = 8
	retryRecordFlag  = 1 << 7
	retryValueFlag   = 1 << 6
	retryKeyFlag     = 1 << 5
)

// getRetryRecordSize returns the size of the first record of encoded, which has at least retryRecordBytes.
// It exceeds len(encoded) if the record is truncated.
func getRetryRecordSize(encoded []byte) int {
	flags, sizeBytes := encoded[retryRecordBytes-1], retryRecordBytes
	if flags&retryValueFlag != 0 {
		sizeBytes += retryValueBytes
	}
	if flags&retryKeyFlag != 0 {
		if sizeBytes++; sizeBytes <= len(encoded) {
			sizeBytes += int(encoded[sizeBytes-1])
		}
	}
	return sizeBytes
}

// visitRecords yields the records and their offsets.
func (r *RetryRecords) visitRecords(yield func(offset int, record retryRecord) bool) {
	encoded := r.getEncoded()
	for position := 0; position < len(encoded); position += getRetryRecordSize(encoded[position:]) {
		if !yield(r.droppedBytes+position, decodeRetryRecord(encoded[position:])) {
			return
		}
	}
}

func (r *retryRecord) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(r.nonce.AppendTo(buffer), uint64(r.expiration))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(r.result.Timestamp))
	flags := byte(r.result.Outcome)
	if r.isRetry {
		flags |= retryRecordFlag
	}
	flagsIndex := len(buffer)
	if buffer = append(buffer, flags); r.result.Value != 0 {
		buffer[flagsIndex] |= retryValueFlag
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(r.result.Value))
	}
	if key := r.result.ConflictKey; key != "" && len(key) <= math.MaxUint8 {
		buffer[flagsIndex] |= retryKeyFlag
		buffer = append(append(buffer, byte(len(key))), key...)
	}
	return buffer
}

func decodeRetryRecord(encoded []byte) retryRecord {
	record := retryRecord{
		nonce:      meta.Nonce(binary.LittleEndian.Uint64(encoded)),
		expiration: hlc.Timestamp(binary.LittleEndian.Uint64(encoded[8:])),
		result:     Result{Timestamp: hlc.Timestamp(binary.LittleEndian.Uint64(encoded[16:])), Outcome: Outcome(encoded[24] &^ (retryRecordFlag | retryValueFlag | retryKeyFlag))},
		isRetry:    encoded[24]&retryRecordFlag != 0,
	}
	keyStart := retryRecordBytes + 1
	if encoded[24]&retryValueFlag != 0 {
		record.result.Value, keyStart = int64(binary.LittleEndian.Uint64(encoded[retryRecordBytes:])), keyStart+retryValueBytes
	}
	if encoded[24]&retryKeyFlag != 0 {
		record.result.ConflictKey = string(encoded[keyStart:getRetryRecordSize(encoded)])
	}
	return record
}

// retainIndex builds the index if there is none, and keeps it through the given timestamp.
func (r *RetryRecords) retainIndex(until hlc.Timestamp) {
	if r.index == nil {
		r.index = &retryIndex{offsets: make(map[meta.Nonce]int, len(r.getEncoded())/retryRecordBytes)}
		for offset, record := range r.visitRecords {
			r.index.offsets[record.nonce] = offset
		}
	}
	r.index.neededUntil = max(r.index.neededUntil, until)
}

// mayHaveResult is false if findResult has nothing to look up.
func (r *RetryRecords) mayHaveResult(isRetry bool) bool { return isRetry || r.index != nil }

// findResult returns the result that an attempt at the given timestamp repeats. A first attempt matches only
// the record of a retry even if there is an index, because replicas may differ in whether they have one.
func (r *RetryRecords) findResult(nonce meta.Nonce, at hlc.Timestamp, isRetry bool) (Result, bool) {
	if !r.mayHaveResult(isRetry) {
		return Result{}, false
	}
	if isRetry {
		r.retainIndex(at)
	}
	offset, isFound := r.index.offsets[nonce]
	if !isFound {
		return Result{}, false
	}
	record := decodeRetryRecord(r.getEncoded()[offset-r.droppedBytes:])
	if isRetry {
		// Retries come in bursts, which must share one index.
		r.retainIndex(record.expiration)
	}
	return record.result, at <= record.expiration && (isRetry || record.isRetry)
}

func (r *RetryRecords) addRecord(record retryRecord) {
	if record.isRetry {
		r.retainIndex(record.expiration)
	}
	if r.index != nil {
		r.index.offsets[record.nonce] = r.GetEndOffset()
	}
	if r.isFull() {
		r.compactBuffer()
	}
	r.buffer = record.appendTo(r.buffer)
}

func (r *RetryRecords) getEncoded() []byte { return r.buffer[r.releasedBytes:] }

func (r *RetryRecords) isFull() bool {
	return cap(r.buffer)-len(r.buffer) < retryRecordBytes+retryValueBytes
}

func (r *RetryRecords) isOversized() bool {
	return 8*(len(r.getEncoded())+retryRecordBytes) < cap(r.buffer)
}

// compactBuffer moves the records to the start of a buffer that they fill to at most two thirds.
// At a steady write rate that is the same buffer.
func (r *RetryRecords) compactBuffer() {
	encoded := r.getEncoded()
	if sizeBytes := len(encoded) + retryRecordBytes + retryValueBytes; 3*sizeBytes > 2*cap(r.buffer) || r.isOversized() {
		r.buffer = slices.Grow([]byte(nil), 2*sizeBytes)
	}
	r.buffer, r.releasedBytes = append(r.buffer[:0], encoded...), 0
}

// releaseIfDue follows each command. Without an index it reads the oldest records, a cache miss, once per buffer.
func (r *RetryRecords) releaseIfDue(closed hlc.Timestamp) {
	if r.index != nil || r.isFull() {
		r.ReleaseExpired(closed)
	}
}

// ReleaseExpired releases the oldest records, up to the first that a write above closed can repeat.
// The replica must have applied all writes at or below closed.
func (r *RetryRecords) ReleaseExpired(closed hlc.Timestamp) {
	if r.index != nil && r.index.neededUntil <= closed {
		r.index = nil
	}
	for len(r.getEncoded()) > 0 {
		record := decodeRetryRecord(r.getEncoded())
		if record.expiration > closed {
			if r.isOversized() {
				r.compactBuffer()
			}
			return
		}
		if r.index != nil && r.index.offsets[record.nonce] == r.droppedBytes {
			delete(r.index.offsets, record.nonce)
		}
		sizeBytes := getRetryRecordSize(r.getEncoded())
		r.releasedBytes, r.droppedBytes = r.releasedBytes+sizeBytes, r.droppedBytes+sizeBytes
	}
	r.buffer, r.releasedBytes = nil, 0
}

func (r *RetryRecords) addEncoded(encoded []byte) error {
	for ; len(encoded) > 0; encoded = encoded[getRetryRecordSize(encoded):] {
		if len(encoded) < retryRecordBytes || len(encoded) < getRetryRecordSize(encoded) {
			return wire.ErrMalformed
		}
		r.addRecord(decodeRetryRecord(encoded))
	}
	return nil
}

// IsEmpty reports whether all records have been released.
func (r *RetryRecords) IsEmpty() bool { return len(r.getEncoded()) == 0 }

// GetSizeBytes returns what the records add to a snapshot.
func (r *RetryRecords) GetSizeBytes() int { return len(r.getEncoded()) }

// GetStartOffset returns the position of the first record that has not been released.
func (r *RetryRecords) GetStartOffset() int { return r.droppedBytes }

// GetEndOffset returns the position after the last record, for a later call of Machine.AppendRecords.
func (r *RetryRecords) GetEndOffset() int { return r.droppedBytes + len(r.getEncoded()) }

// PrefetchEnd prefetches the memory of the next record, which is all that a first attempt touches.
func (r *RetryRecords) PrefetchEnd(batch *prefetch.Batch) {
	prefetch.AddSlice(batch, r.buffer[len(r.buffer):min(len(r.buffer)+retryRecordBytes, cap(r.buffer))])
}

// PrefetchRecords prefetches the oldest records.
func (r *RetryRecords) PrefetchRecords(batch *prefetch.Batch) {
	prefetch.AddSlice(batch, r.getEncoded())
}
