package history

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// VisitExpiryCandidates visits at least the versions in span whose ExpiresAt is in (after, through], in any order and
// possibly twice. SelectExpirations tells which of them are expirations. visit returns the next value of through, which may not rise.
// key is valid during its visit.
func (r Reader) VisitExpiryCandidates(span meta.Span, after, through hlc.Timestamp, visit func(key []byte, expiresAt hlc.Timestamp) hlc.Timestamp) error {
	c, err := r.OpenStoredCursor(span)
	if err != nil {
		return err
	}
	if r.store.getNextExpiry() <= through {
		err = r.store.visitIndex(encodeIndexKey(after+1, nil), func(entry indexChange) bool {
			if entry.getExpiresAt() <= through && span.ContainsKey(entry.getKey()) {
				through = visit(entry.getKey(), entry.getExpiresAt())
			}
			return entry.getExpiresAt() <= through
		})
	}
	for _, l := range slices.Backward(c.layers) {
		var expiries expiryBounds
		switch l := l.(type) {
		case *bufferLayer:
			expiries = l.cut.expiries
		case *sortedRun:
			expiries = l.expiries
		}
		if expiries.last <= after || expiries.first > through {
			continue
		}
		if versions := l.openSource(&c.view, span); versions != nil {
			for found := versions.seek(span.Start, hlc.MaxTimestamp); found != nil; found = versions.next() {
				if after < found.ExpiresAt && found.ExpiresAt <= through {
					through = visit(found.key, found.ExpiresAt)
				}
			}
		}
		c.closeClones()
	}
	return cmp.Or(c.Close(), err)
}

// SelectExpirations removes, in place, the candidates whose key has no row that expires at their timestamp.
func (r Reader) SelectExpirations(candidates []meta.Change) ([]meta.Change, error) {
	c, err := r.OpenCursor(meta.Span{})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(candidates, func(candidate meta.Change) bool {
		return !c.SeekVersion(candidate.Key, candidate.Timestamp-1) || c.ExpiresAt != candidate.Timestamp
	}), c.Close()
}
