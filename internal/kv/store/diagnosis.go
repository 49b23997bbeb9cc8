package store

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
)

const (
	// healthyLag is the lag up to which a replica is not considered behind.
	healthyLag = time.Second
	// maxLaggingRanges bounds Status.LaggingRanges.
	maxLaggingRanges = 10
)

// diagnostics describes the store and its replicas for operators.
type diagnostics struct {
	*environment
	merges       *historyCompactor
	replicas     *replicaIndex
	scheduler    *scheduler
	admission    *flowcontrol.Controller
	health       *health
	peers        *peerSet
	availability *availability
	storage      *storage
	checks       *restartChecks

	sweep censusSweep
}

// GetStatus costs O(peers) and one takeCensus.
func (s *Store) GetStatus() Status {
	s.readClock()
	status := s.diagnostics.describeStore()
	status.CatchUpQueueBytes = s.queues.GetDiskBytes()
	status.StuckTransactions, status.StuckTransactionCount = s.resolver.listStuckTransactions()
	return status
}

func (dg *diagnostics) describeStore() Status {
	status := dg.counts
	merges := dg.merges.maintainer.GetCounts()
	status.ExpiryCount, status.RunMergeCount, status.NoSpaceCount = merges.ExpiryCount, merges.JoinCount, merges.NoSpaceCount
	status.ReplicaCount, status.PendingBytes = dg.replicas.GetCount(), dg.admission.GetPendingBytes()
	status.IsVerified = dg.health.isVerified()
	status.PendingClockStep = dg.deps.Time.GetPendingStep().Lead
	status.WallClockOffset, status.IsClockHealthy = dg.deps.Time.MeasureWallOffset()
	status.AwaitedNodes = dg.checks.listAwaitedNodes()
	status.Cache, status.History = dg.storage.data.GetCacheStats(), dg.storage.versions.GetStats()
	status.IsBelowPlacementReserve = dg.health.isBelowPlacementReserve()
	status.IsDiskLow, status.IsDiskStalled = dg.health.detector.IsDiskLow, dg.health.isDiskStalled
	status.Degradation = dg.health.detector.GetDegradation()

	c := dg.takeCensus()
	status.ActiveCount, status.FollowerLags = c.activeCount, slices.Clone(c.followerLags)
	status.UnservedCount = dg.countUnserved()
	for _, p := range dg.peers.All {
		if p == dg.peers.Self {
			continue
		}
		if p.SharedRanges.GetCount() > 0 {
			status.PeerCount++
			status.LivePeerCount += getDelta(false, p.IsLive())
			record, _ := dg.deps.Cluster.GetNode(p.ID)
			status.LiveVotingPeerCount += getDelta(false, p.IsLive() && !record.IsReadOnly)
			status.CutOffPeerCount += getDelta(false, !p.IsLive() && !p.HasFailedRecently(dg.now) && record.IsLive && !record.IsReadOnly)
		}
		if idleCount := p.FollowerCount - c.followerCounts[p]; idleCount > 0 {
			status.FollowerLags = append(status.FollowerLags, LagSample{Lag: dg.health.measureLag(p.Stream.GetClosed()), ReplicaCount: idleCount})
		}
	}
	for _, r := range c.lagging {
		if r.isInstalled() {
			status.LaggingRanges = append(status.LaggingRanges, dg.describeReplica(r))
		}
	}
	return status
}

// countUnserved returns the number of replicas that neither hold a lease nor follow a peer that closes timestamps.
func (dg *diagnostics) countUnserved() int {
	count := dg.replicas.GetCount() - dg.counts.LeaseCount
	for _, p := range dg.peers.All {
		if p.IsServing() && dg.health.isVerified() {
			count -= p.FollowerCount
		}
	}
	return max(count, 0)
}

// GetReplicaStatus describes the local replica that holds key.
func (s *Store) GetReplicaStatus(key []byte) (ReplicaStatus, bool) {
	s.readClock()
	if r := s.replicas.findReplica(0, key); r != nil {
		return s.diagnostics.describeReplica(r), true
	}
	return ReplicaStatus{}, false
}

// VisitReplicas describes every readable replica, in key order. It is for tests and simulations.
func (s *Store) VisitReplicas(visit func(ReplicaStatus)) {
	s.replicas.visitAll(func(r *localReplica) {
		if r.isInstalled() {
			visit(s.diagnostics.describeReplica(r))
		}
	})
}

