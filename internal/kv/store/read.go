package store

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/coverage"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
)

// reader serves reads from the views. It is safe for concurrent use.
type reader struct {
	_ cacheLinePadding
	*environment
	replicas *replicaIndex
	load     *loadMeter

	data *mvcc.Store
	_    cacheLinePadding
	// pointReadCount selects the reads of ReadPoints that are sampled. A counter per replica would cost each a cache miss.
	pointReadCount atomic.Uint32
	_              cacheLinePadding
	probe          readProbe
	_              cacheLinePadding
}

// Read serves a ReadExact or ReadBounded from what the replica already knows, as leaseholder or
// follower alike. It is safe for concurrent use and waits only for the disk. After an error, the caller discards
// any rows written. If read.RangeID is zero or names no local replica, the range is that of the first key.
func (s *Store) Read(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error) {
	return s.reader.readRows(read, rows)
}

func (rd *reader) readRows(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error) {
	r := rd.replicas.findReadReplica(read)
	if r == nil {
		return meta.ReadResult{}, rd.replicas.newNoReplicaError(read.RangeID)
	}
	before, closed := r.view.LoadWithClosed()
	joined, closed, addedViews := rd.replicas.joinViews(before, closed, read)
	result := meta.ReadResult{Timestamp: read.Timestamp}
	if read.Mode == meta.ReadBounded {
		result.Timestamp = max(closed, read.Timestamp)
	}
	if requestErr := rd.checkView(joined, read, result.Timestamp); requestErr != nil {
		return meta.ReadResult{}, requestErr
	}
	if result.Timestamp > closed || read.Mode == meta.ReadStrong {
		return meta.ReadResult{}, newNotClosedError(before.Info, closed, result.Timestamp)
	}

	if !read.IsCacheOnly && !read.IsScan && len(read.Keys) == 1 && rd.probe.tryStart(rd.deps.Time) {
		defer rd.probe.finishRead(rd.deps.Time)
	}
	// The storage view opens only now, so it includes everything that the closed timestamp covers.
	var resumeKey []byte
	var rowCount int
	var err error
	switch {
	case !read.IsScan && read.IsCacheOnly:
		err = rd.data.GetCached(read.Keys, result.Timestamp, rows)
	case !read.IsScan:
		err = rd.data.Get(read.Keys, result.Timestamp, rows)
	case read.RowLimit > 0:
		resumeKey, rowCount, err = rd.data.ReadSpan(read, result.Timestamp, rows)
	}
	if errors.Is(err, mvcc.ErrNotCached) {
		return meta.ReadResult{}, meta.ErrNotCached
	}
	if err != nil {
		rd.postTask(func() { rd.recordFatalError(fmt.Errorf("reading range %d: %w", before.Info.Descriptor.RangeID, err)) })
		return meta.ReadResult{}, meta.NewError(meta.CodeUnavailable, "node %d cannot read its storage", rd.config.NodeID)
	}

	// Data is deleted only after the view says so. If it still covers the read, no row has vanished.
	if after := r.view.Load(); after != before {
		if requestErr := rd.checkView(after, read, result.Timestamp); requestErr != nil {
			return meta.ReadResult{}, requestErr
		}
	}
	if slices.ContainsFunc(addedViews, (*readView).IsReplaced) {
		return meta.ReadResult{}, rd.replicas.newMismatchError(before.Info)
	}
	rd.load.sampleLoad(r, getFirstKey(read), readLoadUnits)
	result = rd.newReadResult(before, result.Timestamp)
	result.ResumeKey, result.Count = resumeKey, rowCount
	result.IsFromOtherRange = read.RangeID != 0 && read.RangeID != before.Info.Descriptor.RangeID
	return result, nil
}

func (rd *reader) newReadResult(v *readView, at hlc.Timestamp) meta.ReadResult {
	return meta.ReadResult{Timestamp: at, Generation: rd.config.Generation, IsLeaseholder: v.Info.Leaseholder == rd.config.NodeID}
}

// checkView refuses a read whose data the replica does not hold.
func (rd *reader) checkView(v *readView, read *meta.Read, at hlc.Timestamp) *meta.Error {
	if v == nil {
		return rd.replicas.newNoReplicaError(read.RangeID)
	}
	if !coversRead(v.Span, read) {
		return rd.replicas.newMismatchError(v.Info)
	}
	if at < v.Threshold {
		requestErr := meta.NewError(meta.CodeHistoryCollected, "timestamp %d is below the oldest retained timestamp, %d", at, v.Threshold)
		requestErr.Timestamp = v.Threshold
		return requestErr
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

// FindRange returns the range of key, if this node has a replica of it. It is safe for concurrent use.
func (s *Store) FindRange(key []byte) (meta.RangeInfo, bool) { return s.replicas.findRange(key) }

func (rd *reader) resolveBounded(request *meta.Resolve) meta.ResolveResult {
	result := meta.ResolveResult{Timestamp: hlc.MaxTimestamp}
	rd.replicas.visitNamedReplicas(request.Ranges, func(index int, r *localReplica) {
		if r != nil {
			v, closed := r.view.LoadWithClosed()
			if v != nil && v.Info.Descriptor.Version == request.Ranges[index].Version && closed >= request.Timestamp {
				result.Timestamp = min(result.Timestamp, closed)
				return
			}
		}
		result.SkippedIndexes = append(result.SkippedIndexes, index)
	})
	return result
}

// ListReplicas returns what the first maxCount readable replicas that overlap span can serve now, in key order.
// It is safe for concurrent use.
func (s *Store) ListReplicas(span meta.Span, maxCount int) []coverage.Replica {
	var replicas []coverage.Replica
	s.replicas.VisitFrom(span.Start, func(start []byte, r *localReplica) bool {
		if v, closed := r.view.LoadWithClosed(); v != nil && v.Info.Descriptor.Span.Overlaps(span) {
			replicas = append(replicas, coverage.Replica{NodeID: s.config.NodeID, Span: v.Info.Descriptor.Span, Closed: closed, Threshold: v.Threshold})
		}
		return len(replicas) < maxCount && span.EndsAfter(start)
	})
	return replicas
}

func newNotClosedError(info meta.RangeInfo, closed, requested hlc.Timestamp) *meta.Error {
	requestErr := meta.NewError(meta.CodeNotClosed, "this replica of range %d has closed %d, not yet %d", info.Descriptor.RangeID, closed, requested)
	requestErr.Timestamp, requestErr.Ranges = closed, []meta.RangeInfo{info}
	return requestErr
}
