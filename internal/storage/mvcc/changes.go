package mvcc

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// NewChangeExporter is NewExporter for the versions and range tombstones in (after, through], at a cost that follows their number.
// after is at least the collection threshold of span.
func (s *Store) NewChangeExporter(span meta.Span, after, through hlc.Timestamp) (*Exporter, error) {
	c, err := s.reader.OpenChangeCursor(span, after, through)
	if err != nil {
		return nil, err
	}
	return &Exporter{cursor: c, after: after, through: through, nextTimestamp: hlc.MaxTimestamp}, nil
}

// ReadChanges is that of history.Reader.
func (s *Store) ReadChanges(query meta.ChangeQuery) (meta.ChangePage, error) {
	return s.reader.ReadChanges(query)
}
