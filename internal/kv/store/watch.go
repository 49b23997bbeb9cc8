package store

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/watch"
)

const (
	// maxWatchedReplicasPerList bounds the time for which a watch delays a change of the replica index.
	maxWatchedReplicasPerList = 512
	// A batch of a watch has a share of a write buffer, up to maxWatchBatchBytes.
	watchBatchShareDivisor, maxWatchBatchBytes = 32, 64 << 10
)

// GetFeed returns the feed that serves watches from this node's replicas. It is safe for concurrent use.
func (s *Store) GetFeed() *watch.Feed { return s.views.feed }

// connectFeed precedes the first view and the first applied entry.
func (s *Store) connectFeed() {
	feed := watch.NewFeed(watch.Config{
		Versions: watch.LimitScans(s.storage.versions.GetReader()), ListReplicas: s.replicas.listWatchedReplicas, Time: s.deps.Time,
		GetUndecidedThrough: s.deps.Time.GetUndecidedThrough,
		MemoryBytes:         int(s.config.BufferBytes), BatchBytes: min(int(s.config.BufferBytes/watchBatchShareDivisor)+1, maxWatchBatchBytes),
	})
	s.views.feed, s.storage.batch.feed = feed, feed
}

// listWatchedReplicas is safe for concurrent use.
func (ix *replicaIndex) listWatchedReplicas(span meta.Span) (replicas []watch.Replica) {
	ix.VisitFrom(span.Start, func(start []byte, r *localReplica) bool {
		if v, closed := r.view.LoadWithClosed(); v != nil && v.Span.Overlaps(span) {
			described := describeView(v)
			described.Closed = closed
			replicas = append(replicas, described)
		}
		return len(replicas) < maxWatchedReplicasPerList && span.EndsAfter(start)
	})
	return replicas
}

func describeView(v *readView) watch.Replica {
	closed := v.Closed.Load()
	return watch.Replica{RangeID: v.Info.Descriptor.RangeID, Span: v.Span, Threshold: v.Threshold, Closed: closed.Get(), Stream: closed.GetStream()}
}

// reportView tells the feed that old, which may be nil or next itself, has become next, which may be nil.
func (vp *viewPublisher) reportView(old, next *readView) {
	if !vp.feed.IsActive() {
		return
	}
	if old != nil && old != next && (next == nil || !next.Span.ContainsSpan(old.Span)) {
		vp.feed.RecordSpanEnd(old.Info.Descriptor.RangeID, old.Span)
	}
	if next != nil {
		vp.feed.RecordView(describeView(next))
	}
}

// reportWrite tells the feed what WriteVersion stores.
func (b *applyBatch) reportWrite(write *replica.StampedWrite) {
	if b.feed.RecordWrite(write.Timestamp); !b.feed.IsActive() {
		return
	}
	change := meta.Change{Kind: meta.ChangeDelete, Key: write.Key, Timestamp: write.Timestamp}
	if write.IsRangeDelete {
		span := write.GetDeletedSpan()
		change.Kind, change.Key, change.End = meta.ChangeDeleteRange, span.Start, span.End
	} else if expiresAt := write.GetExpiresAt(write.Timestamp); !write.IsDelete && (expiresAt == 0 || expiresAt > write.Timestamp) {
		change.Kind, change.Value, change.ExpiresAt = meta.ChangePut, write.Value, expiresAt
	}
	b.feed.RecordChange(change)
}
