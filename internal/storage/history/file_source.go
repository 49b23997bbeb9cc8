package history

import (
	"cmp"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/blockfile"
)

// getFileLookup returns the one cursor that serves the lookups and the large values of all sorted runs.
func (v *view) getFileLookup() *blockfile.Cursor {
	if v.fileLookup == nil {
		v.fileLookup = blockfile.OpenCursor(v.lookup.iterator, nil)
	}
	return v.fileLookup
}

func (v *view) findInFiles(files []blockfile.File, key []byte, at hlc.Timestamp, usesFilter bool) Version {
	c := v.getFileLookup()
	c.SetFiles(files)
	isFound := c.FindVersion(key, at, usesFilter)
	if isFound && c.LargeValue != nil {
		c.Value = c.ReadLargeValue(c.LargeValue)
	}
	if v.err = cmp.Or(v.err, c.Err); !isFound || c.Err != nil {
		return Version{}
	}
	return Version(c.Version)
}

// readLargeValue sets Value, which is valid until the next move or lookup in a sorted run.
func (c *Cursor) readLargeValue(location *blockfile.LargeValue) {
	lookup := c.getFileLookup()
	c.Value = lookup.ReadLargeValue(location)
	c.err = cmp.Or(c.err, lookup.Err)
	c.IsValid = c.err == nil
}

func (i *item) getValueBytes() int {
	if i.largeValue != nil {
		return i.largeValue.SizeBytes
	}
	return len(i.Value)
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
	c.ExpectRows(v.expectedRowCount)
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
	s.key, s.Version, s.largeValue = c.Key, Version(c.Version), c.LargeValue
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
