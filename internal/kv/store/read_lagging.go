package store

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// A read can name a range from a split or a merge that this node has not applied, as in a cut-off region.
// The replicas from before that change still hold the keys, up to their closed timestamps.

// findReadReplica returns the replica of read.RangeID. If that is absent or older than read.SenderVersion,
// it returns the replica of the first key, or nil.
func (ix *replicaIndex) findReadReplica(read *meta.Read) *localReplica {
	r := ix.findReplica(read.RangeID, getFirstKey(read))
	if !read.IsScan && len(read.Keys) == 0 || r != nil && !isOlderThanSender(r.view.Load(), read) {
		return r
	}
	return ix.findReplica(0, getFirstKey(read))
}

// isOlderThanSender is false if v is nil.
func isOlderThanSender(v *readView, read *meta.Read) bool {
	return v != nil && v.Info.Descriptor.Version < read.SenderVersion
}

// joinViews extends first, whose closed timestamp is closed, by the following replicas that the sender of read knows to have merged with it.
// It returns a view and a closed timestamp that hold for all of them, and the views that it has added.
func (ix *replicaIndex) joinViews(first *readView, closed hlc.Timestamp, read *meta.Read) (joined *readView, _ hlc.Timestamp, added []*readView) {
	for joined = first; isOlderThanSender(joined, read) && len(joined.Span.End) > 0 && !coversRead(joined.Span, read); {
		r := ix.findReplica(0, joined.Span.End)
		if r == nil {
			break
		}
		next, nextClosed := r.view.LoadWithClosed()
		if !isOlderThanSender(next, read) || !next.Span.ContainsKey(joined.Span.End) {
			break
		}
		joined = &readView{Info: first.Info, Span: meta.Span{Start: first.Span.Start, End: next.Span.End}, Threshold: max(joined.Threshold, next.Threshold)}
		closed, added = min(closed, nextClosed), append(added, next)
	}
	return joined, closed, added
}
