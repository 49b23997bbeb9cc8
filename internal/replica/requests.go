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
	// offsets locates the newest record of each ID, relative to the first byte ever appended.
	offsets      map[meta.RequestID]int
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

// findResult returns the result that a write with the given ID and timestamp repeats.
func (r *Requests) findResult(id meta.RequestID, at hlc.Timestamp) (Result, bool) {
	offset, isFound := r.offsets[id]
	if !isFound {
		return Result{}, false
	}
	result := decodeRequestRecord(wire.NewDecoder(r.encoded[offset-r.droppedBytes:])).result
	return result, !isExpired(result, at)
}

func (r *Requests) addRecord(record *requestRecord) {
	if r.offsets == nil {
		r.offsets = map[meta.RequestID]int{}
	}
	r.offsets[record.id] = r.GetEndOffset()
	r.encoded = record.appendTo(r.encoded)
}

// expireRecords releases the records that no write above lastWrite can repeat.
func (r *Requests) expireRecords(lastWrite hlc.Timestamp) {
	for len(r.encoded) > 0 {
		decoder := wire.NewDecoder(r.encoded)
		record := decodeRequestRecord(decoder)
		if !isExpired(record.result, lastWrite) {
			return
		}
		if r.offsets[record.id] == r.droppedBytes {
			delete(r.offsets, record.id)
		}
		size := len(r.encoded) - decoder.GetRemainingSize()
		r.encoded, r.droppedBytes = r.encoded[size:], r.droppedBytes+size
	}
	r.encoded, r.offsets = nil, nil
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
