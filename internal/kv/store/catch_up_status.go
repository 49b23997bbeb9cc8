package store

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// ListRangesToCatchUp returns the ranges whose local replica awaits a snapshot or lags by over maxLag. It omits a replica that
// cannot have anything to catch up on, because its range has no live majority or waits for a transaction. It costs O(replicas).
func (s *Store) ListRangesToCatchUp(maxLag time.Duration) (rangeIDs []meta.RangeID) {
	s.readClock()
	dg := s.diagnostics
	isLive := func(member meta.Replica) bool {
		record, _ := dg.deps.Cluster.GetNode(member.NodeID)
		return record.IsLive
	}
	dg.replicas.visitAll(func(r *localReplica) {
		if !r.isInstalled() {
			rangeIDs = append(rangeIDs, r.getRangeID())
			return
		}
		lag := dg.health.measureLag(r.getClosed())
		if lag <= maxLag || !r.state.Descriptor.HasQuorum(isLive) {
			return
		}
		if cause, _ := dg.explainLag(r, lag); cause != LagTransaction {
			rangeIDs = append(rangeIDs, r.getRangeID())
		}
	})
	return rangeIDs
}

// CountLaggingReplicas returns the number of follower replicas that are behind, of which LaggingRanges has the worst.
func (s *Status) CountLaggingReplicas() (count int) {
	for _, sample := range s.FollowerLags {
		if sample.Lag > healthyLag {
			count += sample.ReplicaCount
		}
	}
	return count
}
