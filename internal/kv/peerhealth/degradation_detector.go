package peerhealth

import (
	"math"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// outlierRatio is how many times worse than most of its peers a degraded node is.
	outlierRatio = 3
	// busyOutlierRatio replaces it for syncs and applies, if the syncs of the peers are slow too. All disks are then busy, so moving leases relieves
	// none, and a node's own batches and checkpoints make its syncs several times as long as its peers' at times.
	busyOutlierRatio = 8
	// maxTolerableDelay bounds findTolerableDelay.
	maxTolerableDelay = 125 * time.Millisecond
	// minPeerCount is the number of live peers that tells a slow node from a slow link or a slow peer.
	minPeerCount = 2
	// A node is degraded until it has been healthy for its probation, which doubles with each relapse.
	minProbation = 10 * time.Second
	maxProbation = 10 * time.Minute
	// relapseWindow is how long after a recovery a degradation is a relapse.
	relapseWindow = 10 * time.Minute
	// A node whose timers are fullShedRatio times as late as its peers' sheds all its leases in one interval. The share falls with
	// shedExponent, to 1% at the ratio of a burst of load, which is about 4. Its peers count as at least minPeerLateness.
	fullShedRatio, shedExponent, minPeerLateness = 14, 4, 2 * time.Millisecond
)

// DegradationDetector decides whether its own node is degraded, by comparing the node's service with that of its peers (journal/degraded-nodes.md).
// A node judges only itself, so there is one verdict, which its Status carries. The zero value is a healthy node.
type DegradationDetector struct {
	// Current collects the local measurements of this interval.
	Current Service
	// IsDiskLow degrades the node. IsStarting excuses its measurements, since it is catching up.
	IsDiskLow, IsStarting bool

	history  serviceHistory
	reported Service
	// degradation is nil while the node is healthy. Its target is immutable.
	degradation *Degradation
	probation   time.Duration
	isSuspect   bool
	// lowDiskCount is the number of consecutive intervals with IsDiskLow.
	lowDiskCount int
	// unhealthyAt is the last interval with a measurement near its limit, and recoveredAt the end of the last probation.
	unhealthyAt, recoveredAt hlc.Instant
	// impairedAt is when IsImpaired last became true.
	impairedAt hlc.Instant
	// shedShare is the share of the leases that should have left since the node became degraded. It can exceed 1.
	shedShare float64
	durations []time.Duration
}

// GetDegradation returns nil while the node is healthy.
func (j *DegradationDetector) GetDegradation() *Degradation { return j.degradation }

// IsDegraded reports whether the node should get no lease.
func (j *DegradationDetector) IsDegraded() bool { return j.degradation != nil }

// IsImpaired reports whether the node is degraded, and not merely on probation.
func (j *DegradationDetector) IsImpaired() bool { return j.degradation.IsOngoing() }

// GetShedShare returns the share of its leases that the node should pass on, from 0 to 1. It is 0 once the cause has ended.
func (j *DegradationDetector) GetShedShare() float64 {
	if !j.IsImpaired() {
		return 0
	}
	return min(j.shedShare, 1)
}

// ExpectsToShedAll reports whether all leases are leaving the node, or may soon.
func (j *DegradationDetector) ExpectsToShedAll() bool {
	return j.GetShedShare() == 1 || j.isSuspect && !j.IsImpaired()
}

// CanRelieve reports whether a lease would be better off on a peer with that service.
// One whose timers are nearly as late has no capacity to spare, and would pass the lease back.
func (j *DegradationDetector) CanRelieve(peer *Service) bool {
	if j.IsImpaired() && j.degradation.Cause == CauseCPU && outlierRatio*peer[CauseCPU] > j.degradation.Measured {
		return false
	}
	return !j.reported.IsShortOfCPU() || !peer.IsShortOfCPU()
}

// computeShedStep returns the share of the leases that one interval above the limit moves. A burst of load delays the
// timers of all nodes, and some several times more than others. Moving all their leases would only move the burst.
func computeShedStep(sustained *Degradation) float64 {
	if sustained.Cause != CauseCPU {
		return 1
	}
	severity := float64(sustained.Measured) / float64(fullShedRatio*max(sustained.PeerMedian, minPeerLateness))
	return math.Pow(severity, shedExponent)
}

