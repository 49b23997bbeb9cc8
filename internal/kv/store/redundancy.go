package store

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// requestGrowth orders the voters that a waiting write needs, ahead of the planner, which may have thousands of other ranges to grow.
func (mv *replicaMover) requestGrowth(r *localReplica) {
	cluster, descriptor := mv.deps.Cluster, r.state.Descriptor
	hasOrder := r.order != nil && len(r.order.Replicas) >= meta.MinRedundantVoterCount
	if hasOrder || !mv.availability.isWritable(r) || descriptor.ToleratesVoterLoss() || cluster.GetRedundancy() == meta.RedundancyWaived {
		return
	}
	if targets := cluster.CompleteCopyset(descriptor); len(targets) >= meta.MinRedundantVoterCount {
		mv.acceptOrder(r, meta.Order{RangeID: descriptor.RangeID, Replicas: targets})
	}
}
