package leader

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// listRequiredZones returns, as sorted REGION/ZONE names, the zones without which a range or the system group has no majority.
// It omits nodes without a zone, and returns nil for a cluster of one zone, which no placement can protect.
func (l *Leader) listRequiredZones() (names []string) {
	zones := map[meta.ZoneID]meta.NodeRecord{}
	nodeIDs := map[meta.ZoneID][]meta.NodeID{}
	for _, node := range l.state.Nodes {
		if record := node.GetRecord(); record.Membership != meta.MembershipRemoved && !record.IsReadOnly {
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
func (l *Leader) isRequired(nodeIDs []meta.NodeID) bool {
	isOutside := func(id state.MemberID) bool { return !slices.Contains(nodeIDs, id.GetNodeID()) }
	return !l.replica.GetVoters().HasQuorum(isOutside) || !l.state.Counts.HasMajorityWithout(nodeIDs)
}

func (l *Leader) assessRegions() (health system.RegionHealth) {
	nodes, nodeIDs := make([]placement.Node, len(l.state.Nodes)), map[meta.Region][]meta.NodeID{}
	for i, node := range l.state.Nodes {
		nodes[i] = l.controller.describeNode(node)
		nodeIDs[node.Identity.Region] = append(nodeIDs[node.Identity.Region], node.ID)
	}
	health.VotingRegions = slices.Sorted(slices.Values(placement.ListVotingRegions(nodes)))
	for _, name := range slices.Sorted(maps.Keys(nodeIDs)) {
		if l.isRequired(nodeIDs[name]) {
			health.RequiredRegions = append(health.RequiredRegions, name)
		}
	}
	health.KeptVoters = slices.DeleteFunc(placement.ListIrreplaceableNodes(nodes), func(nodeID meta.NodeID) bool {
		return l.state.Counts.GetVoterCount(nodeID) == 0 && !l.state.GetNode(nodeID).IsVoter()
	})
	return health
}
