package replica

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Outcome is what applying a write did.
type Outcome uint8

// Only OutcomeCommitted changes data. The first three are final, and recorded under the request ID.
const (
	OutcomeCommitted Outcome = iota
	OutcomeConditionFailed
	OutcomeAboveMaxTimestamp
	OutcomeOutsideRange
	OutcomeLeaseChanged
)

// Result is the outcome of a write.
type Result struct {
	Outcome Outcome
	// Timestamp is the one that the write was given.
	Timestamp hlc.Timestamp
	// Version is the key's version that failed the condition.
	Version hlc.Timestamp
}

// Requests holds the results of a range's recent writes by request ID. The zero value is empty.
//
// A record counts for meta.RetryWindow of log time. Lookups check that themselves,
// so the moment at which a replica releases an expired record changes no result.
type Requests struct {
	// encoded holds the records in log order. Bytes are appended and dropped, but never modified.
	encoded []byte
	// index locates the newest record of each ID, by its offset from the first byte ever appended.
	index        requestIndex
	droppedBytes int
}

type requestRecord struct {
	id     meta.RequestID
	key    []byte
	result Result
}

func (r *requestRecord) appendTo(buffer []byte) []byte {
	buffer = wire.AppendInt(wire.AppendInt(buffer, r.result.Timestamp), r.result.Outcome)
	buffer = append(wire.AppendInt(buffer, r.result.Version), r.id[:]...)
	return wire.AppendBytes(buffer, r.key)
}

func decodeRequestRecord(decoder *wire.Decoder) (record requestRecord) {
	record.result = Result{
		Timestamp: wire.ReadInt[hlc.Timestamp](decoder),
		Outcome:   wire.ReadInt[Outcome](decoder),
		Version:   wire.ReadInt[hlc.Timestamp](decoder),
	}
	copy(record.id[:], decoder.ReadFixed(len(record.id)))
	record.key = decoder.ReadBytes()
	return record
}

func isExpired(result Result, at hlc.Timestamp) bool {
	return result.Timestamp.Add(meta.RetryWindow) < at
}

// findSlot returns the slot of id's record, with its result, or else the unused slot in which id belongs.
func (r *Requests) findSlot(id meta.RequestID) (found *requestSlot, result Result) {
	for found = range r.index.probeSlots(hashRequestID(id)) {
		if position := found.getPosition(r.droppedBytes); *found != 0 && position < len(r.encoded) {
			if record := decodeRequestRecord(wire.NewDecoder(r.encoded[position:])); record.id == id {
				return found, record.result
			}
		}
	}
	return found, Result{}
}

// findResult returns the result that a write with the given ID and timestamp repeats.
func (r *Requests) findResult(id meta.RequestID, at hlc.Timestamp) (Result, bool) {
	if r.IsEmpty() {
		return Result{}, false
	}
	slot, result := r.findSlot(id)
	return result, *slot != 0 && !isExpired(result, at)
}

func (r *Requests) addRecord(record *requestRecord) {
	r.index.reserveSlot(r.droppedBytes, len(r.encoded))
	slot, _ := r.findSlot(record.id)
	if *slot == 0 {
		r.index.usedCount++
	}
	*slot = hashRequestID(record.id) | requestSlot(r.GetEndOffset())&offsetMask
	r.encoded = record.appendTo(r.encoded)
}

// expireRecords releases the records that no write above lastWrite can repeat.
func (r *Requests) expireRecords(lastWrite hlc.Timestamp) {
	for len(r.encoded) > 0 {
		decoder := wire.NewDecoder(r.encoded)
		if !isExpired(decodeRequestRecord(decoder).result, lastWrite) {
			return
		}
		size := len(r.encoded) - decoder.GetRemainingSize()
		r.encoded, r.droppedBytes = r.encoded[size:], r.droppedBytes+size
	}
	r.encoded, r.index = nil, requestIndex{}
}

// IsEmpty reports whether all records have been released.
func (r *Requests) IsEmpty() bool { return len(r.encoded) == 0 }

// GetSizeBytes returns what the records add to a snapshot.
func (r *Requests) GetSizeBytes() int { return len(r.encoded) }

// GetEndOffset returns the position after the last record, for a later call of Encode.
func (r *Requests) GetEndOffset() int { return r.droppedBytes + len(r.encoded) }

// Encode returns the records from offset on, without copying. The result never changes.
func (r *Requests) Encode(offset int) []byte {
	return slices.Clip(r.encoded[max(offset-r.droppedBytes, 0):])
}

// Load adds the encoded records whose keys are in span.
func (r *Requests) Load(encoded []byte, span meta.Span) error {
	decoder := wire.NewDecoder(encoded)
	for decoder.HasMore() {
		if record := decodeRequestRecord(decoder); decoder.Err() == nil && span.ContainsKey(record.key) {
			r.addRecord(&record)
		}
	}
	return decoder.Err()
}
