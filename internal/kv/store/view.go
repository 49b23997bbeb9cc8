package store

import (
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
)

// viewPublisher shows the applied state of replicas to readers and to the directory.
type viewPublisher struct {
	*environment
	replicas   *replicaIndex
	health     *health
	peers      *peerSet
	watermarks *watermarkSaver
}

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
func (vp *viewPublisher) replaceView(r *localReplica, next *view) {
	old := r.view.Swap(next)
	vp.replicas.setView(r, next)
	if old != nil {
		old.isReplaced.Store(true)
	}
}

// publishView lets readers use the applied state, all of which must be committed to storage.
func (vp *viewPublisher) publishView(r *localReplica) {
	if vp.err != nil {
		return
	}
	old := r.view.Load()
	if old == nil || old.info.LeaseSequence != r.state.Lease.Sequence {
		vp.followLeaseholder(r)
	}
	r.history.Raise(r.state.LastWrite)
	info, closed := r.state.GetInfo(), r.history.Advance(r.state.AppliedIndex)
	if old = r.view.Load(); old == nil || old.info != info || old.threshold != r.state.CollectionThreshold {
		vp.replaceView(r, r.newView(info, r.state.CollectionThreshold, closed))
		vp.watermarks.markWatermarkChanged(r)
	} else if old.closed.Store(closed) {
		vp.watermarks.markWatermarkChanged(r)
	}
}

// restrictView announces that data is about to be deleted. It must precede the commit that deletes it.
func (vp *viewPublisher) restrictView(r *localReplica, descriptor *meta.Descriptor, threshold hlc.Timestamp) {
	if old := r.view.Load(); old != nil {
		info := old.info
		info.Descriptor = descriptor
		vp.replaceView(r, r.newView(info, threshold, old.closed.Load()))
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

// publishOnServing reports the changes that an earlier leader may have failed to report, and that this
// replica may know only from a snapshot. The directory already holds the first lease of a new cluster's range.
func (vp *viewPublisher) publishOnServing(r *localReplica) {
	if r.state.Lease.Sequence > 1 || r.state.Descriptor.Generation > 1 {
		vp.publishToDirectory(r, r.state.GetInfo())
	}
}

// publishToDirectory reports a change, on the leader and the holder. If both fail first, publishOnServing reports it.
func (vp *viewPublisher) publishToDirectory(r *localReplica, ranges ...meta.RangeInfo) {
	if vp.health.isVerified() && (r.leader != nil || r.state.Lease.Holder == vp.health.getHolder()) {
		for _, info := range ranges {
			vp.deps.Cluster.PublishRange(info)
		}
	}
}

// followLeaseholder takes the replica's promises from the stream of the node and epoch that its
// applied lease names. Promises from any other sender wait on their stream until their lease applies.
func (vp *viewPublisher) followLeaseholder(r *localReplica) {
	holder := r.state.Lease.Holder
	p := vp.peers.getPeer(holder.NodeID)
	if p == nil || p.stream == nil || p.stream.GetEpoch() != holder.Epoch {
		p = nil
	}
	r.followPeer(p)
}
