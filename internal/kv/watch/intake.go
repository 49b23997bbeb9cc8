package watch

import (
	"sync"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
)

// noticeBytes is the memory of a notice.
const noticeBytes = 96

// Replica is the view of one replica. Its span is immutable.
type Replica struct {
	RangeID   meta.RangeID
	Span      meta.Span
	Threshold hlc.Timestamp
	// Closed was its closed timestamp. That also rises with Stream, unless it is nil.
	Closed hlc.Timestamp
	Stream *closedts.Stream
}

type noticeKind uint8

const (
	noticeView noticeKind = iota
	noticeSpanEnd
	noticeSnapshot
)

type notice struct {
	kind noticeKind
	Replica
}

// records holds what the store has reported between two dispatches.
type records struct {
	changes []meta.Change
	notices []notice
	// data holds the keys and values of changes.
	data          []byte
	sizeBytes     int
	hasOverflowed bool
}

// Intake takes the reports of the store's thread, at a cost that does not depend on the subscriptions.
// While there is none, it keeps nothing.
type Intake struct {
	isActive atomic.Bool
	// newestWrite is at least the timestamp of each version that has been added to storage. It rises before isActive is read.
	newestWrite atomic.Int64

	mutex    sync.Mutex
	maxBytes int
	records
}

// IsActive reports whether anything is watched. Otherwise, only RecordWrite and RecordSnapshot need to be called.
func (in *Intake) IsActive() bool { return in.isActive.Load() }

// RecordWrite reports that storage has, or is about to get, a version at the timestamp.
func (in *Intake) RecordWrite(timestamp hlc.Timestamp) {
	if int64(timestamp) > in.newestWrite.Load() {
		in.newestWrite.Store(int64(timestamp))
	}
}

// RecordChange follows the RecordWrite of an applied change, and precedes any view that covers it. It copies the change.
func (in *Intake) RecordChange(change meta.Change) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	if in.reserveLocked(change.GetSizeBytes()) {
		in.data = copyChangeData(in.data, &change)
		in.changes = append(in.changes, change)
	}
}

// copyChangeData appends the keys and value of change to data, and makes change point to them.
func copyChangeData(data []byte, change *meta.Change) []byte {
	for _, field := range [...]*[]byte{&change.Key, &change.Value, &change.End} {
		if start := len(data); len(*field) > 0 {
			data = append(data, *field...)
			*field = data[start:len(data):len(data)]
		} else {
			*field = nil
		}
	}
	return data
}

// RecordView follows each change of a view, before a stream advances or data is deleted.
func (in *Intake) RecordView(replica Replica) { in.addNotice(notice{noticeView, replica}) }

// RecordSpanEnd reports that a replica no longer has all of span. It precedes the RecordView of any new span.
func (in *Intake) RecordSpanEnd(rangeID meta.RangeID, span meta.Span) {
	in.addNotice(notice{noticeSpanEnd, Replica{RangeID: rangeID, Span: span}})
}

// RecordSnapshot reports that span has got versions up to lastWrite without RecordChange. It precedes any view that covers them.
func (in *Intake) RecordSnapshot(span meta.Span, lastWrite hlc.Timestamp) {
	if in.RecordWrite(lastWrite); in.IsActive() {
		in.addNotice(notice{noticeSnapshot, Replica{Span: span}})
	}
}

func (in *Intake) addNotice(added notice) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	if in.reserveLocked(noticeBytes) {
		in.notices = append(in.notices, added)
	}
}

func (in *Intake) setLimit(maxBytes int) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.maxBytes = maxBytes
}

// reserveLocked keeps an overflow even if maxBytes has risen since, because records are missing.
func (in *Intake) reserveLocked(sizeBytes int) bool {
	in.sizeBytes += sizeBytes
	in.hasOverflowed = in.hasOverflowed || in.sizeBytes > in.maxBytes
	return !in.hasOverflowed
}

// swapRecords returns the records so far, and reuses the memory of spare.
func (in *Intake) swapRecords(spare records) records {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	taken := in.records
	in.records = records{changes: spare.changes[:0], notices: spare.notices[:0], data: spare.data[:0]}
	return taken
}
