package placement

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// testCluster executes assignments in steps, as leaseholders do: one change per range and round.
type testCluster struct {
	t      testing.TB
	random *rand.Rand
	policy ReplicationPolicy
	// nodes and ranges are indexed by ID minus one.
	nodes       []Node
	ranges      []meta.RangeInfo
	index       *RangeIndex
	assignments []meta.Assignment

	roundCount, snapshotCount, transferCount int
	planDurations                            []time.Duration
	// sharedRangeCounts counts the ranges of each pair of nodes; peakPeerCount is its widest row so far.
	sharedRangeCounts map[meta.NodeID]map[meta.NodeID]int
	peakPeerCount     int
}

func getRegionName(regionIndex int) meta.Region {
	return meta.Region(fmt.Sprintf("region-%d", regionIndex))
}

func makeKey(number int) []byte { return fmt.Appendf(nil, "key/%09d", number) }

func makeSplitKeys(rangeCount int) [][]byte {
	splitKeys := make([][]byte, rangeCount-1)
	for i := range splitKeys {
		splitKeys[i] = makeKey(i + 1)
	}
	return splitKeys
}

// newTestCluster returns an initialized cluster with regionSizes[i] nodes in region i.
func newTestCluster(tb testing.TB, rangeCount int, regionSizes ...int) *testCluster {
	tb.Helper()
	c := newEmptyCluster(tb, regionSizes...)
	ranges, err := PlaceRanges(c.listRecords(), makeSplitKeys(rangeCount))
	testkit.RequireNoError(tb, err)
	c.addRanges(ranges)
	return c
}

func newEmptyCluster(tb testing.TB, regionSizes ...int) *testCluster {
	tb.Helper()
	c := &testCluster{
		t: tb, random: rand.New(rand.NewPCG(1, 2)), index: NewRangeIndex(nil), policy: ReplicationPolicy{CanExpand: true},
		sharedRangeCounts: make(map[meta.NodeID]map[meta.NodeID]int),
	}
	c.addNodes(regionSizes...)
	return c
}

func (c *testCluster) addNodes(regionSizes ...int) {
	for regionIndex, size := range regionSizes {
		for range size {
			record := meta.NodeRecord{ID: meta.NodeID(len(c.nodes) + 1), Region: getRegionName(regionIndex), IsLive: true}
			c.nodes = append(c.nodes, Node{Record: record})
			c.sharedRangeCounts[record.ID] = make(map[meta.NodeID]int)
		}
	}
}

func (c *testCluster) addNodeInRegionOf(nodeID meta.NodeID) {
	c.addNodes(1)
	c.nodes[len(c.nodes)-1].Record.Region = c.getNode(nodeID).Record.Region
}

func (c *testCluster) listRecords() []meta.NodeRecord {
	var records []meta.NodeRecord
	for _, node := range c.nodes {
		records = append(records, node.Record)
	}
	return records
}

func (c *testCluster) getNode(nodeID meta.NodeID) *Node { return &c.nodes[nodeID-1] }

func (c *testCluster) addRanges(ranges []meta.RangeInfo) {
	for _, info := range ranges {
		c.ranges = append(c.ranges, meta.RangeInfo{Descriptor: &meta.Descriptor{}})
		c.setRange(info)
	}
}

func (c *testCluster) setRange(info meta.RangeInfo) {
	stored := &c.ranges[info.Descriptor.RangeID-1]
	c.countSharedRange(stored.Descriptor, -1)
	c.countSharedRange(info.Descriptor, 1)
	*stored = info
	c.index.UpdateRange(info)
}

func (c *testCluster) setLeasePreferences(preferences []LeasePreference) {
	c.index = NewRangeIndex(preferences)
	for _, info := range c.ranges {
		c.index.UpdateRange(info)
	}
}

func (c *testCluster) countSharedRange(descriptor *meta.Descriptor, delta int) {
	for _, replica := range descriptor.Replicas {
		counts := c.sharedRangeCounts[replica.NodeID]
		for _, peer := range descriptor.Replicas {
			if counts[peer.NodeID] += delta; counts[peer.NodeID] == 0 || peer == replica {
				delete(counts, peer.NodeID)
			}
		}
	}
}

// splitRange adds a range with the replicas and lease of another. Spans are not maintained.
func (c *testCluster) splitRange(rangeID meta.RangeID) {
	right := c.ranges[rangeID-1]
	right.Descriptor = right.Descriptor.CloneNextVersion()
	right.Descriptor.RangeID = meta.RangeID(len(c.ranges) + 1)
	c.addRanges([]meta.RangeInfo{right})
}

