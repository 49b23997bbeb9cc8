package mvcc

import (
	"errors"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// Get writes to rows the keys that exist at the timestamp at, in the order of keys.
// After an error, discard the rows written.
func (s *Store) Get(keys [][]byte, at hlc.Timestamp, rows meta.RowWriter) error {
	if len(keys) == 0 {
		return nil
	}
	if s.cache != nil {
		read := s.startCachedRead(at, maxRunFillsPerRead)
		read.getKeys(keys, rows)
		return read.finishRead()
	}
	c, err := s.versions.OpenCursor(meta.Span{})
	if err != nil {
		return err
	}
	for _, key := range keys {
		if c.SeekVersion(key, at) && !c.IsTombstone {
			rows.WriteRow(key, c.Value, c.Timestamp)
		}
	}
	return c.Close()
}

// GetVersionTimestamp returns the timestamp of the version of key that a read at the timestamp at returns,
// or zero if key is absent or deleted.
func (s *Store) GetVersionTimestamp(key []byte, at hlc.Timestamp) (hlc.Timestamp, error) {
	if s.cache != nil {
		read := s.startCachedRead(at, 0) // the caller is applying a write, so load no neighbours
		if v := read.getKey(hashKey(key), key); !v.IsTombstone {
			return v.Timestamp, read.finishRead()
		}
		return 0, read.finishRead()
	}
	var row timestampWriter
	err := s.Get([][]byte{key}, at, &row)
	return row.timestamp, err
}

// timestampWriter keeps the timestamp of the last row.
type timestampWriter struct{ timestamp hlc.Timestamp }

func (w *timestampWriter) WriteRow(_, _ []byte, timestamp hlc.Timestamp) { w.timestamp = timestamp }

// Scan writes to rows the keys in span that exist at the timestamp at, in order. It stops after rowLimit
// rows, or after the row with which keys and values reach byteLimit; a byteLimit of zero means no limit.
// resumeKey is the first existing key that was not written, or nil if there is none.
// After an error, discard the rows written.
func (s *Store) Scan(span meta.Span, at hlc.Timestamp, rowLimit, byteLimit int, rows meta.RowWriter) (resumeKey []byte, err error) {
	output := scanOutput{rows: rows, remainingRows: rowLimit, byteLimit: byteLimit}
	if s.cache == nil {
		err = s.scanEngine(span, at, &output)
		return output.resumeKey, err
	}
	read := s.startCachedRead(at, maxRunFillsPerRead)
	read.scanSpan(span, &output)
	return output.resumeKey, read.finishRead()
}

func (s *Store) scanEngine(span meta.Span, at hlc.Timestamp, output *scanOutput) error {
	c, err := s.versions.OpenCursor(span)
	if err != nil {
		return err
	}
	for c.SeekKey(span.Start); c.IsValid; {
		if !c.SkipNewerVersions(at) {
			continue
		}
		if !output.addVersion(c.Key, c.Version) {
			break
		}
		c.MoveToNextKey()
	}
	return c.Close()
}

// scanOutput applies a scan's limits.
type scanOutput struct {
	rows                    meta.RowWriter
	remainingRows           int
	writtenBytes, byteLimit int
	resumeKey               []byte
}

// addVersion takes the visible version of the next key, and reports whether the scan continues.
func (o *scanOutput) addVersion(key []byte, v history.Version) bool {
	return v.IsTombstone || o.addRow(key, v.Value, v.Timestamp)
}

func (o *scanOutput) addRow(key, value []byte, timestamp hlc.Timestamp) bool {
	if o.remainingRows <= 0 || o.byteLimit > 0 && o.writtenBytes >= o.byteLimit {
		o.resumeKey = cloneKey(key)
		return false
	}
	o.rows.WriteRow(key, value, timestamp)
	o.remainingRows--
	o.writtenBytes += len(key) + len(value)
	return true
}

// ErrNotCached ends a read that may use only the cache, and needs more.
var ErrNotCached = errors.New("the read cache cannot answer the read")

// GetCached is Get for a caller that must not wait for the disk. It may return ErrNotCached.
func (s *Store) GetCached(keys [][]byte, at hlc.Timestamp, rows meta.RowWriter) error {
	if s.cache == nil {
		return ErrNotCached
	}
	read := s.startCachedRead(at, 0)
	read.isCacheOnly = true
	read.getKeys(keys, rows)
	return read.finishRead()
}

// FindCachedVersionTimestamp is GetVersionTimestamp for a caller that must not wait for the disk.
func (s *Store) FindCachedVersionTimestamp(key []byte, at hlc.Timestamp) (timestamp hlc.Timestamp, isCached bool) {
	var row timestampWriter
	err := s.GetCached([][]byte{key}, at, &row)
	return row.timestamp, err == nil
}

// ScanCached is Scan for a caller that must not wait for the disk. It may return ErrNotCached.
func (s *Store) ScanCached(span meta.Span, at hlc.Timestamp, rowLimit, byteLimit int, rows meta.RowWriter) (resumeKey []byte, err error) {
	if s.cache == nil {
		return nil, ErrNotCached
	}
	output := scanOutput{rows: rows, remainingRows: rowLimit, byteLimit: byteLimit}
	read := s.startCachedRead(at, 0)
	read.isCacheOnly = true
	read.scanSpan(span, &output)
	return output.resumeKey, read.finishRead()
}
