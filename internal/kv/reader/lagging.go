package reader

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/reader/readview"
)

// A read can name a range from a split or a merge that this node has not applied, as in a cut-off region.
// The replicas from before that change still hold the keys, up to their closed timestamps.

// findReadReplica returns the replica of read.RangeID. If that is absent or older than read.SenderVersion,
// it returns the replica of the first key, or nil.
func (rd *Reader[R]) findReadReplica(read *meta.Read) *R {
	r := rd.replicas.FindReplica(read.RangeID, read.GetFirstKey())
	if !read.IsScan && len(read.Keys) == 0 || r != nil && !isOlderThanSender(rd.replicas.GetView(r).Load(), read) {
		return r
	}
	return rd.replicas.FindReplica(0, read.GetFirstKey())
}

// isOlderThanSender is false if v is nil.
func isOlderThanSender[R any](v *readview.View[R], read *meta.Read) bool {
	return v != nil && v.Info.Descriptor.Version < read.SenderVersion
}

// joinViews extends first, whose closed timestamp is closed, by the following replicas that the sender of read knows to have merged with it.
// It returns a view and a closed timestamp that hold for all of them, and the views that it has added.
func (rd *Reader[R]) joinViews(
	first *readview.View[R], closed hlc.Timestamp, read *meta.Read,
) (joined *readview.View[R], _ hlc.Timestamp, added []*readview.View[R]) {
	for joined = first; isOlderThanSender(joined, read) && len(joined.Span.End) > 0 && !CoversRead(joined.Span, read); {
		r := rd.replicas.FindReplica(0, joined.Span.End)
		if r == nil {
			break
		}
		next, nextClosed := rd.replicas.GetView(r).LoadWithClosed()
		if !isOlderThanSender(next, read) || !next.Span.ContainsKey(joined.Span.End) {
			break
		}
		joined = &readview.View[R]{Info: first.Info, Span: meta.Span{Start: first.Span.Start, End: next.Span.End}, Threshold: max(joined.Threshold, next.Threshold)}
		closed, added = min(closed, nextClosed), append(added, next)
	}
	return joined, closed, added
}