// stopNode makes a node not live, and lets live followers take over its leases.
func (c *testCluster) stopNode(nodeID meta.NodeID) {
	c.getNode(nodeID).Record.IsLive = false
	for _, info := range c.ranges {
		if info.Leaseholder != nodeID {
			continue
		}
		if voters := c.listLiveVoters(info.Descriptor); len(voters) > info.Descriptor.CountVoters()/2 {
			info.Leaseholder = voters[c.random.IntN(len(voters))]
			c.setRange(info)
		}
	}
}

func (c *testCluster) killNode(nodeID meta.NodeID) {
	c.stopNode(nodeID)
	c.getNode(nodeID).IsDead = true
}

func (c *testCluster) listLiveVoters(descriptor *meta.Descriptor) []meta.NodeID {
	var voters []meta.NodeID
	for _, replica := range descriptor.Replicas {
		if replica.IsVoter() && c.getNode(replica.NodeID).Record.IsLive {
			voters = append(voters, replica.NodeID)
		}
	}
	return voters
}

// runRound plans once, and advances most assignments by one step.
func (c *testCluster) runRound() {
	c.t.Helper()
	start := time.Now()
	c.assignments = Plan(c.policy, c.index, c.nodes, c.assignments)
	c.planDurations = append(c.planDurations, time.Since(start))
	c.checkAssignments()
	for _, assignment := range c.assignments {
		if c.random.IntN(10) > 0 {
			c.advanceAssignment(assignment)
		}
	}
	c.peakPeerCount = max(c.peakPeerCount, c.getMaxPeerCount())
	c.roundCount++
}

func (c *testCluster) checkAssignments() {
	c.t.Helper()
	hasAssignment := make(map[meta.RangeID]bool)
	replicaAssignmentCount, receivedCounts := 0, make(map[meta.NodeID]int)
	for _, assignment := range c.assignments {
		descriptor := c.ranges[assignment.RangeID-1].Descriptor
		if hasAssignment[assignment.RangeID] || len(c.listLiveVoters(descriptor)) <= descriptor.CountVoters()/2 {
			c.t.Fatalf("assignment %+v is a duplicate, or range %+v has no quorum", assignment, descriptor)
		}
		hasAssignment[assignment.RangeID] = true
		if assignment.SplitKey == nil && !c.getNode(assignment.Leaseholder).isAvailable() {
			c.t.Fatalf("assignment %+v names an unavailable leaseholder", assignment)
		}
		if slices.ContainsFunc(slices.Concat(assignment.Replicas, assignment.NonVoters), func(nodeID meta.NodeID) bool {
			_, exists := descriptor.FindNode(nodeID)
			return !exists
		}) || !c.policy.HasStandbys && len(assignment.Replicas) > 0 {
			replicaAssignmentCount++
		}
		for _, nodeID := range assignment.Replicas {
			if _, exists := descriptor.FindNode(nodeID); exists {
				continue
			}
			receivedCounts[nodeID]++
			node := c.getNode(nodeID)
			isRepair := slices.ContainsFunc(descriptor.Replicas, func(replica meta.Replica) bool { return !c.getNode(replica.NodeID).isMember() })
			if isEligible := node.isAvailable() || isRepair && node.isMember() && node.Record.IsLive; !isEligible || node.Load.IsDiskLow || receivedCounts[nodeID] > minReplicaAssignmentsPerNode {
				c.t.Fatalf("assignment %+v adds replica number %d to node %+v", assignment, receivedCounts[nodeID], node)
			}
		}
	}
	if replicaAssignmentCount > maxReplicaAssignments {
		c.t.Fatalf("%d replica assignments, expected at most %d", replicaAssignmentCount, maxReplicaAssignments)
	}
}

