package mvcc

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// MeasureExpiry returns the size of the versions in span that are collected at the threshold through, and not at after.
// It reads the whole span, so call it in the background.
func (s *Store) MeasureExpiry(span meta.Span, after, through hlc.Timestamp) (sizeBytes int64, err error) {
	c, err := s.reader.OpenCursor(span)
	if err != nil {
		return 0, err
	}
	var expiresAt hlc.Timestamp
	for c.SeekKey(span.Start); c.IsValid; c.MoveToNextVersion() {
		if c.IsTombstone {
			expiresAt = c.Timestamp
		} else if c.IsNewKey {
			expiresAt = hlc.MaxTimestamp
		}
		if c.ExpiresAt != 0 {
			expiresAt = min(expiresAt, c.ExpiresAt)
		}
		if after < expiresAt && expiresAt <= through {
			sizeBytes += history.GetVersionSize(c.Key, c.Value)
		}
		expiresAt = c.Timestamp
	}
	return sizeBytes, c.Close()
}
