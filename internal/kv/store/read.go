package store

import (
	"errors"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
)

// Read serves a ReadExact or ReadBounded from what the replica already knows, as leaseholder or
// follower alike. It is safe for concurrent use and waits only for the disk. After an error, the caller discards
// any rows written. If read.RangeID is zero, the range is that of the first key.
func (s *Store) Read(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error) {
	r := s.findReplica(read.RangeID, getFirstKey(read))
	if r == nil {
		return meta.ReadResult{}, s.newNoReplicaError(read.RangeID)
	}
	before, closed := r.loadView()
	result := meta.ReadResult{Timestamp: read.Timestamp}
	if read.Mode == meta.ReadBounded {
		result.Timestamp = max(closed, read.Timestamp)
	}
	if refusal := s.checkView(before, read, result.Timestamp); refusal != nil {
		return meta.ReadResult{}, refusal
	}
	if result.Timestamp > closed || read.Mode == meta.ReadStrong {
		return meta.ReadResult{}, newNotClosedError(before.info, closed, result.Timestamp)
	}

	// The storage view opens only now, so it includes everything that the closed timestamp covers.
	var resumeKey []byte
	var err error
	switch {
	case !read.IsScan && read.IsCacheOnly:
		err = s.data.GetCached(read.Keys, result.Timestamp, rows)
	case !read.IsScan:
		err = s.data.Get(read.Keys, result.Timestamp, rows)
	case read.RowLimit > 0 && read.IsCacheOnly:
		resumeKey, err = s.data.ScanCached(read.Span, result.Timestamp, read.RowLimit, read.ByteLimit, rows)
	case read.RowLimit > 0:
		resumeKey, err = s.data.Scan(read.Span, result.Timestamp, read.RowLimit, read.ByteLimit, rows)
	}
	if errors.Is(err, mvcc.ErrNotCached) {
		return meta.ReadResult{}, meta.ErrNotCached
	}
	if err != nil {
		s.postTask(func() { s.recordFatalError(fmt.Errorf("reading range %d: %w", before.info.Descriptor.RangeID, err)) })
		return meta.ReadResult{}, meta.NewError(meta.CodeUnavailable, "node %d cannot read its storage", s.config.NodeID)
	}

	// Data is deleted only after the view says so. If it still covers the read, no row has vanished.
	if after := r.view.Load(); after != before {
		if refusal := s.checkView(after, read, result.Timestamp); refusal != nil {
			return meta.ReadResult{}, refusal
		}
	}
	r.sampleLoad(getFirstKey(read), readLoadUnits)
	result = s.newReadResult(before, result.Timestamp)
	result.ResumeKey = resumeKey
	return result, nil
}

func (s *Store) newReadResult(v *view, at hlc.Timestamp) meta.ReadResult {
	return meta.ReadResult{Timestamp: at, Generation: s.config.Generation, IsLeaseholder: v.info.Leaseholder == s.config.NodeID}
}

// checkView refuses a read whose data the replica does not hold.
func (s *Store) checkView(v *view, read *meta.Read, at hlc.Timestamp) *meta.Error {
	if v == nil {
		return s.newNoReplicaError(read.RangeID)
	}
	if !coversRead(v.span, read) {
		return s.newMismatchError(v.info)
	}
	if at < v.threshold {
		refusal := meta.NewError(meta.CodeHistoryCollected, "timestamp %d is below the oldest retained timestamp, %d", at, v.threshold)
		refusal.Timestamp = v.threshold
		return refusal
	}
	return nil
}

func coversRead(span meta.Span, read *meta.Read) bool {
	if read.IsScan {
		return span.ContainsSpan(read.Span)
	}
	for _, key := range read.Keys {
		if !span.ContainsKey(key) {
			return false
		}
	}
	return true
}

func getFirstKey(read *meta.Read) []byte {
	if read.IsScan || len(read.Keys) == 0 {
		return read.Span.Start
	}
	return read.Keys[0]
}

// findReplica returns the readable replica of rangeID or, if that is zero, of key. It is safe for concurrent use.
func (s *Store) findReplica(rangeID meta.RangeID, key []byte) *localReplica {
	var r *localReplica
	if rangeID != 0 {
		r = s.replicas.getReplica(rangeID)
	} else {
		r = s.replicas.findPreceding(key)
	}
	if r == nil {
		return nil
	}
	if v := r.view.Load(); v == nil || rangeID == 0 && !v.info.Descriptor.Span.EndsAfter(key) {
		return nil
	}
	return r
}

// FindRange returns the range of key, if this node has a replica of it. It is safe for concurrent use.
func (s *Store) FindRange(key []byte) (meta.RangeInfo, bool) {
	if r := s.findReplica(0, key); r != nil {
		if v := r.view.Load(); v != nil && v.info.Descriptor.Span.ContainsKey(key) {
			return v.info, true
		}
	}
	return meta.RangeInfo{}, false
}
