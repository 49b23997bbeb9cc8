package placement

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// RangeIndex groups the ranges of the directory by their placement, so that Plan costs
// O(copysets) and not O(ranges). It is not safe for concurrent use.
type RangeIndex struct {
	preferences []LeasePreference
	rangeCount  int
	entries     meta.RangeTable[indexEntry]
	groups      map[groupKey]*rangeGroup
	// bounds is the result of listPreferenceBounds. splitKeys has one of them for each range that contains any after its start.
	bounds    [][]byte
	splitKeys map[meta.RangeID][]byte

	colocations []Colocation
	// histories has the ranges that reports have listed lately, and loadRound counts the calls of BalanceLoad.
	histories map[meta.RangeID]*loadHistory
	loadRound int
}

// rangeGroup holds the ranges that placement cannot tell apart. It is never empty.
type rangeGroup struct {
	key    groupKey
	ranges []meta.RangeID
}

type groupKey struct {
	voters    meta.VoterSet
	nonVoters meta.VoterSet
	// addedVoters are those beyond the VoterCount oldest replicas.
	addedVoters meta.VoterSet
	// homeVoters are the VoterCount first replicas, or empty if those are the voters.
	homeVoters      meta.VoterSet
	hasLearner      bool
	leaseholder     meta.NodeID
	preferredRegion meta.Region
	// extras is nil unless the group is one range that has extra non-voters.
	extras *loadHistory
}

// indexEntry locates a range at group.ranges[position]. group is nil for an unknown range.
type indexEntry struct {
	group    *rangeGroup
	position int
}

// NewRangeIndex returns an empty index. It keeps no keys, so other preferences need a new index.
func NewRangeIndex(preferences []LeasePreference) *RangeIndex {
	return &RangeIndex{
		preferences: preferences, groups: make(map[groupKey]*rangeGroup),
		bounds: listPreferenceBounds(preferences), splitKeys: make(map[meta.RangeID][]byte), histories: make(map[meta.RangeID]*loadHistory),
	}
}

// UpdateRange adds or replaces a range in O(1). Call it with every change of the directory.
func (x *RangeIndex) UpdateRange(info meta.RangeInfo) {
	descriptor := info.Descriptor
	key := groupKey{leaseholder: info.Leaseholder, preferredRegion: x.findPreferredRegion(descriptor.Span)}
	key.voters, key.hasLearner = descriptor.GetVoterSet(), slices.ContainsFunc(descriptor.Replicas, meta.Replica.IsLearner)
	key.nonVoters, key.addedVoters = meta.NewVoterSet(descriptor.ListNonVoters()), findAddedVoters(descriptor)
	key.homeVoters = findHomeVoters(descriptor)
	x.RemoveRange(descriptor.RangeID)
	if splitKey := findMiddleBound(x.bounds, descriptor.Span); splitKey != nil {
		x.splitKeys[descriptor.RangeID] = splitKey
	}
	x.addRange(descriptor.RangeID, key)
}

// addRange sets key.extras.
func (x *RangeIndex) addRange(rangeID meta.RangeID, key groupKey) {
	if key.extras = x.histories[rangeID]; key.extras != nil && len(key.extras.extraRegions) == 0 {
		key.extras = nil
	}
	group := x.groups[key]
	if group == nil {
		group = &rangeGroup{key: key}
		x.groups[key] = group
	}
	x.entries.SetValue(rangeID, indexEntry{group: group, position: len(group.ranges)})
	group.ranges = append(group.ranges, rangeID)
	x.rangeCount++
}

// findAddedVoters relies on new replicas being appended to a descriptor.
func findAddedVoters(descriptor *meta.Descriptor) meta.VoterSet {
	if descriptor.CountVoters() <= VoterCount {
		return ""
	}
	var nodeIDs []meta.NodeID
	for _, replica := range descriptor.Replicas {
		if replica.IsVoter() {
			nodeIDs = append(nodeIDs, replica.NodeID)
		}
	}
	return meta.NewVoterSet(nodeIDs[VoterCount:])
}

func findHomeVoters(descriptor *meta.Descriptor) meta.VoterSet {
	first := descriptor.Replicas[:min(VoterCount, len(descriptor.Replicas))]
	isDisplaced := slices.ContainsFunc(first, meta.Replica.IsNonVoter) || descriptor.CountVoters() > VoterCount
	if !isDisplaced || slices.ContainsFunc(first, meta.Replica.IsLearner) {
		return ""
	}
	nodeIDs := make([]meta.NodeID, len(first))
	for i, replica := range first {
		nodeIDs[i] = replica.NodeID
	}
	return meta.NewVoterSet(nodeIDs)
}

// RemoveRange forgets a range, if the index has it.
func (x *RangeIndex) RemoveRange(rangeID meta.RangeID) {
	delete(x.splitKeys, rangeID)
	x.removeFromGroup(rangeID)
}

func (x *RangeIndex) removeFromGroup(rangeID meta.RangeID) {
	entry := x.entries.GetValue(rangeID)
	if entry.group == nil {
		return
	}
	group, lastPosition := entry.group, len(entry.group.ranges)-1
	lastID := group.ranges[lastPosition]
	group.ranges[entry.position] = lastID
	x.entries.SetValue(lastID, entry)
	if group.ranges = group.ranges[:lastPosition]; len(group.ranges) == 0 {
		delete(x.groups, group.key)
	}
	x.entries.SetValue(rangeID, indexEntry{})
	x.rangeCount--
}

// findPreferredRegion returns the region of the longest prefix of the start of span. Its other keys have the same after a split.
func (x *RangeIndex) findPreferredRegion(span meta.Span) meta.Region {
	var best LeasePreference
	for _, preference := range x.preferences {
		if bytes.HasPrefix(span.Start, preference.Prefix) && (best.Region == "" || len(preference.Prefix) > len(best.Prefix)) {
			best = preference
		}
	}
	return best.Region
}

// listGroups returns the groups in an order that does not depend on map iteration.
func (x *RangeIndex) listGroups() []*rangeGroup {
	return slices.SortedFunc(maps.Values(x.groups), func(a, b *rangeGroup) int {
		return cmp.Compare(a.ranges[0], b.ranges[0])
	})
}
