package placement

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/meta"
)

// RangeIndex groups the ranges of the directory by their placement, so that Plan costs
// O(copysets) and not O(ranges). It is not safe for concurrent use.
type RangeIndex struct {
	preferences []LeasePreference
	entries     map[meta.RangeID]indexEntry
	groups      map[groupKey]*rangeGroup
}

// rangeGroup holds the ranges that placement cannot tell apart. It is never empty.
type rangeGroup struct {
	key    groupKey
	ranges []*meta.Descriptor
}

type groupKey struct {
	voters          copyset
	hasLearner      bool
	leaseholder     meta.NodeID
	preferredRegion meta.Region
}

// indexEntry locates a range: its descriptor is group.ranges[position].
type indexEntry struct {
	group    *rangeGroup
	position int
}

// NewRangeIndex returns an empty index.
func NewRangeIndex() *RangeIndex {
	return &RangeIndex{entries: make(map[meta.RangeID]indexEntry), groups: make(map[groupKey]*rangeGroup)}
}

// UpdateRange adds or replaces a range in O(1). Call it with every change of the directory.
func (x *RangeIndex) UpdateRange(info meta.RangeInfo) {
	descriptor := info.Descriptor
	key := groupKey{leaseholder: info.Leaseholder, preferredRegion: x.findPreferredRegion(descriptor.Span)}
	for _, replica := range descriptor.Replicas {
		if replica.IsLearner {
			key.hasLearner = true
		} else {
			key.voters = key.voters.addNode(replica.NodeID)
		}
	}
	x.removeRange(descriptor.RangeID)
	group := x.groups[key]
	if group == nil {
		group = &rangeGroup{key: key}
		x.groups[key] = group
	}
	x.entries[descriptor.RangeID] = indexEntry{group: group, position: len(group.ranges)}
	group.ranges = append(group.ranges, descriptor)
}

func (x *RangeIndex) removeRange(rangeID meta.RangeID) {
	entry, isKnown := x.entries[rangeID]
	if !isKnown {
		return
	}
	group, lastPosition := entry.group, len(entry.group.ranges)-1
	last := group.ranges[lastPosition]
	group.ranges[entry.position] = last
	x.entries[last.RangeID] = entry
	group.ranges = slices.Delete(group.ranges, lastPosition, lastPosition+1)
	delete(x.entries, rangeID)
	if len(group.ranges) == 0 {
		delete(x.groups, group.key)
	}
}

// SetLeasePreferences replaces the preferences. It costs O(ranges) if they have changed.
func (x *RangeIndex) SetLeasePreferences(preferences []LeasePreference) {
	if slices.EqualFunc(x.preferences, preferences, func(a, b LeasePreference) bool {
		return a.Region == b.Region && bytes.Equal(a.Prefix, b.Prefix)
	}) {
		return
	}
	x.preferences = slices.Clone(preferences)
	var affected []meta.RangeInfo
	for _, group := range x.listGroups() {
		for _, descriptor := range group.ranges {
			if x.findPreferredRegion(descriptor.Span) != group.key.preferredRegion {
				affected = append(affected, meta.RangeInfo{Descriptor: descriptor, Leaseholder: group.key.leaseholder})
			}
		}
	}
	for _, info := range affected {
		x.UpdateRange(info)
	}
}

// findPreferredRegion returns the region of the longest prefix that any key of span can have.
func (x *RangeIndex) findPreferredRegion(span meta.Span) meta.Region {
	var best LeasePreference
	for _, preference := range x.preferences {
		isMatch := bytes.HasPrefix(span.Start, preference.Prefix) || span.ContainsKey(preference.Prefix)
		if isMatch && (best.Region == "" || len(preference.Prefix) > len(best.Prefix)) {
			best = preference
		}
	}
	return best.Region
}

// listGroups returns the groups in an order that does not depend on map iteration.
func (x *RangeIndex) listGroups() []*rangeGroup {
	return slices.SortedFunc(maps.Values(x.groups), func(a, b *rangeGroup) int {
		return cmp.Compare(a.ranges[0].RangeID, b.ranges[0].RangeID)
	})
}
