package store

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/reader/readview"
	"github.com/tidemark-db/tidemark/internal/kv/watch"
)

type readView = readview.View[localReplica]

// viewPublisher shows the applied state of replicas to readers and to the directory.
type viewPublisher struct {
	*environment
	replicas   *replicaIndex
	health     *health
	peers      *peerSet
	watermarks *watermarkSaver
	feed       *watch.Feed
}

// replaceView makes next, which may be nil, the replica's view.
func (vp *viewPublisher) replaceView(r *localReplica, next *readView) {
	old := r.view.Load()
	vp.feed.RecordWrite(r.state.LastWrite)
	vp.replicas.ReplaceView(r.getRangeID(), r, &r.view, next)
	vp.reportView(old, next)
}

// publishView lets readers use the applied state, all of which must be committed to storage.
func (vp *viewPublisher) publishView(r *localReplica) {
	if vp.err != nil {
		return
	}
	old := r.view.Load()
	if old == nil || old.Info.LeaseSequence != r.state.Lease.Sequence {
		vp.followLeaseholder(r)
	}
	r.history.Raise(r.state.LastWrite)
	info, closed := r.state.GetInfo(), r.history.Advance(r.state.AppliedIndex)
	if r.machine.HasReadLimit() {
		closed = closedts.NewFixedWatermark(r.machine.LimitToReadable(r.state.LastWrite))
	}
	if old = r.view.Load(); old == nil || old.Info != info || old.Threshold != r.state.CollectionThreshold {
		vp.replaceView(r, readview.New(r, info, r.state.CollectionThreshold, closed))
		vp.watermarks.markWatermarkChanged(r)
	} else if old.Closed.Store(closed) {
		vp.reportView(old, old)
		vp.watermarks.markWatermarkChanged(r)
	}
}

// restrictView announces that data is about to be deleted. It must precede the commit that deletes it.
func (vp *viewPublisher) restrictView(r *localReplica, descriptor *meta.Descriptor, threshold hlc.Timestamp) {
	if old := r.view.Load(); old != nil {
		info := old.Info
		info.Descriptor = descriptor
		vp.replaceView(r, readview.New(r, info, threshold, old.Closed.Load()))
	}
}

func (r *localReplica) getClosed() hlc.Timestamp {
	_, closed := r.view.LoadWithClosed()
	return closed
}

// publishOnServing reports the changes that an earlier leader may have failed to report, and that this
// replica may know only from a snapshot. The directory already holds the first lease of a new cluster's range.
func (vp *viewPublisher) publishOnServing(r *localReplica) {
	if r.state.Lease.Sequence > 1 || r.state.Descriptor.Version > 1 {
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
	p := vp.peers.GetPeer(holder.NodeID)
	if p == nil || p.Stream == nil || p.Stream.GetEpoch() != holder.Epoch {
		p = nil
	}
	r.followPeer(p)
}
