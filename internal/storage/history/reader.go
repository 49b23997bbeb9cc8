package history

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Reader reads the versions that Store.Commit has covered. It is safe for concurrent use, and changes no version.
type Reader struct{ store *Store }

// GetReader is safe for concurrent use.
func (s *Store) GetReader() Reader { return Reader{s} }

// GetNewestWrite returns the highest timestamp that the layers above the base have held since Open, or zero.
func (r Reader) GetNewestWrite() hlc.Timestamp { return hlc.Timestamp(r.store.newestWrite.Load()) }

// OpenCursor returns a cursor over the versions in span. A version that a range tombstone has ended
// appears below a tombstone at that timestamp.
func (r Reader) OpenCursor(span meta.Span) (*Cursor, error) {
	c, err := r.OpenStoredCursor(span)
	if err == nil {
		c.expandsTombstones = true
	}
	return c, err
}

// OpenStoredCursor is OpenCursor for a caller that copies or measures the versions. It shows range tombstones
// only through ListRangeTombstones, so the newest version of a key may be deleted.
func (r Reader) OpenStoredCursor(span meta.Span) (*Cursor, error) {
	c, layers, err := r.store.openEngineView(span)
	if err == nil {
		c.setVersionLayers(layers)
	}
	return c, err
}