// GetImpairedAt returns when IsImpaired last became true.
func (j *DegradationDetector) GetImpairedAt() hlc.Instant { return j.impairedAt }

// IsSuspect reports whether the node is degraded, or will be if its last measurements last.
func (j *DegradationDetector) IsSuspect() bool { return j.isSuspect || j.IsDegraded() }

// GetService returns what peers compare themselves with. It rises at once, so a slowdown that they share is
// known to them before it is sustained.
func (j *DegradationDetector) GetService() Service { return j.reported }

// FinishInterval judges the node, and reports whether it has become impaired or healthy. peers are those that share a range with it.
func (j *DegradationDetector) FinishInterval(peers []*Peer, now hlc.Instant) (hasChanged bool) {
	for _, p := range peers {
		p.recordLinkDelay(now)
	}
	j.Current[CauseNetwork] = max(j.findNetworkDelay(peers, (*Peer).getLinkDelay), j.findNetworkDelay(peers, (*Peer).getBacklog))
	j.Current.subtractSchedulingDelay()
	j.history.addInterval(j.Current)
	j.Current = Service{}
	found := j.compareWithPeers(peers)
	// Peers whose disks fill at the same time say so within these intervals.
	if j.lowDiskCount++; !j.IsDiskLow {
		j.lowDiskCount = 0
	} else if j.lowDiskCount >= recurrentCount {
		found = finding{isNearLimit: true, sustained: &Degradation{Cause: CauseSpace}}
	}
	if found.isNearLimit {
		j.unhealthyAt = now
	}
	wasDegraded, wasImpaired := j.IsDegraded(), j.IsImpaired()
	j.isSuspect = found.isAboveLimit && j.canSpareNode(peers)
	switch {
	case found.sustained != nil && (wasImpaired || j.canSpareNode(peers)):
		if !wasDegraded {
			j.startProbation(now)
		}
		if !wasImpaired {
			j.impairedAt = now
		}
		found.sustained.Probation = j.probation
		j.degradation, j.shedShare = found.sustained, j.shedShare+computeShedStep(found.sustained)
	case wasDegraded && now.Sub(j.unhealthyAt) >= j.probation:
		j.degradation, j.recoveredAt, j.shedShare = nil, now, 0
	case wasImpaired && !found.isNearLimit:
		ended := *j.degradation
		ended.HasEnded = true
		j.degradation = &ended
	}
	return j.IsDegraded() != wasDegraded || j.IsImpaired() && !wasImpaired
}

// finding is what one interval shows.
type finding struct {
	// isNearLimit means that a measurement recurs above half of its limit, and isAboveLimit that one recurs, or is now, above it.
	isNearLimit, isAboveLimit bool
	// sustained is the first cause that stays above its limit, or nil.
	sustained *Degradation
}

func (j *DegradationDetector) compareWithPeers(peers []*Peer) (found finding) {
	sustained, recurrent := j.history.computeQuantiles()
	severeDelay := max(j.findNetworkDelay(peers, (*Peer).getSevereLinkDelay), findRaftStall(peers))
	recurrent[CauseNetwork] = max(recurrent[CauseNetwork], severeDelay)
	for cause := range CauseSpace {
		if j.reported[cause] = max(recurrent[cause], j.history[0][cause]); 2*j.reported[cause] < causes[cause].threshold {
			continue
		}
		peerMedian, isKnown := j.findPeerMedian(peers, cause)
		limit := max(causes[cause].threshold, outlierRatio*peerMedian)
		if cause == CauseSync {
			limit = max(limit, j.findTolerableDelay(peers))
		}
		if (cause == CauseSync || cause == CauseApply) && j.areDisksBusy(peers) {
			limit = max(limit, busyOutlierRatio*peerMedian)
		}
		found.isNearLimit = found.isNearLimit || 2*recurrent[cause] >= limit
		if !isKnown || j.IsStarting {
			continue
		}
		found.isAboveLimit = found.isAboveLimit || j.reported[cause] >= limit
		// A node that is short of CPU time reads its peers' statuses late, which looks like a delay of its links.
		if cause == CauseNetwork && severeDelay >= limit && !recurrent.IsShortOfCPU() {
			sustained[cause] = severeDelay
		}
		// Syncs of varying duration delay the applies steadily, and remain the cause.
		if cause == CauseSync && j.IsImpaired() && j.degradation.Cause == CauseSync {
			sustained[cause] = recurrent[cause]
		}
		if found.sustained == nil && sustained[cause] >= limit {
			found.sustained = &Degradation{Cause: cause, Measured: sustained[cause], PeerMedian: peerMedian}
		}
	}
	return found
}

