package directory

import (
	"hash/maphash"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// NodeCounts is what the directory assigns to one node. ReplicaCount includes learners.
type NodeCounts struct {
	ReplicaCount, LeaseCount int
}

// RedundancyCounts classifies ranges by their number of voters, live or not.
type RedundancyCounts struct {
	// NonRedundantCount is the number of ranges that would not survive the loss of a voter.
	// SoleVoterCount is the part of it with one voter.
	NonRedundantCount, SoleVoterCount int
}

// Counts aggregates a directory incrementally, so that no query visits the ranges.
type Counts struct {
	byNode      map[meta.NodeID]NodeCounts
	voterCounts map[meta.NodeID]int
	byVoters    map[meta.VoterSet]int
	byNonVoters map[meta.VoterSet]int
	// byReadable counts the ranges by the nodes of their voters and non-voters.
	byReadable map[meta.VoterSet]int
	redundancy RedundancyCounts
	// boundarySum adds the hash of each range's start key, and subtracts that of its end key.
	boundarySum uint64
	hashSeed    maphash.Seed
}

// NewCounts returns the counts of an empty directory.
func NewCounts() *Counts {
	return &Counts{
		byNode: make(map[meta.NodeID]NodeCounts), voterCounts: make(map[meta.NodeID]int),
		byVoters: make(map[meta.VoterSet]int), byNonVoters: make(map[meta.VoterSet]int),
		byReadable: make(map[meta.VoterSet]int), hashSeed: maphash.MakeSeed(),
	}
}

// ApplyChange accounts for the result of an UpdateRange.
func (c *Counts) ApplyChange(change Change) {
	for _, removed := range change.Removed {
		c.addLease(removed.Leaseholder, -1)
		c.addReplicas(removed.Descriptor, -1)
	}
	if change.Previous.Descriptor != nil {
		c.addLease(change.Previous.Leaseholder, -1)
	}
	c.addLease(change.Current.Leaseholder, 1)
	if change.Previous.Descriptor == change.Current.Descriptor {
		return
	}
	if change.Previous.Descriptor != nil {
		c.addReplicas(change.Previous.Descriptor, -1)
	}
	c.addReplicas(change.Current.Descriptor, 1)
}

// MoveLease accounts for the result of an UpdateLease.
func (c *Counts) MoveLease(from, to meta.NodeID) {
	c.addLease(from, -1)
	c.addLease(to, 1)
}

func (c *Counts) addLease(nodeID meta.NodeID, delta int) {
	counts := c.byNode[nodeID]
	counts.LeaseCount += delta
	c.byNode[nodeID] = counts
}

func (c *Counts) addReplicas(descriptor *meta.Descriptor, delta int) {
	for _, replica := range descriptor.Replicas {
		counts := c.byNode[replica.NodeID]
		counts.ReplicaCount += delta
		c.byNode[replica.NodeID] = counts
		if replica.IsVoter() {
			c.voterCounts[replica.NodeID] += delta
		}
	}
	c.boundarySum += uint64(delta) * (maphash.Bytes(c.hashSeed, descriptor.Span.Start) - maphash.Bytes(c.hashSeed, descriptor.Span.End))
	if !descriptor.ToleratesVoterLoss() {
		c.redundancy.NonRedundantCount += delta
	}
	if descriptor.CountVoters() == 1 {
		c.redundancy.SoleVoterCount += delta
	}
	voters := descriptor.GetVoterSet()
	if c.byVoters[voters] += delta; c.byVoters[voters] == 0 {
		delete(c.byVoters, voters)
	}
	nonVoters := meta.NewVoterSet(descriptor.ListNonVoters())
	if c.byNonVoters[nonVoters] += delta; c.byNonVoters[nonVoters] == 0 {
		delete(c.byNonVoters, nonVoters)
	}
	readable := voters
	if nonVoters != "" {
		readable = meta.NewVoterSet(append(voters.ListNodes(), nonVoters.ListNodes()...))
	}
	if c.byReadable[readable] += delta; c.byReadable[readable] == 0 {
		delete(c.byReadable, readable)
	}
}

// VisitReplicaSets passes visit each distinct set of the nodes that serve a range's reads, and its number of ranges, in any order.
func (c *Counts) VisitReplicaSets(visit func(nodeIDs []meta.NodeID, rangeCount int)) {
	for readable, rangeCount := range c.byReadable {
		visit(readable.ListNodes(), rangeCount)
	}
}

// CountRangesWithNonVoter returns the number of ranges with a non-voter on a node for which isSelected is true.
func (c *Counts) CountRangesWithNonVoter(isSelected func(meta.NodeID) bool) (totalCount int) {
	for nonVoters, rangeCount := range c.byNonVoters {
		if slices.ContainsFunc(nonVoters.ListNodes(), isSelected) {
			totalCount += rangeCount
		}
	}
	return totalCount
}

// GetNodeCounts returns the counts of one node.
func (c *Counts) GetNodeCounts(nodeID meta.NodeID) NodeCounts { return c.byNode[nodeID] }

// GetVoterCount returns the number of ranges in which a node votes.
func (c *Counts) GetVoterCount(nodeID meta.NodeID) int { return c.voterCounts[nodeID] }

// GetRedundancyCounts costs O(1).
func (c *Counts) GetRedundancyCounts() RedundancyCounts { return c.redundancy }

// IsContiguous reports whether each range ends where another starts, which is false while only one half of a split is listed.
// It costs O(1), and errs with a probability of 2^-64.
func (c *Counts) IsContiguous() bool { return c.boundarySum == 0 }
