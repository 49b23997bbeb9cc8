package history

import (
	"bytes"
	"cmp"
	"iter"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// RangeTombstone deletes, for reads from Timestamp on, the versions in Span that are below Timestamp.
type RangeTombstone struct {
	meta.Span
	Timestamp hlc.Timestamp
}

// tombstoneNodeBytes is the memory of a tombstoneTree without its keys.
const tombstoneNodeBytes = 128

// GetSizeBytes returns the memory that the tombstone takes until it is collected.
func (t RangeTombstone) GetSizeBytes() int64 {
	return int64(tombstoneNodeBytes + len(t.Start) + len(t.End))
}

func (t RangeTombstone) appendTo(buffer []byte) []byte {
	return wire.AppendInt(wire.AppendBytes(wire.AppendBytes(buffer, t.Start), t.End), t.Timestamp)
}

func decodeRangeTombstone(decoder *wire.Decoder) RangeTombstone {
	return RangeTombstone{meta.Span{Start: decoder.ReadBytes(), End: decoder.ReadBytes()}, wire.ReadInt[hlc.Timestamp](decoder)}
}

// clipSpan returns the part of span in bounds, which it overlaps.
func clipSpan(span, bounds meta.Span) meta.Span {
	if span.ContainsKey(bounds.Start) {
		span.Start = bounds.Start
	}
	if len(bounds.End) > 0 && span.EndsAfter(bounds.End) {
		span.End = bounds.End
	}
	return span
}

// tombstoneTree is an immutable interval tree of range tombstones: a treap in the order of their starts. nil is empty.
// Tombstones may overlap. Disjoint fragments would take quadratic space when a growing interval is deleted repeatedly.
type tombstoneTree struct {
	RangeTombstone
	priority    uint64
	left, right *tombstoneTree
	// These cover the subtree. An empty maxEnd is the end of the key space.
	maxEnd         []byte
	oldest, newest hlc.Timestamp
	sizeBytes      int64
}

// withChildren returns a copy of the root that has other subtrees.
func (t *tombstoneTree) withChildren(left, right *tombstoneTree) *tombstoneTree {
	root := &tombstoneTree{
		RangeTombstone: t.RangeTombstone, priority: t.priority, left: left, right: right,
		maxEnd: t.End, oldest: t.Timestamp, newest: t.Timestamp, sizeBytes: t.GetSizeBytes(),
	}
	for _, child := range [...]*tombstoneTree{left, right} {
		if child == nil {
			continue
		}
		if len(root.maxEnd) > 0 && child.hasEndAfter(root.maxEnd) {
			root.maxEnd = child.maxEnd
		}
		root.oldest, root.newest = min(root.oldest, child.oldest), max(root.newest, child.newest)
		root.sizeBytes += child.sizeBytes
	}
	return root
}

func (t *tombstoneTree) hasEndAfter(key []byte) bool {
	return t != nil && meta.Span{End: t.maxEnd}.EndsAfter(key)
}

func (t *tombstoneTree) getTotalBytes() int64 {
	if t == nil {
		return 0
	}
	return t.sizeBytes
}

// withTombstone returns a tree that also has added, and aliases its keys.
func (t *tombstoneTree) withTombstone(added RangeTombstone) *tombstoneTree {
	return t.withNode(&tombstoneTree{RangeTombstone: added, priority: xxhash.Sum64(added.appendTo(nil))})
}

func (t *tombstoneTree) withNode(added *tombstoneTree) *tombstoneTree {
	if t == nil {
		return added.withChildren(nil, nil)
	}
	if cmp.Or(bytes.Compare(added.Start, t.Start), cmp.Compare(added.Timestamp, t.Timestamp)) < 0 {
		left := t.left.withNode(added)
		if left.priority > t.priority {
			return left.withChildren(left.left, t.withChildren(left.right, t.right))
		}
		return t.withChildren(left, t.right)
	}
	right := t.right.withNode(added)
	if right.priority > t.priority {
		return right.withChildren(t.withChildren(t.left, right.left), right.right)
	}
	return t.withChildren(t.left, right)
}

// findNewest returns the highest timestamp in (after, at] of a tombstone that contains key, or else after.
func (t *tombstoneTree) findNewest(key []byte, after, at hlc.Timestamp) hlc.Timestamp {
	for ; t != nil && t.newest > after && t.oldest <= at && t.hasEndAfter(key); t = t.left {
		if bytes.Compare(t.Start, key) > 0 {
			continue
		}
		if t.Timestamp <= at && t.EndsAfter(key) {
			after = max(after, t.Timestamp)
		}
		after = t.right.findNewest(key, after, at)
	}
	return after
}

// findOldest returns the lowest timestamp in (after, before) of a tombstone that contains key, or else before.
func (t *tombstoneTree) findOldest(key []byte, after, before hlc.Timestamp) hlc.Timestamp {
	for ; t != nil && t.newest > after && t.oldest < before && t.hasEndAfter(key); t = t.right {
		if before = t.left.findOldest(key, after, before); bytes.Compare(t.Start, key) > 0 {
			break
		}
		if t.Timestamp > after && t.EndsAfter(key) {
			before = min(before, t.Timestamp)
		}
	}
	return before
}

// listClipped yields the parts of the tombstones that lie in span, in the order of their starts.
func (t *tombstoneTree) listClipped(span meta.Span) iter.Seq[RangeTombstone] {
	return func(yield func(RangeTombstone) bool) {
		if span.EndsAfter(span.Start) {
			t.visitClipped(span, math.MinInt64, hlc.MaxTimestamp, yield)
		}
	}
}

// visitClipped omits the tombstones outside (after, through].
func (t *tombstoneTree) visitClipped(span meta.Span, after, through hlc.Timestamp, visit func(RangeTombstone) bool) (continues bool) {
	if !t.hasEndAfter(span.Start) || t.newest <= after || t.oldest > through {
		return true
	}
	return t.left.visitClipped(span, after, through, visit) && span.EndsAfter(t.Start) &&
		(!t.EndsAfter(span.Start) || t.Timestamp <= after || t.Timestamp > through || visit(RangeTombstone{clipSpan(t.Span, span), t.Timestamp})) &&
		t.right.visitClipped(span, after, through, visit)
}

func (t *tombstoneTree) hasOverlap(span meta.Span) bool {
	for range t.listClipped(span) {
		return true
	}
	return false
}

// findWidest returns, of found and the tombstones at or below at that contain key, the one that ends last. found may be nil.
func (t *tombstoneTree) findWidest(key []byte, at hlc.Timestamp, found *RangeTombstone) *RangeTombstone {
	for ; t.hasEndAfter(key) && t.oldest <= at && (found == nil || len(found.End) > 0 && t.hasEndAfter(found.End)); t = t.left {
		if bytes.Compare(t.Start, key) > 0 {
			continue
		}
		if t.Timestamp <= at && t.EndsAfter(key) && (found == nil || t.EndsAfter(found.End)) {
			found = &t.RangeTombstone
		}
		found = t.right.findWidest(key, at, found)
	}
	return found
}

// clipTo returns the parts of the tombstones that lie in span.
func (t *tombstoneTree) clipTo(span meta.Span) (clipped *tombstoneTree) {
	for tombstone := range t.listClipped(span) {
		clipped = clipped.withTombstone(tombstone)
	}
	return clipped
}

// withUnfenced returns a tree that also has the parts of added that lie outside all of fenceSets.
func (t *tombstoneTree) withUnfenced(added RangeTombstone, fenceSets []fenceSet) *tombstoneTree {
	visitUnfenced(added.Span, fenceSets, func(span meta.Span) { t = t.withTombstone(RangeTombstone{span, added.Timestamp}) })
	return t
}

// visitUnfenced passes visit the parts of span that lie outside all of fenceSets.
func visitUnfenced(span meta.Span, fenceSets []fenceSet, visit func(meta.Span)) {
	if len(fenceSets) == 0 {
		visit(span)
		return
	}
	for part := range fenceSets[0].listUnfenced(span) {
		visitUnfenced(part, fenceSets[1:], visit)
	}
}

// withoutSpan returns the parts of the tombstones that lie outside span.
func (t *tombstoneTree) withoutSpan(span meta.Span) *tombstoneTree {
	if !t.hasOverlap(span) {
		return t
	}
	var removed []RangeTombstone
	rest, fenceSets := t.withoutOverlapping(span, &removed), []fenceSet{fenceSet{}.withFence(fence{Span: span})}
	for _, tombstone := range removed {
		rest = rest.withUnfenced(tombstone, fenceSets)
	}
	return rest
}

// withoutOverlapping appends the tombstones that overlap span to removed, and returns a tree of the others.
func (t *tombstoneTree) withoutOverlapping(span meta.Span, removed *[]RangeTombstone) *tombstoneTree {
	if !t.hasEndAfter(span.Start) {
		return t
	}
	left, right := t.left.withoutOverlapping(span, removed), t.right
	if span.EndsAfter(t.Start) {
		right = right.withoutOverlapping(span, removed)
	}
	if !t.Overlaps(span) {
		return t.withChildren(left, right)
	}
	*removed = append(*removed, t.RangeTombstone)
	return joinTrees(left, right)
}

// joinTrees requires that all of left precedes all of right.
func joinTrees(left, right *tombstoneTree) *tombstoneTree {
	switch {
	case left == nil || right == nil:
		return cmp.Or(left, right)
	case left.priority > right.priority:
		return left.withChildren(left.left, joinTrees(left.right, right))
	}
	return right.withChildren(joinTrees(left, right.left), right.right)
}

// collectTombstones returns the parts of the range tombstones of layers that lie in span, and that no fence hides.
func collectTombstones(layers []layer, span meta.Span) (all *tombstoneTree) {
	var fenceSets []fenceSet
	for _, l := range layers {
		for tombstone := range l.getTombstones().listClipped(span) {
			all = all.withUnfenced(tombstone, fenceSets)
		}
		if l.getFences().hasOverlap(span) {
			fenceSets = append(fenceSets, l.getFences())
		}
	}
	return all
}
