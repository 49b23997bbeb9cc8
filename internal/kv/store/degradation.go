package store

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
)

// This file feeds the node's peerhealth.DegradationDetector, and reads the verdicts of its peers.

// applyProbe times one committed entry at a time, until it is applied.
type applyProbe struct {
	// replica is nil between two entries.
	replica   *localReplica
	index     meta.LogIndex
	startedAt hlc.Instant
	// endedAt and lastLag describe the entry before it.
	endedAt hlc.Instant
	lastLag time.Duration
}

// recordCommit runs when r takes a Ready.
func (h *health) recordCommit(r *localReplica, commitIndex meta.LogIndex) {
	if h.probe.replica == nil && commitIndex > r.state.AppliedIndex {
		h.probe.replica, h.probe.index, h.probe.startedAt = r, commitIndex, h.now
	}
}

// measureApplyLag runs when r has applied entries, and for the probed replica at the end of an interval.
func (h *health) measureApplyLag(r *localReplica) {
	if r != h.probe.replica {
		return
	}
	lag := peerhealth.EstimateDuration(h.probe.startedAt, h.now, h.probe.endedAt, h.probe.lastLag)
	if r.state.AppliedIndex >= h.probe.index || r.isRemoved() {
		lag = h.now.Sub(h.probe.startedAt)
		h.probe = applyProbe{endedAt: h.now, lastLag: lag}
	}
	h.detector.Current.RecordDuration(peerhealth.CauseApply, lag)
}

// measureLateness runs at the start of a pass.
func (h *health) measureLateness() {
	if h.passDueAt != 0 {
		h.detector.Current.RecordDuration(peerhealth.CauseCPU, h.now.Sub(h.passDueAt))
	}
}

// evaluateNode runs once per interval. A change wakes the leaders, which then shed their leases.
func (fd *failureDetector) evaluateNode() {
	detector := &fd.health.detector
	detector.Current.RecordDuration(peerhealth.CauseSync, fd.log.TakeMeanSync(fd.now))
	if r := fd.health.probe.replica; r != nil {
		fd.health.measureApplyLag(r)
	}
	detector.Current.RecordDuration(peerhealth.CauseApply, fd.flow.getEngineLag())
	detector.Current.RecordDuration(peerhealth.CauseRead, fd.reader.MeasureDiskLatency(fd.now))
	fd.evaluatedPeers = fd.evaluatedPeers[:0]
	for _, p := range fd.peers.All {
		record, _ := fd.deps.Cluster.GetNode(p.ID)
		// A read-only node can take no lease, so its health must not decide whether this node gives up its own.
		if p.Region, p.IsReadOnly = record.Region, record.IsReadOnly; p.SharedRanges.GetCount() > 0 && !p.IsReadOnly {
			fd.evaluatedPeers = append(fd.evaluatedPeers, &p.Peer)
		}
	}
	hasChanged := detector.FinishInterval(fd.evaluatedPeers, fd.now)
	fd.reportDegradedNodes()
	if fd.health.isSuspect.Store(detector.ExpectsToShedAll()); !hasChanged {
		return
	}
	if degradation := detector.GetDegradation(); degradation != nil {
		fd.deps.Logger.Warn("this node is degraded; moving its leases away",
			"cause", degradation.Cause.String(), "reason", degradation.String(), "probation", degradation.Probation)
		fd.wakeLeaders()
	} else {
		fd.deps.Logger.Info("this node is no longer degraded; accepting leases")
	}
}

// ObserveDegradedNodes makes the store's thread call observe whenever this node or a peer becomes degraded or recovers.
// observe must not block, and may keep its argument.
func (s *Store) ObserveDegradedNodes(observe func([]meta.NodeID)) {
	s.health.observeDegradedNodes = observe
}

func (fd *failureDetector) reportDegradedNodes() {
	var nodeIDs []meta.NodeID
	for _, p := range fd.peers.All {
		if p == fd.peers.Self && fd.health.detector.IsDegraded() || p.Status.IsDegraded && fd.now.Sub(p.ReceivedAt) < peerRetention {
			nodeIDs = append(nodeIDs, p.ID)
		}
	}
	if h := fd.health; !slices.Equal(nodeIDs, h.degradedNodes) {
		h.degradedNodes = nodeIDs
		h.observeDegradedNodes(nodeIDs)
	}
}

// isSuspect is peerhealth.DegradationDetector.IsSuspect for any node, or true for one in a crash loop.
func (ps *peerSet) isSuspect(nodeID meta.NodeID) bool {
	if nodeID == ps.config.NodeID {
		return ps.health.detector.IsSuspect() || ps.health.isInCrashLoop()
	}
	p := ps.GetPeer(nodeID)
	return p != nil && p.Status.IsSuspect
}

// newCapacityError turns overloaded, which ends a write, into an error after which it tries the next leaseholder,
// if the lease is likely to leave this node. It is safe for concurrent use.
func (h *health) newCapacityError(overloaded *meta.Error) *meta.Error {
	if !h.isSuspect.Load() {
		return overloaded
	}
	return meta.NewSlowNodeError(overloaded)
}

// GetDegradation returns nil while the node is healthy.
func (s *Store) GetDegradation() *peerhealth.Degradation { return s.health.detector.GetDegradation() }

// SetStarting tells peers whether the node is still catching up or loading its cache, and so should get no lease that can wait.
func (s *Store) SetStarting(isStarting bool) { s.health.detector.IsStarting = isStarting }