// advanceAssignment splits the range, adds the learners, promotes them, or else transfers the lease and removes the surplus replicas.
func (c *testCluster) advanceAssignment(assignment meta.Assignment) {
	info := c.ranges[assignment.RangeID-1]
	descriptor := info.Descriptor.CloneNextVersion()
	if assignment.SplitKey != nil {
		right := info
		right.Descriptor = info.Descriptor.CloneNextVersion()
		right.Descriptor.RangeID, right.Descriptor.Span.Start = meta.RangeID(len(c.ranges)+1), assignment.SplitKey
		descriptor.Span.End, info.Descriptor = assignment.SplitKey, descriptor
		c.setRange(info)
		c.addRanges([]meta.RangeInfo{right})
		return
	}
	isChanged, targets := false, slices.Concat(assignment.Replicas, assignment.NonVoters)
	for _, nodeID := range targets {
		role := meta.RoleVoter
		if slices.Contains(assignment.NonVoters, nodeID) {
			role = meta.RoleNonVoter
		}
		i := slices.IndexFunc(descriptor.Replicas, func(replica meta.Replica) bool { return replica.NodeID == nodeID })
		if i < 0 {
			descriptor.Replicas = append(descriptor.Replicas, meta.Replica{NodeID: nodeID, Role: meta.RoleLearner})
			c.snapshotCount++
			isChanged = true
		} else if descriptor.Replicas[i].Role != role && (!descriptor.Replicas[i].IsVoter() || descriptor.CountVoters() > 3) {
			descriptor.Replicas[i].Role = role
			isChanged = true
		}
	}
	if holder, _ := descriptor.FindNode(info.Leaseholder); !isChanged || holder.IsNonVoter() {
		if info.Leaseholder != assignment.Leaseholder {
			c.transferCount++
		}
		info.Leaseholder = assignment.Leaseholder
	}
	if !isChanged {
		descriptor.Replicas = slices.DeleteFunc(descriptor.Replicas, func(replica meta.Replica) bool {
			return len(assignment.Replicas) > 0 && !slices.Contains(targets, replica.NodeID)
		})
		c.orderHomeVotersFirst(info.Descriptor, descriptor)
	} else if len(assignment.NonVoters) > 0 {
		c.orderSwappedReplicas(info.Descriptor, descriptor)
	}
	info.Descriptor = descriptor
	c.setRange(info)
}

// orderHomeVotersFirst gives the indexes of the removed home voters to later voters, as a leaseholder does.
func (c *testCluster) orderHomeVotersFirst(previous, next *meta.Descriptor) {
	first := previous.Replicas[:min(3, len(previous.Replicas))]
	getRank := func(replica meta.Replica) int {
		isSuccessor := slices.ContainsFunc(first, func(home meta.Replica) bool {
			_, remains := next.FindNode(home.NodeID)
			return !remains && c.getNode(home.NodeID).Record.Region == c.getNode(replica.NodeID).Record.Region
		})
		return slices.Index([]bool{slices.Contains(first, replica), replica.IsVoter() && isSuccessor, replica.IsVoter(), true}, true)
	}
	slices.SortStableFunc(next.Replicas, func(a, b meta.Replica) int { return getRank(a) - getRank(b) })
}

// orderSwappedReplicas gives the index of a live voter that has become a standby to its successor, as a leaseholder does.
func (c *testCluster) orderSwappedReplicas(previous, next *meta.Descriptor) {
	for i, replica := range previous.Replicas[:min(3, len(previous.Replicas))] {
		record := c.getNode(replica.NodeID).Record
		if !replica.IsVoter() || !next.Replicas[i].IsNonVoter() || !record.IsLive {
			continue
		}
		later := next.Replicas[3:]
		j := slices.IndexFunc(later, func(other meta.Replica) bool {
			return other.IsVoter() && c.getNode(other.NodeID).Record.Region == record.Region
		})
		if j < 0 {
			j = slices.IndexFunc(later, meta.Replica.IsVoter)
		}
		next.Replicas[i], later[j] = later[j], next.Replicas[i]
	}
}

// runUntilStable runs rounds until Plan returns no assignment, which is a fixed point because Plan is pure.
func (c *testCluster) runUntilStable() {
	c.t.Helper()
	const maxRoundCount = 1000
	for range maxRoundCount {
		if c.runRound(); len(c.assignments) == 0 {
			return
		}
	}
	c.t.Fatalf("%d assignments after %d rounds, the first is %+v", len(c.assignments), maxRoundCount, c.assignments[0])
}

// getMaxPeerCount counts the live peers of live nodes, learners included.
func (c *testCluster) getMaxPeerCount() int {
	maxPeerCount := 0
	for nodeID, counts := range c.sharedRangeCounts {
		peerCount := 0
		for peerID := range counts {
			if c.getNode(nodeID).Record.IsLive && c.getNode(peerID).Record.IsLive {
				peerCount++
			}
		}
		maxPeerCount = max(maxPeerCount, peerCount)
	}
	return maxPeerCount
}

