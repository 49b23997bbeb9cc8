package store

import (
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
)

// view is everything that a read needs to know about a replica, in three adjacent cache lines. Storage holds every
// version in span from threshold up to the closed timestamp. Only that timestamp changes; all else needs a new view.
type view struct {
	closed closedts.SharedWatermark
	// isReplaced is set before the closed timestamp stops applying to span, and before any of the view's data is deleted.
	isReplaced atomic.Bool
	threshold  hlc.Timestamp
	info       meta.RangeInfo
	replica    *localReplica
	// span is that of info.Descriptor. Its keys are in spanBytes if they fit.
	span      meta.Span
	spanBytes [80]byte
}

func (r *localReplica) newView(info meta.RangeInfo, threshold hlc.Timestamp, closed closedts.Watermark) *view {
	v := &view{info: info, threshold: threshold, replica: r, span: info.Descriptor.Span}
	if startLength := len(v.span.Start); startLength+len(v.span.End) <= len(v.spanBytes) {
		keys := append(append(v.spanBytes[:0], v.span.Start...), v.span.End...)
		v.span = meta.Span{Start: keys[:startLength], End: keys[startLength:]}
	}
	v.closed.Store(closed)
	return v
}

// replaceView makes next, which may be nil, the replica's view.
func (r *localReplica) replaceView(next *view) {
	old := r.view.Swap(next)
	r.store.replicas.setView(r, next)
	if old != nil {
		old.isReplaced.Store(true)
	}
}

// publishView lets readers use the applied state, all of which must be committed to storage.
func (r *localReplica) publishView() {
	if r.store.err != nil {
		return
	}
	old := r.view.Load()
	if old == nil || old.info.LeaseSequence != r.state.Lease.Sequence {
		r.followLeaseholder()
	}
	r.history.Raise(r.state.LastWrite)
	info, closed := r.state.GetInfo(), r.history.Advance(r.state.AppliedIndex)
	if old = r.view.Load(); old == nil || old.info != info || old.threshold != r.state.CollectionThreshold {
		r.replaceView(r.newView(info, r.state.CollectionThreshold, closed))
		r.markWatermarkChanged()
	} else if old.closed.Store(closed) {
		r.markWatermarkChanged()
	}
}

// restrictView announces that data is about to be deleted. It must precede the commit that deletes it.
func (r *localReplica) restrictView(descriptor *meta.Descriptor, threshold hlc.Timestamp) {
	if old := r.view.Load(); old != nil {
		info := old.info
		info.Descriptor = descriptor
		r.replaceView(r.newView(info, threshold, old.closed.Load()))
	}
}

// getClosed returns the view's closed timestamp, and false if the view has been replaced. It is safe for concurrent use.
func (v *view) getClosed() (closed hlc.Timestamp, isCurrent bool) {
	closed = v.closed.GetClosed()
	return closed, !v.isReplaced.Load()
}

// loadView returns the current view, or nil, and its closed timestamp. It is safe for concurrent use.
func (r *localReplica) loadView() (*view, hlc.Timestamp) {
	for {
		v := r.view.Load()
		if v == nil {
			return nil, 0
		}
		if closed, isCurrent := v.getClosed(); isCurrent {
			return v, closed
		}
	}
}

func (r *localReplica) getClosed() hlc.Timestamp {
	_, closed := r.loadView()
	return closed
}
