package store

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// CatchUpStatus lists the ranges whose local replica other nodes cannot rely on yet.
type CatchUpStatus struct {
	// MissingRanges await their first snapshot, as does the right half of a split that the node has missed.
	MissingRanges []meta.RangeID
	// LaggingRanges omits a replica that cannot have anything to catch up on, because its range has no live majority or waits for a transaction.
	LaggingRanges []meta.RangeID
}

// GetCatchUpStatus takes the highest lag of a replica that has caught up. It costs O(replicas).
func (s *Store) GetCatchUpStatus(maxLag time.Duration) (status CatchUpStatus) {
	s.readClock()
	dg := s.diagnostics
	for _, p := range dg.peers.All {
		if p.Stream == nil || !p.IsServing() {
			continue
		}
		for _, rangeID := range p.Stream.ListRanges() {
			if r := dg.replicas.GetReplica(rangeID); r == nil || !r.isInstalled() {
				status.MissingRanges = append(status.MissingRanges, rangeID)
			}
		}
	}
	isLive := func(member meta.Replica) bool {
		record, _ := dg.deps.Cluster.GetNode(member.NodeID)
		return record.IsLive
	}
	dg.replicas.visitAll(func(r *localReplica) {
		if !r.isInstalled() {
			status.MissingRanges = append(status.MissingRanges, r.getRangeID())
			return
		}
		lag := dg.health.measureLag(r.getClosed())
		if lag <= maxLag || !r.state.Descriptor.HasQuorum(isLive) {
			return
		}
		if cause, _ := dg.explainLag(r, lag); cause != LagTransaction {
			status.LaggingRanges = append(status.LaggingRanges, r.getRangeID())
		}
	})
	return status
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

// SumReplicaBytes returns the size of all replicas, as Config.SplitBytes counts it. It costs O(replicas).
func (s *Store) SumReplicaBytes() (sizeBytes int64) {
	s.replicas.visitAll(func(r *localReplica) { sizeBytes += r.state.SizeBytes })
	return sizeBytes
}
