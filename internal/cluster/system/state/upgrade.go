package state

import (
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// maxListedBlockers keeps the refusal of a finalization short.
const maxListedBlockers = 10

// FinalizeUpgradeCommand activates a cluster version, if all nodes have reported that they support it.
type FinalizeUpgradeCommand struct{ Version clusterversion.Version }

func (c FinalizeUpgradeCommand) applyTo(s *State) error {
	if c.Version <= s.ActiveVersion {
		return nil
	}
	if blockers := s.listUpgradeBlockers(c.Version); len(blockers) > 0 {
		return meta.NewError(meta.CodeConditionFailed,
			"nodes %v (%d in all) last ran a release without cluster version %d; start them with the new release first",
			blockers[:min(len(blockers), maxListedBlockers)], len(blockers), c.Version)
	}
	s.ActiveVersion = c.Version
	return nil
}

// recordVersions takes the versions of a heartbeat that has applied. A node stores only a version that was finalized or
// chosen by init, so the state of a new or recovered cluster learns the active version here.
func (s *State) recordVersions(node *Node, versions clusterversion.Range) {
	node.versions, s.ActiveVersion = versions, max(s.ActiveVersion, versions.Min)
}

// listUpgradeBlockers includes the nodes that are down, because they would not start again with their last binary.
func (s *State) listUpgradeBlockers(version clusterversion.Version) (nodeIDs []meta.NodeID) {
	for _, node := range s.Nodes {
		if node.versions.Max < version && !node.GetRecord().IsRevocationEffective() {
			nodeIDs = append(nodeIDs, node.ID)
		}
	}
	return nodeIDs
}

// SummarizeUpgrade omits the nodes that cannot run again.
func (s *State) SummarizeUpgrade() system.UpgradeSummary {
	summary := system.UpgradeSummary{
		ActiveVersion: s.ActiveVersion, TargetVersion: s.ActiveVersion, NodeVersions: map[meta.NodeID]clusterversion.Range{},
	}
	for _, node := range s.Nodes {
		if !node.GetRecord().IsRevocationEffective() {
			summary.NodeVersions[node.ID], summary.TargetVersion = node.versions, max(summary.TargetVersion, node.versions.Max)
		}
	}
	summary.BlockingNodes = s.listUpgradeBlockers(summary.TargetVersion)
	return summary
}
