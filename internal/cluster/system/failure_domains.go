package system

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
)

// listRequiredZones returns, as sorted REGION/ZONE names, the zones without which a range or the system group has no majority.
// It omits nodes without a zone, and returns nil for a cluster of one zone, which no placement can protect.
func (l *leader) listRequiredZones() (names []string) {
	zones := map[meta.ZoneID]meta.NodeRecord{}
	nodeIDs := map[meta.ZoneID][]meta.NodeID{}
	for _, node := range l.state.nodes {
		if record := node.getRecord(); record.Membership != meta.MembershipRemoved && !record.IsReadOnly {
			zoneID := record.GetZoneID()
			zones[zoneID], nodeIDs[zoneID] = record, append(nodeIDs[zoneID], record.ID)
		}
	}
	for zoneID, record := range zones {
		if record.Zone == "" || len(zones) == 1 {
			continue
		}
		if l.isRequired(nodeIDs[zoneID]) {
			names = append(names, string(record.Region)+"/"+record.Zone)
		}
	}
	slices.Sort(names)
	return names
}

// isRequired reports whether a range or the system group has no majority without nodeIDs, whatever the health of the others.
func (l *leader) isRequired(nodeIDs []meta.NodeID) bool {
	isOutside := func(id memberID) bool { return !slices.Contains(nodeIDs, id.getNodeID()) }
	return !l.voters.hasQuorum(isOutside) || !l.state.counts.HasMajorityWithout(nodeIDs)
}

// RegionHealth says whether the cluster would survive the loss of a region. Its lists are in ascending order.
type RegionHealth struct {
	// VotingRegions is the result of placement.ListVotingRegions.
	VotingRegions []meta.Region
	// RequiredRegions are those without which a range or the system group has no majority.
	RequiredRegions []meta.Region
	// KeptVoters are the nodes whose voters stay for lack of a third region, although they are dead or being decommissioned.
	KeptVoters []meta.NodeID
}

func (l *leader) assessRegions() (health RegionHealth) {
	nodes, nodeIDs := make([]placement.Node, len(l.state.nodes)), map[meta.Region][]meta.NodeID{}
	for i, node := range l.state.nodes {
		nodes[i] = l.controller.describeNode(node)
		nodeIDs[node.identity.Region] = append(nodeIDs[node.identity.Region], node.id)
	}
	health.VotingRegions = slices.Sorted(slices.Values(placement.ListVotingRegions(nodes)))
	for _, name := range slices.Sorted(maps.Keys(nodeIDs)) {
		if l.isRequired(nodeIDs[name]) {
			health.RequiredRegions = append(health.RequiredRegions, name)
		}
	}
	health.KeptVoters = slices.DeleteFunc(placement.ListIrreplaceableNodes(nodes), func(nodeID meta.NodeID) bool {
		return l.state.counts.GetVoterCount(nodeID) == 0 && !l.state.getNode(nodeID).isVoter()
	})
	return health
}