// findTolerableDelay returns the duration of syncs that costs writes less than moving the leases does: two round trips to the nearest peer.
func (j *DegradationDetector) findTolerableDelay(peers []*Peer) time.Duration {
	if roundTrips := j.sortDurations(peers, (*Peer).GetRoundTrip); len(roundTrips) > 0 {
		return min(2*roundTrips[0], maxTolerableDelay)
	}
	return 0
}

func (j *DegradationDetector) areDisksBusy(peers []*Peer) bool {
	median, _ := j.findPeerMedian(peers, CauseSync)
	return median >= causes[CauseSync].threshold
}

func (j *DegradationDetector) startProbation(now hlc.Instant) {
	if j.recoveredAt == 0 || now.Sub(j.recoveredAt) >= relapseWindow {
		j.probation = minProbation
	} else {
		j.probation = min(2*j.probation, maxProbation)
	}
}

// canSpareNode reports whether most of a node and its peers would be healthy without it.
// While they are short of CPU time, queues delay some nodes far more than others, and moving leases would add to the load.
// The same holds for a node that is short of it while a peer starts: that peer takes no lease, and its catch-up is the load.
func (j *DegradationDetector) canSpareNode(peers []*Peer) bool {
	healthyCount, isShortOfCPU := 0, j.reported.IsShortOfCPU()
	for _, p := range peers {
		status := &p.Status
		if p.isComparable() && !status.IsImpaired && !status.IsDiskLow && !status.Service.IsShortOfCPU() && (!status.IsStarting || !isShortOfCPU) {
			healthyCount++
		}
	}
	return 2*healthyCount > len(peers)+1
}

// findNetworkDelay returns the delay that more than half of the live peers' links have.
func (j *DegradationDetector) findNetworkDelay(peers []*Peer, getDelay func(*Peer) time.Duration) time.Duration {
	delays := j.sortDurations(peers, getDelay)
	if len(delays) < minPeerCount {
		return 0
	}
	return delays[(len(delays)-1)/2]
}

// findRaftStall returns the highest recurrent delay of this node's Raft messages, if they have repeatedly stalled on half of its links, or zero.
// Only busy connections stall, and those are seldom the majority. The links must lead to several regions, which excludes a fault between two.
func findRaftStall(peers []*Peer) (delay time.Duration) {
	var previous *Peer
	stalledCount, spansRegions := 0, false
	for _, p := range peers {
		if p.raftDelays.findSevereDelay(recurrentCount-1) > 0 {
			spansRegions = spansRegions || previous != nil && previous.Region != p.Region
			previous, stalledCount, delay = p, stalledCount+1, max(delay, p.raftDelays.findSevereDelay(recurrentCount))
		}
	}
	if !spansRegions || 2*stalledCount < len(peers) {
		return 0
	}
	return delay
}

// findPeerMedian returns the duration that at least half of the live peers report.
func (j *DegradationDetector) findPeerMedian(peers []*Peer, cause Cause) (median time.Duration, isKnown bool) {
	durations := j.sortDurations(peers, func(p *Peer) time.Duration { return p.Status.Service[cause] })
	if len(durations) < minPeerCount {
		return 0, false
	}
	return durations[len(durations)/2], true
}

// sortDurations returns one duration per live peer, in a buffer that is valid until the next call.
func (j *DegradationDetector) sortDurations(peers []*Peer, getDuration func(*Peer) time.Duration) []time.Duration {
	j.durations = j.durations[:0]
	for _, p := range peers {
		if p.isComparable() {
			j.durations = append(j.durations, getDuration(p))
		}
	}
	slices.Sort(j.durations)
	return j.durations
}