func countByNode(ranges []meta.RangeInfo) (replicaCounts, leaseCounts map[meta.NodeID]int) {
	replicaCounts, leaseCounts = make(map[meta.NodeID]int), make(map[meta.NodeID]int)
	for _, info := range ranges {
		leaseCounts[info.Leaseholder]++
		for _, replica := range info.Descriptor.Replicas {
			replicaCounts[replica.NodeID]++
		}
	}
	return replicaCounts, leaseCounts
}

// getImbalance returns the largest relative distance of an available node's count from the mean of
// its region (isPerRegion) or of the cluster. A distance below 1 cannot be avoided, and counts as zero.
func (c *testCluster) getImbalance(counts map[meta.NodeID]int, isPerRegion bool) float64 {
	countsByRegion := make(map[meta.Region][]int)
	dataRegions := []meta.Region{getRegionName(0), getRegionName(1), getRegionName(2)}
	for _, node := range c.nodes {
		if !slices.Contains(dataRegions, node.Record.Region) {
			if counts[node.Record.ID] > 0 {
				return math.Inf(1)
			}
			continue
		}
		if !isPerRegion {
			node.Record.Region = ""
		}
		if node.isAvailable() {
			countsByRegion[node.Record.Region] = append(countsByRegion[node.Record.Region], counts[node.Record.ID])
		}
	}
	imbalance := 0.0
	for regionCounts := range maps.Values(countsByRegion) {
		mean := 0.0
		for _, count := range regionCounts {
			mean += float64(count) / float64(len(regionCounts))
		}
		for _, count := range regionCounts {
			if distance := math.Abs(float64(count) - mean); distance >= 1 {
				imbalance = max(imbalance, distance/mean)
			}
		}
	}
	return imbalance
}

// checkReplicas checks that every range is on members only, with the right voter and region counts.
func (c *testCluster) checkReplicas() {
	c.t.Helper()
	memberCount, memberRegions := 0, make(map[meta.Region]bool)
	for _, node := range c.nodes {
		if node.isMember() {
			memberCount++
			memberRegions[node.Record.Region] = true
		}
	}
	for _, info := range c.ranges {
		regions := make(map[meta.Region]bool)
		for _, replica := range info.Descriptor.Replicas {
			if replica.IsNonVoter() && c.getNode(replica.NodeID).Record.IsReadOnly {
				continue
			}
			if !replica.IsVoter() || !c.getNode(replica.NodeID).isMember() {
				c.t.Fatalf("range %+v has a learner, or a replica on a node that is no member", info.Descriptor)
			}
			regions[c.getNode(replica.NodeID).Record.Region] = true
		}
		_, hasLeaseholder := info.Descriptor.FindNode(info.Leaseholder)
		if info.Descriptor.CountVoters() != min(3, memberCount) || len(regions) != min(3, len(memberRegions)) || !hasLeaseholder {
			c.t.Fatalf("range %+v with leaseholder %d is in %d regions; the cluster has %d nodes in %d regions",
				info.Descriptor, info.Leaseholder, len(regions), memberCount, len(memberRegions))
		}
	}
}

// checkBalance checks the replicas, the peer bound, and that replicas and leases are within maxImbalance of even.
func (c *testCluster) checkBalance(maxImbalance float64) {
	c.t.Helper()
	c.checkReplicas()
	replicaCounts, leaseCounts := countByNode(c.ranges)
	replicaImbalance, leaseImbalance := c.getImbalance(replicaCounts, true), c.getImbalance(leaseCounts, false)
	c.t.Logf("%d rounds, %d snapshots, %d transfers; imbalance: replicas %.1f%%, leases %.1f%%; peers %d, at peak %d",
		c.roundCount, c.snapshotCount, c.transferCount, 100*replicaImbalance, 100*leaseImbalance, c.getMaxPeerCount(), c.peakPeerCount)
	if max(replicaImbalance, leaseImbalance) > maxImbalance {
		c.t.Errorf("replica imbalance %.3f, lease imbalance %.3f, expected at most %.3f", replicaImbalance, leaseImbalance, maxImbalance)
	}
	if peerCount := c.getMaxPeerCount(); peerCount > MaxPeers {
		c.t.Errorf("a node has %d peers, expected at most %d", peerCount, MaxPeers)
	}
	c.roundCount, c.snapshotCount, c.transferCount, c.peakPeerCount = 0, 0, 0, 0
}
