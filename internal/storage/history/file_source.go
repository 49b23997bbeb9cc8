package history

import (
	"cmp"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/blockfile"
)

// findInFiles lets one cursor serve the lookups in all sorted runs.
func (v *view) findInFiles(files []blockfile.File, key []byte, at hlc.Timestamp, usesFilter bool) Version {
	if v.fileLookup == nil {
		v.fileLookup = blockfile.OpenCursor(v.lookup.iterator, files)
	}
	c := v.fileLookup
	if c.SetFiles(files); c.FindVersion(key, at, usesFilter) {
		return Version(c.Version)
	}
	v.err = cmp.Or(v.err, c.Err)
	return Version{}
}

// fileSource reads the block files of a sorted run within span.
type fileSource struct {
	view   *view
	cursor *blockfile.Cursor
	item
}

func (v *view) openFileSource(files []blockfile.File, span meta.Span) *fileSource {
	c := blockfile.OpenCursor(v.lookup.iterator, files)
	c.MaxTimestamp, c.Span, v.fileCursors = v.maxReadTimestamp, span, append(v.fileCursors, c)
	return &fileSource{view: v, cursor: c}
}

func (s *fileSource) seek(key []byte, at hlc.Timestamp) *item {
	return s.finishMove(s.cursor.Seek(key, at))
}

func (s *fileSource) next() *item { return s.finishMove(s.cursor.MoveToNext()) }

func (s *fileSource) skipTo(key []byte, at hlc.Timestamp) *item {
	return s.finishMove(s.cursor.SkipTo(key, at))
}

func (s *fileSource) seekBefore(end []byte) *item {
	return s.finishDescendingMove(s.cursor.SeekBefore(end))
}

func (s *fileSource) moveToPrevious() *item {
	return s.finishDescendingMove(s.cursor.MoveToPreviousKey())
}

func (s *fileSource) finishMove(isValid bool) *item {
	c := s.cursor
	if c.HasOmittedVersions {
		s.view.hasOmittedVersions = true
	}
	if !isValid {
		s.view.err = cmp.Or(s.view.err, c.Err)
		return nil
	}
	s.key, s.Version = c.Key, Version(c.Version)
	return &s.item
}

// finishDescendingMove lets one item stand for all versions of its key.
func (s *fileSource) finishDescendingMove(isValid bool) *item {
	found := s.finishMove(isValid)
	if found != nil {
		found.Timestamp = s.cursor.GetOldestTimestamp()
	}
	return found
}
