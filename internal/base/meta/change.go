package meta

import (
	"bytes"
	"cmp"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// ChangeKind says what a Change did.
type ChangeKind uint8

// The kinds are in the order in which the changes of one timestamp take effect.
const (
	// ChangeExpire is the end of a row's TTL. It is derived, and not stored.
	ChangeExpire ChangeKind = iota + 1
	ChangeDeleteRange
	ChangeDelete
	ChangePut
)

// changeOverheadBytes is the memory of a Change without its keys and value.
const changeOverheadBytes = 96

// Change is what happened to a key, or to the span [Key, End), at one timestamp.
type Change struct {
	Kind            ChangeKind
	Key, Value, End []byte
	Timestamp       hlc.Timestamp
	// ExpiresAt is zero, except for a put with a TTL.
	ExpiresAt hlc.Timestamp
}

// GetDeletedSpan returns the span of a ChangeDeleteRange.
func (c *Change) GetDeletedSpan() Span { return Span{Start: c.Key, End: c.End} }

// GetSizeBytes returns the memory that the change takes.
func (c *Change) GetSizeBytes() int {
	return changeOverheadBytes + len(c.Key) + len(c.Value) + len(c.End)
}

// CompareChanges orders changes as they take effect.
func CompareChanges(a, b Change) int {
	if a.Timestamp != b.Timestamp {
		return cmp.Compare(a.Timestamp, b.Timestamp)
	}
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), bytes.Compare(a.Key, b.Key))
}

// ChangeQuery asks for one page of the stored changes in Span whose timestamps are in (After, Through].
type ChangeQuery struct {
	Span           Span
	After, Through hlc.Timestamp
	// Position is zero, or the Next of the previous page, which may have come from another replica.
	Position ChangePosition
	// MaxBytes ends the page. It can reach twice that, plus one change and its deleted spans.
	// Those are limited to that much for each layer of the storage, plus twice the ones that contain its first key.
	MaxBytes int
	// MayOmitAbsentKeys permits omitting the deletions of keys that have no row at After or later. Such keys are then skipped as in a scan.
	MayOmitAbsentKeys bool
}

// ChangePosition follows all changes of the keys below Key, and those of Key at or below Timestamp.
type ChangePosition struct {
	Key       []byte
	Timestamp hlc.Timestamp
}

// ChangePage holds all changes between two positions, in the order of CompareChanges. Deleted spans are clipped to its keys.
type ChangePage struct {
	Changes []Change
	// Next is set unless IsLast. A page that is not the last can be empty.
	Next   ChangePosition
	IsLast bool
}
