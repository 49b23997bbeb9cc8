package reader

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// isDecided reports whether a row that exists at the timestamp at may be served. A row without a TTL costs one comparison.
func isDecided(clock *hlc.ClusterClock, expiresAt, at hlc.Timestamp) bool {
	return expiresAt == 0 || expiresAt > clock.GetUndecidedThrough(at)
}

// hasUndecidedRow repeats a read that has ended at resumeKey, because a count or an aggregate shows no row.
// It runs only while a step of the cluster time is pending.
func (rd *Reader[R]) hasUndecidedRow(read *meta.Read, at, through hlc.Timestamp, resumeKey []byte) (bool, error) {
	check := &meta.ExpiryCheck{At: at, Through: through}
	keys := meta.Read{Keys: read.Keys, Span: read.Span, Output: meta.OutputKeys, RowLimit: maxCheckedRowCount, IsCacheOnly: read.IsCacheOnly}
	var err error
	switch {
	case !read.IsScan:
		err = rd.config.Data.ReadKeys(&keys, at, check)
		return check.HasUndecidedRow, err
	case read.RowLimit == 0:
		return false, nil
	case resumeKey != nil && read.IsReverse:
		keys.Span.Start = slices.Concat(resumeKey, []byte{0})
	case resumeKey != nil:
		keys.Span.End = resumeKey
	}
	for hasMore := true; hasMore && err == nil && !check.HasUndecidedRow; hasMore = keys.Span.Start != nil {
		keys.Span.Start, _, err = rd.config.Data.ReadSpan(&keys, at, check)
	}
	return check.HasUndecidedRow, err
}

// maxCheckedRowCount bounds the rows that hasUndecidedRow reads after the first undecided one.
const maxCheckedRowCount = 4096
