// Package reader serves reads from the views of a node's replicas, on any goroutine and without the store's thread.
//
// A read loads a view, then opens storage, then checks the view again. Data is deleted only after the view says so.
package reader

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/reader/readview"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
)

// Replicas is what a Reader needs from the owner of the replicas, whose type is R. All methods are safe for concurrent use.
type Replicas[R any] interface {
	// FindReplica returns the readable replica of rangeID or, if that is zero, of key. It returns nil if there is none.
	FindReplica(rangeID meta.RangeID, key []byte) *R
	GetView(replica *R) *readview.Pointer[R]
	NewNoReplicaError(rangeID meta.RangeID) *meta.Error
	NewMismatchError(info meta.RangeInfo) *meta.Error
	// CountRead follows each successful Read. AddSample follows one in Config.SampleInterval of the reads of ReadPoints.
	CountRead(replica *R, read *meta.Read)
	AddSample(replica *R, key []byte)
	// ReportFailure takes an error of the storage, which is fatal to the node.
	ReportFailure(err error)
}

// Config holds a Reader's settings and dependencies.
type Config struct {
	NodeID         meta.NodeID
	Generation     meta.ClusterGeneration
	Time           *hlc.ClusterClock
	Data           *mvcc.Store
	SampleInterval uint32
}

// cacheLinePadding separates what reads write from what they only load.
type cacheLinePadding [128]byte

// Reader is safe for concurrent use.
type Reader[R any] struct {
	_        cacheLinePadding
	config   Config
	index    *readview.Index[R]
	replicas Replicas[R]
	_        cacheLinePadding
	// pointReadCount selects the reads of ReadPoints that are sampled. A counter per replica would cost each a cache miss.
	pointReadCount atomic.Uint32
	_              cacheLinePadding
	probe          readProbe
	_              cacheLinePadding
}

// New returns a reader of the replicas in index.
func New[R any](config Config, index *readview.Index[R], replicas Replicas[R]) *Reader[R] {
	return &Reader[R]{config: config, index: index, replicas: replicas}
}

// Read serves a ReadExact or ReadBounded from what the replica already knows, as leaseholder or
// follower alike. It waits only for the disk. After an error, the caller discards
// any rows written. If read.RangeID is zero or names no local replica, the range is that of the first key.
func (rd *Reader[R]) Read(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error) {
	r := rd.findReadReplica(read)
	if r == nil {
		return meta.ReadResult{}, rd.replicas.NewNoReplicaError(read.RangeID)
	}
	before, closed := rd.replicas.GetView(r).LoadWithClosed()
	joined, closed, addedViews := rd.joinViews(before, closed, read)
	result := meta.ReadResult{Timestamp: read.Timestamp}
	if read.Mode == meta.ReadBounded {
		result.Timestamp = max(closed, read.Timestamp)
	}
	if requestErr := rd.checkView(joined, read, result.Timestamp); requestErr != nil {
		return meta.ReadResult{}, requestErr
	}
	if result.Timestamp > closed || read.Mode == meta.ReadStrong {
		return meta.ReadResult{}, NewNotClosedError(before.Info, closed, result.Timestamp)
	}

	if !read.IsScan && len(read.Keys) == 1 {
		switch {
		case !read.IsCacheOnly && rd.probe.tryStart(rd.config.Time):
			defer rd.probe.finishRead(rd.config.Time)
		case read.IsCacheOnly && read.Blocks != nil && read.Blocks.IsFirstAttempt() && rd.probe.tryClaim(rd.config.Time):
			return meta.ReadResult{}, meta.ErrNotCached
		}
	}
	// The storage view opens only now, so it includes everything that the closed timestamp covers.
	var resumeKey []byte
	var rowCount int
	var err error
	switch {
	case !read.IsScan:
		err = rd.config.Data.ReadKeys(read, result.Timestamp, rows)
	case read.RowLimit > 0:
		resumeKey, rowCount, err = rd.config.Data.ReadSpan(read, result.Timestamp, rows)
	}
	if through := rd.config.Time.GetUndecidedThrough(result.Timestamp); through != 0 && err == nil {
		var isUndecided bool
		if isUndecided, err = rd.hasUndecidedRow(read, result.Timestamp, through, resumeKey); isUndecided && err == nil {
			return meta.ReadResult{}, meta.NewUndecidedExpiryError(through)
		}
	}
	if errors.Is(err, mvcc.ErrNotCached) {
		return meta.ReadResult{}, meta.ErrNotCached
	}
	if err != nil {
		return meta.ReadResult{}, rd.reportFailure(fmt.Errorf("reading range %d: %w", before.Info.Descriptor.RangeID, err))
	}

	// Data is deleted only after the view says so. If it still covers the read, no row has vanished.
	if after := rd.replicas.GetView(r).Load(); after != before {
		if requestErr := rd.checkView(after, read, result.Timestamp); requestErr != nil {
			return meta.ReadResult{}, requestErr
		}
	}
	if slices.ContainsFunc(addedViews, (*readview.View[R]).IsReplaced) {
		return meta.ReadResult{}, rd.replicas.NewMismatchError(before.Info)
	}
	rd.replicas.CountRead(r, read)
	result = rd.newPointResult(before, result.Timestamp).ConvertToReadResult()
	result.ResumeKey, result.Count = resumeKey, rowCount
	result.IsFromOtherRange = read.RangeID != 0 && read.RangeID != before.Info.Descriptor.RangeID
	return result, nil
}

func (rd *Reader[R]) reportFailure(err error) *meta.Error {
	rd.replicas.ReportFailure(err)
	return meta.NewError(meta.CodeUnavailable, "node %d cannot read its storage", rd.config.NodeID)
}

func (rd *Reader[R]) newPointResult(v *readview.View[R], at hlc.Timestamp) meta.PointResult {
	return meta.PointResult{Timestamp: at, Generation: rd.config.Generation, IsLeaseholder: v.Info.Leaseholder == rd.config.NodeID}
}

// checkView refuses a read whose data the replica does not hold.
func (rd *Reader[R]) checkView(v *readview.View[R], read *meta.Read, at hlc.Timestamp) *meta.Error {
	if v == nil {
		return rd.replicas.NewNoReplicaError(read.RangeID)
	}
	if !CoversRead(v.Span, read) {
		return rd.replicas.NewMismatchError(v.Info)
	}
	if at < v.Threshold {
		requestErr := meta.NewError(meta.CodeHistoryCollected, "timestamp %d is below the oldest retained timestamp, %d", at, v.Threshold)
		requestErr.Timestamp = v.Threshold
		return requestErr
	}
	return nil
}

// CoversRead reports whether span contains all keys of read.
func CoversRead(span meta.Span, read *meta.Read) bool {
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

// NewNotClosedError refuses a read at requested, on a replica that has closed a lower timestamp.
func NewNotClosedError(info meta.RangeInfo, closed, requested hlc.Timestamp) *meta.Error {
	requestErr := meta.NewError(meta.CodeNotClosed, "this replica of range %d has closed %d, not yet %d", info.Descriptor.RangeID, closed, requested)
	requestErr.Timestamp, requestErr.Ranges = closed, []meta.RangeInfo{info}
	return requestErr
}
