package store

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/kv/reader/readview"
)

// replicaIndex finds the replica of a request, or says why there is none.
type replicaIndex struct {
	*environment
	readview.Index[localReplica]
	former formerRanges
}

// prefetchViews prefetches the replicas and views of up to prefetch.GroupSize ranges. It is safe for concurrent use.
func (ix *replicaIndex) prefetchViews(rangeIDs []meta.RangeID) {
	for _, rangeID := range rangeIDs {
		if slot := ix.FindSlot(rangeID); slot != nil {
			prefetch.LoadObject(slot.View.Load())
			if r := ix.GetReplica(rangeID); r != nil {
				prefetch.LoadObject(&r.view)
			}
		}
	}
	for _, rangeID := range rangeIDs {
		if slot := ix.FindSlot(rangeID); slot != nil {
			if v := slot.View.Load(); v != nil {
				prefetch.LoadObject(v.Info.Descriptor)
			}
		}
	}
}

// overlapsOther reports whether the descriptor's span overlaps the replica of another range.
func (ix *replicaIndex) overlapsOther(descriptor *meta.Descriptor) bool {
	return len(ix.listOverlapping(descriptor)) > 0
}

// listOverlapping returns the replicas of other ranges that overlap the descriptor's span, in key order.
func (ix *replicaIndex) listOverlapping(descriptor *meta.Descriptor) (others []*localReplica) {
	ix.VisitFrom(descriptor.Span.Start, func(start []byte, r *localReplica) bool {
		if r.getRangeID() != descriptor.RangeID && r.getReservedSpan().Overlaps(descriptor.Span) {
			others = append(others, r)
		}
		return descriptor.Span.EndsAfter(start)
	})
	return others
}

// visitAll is for events that concern every replica of the node, such as a new epoch. visit must not add or remove one.
func (ix *replicaIndex) visitAll(visit func(*localReplica)) {
	group := make([]*localReplica, 0, prefetch.GroupSize)
	visitGroup := func() {
		for _, r := range group {
			visit(r)
		}
		group = group[:0]
	}
	ix.VisitFrom(nil, func(_ []byte, r *localReplica) bool {
		prefetch.LoadObject(&r.machine.State)
		if group = append(group, r); len(group) == cap(group) {
			visitGroup()
		}
		return true
	})
	visitGroup()
}

// findReplica returns the readable replica of rangeID or, if that is zero, of key. It is safe for concurrent use.
func (ix *replicaIndex) findReplica(rangeID meta.RangeID, key []byte) *localReplica {
	var r *localReplica
	if rangeID != 0 {
		r = ix.GetReplica(rangeID)
	} else {
		r = ix.FindPreceding(key)
	}
	if r == nil {
		return nil
	}
	if v := r.view.Load(); v == nil || rangeID == 0 && !v.Info.Descriptor.Span.EndsAfter(key) {
		return nil
	}
	return r
}

func (ix *replicaIndex) findRange(key []byte) (meta.RangeInfo, bool) {
	if r := ix.findReplica(0, key); r != nil {
		if v := r.view.Load(); v != nil && v.Info.Descriptor.Span.ContainsKey(key) {
			return v.Info, true
		}
	}
	return meta.RangeInfo{}, false
}

// visitNamedReplicas visits the replica of each range, or nil, in order. It is safe for concurrent use.
func (ix *replicaIndex) visitNamedReplicas(ranges []meta.RangeVersion, visit func(index int, r *localReplica)) {
	index := 0
	for group := range slices.Chunk(ranges, prefetch.GroupSize) {
		var rangeIDs [prefetch.GroupSize]meta.RangeID
		for i, named := range group {
			rangeIDs[i] = named.RangeID
		}
		ix.prefetchViews(rangeIDs[:len(group)])
		for _, named := range group {
			visit(index, ix.GetReplica(named.RangeID))
			index++
		}
	}
}

// postToReplica runs task on the store's thread with the replica of rangeID, or else of key.
func (ix *replicaIndex) postToReplica(rangeID meta.RangeID, key []byte, fail func(*meta.Error), task func(*localReplica)) {
	ix.postTask(ix.bindToReplica(rangeID, key, fail, task))
}

// bindToReplica returns the task that postToReplica posts.
func (ix *replicaIndex) bindToReplica(rangeID meta.RangeID, key []byte, fail func(*meta.Error), task func(*localReplica)) func() {
	return func() {
		if r := ix.findReplica(rangeID, key); r != nil {
			task(r)
		} else {
			fail(ix.newNoReplicaError(rangeID))
		}
	}
}

func (ix *replicaIndex) newNoReplicaError(rangeID meta.RangeID) *meta.Error {
	if rangeID == 0 {
		return meta.NewError(meta.CodeNoLocalReplica, "node %d has no replica of the key's range", ix.config.NodeID)
	}
	requestErr := meta.NewError(meta.CodeNoLocalReplica, "node %d has no replica of range %d", ix.config.NodeID, rangeID)
	if info, isKnown := ix.former.findRange(rangeID); isKnown {
		requestErr.Ranges = []meta.RangeInfo{info}
	}
	return requestErr
}

// newMismatchError includes the following range, which after a split is usually the one that the caller needs.
func (ix *replicaIndex) newMismatchError(info meta.RangeInfo) *meta.Error {
	requestErr := meta.NewError(meta.CodeRangeMismatch, "a key is outside range %d", info.Descriptor.RangeID)
	requestErr.Ranges = []meta.RangeInfo{info}
	if end := info.Descriptor.Span.End; len(end) > 0 {
		if next, isLocal := ix.findRange(end); isLocal {
			requestErr.Ranges = append(requestErr.Ranges, next)
		}
	}
	return requestErr
}
