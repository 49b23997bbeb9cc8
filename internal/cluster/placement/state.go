package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// planner is the working state of one call. Its counts include the effect of all its assignments.
type planner struct {
	policy ReplicationPolicy
	index  *RangeIndex
	// members lists the nodes that are expected to hold voters, in the caller's order.
	members   []*nodeState
	nodesByID map[meta.NodeID]*nodeState
	// membersByRegion divides members, and votingRegions is the result of ListVotingRegions.
	membersByRegion map[meta.Region][]*nodeState
	votingRegions   []meta.Region
	// replicaCount, regionCount and zoneCount are the size of a valid copyset, and its numbers of regions and zones.
	replicaCount, regionCount, zoneCount int
	// readOnlyNodes lists, for each read-only region, the nodes that are expected to hold non-voters.
	readOnlyNodes map[meta.Region][]*nodeState
	// readOnlyRegions lists its keys in ascending order.
	readOnlyRegions []meta.Region

	copysets      []*copysetState
	copysetsByKey map[meta.VoterSet]*copysetState
	groups        []*groupState
	groupsByKey   map[groupKey]*groupState
	// hotRanges holds the request rates that the nodes have reported.
	hotRanges map[meta.RangeID]float64

	assignments []meta.Assignment
	// assignedLeaseholders has an entry for each range with an assignment.
	assignedLeaseholders                                          map[meta.RangeID]*nodeState
	replicaAssignmentCount, leaseAssignmentCount, roleChangeCount int
	// standbyCounts is nil before countStandbys.
	standbyCounts map[meta.Region]int
	// hasPairedCopysets is true after pairCopysets.
	hasPairedCopysets bool
	// movingLowDiskCount is the highest number of low disks among the voters of a range with a replica assignment.
	movingLowDiskCount int
}

type nodeState struct {
	Node
	// replicaCount counts the ranges whose home copyset has the node, and nonVoterCount its other replicas.
	replicaCount, nonVoterCount, leaseCount int
	// zoneIndex is equal for the members of a zone, and zero for other nodes.
	zoneIndex int
	// firstVoters holds the result of getFirstVoter for the ranges of which the node has a non-voter.
	firstVoters map[*nodeState]bool
	// evenReplicaCount is the node's share of the replicas. It is zero unless the node is a member.
	evenReplicaCount float64
	isInSpareRegion  bool
	peerLimit        int
	// replicasPerRegion is that of the policy. It scales all bounds on peers.
	replicasPerRegion int
	// peers lists the members that share at least one range with the node, in any role.
	peers    []peerLink
	copysets []*copysetState
	// contacts lists the live nodes that share a range with the node now, or will during an assignment.
	contacts []*nodeState

	snapshotsSent, snapshotsReceived      int
	leaseAssignmentCount, roleChangeCount int
}

type copysetState struct {
	nodes      []*nodeState
	rangeCount int
	groups     []*groupState
	hasQuorum  bool
	// hasWaitingRanges is true if more than a few ranges may lack that quorum, because they wait for a verifier.
	hasWaitingRanges bool
	// isAvailable is true if every node is.
	isAvailable bool
	// isValid is true if the nodes are members, of the right number, in the right number of regions and zones.
	isValid bool
	// outage replaces the rules of isValid, unless it is nil. It is set only if the index has ranges on the copyset.
	outage *outageShape
	// isRetiring is true if the copyset is being emptied, to free a node of a peer.
	isRetiring bool
	// standbys are the nodes that hold the standbys of most of its ranges, or that should; see findStandbys and pairCopysets.
	standbys []*nodeState
}

type groupState struct {
	*rangeGroup
	// copyset has the voters. home is another one only while standbys vote.
	// The balance and the peers count the ranges at home, so that such a swap causes no copy.
	copyset, home *copysetState
	leaseholder   *nodeState
	nonVoters     []*nodeState
	// freeCount is the number of ranges that have no assignment.
	freeCount int
	// pinnedCount of the ranges have been placed by their reads or bytes, so the balance of the counts leaves them alone.
	pinnedCount int
	// isRetiring is true if the ranges move to other nodes, to free a node of a peer.
	isRetiring bool
}

func newPlanner(policy ReplicationPolicy, index *RangeIndex, nodes []Node, inFlight []meta.Assignment) *planner {
	p := &planner{
		policy:               policy,
		index:                index,
		nodesByID:            make(map[meta.NodeID]*nodeState, len(nodes)),
		membersByRegion:      make(map[meta.Region][]*nodeState),
		votingRegions:        ListVotingRegions(nodes),
		readOnlyNodes:        make(map[meta.Region][]*nodeState),
		copysetsByKey:        make(map[meta.VoterSet]*copysetState),
		groupsByKey:          make(map[groupKey]*groupState, len(index.groups)),
		hotRanges:            make(map[meta.RangeID]float64),
		assignedLeaseholders: make(map[meta.RangeID]*nodeState, len(inFlight)),
	}
	p.addNodes(nodes)
	for _, group := range index.listGroups() {
		p.addGroup(group)
	}
	for _, set := range p.copysets {
		set.outage = p.findOutageShape(set)
	}
	for rangeID, history := range index.histories {
		if group := p.findGroup(rangeID); group != nil && history.isPinned {
			group.pinnedCount++
		}
	}
	for _, assignment := range inFlight {
		if group := p.findGroup(assignment.RangeID); group != nil && p.isAssignmentPending(group, assignment) {
			p.keepAssignment(group, assignment)
		}
	}
	return p
}