// VisitReadableReplicas shows what a concurrent reader would find now, in key order.
func (s *Store) VisitReadableReplicas(visit func(info meta.RangeInfo, closed, threshold hlc.Timestamp)) {
	s.replicas.visitAll(func(r *localReplica) {
		if v, closed := r.view.LoadWithClosed(); v != nil {
			visit(v.Info, closed, v.Threshold)
		}
	})
}

func (dg *diagnostics) describeReplica(r *localReplica) ReplicaStatus {
	status := ReplicaStatus{
		Range:               r.state.GetInfo(),
		LeaseEpoch:          r.state.Lease.Holder.Epoch,
		IsServing:           dg.availability.isServing(r),
		AppliedIndex:        r.state.AppliedIndex,
		ClosedTimestamp:     r.getClosed(),
		CollectionThreshold: r.state.CollectionThreshold,
		SizeBytes:           r.state.SizeBytes,
		IsStartReleased:     r.state.IsStartReleased, IsFrozen: r.state.IsFrozen(),
	}
	if r.assignment != nil && dg.now < r.assignment.expiresAt {
		status.AssignedVoters = r.assignment.Replicas
	}
	status.Term, status.IsLeader = r.group.GetRole()
	status.AnnouncedIndex, _ = r.history.GetAnnouncedIndex()
	status.Lag = dg.health.measureLag(status.ClosedTimestamp)
	status.Cause, status.Explanation = dg.explainLag(r, status.Lag)
	return status
}

// explainLag names the cause of a lag. While a live peer announces an unapplied index,
// the state of the applied lease's holder is no cause: that lease may have been replaced.
func (dg *diagnostics) explainLag(r *localReplica, lag time.Duration) (LagCause, string) {
	holder := r.state.Lease.Holder
	p := dg.peers.GetPeer(holder.NodeID)
	announcer, announcedIndex := dg.peers.findAnnouncer(r)
	if index, _ := r.history.GetAnnouncedIndex(); index > announcedIndex {
		announcedIndex = index
	}
	isCatchingUp := announcer != nil && announcedIndex > r.state.AppliedIndex
	switch wallOffset, isClockHealthy := dg.deps.Time.MeasureWallOffset(); {
	case lag <= healthyLag && !isClockHealthy:
		return LagClock, fmt.Sprintf("The replica is up to date, but the wall clock of node %d differs from the cluster time by %v.",
			dg.config.NodeID, wallOffset.Round(time.Millisecond))
	case lag <= healthyLag:
		return LagNone, "The replica is up to date."
	case !isCatchingUp && dg.hasEpochEnded(holder.NodeID, holder.Epoch):
		return LagNoLease, fmt.Sprintf("The lease of node %d ended with its epoch %d, and no live node has announced a later entry.", holder.NodeID, holder.Epoch)
	case !isCatchingUp && p != dg.peers.Self && !dg.peers.HasRecentUpdate(p):
		return LagMissedUpdate, fmt.Sprintf("No update has arrived from the leaseholder, node %d, for over %v.", p.ID, dg.config.PeerTimeout)
	case p.Stream != nil && p.Stream.HasGap():
		return LagMissedUpdate, fmt.Sprintf("An update from node %d was lost, and the full update has not arrived yet.", p.ID)
	case r.machine.Transactions.HasPrepared() && dg.health.measureLag(r.history.Advance(r.state.AppliedIndex).Get()) <= healthyLag:
		return LagTransaction, fmt.Sprintf("Transaction %s is prepared in the range, and its outcome is not known yet.",
			r.machine.Transactions.ListPrepared()[0].Step.ID.Attempt)
	case announcedIndex > r.state.AppliedIndex:
		return LagUnappliedIndex, fmt.Sprintf("The leaseholder has announced index %d, and the replica has applied %d.", announcedIndex, r.state.AppliedIndex)
	case r.followed == nil:
		return LagNoLease, fmt.Sprintf("No node serves the range. Its last lease was held by node %d in epoch %d.", holder.NodeID, holder.Epoch)
	}
	return LagNoLease, fmt.Sprintf("The leaseholder, node %d, cannot renew its liveness with the system group, so it closes nothing new.", p.ID)
}
