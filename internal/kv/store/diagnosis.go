package store

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// healthyLag is the lag up to which a replica is not considered behind.
	healthyLag = time.Second
	// maxLaggingRanges bounds Status.LaggingRanges.
	maxLaggingRanges = 10
)

// GetStatus costs O(peers + replicas with unfinished work). An idle follower has the lag of the stream that it follows.
func (s *Store) GetStatus() Status {
	s.readClock()
	status := s.counts
	status.ReplicaCount, status.PendingBytes = s.replicas.getCount(), s.admission.pendingBytes.Load()
	status.IsVerified = s.health.isVerified()
	status.WallClockOffset, status.IsClockHealthy = s.deps.Time.MeasureWallOffset()
	status.AwaitedNodes = s.listAwaitedNodes()
	status.Cache, status.History = s.data.GetCacheStats(), s.versions.GetStats()
	status.IsDiskLow, status.IsDiskStalled = s.health.isDiskLow, s.health.isDiskStalled

	activeCounts := map[*peer]int{}
	var lagging []*localReplica
	for r := range visitReplicasPrefetched(s.listActiveReplicas(), partDescriptor|partLeadership|partView) {
		status.ActiveCount++
		if !r.isServing() && (r.followed == nil || !r.followed.isServing) {
			status.UnservedCount++
		}
		lag := s.measureLag(r.getClosed())
		if lag > healthyLag {
			lagging = append(lagging, r)
		}
		if r.followed != s.peers.self {
			activeCounts[r.followed]++
			status.FollowerLags = append(status.FollowerLags, LagSample{Lag: lag, ReplicaCount: 1})
		}
	}
	if !status.IsVerified {
		status.UnservedCount = status.ReplicaCount
	}
	for _, p := range s.peers.all {
		if p == s.peers.self {
			continue
		}
		if len(p.replicas) > 0 {
			status.PeerCount++
			status.LivePeerCount += getDelta(false, p.isLive)
		}
		if idleCount := p.followerCount - activeCounts[p]; idleCount > 0 {
			status.FollowerLags = append(status.FollowerLags, LagSample{Lag: s.measureLag(p.stream.GetClosed()), ReplicaCount: idleCount})
		}
	}
	slices.SortFunc(lagging, func(a, b *localReplica) int { return cmp.Compare(a.getClosed(), b.getClosed()) })
	for _, r := range lagging[:min(len(lagging), maxLaggingRanges)] {
		status.LaggingRanges = append(status.LaggingRanges, r.getStatus())
	}
	return status
}

// measureLag counts from the store's start for a replica that has closed nothing yet.
func (s *Store) measureLag(closed hlc.Timestamp) time.Duration {
	if closed == 0 {
		return s.now.Sub(s.health.openedAt)
	}
	return max(hlc.ReadTime(s.deps.Time).Sub(closed), 0)
}

// listActiveReplicas returns the readable replicas that have a timer or are in the pipeline's queue.
func (s *Store) listActiveReplicas() []*localReplica {
	var active []*localReplica
	seen := map[*localReplica]bool{}
	add := func(r *localReplica) {
		if !seen[r] && r.isInstalled() {
			seen[r] = true
			active = append(active, r)
		}
	}
	s.timers.visitScheduled(add)
	for _, r := range s.pipeline.queue {
		add(r)
	}
	return active
}

// GetReplicaStatus describes the local replica that holds key.
func (s *Store) GetReplicaStatus(key []byte) (ReplicaStatus, bool) {
	s.readClock()
	if r := s.findReplica(0, key); r != nil {
		return r.getStatus(), true
	}
	return ReplicaStatus{}, false
}

// VisitReplicas describes every readable replica, in key order. It is for tests and simulations.
func (s *Store) VisitReplicas(visit func(ReplicaStatus)) {
	s.replicas.visitAll(func(r *localReplica) {
		if r.isInstalled() {
			visit(r.getStatus())
		}
	})
}

// VisitViews shows what a concurrent reader would find now, in key order. It is for simulations, which call it at every step.
func (s *Store) VisitViews(visit func(info meta.RangeInfo, closed, threshold hlc.Timestamp)) {
	s.replicas.visitAll(func(r *localReplica) {
		if v, closed := r.loadView(); v != nil {
			visit(v.info, closed, v.threshold)
		}
	})
}

func (r *localReplica) getStatus() ReplicaStatus {
	status := ReplicaStatus{
		Range:               r.state.GetInfo(),
		LeaseEpoch:          r.state.Lease.Holder.Epoch,
		IsServing:           r.isServing(),
		AppliedIndex:        r.state.AppliedIndex,
		ClosedTimestamp:     r.getClosed(),
		CollectionThreshold: r.state.CollectionThreshold,
		SizeBytes:           r.state.SizeBytes,
	}
	status.Term, status.IsLeader = r.group.GetRole()
	status.AnnouncedIndex, _ = r.history.GetAnnouncedIndex()
	status.Lag = r.store.measureLag(status.ClosedTimestamp)
	status.Cause, status.Explanation = r.explainLag(status.Lag)
	return status
}

// explainLag names the cause of a lag. While a live peer announces an unapplied index,
// the state of the applied lease's holder is no cause: that lease may have been replaced.
func (r *localReplica) explainLag(lag time.Duration) (LagCause, string) {
	s, holder := r.store, r.state.Lease.Holder
	p := s.peers.getPeer(holder.NodeID)
	announcer, announcedIndex := r.findAnnouncer()
	if index, _ := r.history.GetAnnouncedIndex(); index > announcedIndex {
		announcedIndex = index
	}
	isCatchingUp := announcer != nil && announcedIndex > r.state.AppliedIndex
	switch wallOffset, isClockHealthy := s.deps.Time.MeasureWallOffset(); {
	case lag <= healthyLag && !isClockHealthy:
		return LagClock, fmt.Sprintf("The replica is up to date, but the wall clock of node %d differs from the cluster time by %v.",
			s.config.NodeID, wallOffset.Round(time.Millisecond))
	case lag <= healthyLag:
		return LagNone, "The replica is up to date."
	case !isCatchingUp && s.hasEpochEnded(holder.NodeID, holder.Epoch):
		return LagNoLease, fmt.Sprintf("The lease of node %d ended with its epoch %d, and no live node has announced a later entry.", holder.NodeID, holder.Epoch)
	case !isCatchingUp && p != s.peers.self && !s.hasRecentBeacon(p):
		return LagMissedUpdate, fmt.Sprintf("No update has arrived from the leaseholder, node %d, for over %v.", p.id, s.config.PeerTimeout)
	case p.stream != nil && p.stream.HasGap():
		return LagMissedUpdate, fmt.Sprintf("An update from node %d was lost, and the full update has not arrived yet.", p.id)
	case announcedIndex > r.state.AppliedIndex:
		return LagUnappliedIndex, fmt.Sprintf("The leaseholder has announced index %d, and the replica has applied %d.", announcedIndex, r.state.AppliedIndex)
	case r.followed == nil:
		return LagNoLease, fmt.Sprintf("No node serves the range. Its last lease was held by node %d in epoch %d.", holder.NodeID, holder.Epoch)
	}
	return LagNoLease, fmt.Sprintf("The leaseholder, node %d, cannot renew its liveness with the system group, so it closes nothing new.", p.id)
}