func (p *planner) addNodes(nodes []Node) {
	var memberRecords []meta.NodeRecord
	spareRegions, zoneIndexes := findSpareRegions(nodes), make(map[meta.ZoneID]int)
	for _, node := range nodes {
		// A range keeps its promoted standbys for the stable period.
		node.IsReturning = node.IsReturning || p.policy.HasStandbys && node.HasFailed
		state := &nodeState{Node: node, replicasPerRegion: p.policy.GetReplicasPerRegion()}
		p.nodesByID[node.Record.ID] = state
		if node.Record.IsReadOnly && node.isStaying() {
			p.readOnlyNodes[node.Record.Region] = append(p.readOnlyNodes[node.Record.Region], state)
		}
		if node.isMember() {
			state.zoneIndex = cmp.Or(zoneIndexes[node.Record.GetZoneID()], len(zoneIndexes)+1)
			zoneIndexes[node.Record.GetZoneID()] = state.zoneIndex
			p.members = append(p.members, state)
			p.membersByRegion[node.Record.Region] = append(p.membersByRegion[node.Record.Region], state)
			if state.isInSpareRegion = slices.Contains(spareRegions, node.Record.Region); state.isInSpareRegion {
				state.evenReplicaCount, state.peerLimit = spareReplicaCount, len(nodes)
			} else {
				memberRecords = append(memberRecords, node.Record)
			}
		}
		for _, load := range node.Load.HotRanges {
			p.hotRanges[load.RangeID] = max(p.hotRanges[load.RangeID], float64(load.RequestsPerSecond))
		}
	}
	p.readOnlyRegions = slices.Sorted(maps.Keys(p.readOnlyNodes))
	regions := groupByRegion(memberRecords)
	p.replicaCount, p.regionCount = min(VoterCount, len(p.members)), min(DataRegionCount, len(regions))
	p.zoneCount = min(VoterCount, len(zoneIndexes))
	minNodeShare := 1.0
	for _, zone := range listZones(regions) {
		minNodeShare = min(minNodeShare, zone.getNodeShare())
	}
	for _, zone := range listZones(regions) {
		// A node of a small region must share ranges with many nodes of a large one: at least
		// two peers for each multiple of the smallest share. It is allowed twice that.
		peerLimit := p.policy.GetReplicasPerRegion() * max(MaxPeers, int(math.Round(4*zone.getNodeShare()/minNodeShare)))
		for _, nodeID := range zone.nodes {
			p.nodesByID[nodeID].evenReplicaCount = zone.getNodeShare() * float64(p.index.rangeCount)
			p.nodesByID[nodeID].peerLimit = peerLimit
		}
	}
}

func (p *planner) addGroup(group *rangeGroup) {
	assignable := p.selectAssignableRanges(group)
	state := &groupState{
		rangeGroup:  assignable,
		copyset:     p.getCopyset(group.key.voters),
		leaseholder: p.getNode(group.key.leaseholder),
		freeCount:   len(assignable.ranges),
	}
	p.groups = append(p.groups, state)
	p.groupsByKey[group.key] = state
	state.copyset.groups = append(state.copyset.groups, state)
	state.nonVoters, state.home = p.getNodes(group.key.nonVoters.ListNodes()), state.copyset
	if p.policy.HasStandbys && group.key.homeVoters != "" && p.getCopyset(group.key.homeVoters).isValid {
		state.home = p.getCopyset(group.key.homeVoters)
	}
	p.addRanges(state, state.home, state.listReplicas(), len(group.ranges))
	peers := p.selectPeers(state, state.home, state.listReplicas())
	addContacts(peers, peers)
	state.leaseholder.leaseCount += len(group.ranges)
}

// listReplicas returns the nodes of the voters and of the non-voters. The caller must not modify the result.
func (g *groupState) listReplicas() []*nodeState {
	return append(slices.Clip(g.copyset.nodes), g.nonVoters...)
}

func (g *groupState) hasReplicaOn(node *nodeState) bool {
	return slices.Contains(g.copyset.nodes, node) || slices.Contains(g.nonVoters, node)
}

// hasUnpinnedRange may be false although the pinned ranges have assignments, and another has none.
func (g *groupState) hasUnpinnedRange() bool { return g.freeCount > g.pinnedCount }

