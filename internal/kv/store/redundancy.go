package store

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// requestGrowth assigns the voters that a waiting write needs, ahead of the planner, which may have thousands of other ranges to grow.
func (mv *replicaMover) requestGrowth(r *localReplica) {
	cluster, descriptor := mv.deps.Cluster, r.state.Descriptor
	hasAssignment := r.assignment != nil && len(r.assignment.Replicas) >= meta.MinRedundantVoterCount
	if hasAssignment || !mv.availability.isWritable(r) || descriptor.ToleratesVoterLoss() || cluster.GetRedundancy() == meta.RedundancyWaived {
		return
	}
	if targets := cluster.CompleteCopyset(descriptor); len(targets) >= meta.MinRedundantVoterCount {
		mv.acceptAssignment(r, meta.Assignment{RangeID: descriptor.RangeID, Replicas: targets})
	}
}
