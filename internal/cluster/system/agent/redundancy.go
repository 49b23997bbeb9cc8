package agent

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
)

// GetRedundancy implements store.Cluster. It is safe for concurrent use.
func (a *Agent) GetRedundancy() meta.Redundancy { return meta.Redundancy(a.redundancyLevel.Load()) }

// CompleteCopyset implements store.Cluster. While writes wait for the system group, it returns no copyset with a node that is not live:
// if another node joins in its place, such a range would take writes and stop at the loss of one disk.
func (a *Agent) CompleteCopyset(descriptor *meta.Descriptor) []meta.NodeID {
	copyset := placement.CompleteCopyset(a.GetView().Nodes, descriptor)
	for _, nodeID := range copyset {
		if record, _ := a.GetNode(nodeID); !record.IsLive && a.redundancy.Level == meta.RedundancyPending {
			return nil
		}
	}
	return copyset
}

// updateRedundancy ignores a report that a later one has overtaken. It confirms the end of a waiver with a heartbeat at once.
func (a *Agent) updateRedundancy(report protocol.RedundancyReport) {
	if report.Version == 0 || report.Version < a.redundancy.Version && report.Level < meta.RedundancyOfSystemGroup {
		return
	}
	if a.redundancy.Level >= meta.RedundancyOfSystemGroup {
		report.Level = max(report.Level, a.redundancy.Level)
	} else if a.redundancy.Level == meta.RedundancyWaived && report.Level != meta.RedundancyWaived {
		a.nextHeartbeat = 0
	}
	a.redundancy = report
	a.redundancyLevel.Store(uint32(report.Level))
}
