package transaction

import (
	"cmp"
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// A row of a read span changes by a write or by its expiration. Storage finds both without reading the unchanged rows.

const (
	// maxScannedRowCount is how many rows of a part are read for their expirations. The rest use the node's index of
	// expirations, which also lists those of all other keys.
	maxScannedRowCount = 4096
	// expiryHorizon is how far ahead that index is read. It exceeds the time from a validation to its commit timestamp.
	expiryHorizon = 2 * meta.MaxAttemptLifetime
)

// validateSpans takes the result of meta.JoinSpans, and the ValidUntil of the part's other items.
func (r Rows) validateSpans(spans []meta.Span, readAt, at, validUntil hlc.Timestamp) (Verdict, error) {
	for _, span := range spans {
		if failure, err := r.findWriteConflict(span, readAt, at); failure != nil || err != nil {
			return Verdict{Failure: failure, ValidUntil: validUntil}, err
		}
	}
	first := firstExpiration{expiresAt: validUntil}
	err := r.findFirstExpiration(spans, readAt, max(at, r.UndecidedThrough).Add(expiryHorizon), &first)
	if first.expiresAt <= at {
		return Verdict{Failure: meta.NewConflict(first.key, 0), ValidUntil: validUntil}, err
	}
	return Verdict{ValidUntil: first.expiresAt}, err
}

// findWriteConflict returns a conflict if a write in (readAt, at] has added, changed or removed a row of span, even if a later one has undone that.
func (r Rows) findWriteConflict(span meta.Span, readAt, at hlc.Timestamp) (*meta.Failure, error) {
	query := meta.ChangeQuery{Span: span, After: readAt, Through: at, MayOmitAbsentKeys: true}
	key, err := r.findInChanges(query, func(changes []meta.Change) ([]byte, error) {
		for _, change := range changes {
			if key, err := r.findAffectedKey(&change, readAt); key != nil || err != nil {
				return key, err
			}
		}
		return nil, nil
	})
	if key == nil || err != nil {
		return nil, err
	}
	var current meta.Lifetime
	err = r.Get([][]byte{key}, at, &current)
	return meta.NewConflict(key, current.GetVersionAt(at)), err
}

// findAffectedKey returns nil for a deletion of keys that had no row at readAt.
func (r Rows) findAffectedKey(change *meta.Change, readAt hlc.Timestamp) (key []byte, err error) {
	var deleted versionList
	switch change.Kind {
	case meta.ChangeDelete:
		err = r.Get([][]byte{change.Key}, readAt, &deleted)
	case meta.ChangeDeleteRange:
		_, err = r.Scan(meta.Span{Start: change.Key, End: change.End}, readAt, 1, 0, &deleted)
	default:
		return change.Key, nil
	}
	if len(deleted) > 0 {
		key = []byte(deleted[0].key)
	}
	return key, err
}

// firstExpiration keeps the row that expires first. It implements meta.RowWriter.
type firstExpiration struct {
	key       []byte
	expiresAt hlc.Timestamp
	rowCount  int
}

func (f *firstExpiration) WriteRow(key, _ []byte, _, expiresAt hlc.Timestamp) {
	if f.rowCount++; expiresAt != 0 && expiresAt < f.expiresAt {
		f.key, f.expiresAt = slices.Clone(key), expiresAt
	}
}

// findFirstExpiration lowers first to the first expiration of the rows that spans had at readAt. It may also lower it to horizon.
func (r Rows) findFirstExpiration(spans []meta.Span, readAt, horizon hlc.Timestamp, first *firstExpiration) error {
	for ; len(spans) > 0 && first.rowCount < maxScannedRowCount; spans = spans[1:] {
		resumeKey, err := r.Scan(spans[0], readAt, maxScannedRowCount-first.rowCount, 0, first)
		if err != nil {
			return err
		}
		if resumeKey != nil {
			break
		}
	}
	if len(spans) == 0 {
		return nil
	}
	first.expiresAt = min(first.expiresAt, horizon)
	var getErr error
	bounds := meta.Span{Start: spans[0].Start, End: spans[len(spans)-1].End}
	err := r.VisitExpiryCandidates(bounds, readAt, first.expiresAt, func(key []byte, _ hlc.Timestamp) hlc.Timestamp {
		index := sort.Search(len(spans), func(i int) bool { return spans[i].EndsAfter(key) })
		// The candidate may be a version that was overwritten before readAt.
		if spans[index].ContainsKey(key) && getErr == nil {
			getErr = r.Get([][]byte{key}, readAt, first)
		}
		return first.expiresAt
	})
	return cmp.Or(err, getErr)
}
