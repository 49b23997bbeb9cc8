package state

import (
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// BuildSummary omits what only the leader knows, and counts all ranges as under-replicated.
func (s *State) BuildSummary() system.Summary {
	summary := system.Summary{RangeCount: s.Directory.CountRanges(), LeasePreferences: s.Preferences, Upgrade: s.SummarizeUpgrade()}
	summary.Backup, summary.Settings = s.Backup, s.GetSettings()
	summary.UnderReplicatedCount = summary.RangeCount
	for _, node := range s.Nodes {
		summary.Nodes = append(summary.Nodes, s.SummarizeNode(node))
	}
	return summary
}

// SummarizeNode omits what only the leader knows.
func (s *State) SummarizeNode(node *Node) system.NodeSummary {
	return system.NodeSummary{
		Record:        node.GetRecord(),
		IsDead:        node.IsDead,
		IsSystemVoter: node.IsVoter(),
		IsWrittenOff:  node.Revocation == RevocationLost,
		Counts:        s.Counts.GetNodeCounts(node.ID),
		Load:          node.Report.Load,
	}
}
