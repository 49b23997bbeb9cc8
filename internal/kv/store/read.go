package store

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
)

// view is everything that a read needs to know about a replica, as one immutable state.
// Storage holds every version in the span from threshold up to the closed timestamp.
type view struct {
	info      meta.RangeInfo
	closed    closedts.Watermark
	threshold hlc.Timestamp
}

// publishView lets readers use the applied state, all of which must be committed to storage.
func (r *localReplica) publishView() {
	if r.store.err != nil {
		return
	}
	if old := r.view.Load(); old == nil || old.info.LeaseSequence != r.state.Lease.Sequence {
		r.followLeaseholder()
	}
	r.history.Raise(r.state.LastWrite)
	next := view{info: r.state.GetInfo(), closed: r.history.Advance(r.state.AppliedIndex), threshold: r.state.CollectionThreshold}
	if old := r.view.Load(); old == nil || *old != next {
		published := next
		r.view.Store(&published)
		r.markWatermarkChanged()
	}
}

// restrictView announces that data is about to be deleted. It must precede the commit that deletes it.
func (r *localReplica) restrictView(descriptor *meta.Descriptor, threshold hlc.Timestamp) {
	if old := r.view.Load(); old != nil {
		restricted := *old
		restricted.info.Descriptor, restricted.threshold = descriptor, threshold
		r.view.Store(&restricted)
	}
}

// loadView returns the current view, or nil, and its closed timestamp. It is safe for concurrent use.
func (r *localReplica) loadView() (*view, hlc.Timestamp) {
	for {
		v := r.view.Load()
		if v == nil {
			return nil, 0
		}
		// The stream's timestamp belongs to this view only if the view is still current after reading it.
		if closed := v.closed.Get(); r.view.Load() == v {
			return v, closed
		}
	}
}

func (r *localReplica) getClosed() hlc.Timestamp {
	_, closed := r.loadView()
	return closed
}

// Read serves a ReadExact or ReadBounded from what the replica already knows, as leaseholder or
// follower alike. It is safe for concurrent use and never waits. After an error, the caller discards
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
	var err error
	if !read.IsScan {
		err = s.data.Get(read.Keys, result.Timestamp, rows)
	} else if read.RowLimit > 0 {
		result.ResumeKey, err = s.data.Scan(read.Span, result.Timestamp, read.RowLimit, read.ByteLimit, rows)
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
	result.Generation = s.config.Generation
	result.IsLeaseholder = before.info.Leaseholder == s.config.NodeID
	return result, nil
}

// checkView refuses a read whose data the replica does not hold.
func (s *Store) checkView(v *view, read *meta.Read, at hlc.Timestamp) *meta.Error {
	if v == nil {
		return s.newNoReplicaError(read.RangeID)
	}
	if !coversRead(v.info.Descriptor.Span, read) {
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
