package store

import (
	"cmp"
	"time"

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

// lacksSecondCopy reports whether the range takes no write until another node has received it.
func (r *localReplica) lacksSecondCopy(cluster Cluster) bool {
	return r.state.Descriptor.CountVoters() == 1 && cluster.GetRedundancy() != meta.RedundancyWaived
}

// awaitsFailedNode reports whether all writes wait for the system group, and the range has no three live nodes either.
// Without a valid heartbeat, as after a restart, meta.RedundancyPending may only mean that there is no report.
func (mv *replicaMover) awaitsFailedNode(r *localReplica) bool {
	cluster := mv.deps.Cluster
	return cluster.GetRedundancy() == meta.RedundancyPending && mv.now < mv.availability.health.liveness.ValidUntil &&
		len(cluster.CompleteCopyset(r.state.Descriptor)) == 0
}

// measureGrowthWait returns how long writes have been waiting for the second copy of a range, or for a failed node. If that is long,
// the next is refused at once: one that waits beyond its caller's timeout ends as an unknown outcome, without the cause.
func (mv *replicaMover) measureGrowthWait(r *localReplica) time.Duration {
	if r.leader == nil {
		return 0
	}
	if !r.lacksSecondCopy(mv.deps.Cluster) && !mv.awaitsFailedNode(r) {
		r.leader.growthAwaitedSince = 0
		return 0
	}
	r.leader.growthAwaitedSince = cmp.Or(r.leader.growthAwaitedSince, mv.now)
	return mv.now.Sub(r.leader.growthAwaitedSince)
}