func (p *planner) getNodes(nodeIDs []meta.NodeID) (nodes []*nodeState) {
	for _, nodeID := range nodeIDs {
		nodes = append(nodes, p.getNode(nodeID))
	}
	return nodes
}

// getNode returns the state of a node. A node without a record counts as dead.
func (p *planner) getNode(nodeID meta.NodeID) *nodeState {
	node := p.nodesByID[nodeID]
	if node == nil {
		node = &nodeState{Node: Node{Record: meta.NodeRecord{ID: nodeID}, IsDead: true}}
		p.nodesByID[nodeID] = node
	}
	return node
}

// getCopyset returns the state of a copyset, which starts with no ranges.
func (p *planner) getCopyset(key meta.VoterSet) *copysetState {
	if set := p.copysetsByKey[key]; set != nil {
		return set
	}
	set := &copysetState{nodes: make([]*nodeState, len(key.ListNodes()))}
	for i, nodeID := range key.ListNodes() {
		node := p.getNode(nodeID)
		node.copysets = append(node.copysets, set)
		set.nodes[i] = node
	}
	set.hasQuorum = countLiveNodes(set.nodes) > len(set.nodes)/2
	set.hasWaitingRanges = countUsableNodes(key, set.nodes) <= len(set.nodes)/2
	set.isAvailable = !slices.ContainsFunc(set.nodes, func(node *nodeState) bool { return !node.isAvailable() })
	set.isValid = p.isValidCopyset(set.nodes)
	p.copysets = append(p.copysets, set)
	p.copysetsByKey[key] = set
	return set
}

// findGroup returns nil if the range is not in the index.
func (p *planner) findGroup(rangeID meta.RangeID) *groupState {
	if entry := p.index.entries.GetValue(rangeID); entry.group != nil {
		return p.groupsByKey[entry.group.key]
	}
	return nil
}

func (p *planner) isValidCopyset(nodes []*nodeState) bool {
	return len(nodes) == p.replicaCount && p.isSpread(nodes) &&
		!slices.ContainsFunc(nodes, func(node *nodeState) bool { return !node.isMember() })
}

// addRanges counts delta more ranges of group whose home is c, and whose replicas of any role are on replicas.
func (p *planner) addRanges(group *groupState, c *copysetState, replicas []*nodeState, delta int) {
	c.rangeCount += delta
	for _, node := range c.nodes {
		node.replicaCount += delta
	}
	c.addNonVoters(replicas, delta)
	addLinks(p.selectPeers(group, c, replicas), delta)
}

// selectPeers returns those replicas of a range that count as peers. Standbys that are about to be removed do not.
func (p *planner) selectPeers(group *groupState, home *copysetState, replicas []*nodeState) []*nodeState {
	if !p.hasMemberNonVoters(group) {
		return home.nodes
	}
	return slices.DeleteFunc(slices.Clone(replicas), func(node *nodeState) bool { return node.Record.IsReadOnly })
}

func hasRegion(nodes []*nodeState, name meta.Region) bool {
	return slices.ContainsFunc(nodes, func(node *nodeState) bool { return node.Record.Region == name })
}

func selectRegion(nodes []*nodeState, name meta.Region) (selected []*nodeState) {
	for _, node := range nodes {
		if node.Record.Region == name {
			selected = append(selected, node)
		}
	}
	return selected
}

func selectMembers(nodes []*nodeState) []*nodeState {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *nodeState) bool { return !node.isMember() })
}

// subtractNodes returns a new slice with those of nodes that are not in others.
func subtractNodes(nodes, others []*nodeState) []*nodeState {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *nodeState) bool { return slices.Contains(others, node) })
}

func countRegions(nodes []*nodeState) int {
	regionCount := 0
	for i, node := range nodes {
		if !hasRegion(nodes[:i], node.Record.Region) {
			regionCount++
		}
	}
	return regionCount
}

func countZones(nodes []*nodeState) int {
	zoneCount := 0
	for i, node := range nodes {
		if !slices.ContainsFunc(nodes[:i], func(other *nodeState) bool { return other.zoneIndex == node.zoneIndex }) {
			zoneCount++
		}
	}
	return zoneCount
}

// isSpread reports whether nodes are in as many regions and zones as a copyset can be.
func (p *planner) isSpread(nodes []*nodeState) bool {
	return countRegions(nodes) == p.regionCount && countZones(nodes) == p.zoneCount
}

func countLiveNodes(nodes []*nodeState) int {
	liveCount := 0
	for _, node := range nodes {
		if node.Record.IsLive && !node.IsDead && node.Record.Membership != meta.MembershipRemoved {
			liveCount++
		}
	}
	return liveCount
}

// listNodeIDs returns the IDs of nodes in ascending order.
func listNodeIDs(nodes []*nodeState) []meta.NodeID {
	nodeIDs := slices.Grow([]meta.NodeID(nil), len(nodes))
	for _, node := range nodes {
		nodeIDs = append(nodeIDs, node.Record.ID)
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}
