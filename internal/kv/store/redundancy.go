package store

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// isRedundantEnough reports whether an acknowledgement would mean what the cluster's size promises.
// It is checked when a write is proposed: a replica that holds the write then also knows the voters that passed the check.
func (r *localReplica) isRedundantEnough() bool {
	s := r.store
	redundancy := s.deps.Cluster.GetRedundancy()
	if redundancy == meta.RedundancyWaived {
		// A third node starts without this node's knowledge only after the waiver has expired.
		return s.now < s.health.liveness.ValidUntil
	}
	return redundancy >= meta.RedundancyOfSystemGroup && r.state.Descriptor.ToleratesVoterLoss()
}

// requestGrowth orders the voters that a waiting write needs, ahead of the planner, which may have thousands of other ranges to grow.
func (r *localReplica) requestGrowth() {
	cluster, descriptor := r.store.deps.Cluster, r.state.Descriptor
	hasOrder := r.order != nil && len(r.order.Replicas) >= meta.MinRedundantVoterCount
	if hasOrder || !r.isWritable() || descriptor.ToleratesVoterLoss() || cluster.GetRedundancy() == meta.RedundancyWaived {
		return
	}
	if targets := cluster.CompleteCopyset(descriptor); len(targets) >= meta.MinRedundantVoterCount {
		r.acceptOrder(meta.Order{RangeID: descriptor.RangeID, Replicas: targets})
	}
}
