package readview

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// Undecided lets a replica with prepared parts serve the keys that they do not write. It is immutable.
type Undecided struct {
	// promised is the closed timestamp of those keys. Any later write or part is above it.
	promised closedts.Watermark
	// parts is in ascending order of Timestamp.
	parts []*indexedPart
}

// indexedPart sorts the written keys of a part when a read first needs them.
type indexedPart struct {
	prepared   *replica.PreparedPart
	sortOnce   sync.Once
	sortedKeys [][]byte
}

// NewUndecided takes the replica's promise and its prepared parts, oldest first. It shares their indexes with the current view,
// and runs on the changing thread.
func (p *Pointer[R]) NewUndecided(promised closedts.Watermark, prepared []*replica.PreparedPart) *Undecided {
	var previous []*indexedPart
	if v := p.Load(); v != nil && v.Undecided.Load() != nil {
		previous = v.Undecided.Load().parts
	}
	if slices.EqualFunc(previous, prepared, func(a *indexedPart, b *replica.PreparedPart) bool { return a.prepared == b }) {
		return &Undecided{promised: promised, parts: previous}
	}
	parts := make([]*indexedPart, 0, len(prepared))
	for _, part := range previous {
		if len(parts) < len(prepared) && part.prepared == prepared[len(parts)] {
			parts = append(parts, part)
		}
	}
	for _, part := range prepared[len(parts):] {
		parts = append(parts, &indexedPart{prepared: part})
	}
	return &Undecided{promised: promised, parts: parts}
}

// StoreClosed replaces Closed and Undecided, and reports whether Closed has changed. It runs on the changing thread.
func (v *View[R]) StoreClosed(closed closedts.Watermark, undecided *Undecided) (hasChanged bool) {
	// Closed is first, because it takes over the promise of an Undecided that is being removed.
	hasChanged = v.Closed.Store(closed)
	if v.Undecided.Load() != undecided {
		v.Undecided.Store(undecided)
	}
	return hasChanged
}

// LoadForRead is LoadWithClosed, unless that closed timestamp is below minClosed. It then returns that of the keys of read.
func (p *Pointer[R]) LoadForRead(read *meta.Read, minClosed hlc.Timestamp) (*View[R], hlc.Timestamp) {
	for {
		v, closed := p.LoadWithClosed()
		if v == nil || closed >= minClosed {
			return v, closed
		}
		undecided := v.Undecided.Load()
		if undecided == nil {
			return p.LoadWithClosed() // The last part may just have been decided.
		}
		// The timestamp of a stream applies only if the replica still has the same promise after it was read.
		if promised := undecided.promised.Get(); v.Undecided.Load() == undecided && !v.IsReplaced() {
			return v, max(closed, undecided.limitRead(read, promised))
		}
	}
}

// limitRead returns promised, or the highest timestamp at which no part can write a key of read if that is lower.
func (u *Undecided) limitRead(read *meta.Read, promised hlc.Timestamp) hlc.Timestamp {
	for _, part := range u.parts {
		if part.prepared.Timestamp > promised {
			break
		}
		if part.writesKeyOf(read) {
			return part.prepared.Timestamp - 1
		}
	}
	return promised
}

// writesKeyOf takes a get without keys for one of the whole range.
func (p *indexedPart) writesKeyOf(read *meta.Read) bool {
	p.sortOnce.Do(p.sortKeys)
	if read.IsScan {
		index, _ := slices.BinarySearchFunc(p.sortedKeys, read.Span.Start, bytes.Compare)
		return index < len(p.sortedKeys) && read.Span.ContainsKey(p.sortedKeys[index])
	}
	return len(read.Keys) == 0 || slices.ContainsFunc(read.Keys, func(key []byte) bool {
		_, isWritten := slices.BinarySearchFunc(p.sortedKeys, key, bytes.Compare)
		return isWritten
	})
}

func (p *indexedPart) sortKeys() {
	writes := p.prepared.Step.Part.Writes
	p.sortedKeys = make([][]byte, len(writes))
	for index := range writes {
		p.sortedKeys[index] = writes[index].Key
	}
	slices.SortFunc(p.sortedKeys, bytes.Compare)
}
