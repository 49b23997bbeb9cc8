package system

import (
	"cmp"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// maxListedBlockers keeps the refusal of a finalization short.
const maxListedBlockers = 10

// UpgradeSummary is the progress of an upgrade.
type UpgradeSummary struct {
	ActiveVersion clusterversion.Version
	// TargetVersion is the highest version that any node supports, and at least ActiveVersion.
	TargetVersion clusterversion.Version
	// NodeVersions is from the last heartbeat of each node that can still run. It is zero before a node's first one.
	NodeVersions map[meta.NodeID]clusterversion.Range
	// BlockingNodes have not reported that they support TargetVersion.
	BlockingNodes []meta.NodeID
}

// FinalizeUpgrade activates a version, or the highest that a node supports if version is zero, and passes done the active one.
// It fails unless every node has reported support. It follows the calling convention of SetMembership.
func (m *Member) FinalizeUpgrade(version clusterversion.Version, done func(clusterversion.Version, error)) {
	m.runOnLeader(func(err error) { done(0, err) }, func(l *leader) {
		// After a restart of all nodes, no heartbeat of the new release may have applied yet.
		target := max(l.state.summarizeUpgrade().TargetVersion, l.config.Versions.GetRange().Max)
		command := finalizeUpgradeCommand{cmp.Or(version, target)}
		l.proposals.enqueueUrgently(command, func(err error) { done(l.state.activeVersion, err) })
	})
}

type finalizeUpgradeCommand struct{ version clusterversion.Version }

func (c finalizeUpgradeCommand) applyTo(s *state) error {
	if c.version <= s.activeVersion {
		return nil
	}
	if blockers := s.listUpgradeBlockers(c.version); len(blockers) > 0 {
		return meta.NewError(meta.CodeConditionFailed,
			"nodes %v (%d in all) last ran a release without cluster version %d; start them with the new release first",
			blockers[:min(len(blockers), maxListedBlockers)], len(blockers), c.version)
	}
	s.activeVersion = c.version
	return nil
}

// recordVersions takes the versions of a heartbeat that has applied. A node stores only a version that was finalized or
// chosen by init, so the state of a new or recovered cluster learns the active version here.
func (s *state) recordVersions(node *nodeState, versions clusterversion.Range) {
	node.versions, s.activeVersion = versions, max(s.activeVersion, versions.Min)
}

// listUpgradeBlockers includes the nodes that are down, because they would not start again with their last binary.
func (s *state) listUpgradeBlockers(version clusterversion.Version) (nodeIDs []meta.NodeID) {
	for _, node := range s.nodes {
		if node.versions.Max < version && !node.getRecord().IsRevocationEffective() {
			nodeIDs = append(nodeIDs, node.id)
		}
	}
	return nodeIDs
}

func (s *state) summarizeUpgrade() UpgradeSummary {
	summary := UpgradeSummary{
		ActiveVersion: s.activeVersion, TargetVersion: s.activeVersion, NodeVersions: map[meta.NodeID]clusterversion.Range{},
	}
	for _, node := range s.nodes {
		if !node.getRecord().IsRevocationEffective() {
			summary.NodeVersions[node.id], summary.TargetVersion = node.versions, max(summary.TargetVersion, node.versions.Max)
		}
	}
	summary.BlockingNodes = s.listUpgradeBlockers(summary.TargetVersion)
	return summary
}

// activateVersion stops a member whose binary does not support the version, since it could not apply the next entries.
func (r *replica) activateVersion() {
	r.recordFatalError(r.config.Versions.Activate(r.state.activeVersion))
}

// IsVersionActive reports whether this node has activated version. It is safe for concurrent use.
func (m *Member) IsVersionActive(version clusterversion.Version) bool {
	return m.config.Versions.IsActive(version)
}

// GetActiveVersion returns the highest version for which IsVersionActive is true.
func (m *Member) GetActiveVersion() clusterversion.Version { return m.config.Versions.GetRange().Min }
