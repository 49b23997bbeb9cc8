package oracle

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// VoterCount is the number of voters that the manual promises for each range, and the cluster size from which a write
// survives a lost disk. The checks do not take it from the product, whose errors they would then share.
const VoterCount = 3

// regionRule is the promise of a cluster in three regions: no acknowledged write depends on the disks of one.
type regionRule struct {
	// getRegion is nil while the rule does not apply.
	getRegion func(meta.NodeID) meta.Region
	// lastExemptCommit is the last commit from before the rule applied.
	lastExemptCommit hlc.Timestamp
	// onDescriptor may be nil.
	onDescriptor func(previous, next *meta.Descriptor)
}

// RequireTwoRegions demands from now on that no region gets a majority of a range's voters,
// and that two regions have applied each write before its acknowledgement.
func (m *Model) RequireTwoRegions(getRegion func(meta.NodeID) meta.Region) {
	if m.regions.getRegion == nil {
		m.regions.getRegion, m.regions.lastExemptCommit = getRegion, m.GetLastCommit()
	}
}

// PermitOneRegion ends RequireTwoRegions.
func (m *Model) PermitOneRegion() { m.regions.getRegion = nil }

// IsRequiringTwoRegions reports whether RequireTwoRegions is in force.
func (m *Model) IsRequiringTwoRegions() bool { return m.regions.getRegion != nil }

// ObserveDescriptors calls observe whenever a key's range gets a newer descriptor.
func (m *Model) ObserveDescriptors(observe func(previous, next *meta.Descriptor)) {
	m.regions.onDescriptor = observe
}

// HasRegionalMajority reports whether most voters are in one region, in either half of a joint configuration.
func HasRegionalMajority(descriptor *meta.Descriptor, getRegion func(meta.NodeID) meta.Region) bool {
	for _, omitted := range []meta.ReplicaID{descriptor.Incoming, descriptor.Outgoing} {
		countByRegion, voterCount, maxCount := map[meta.Region]int{}, 0, 0
		for _, member := range descriptor.Replicas {
			if region := getRegion(member.NodeID); member.IsVoter() && member.ID != omitted {
				countByRegion[region]++
				voterCount, maxCount = voterCount+1, max(maxCount, countByRegion[region])
			}
		}
		if 2*maxCount > voterCount {
			return true
		}
	}
	return false
}

// checkDescriptor takes the newest descriptor of a key so far, which may be nil, and one that a replica has now.
func (r *regionRule) checkDescriptor(previous, next *meta.Descriptor) {
	if previous == nil || next.Version <= previous.Version {
		return
	}
	Require(r.getRegion == nil || !HasRegionalMajority(next, r.getRegion),
		"a range changes from %+v to %+v, which gives one region a majority", previous, next)
	if r.onDescriptor != nil {
		r.onDescriptor(previous, next)
	}
}

// checkRegions runs at the acknowledgement of c.
func (c *WriteCall) checkRegions() {
	rule := &c.model.regions
	if rule.getRegion == nil || c.committedAt <= rule.lastExemptCommit {
		return
	}
	regions := map[meta.Region]bool{}
	for nodeID, closed := range c.model.keys[c.key].closedByNode {
		if closed >= c.committedAt {
			regions[rule.getRegion(nodeID)] = true
		}
	}
	Require(len(regions) >= 2, "the write to key %s at %d is acknowledged on the disks of only the regions %v", c.key, c.committedAt, regions)
}
