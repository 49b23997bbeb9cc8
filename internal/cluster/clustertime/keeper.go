package clustertime

import (
	"log/slog"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// slewDivisor limits a gradual correction to 2% of the elapsed time, which is also what it adds to the error of a staleness.
	slewDivisor = 50
	// slewTimeConstant damps the correction of a small offset, because reports show a correction only after two heartbeats.
	slewTimeConstant = 2 * time.Second
	// maxStartNodeCount lets two reports choose the time of a new cluster, which has no row to expire.
	maxStartNodeCount = 3
	// stalenessTolerance is the documented error of a staleness: that of the reader's sample, and that of the writer's.
	stalenessTolerance = 2 * hlc.MaxSampleError
	// probeIntervalTTLs separates the stops in which too few nodes prove that no row has a TTL, since each interrupts writes.
	probeIntervalTTLs = 20
)

// stopReason says why a Keeper has stopped. A higher value replaces a lower one.
type stopReason uint8

const (
	notStopped stopReason = iota
	// stoppedForWallClocks precedes a step to the wall clocks. The keeper has counted all elapsed time.
	stoppedForWallClocks
	// stoppedForOwnClock means that this node's clock may lag. Another voter's may not.
	stoppedForOwnClock
	// stoppedForReport means that a node's clock proves a lag, which the other voters have followed too.
	stoppedForReport
)

var stopMessages = [...]string{
	stoppedForWallClocks: "most wall clocks are ahead of it",
	stoppedForOwnClock:   "this node's clock may have missed a reboot, a pause or a step",
	stoppedForReport:     "it is behind the clock of another node",
}

// Keeper keeps the cluster time during one leadership of the system group. It either runs, and slews toward the wall
// clocks of a majority, or is stopped before a step. It is not safe for concurrent use.
type Keeper struct {
	config Config
	clock  *hlc.ClusterClock
	logger *slog.Logger
	// reading is the cluster time at updatedAt, without an Expiration.
	reading              hlc.Reading
	startedAt, updatedAt hlc.Instant
	// uncertainty is the most that reading can differ from the continuation of the earlier leaders' time. See the package comment.
	uncertainty hlc.Uncertainty
	// highestExpiration covers every committed heartbeat, and all that this leader has proposed.
	highestExpiration hlc.Timestamp
	// mayHaveMissedStep is true if reading may lack the MinTimeOfDay of an earlier leader.
	mayHaveMissedStep bool
	// awaitsMajority is true from a step without a majority of reports until one exists. The step that it then asks for
	// has no delay, because it shortens the TTL of each row that is written meanwhile.
	awaitsMajority bool
	stopReason     stopReason
	stoppedAt      hlc.Instant
	// lastGrantAt is no earlier than the last expiration that any leader has granted. It is valid while the keeper is stopped.
	lastGrantAt hlc.Instant
	// wallLead is the smallest lead of most wall clocks since wallLeadSince, or zero while they are within the clock bound.
	// It is negative if they are behind, and omits the lead in limit.
	wallLead      time.Duration
	wallLeadSince hlc.Instant
	reports       map[meta.NodeID]receivedReport
	limit         StepLimit
	expiries      map[meta.NodeID]expiryReport
	// Until nextProbeAt, the running keeper assumes that some row has a TTL.
	nextProbeAt hlc.Instant
}

type receivedReport struct {
	Report
	receivedAt hlc.Instant
}

// NewKeeper returns the keeper of a new leader. highestExpiration covers all nodes, also removed ones.
// All earlier leaders have granted their committed expirations before lastGrantAt.
func NewKeeper(config Config, clock *hlc.ClusterClock, highestExpiration hlc.Timestamp, lastGrantAt hlc.Instant, logger *slog.Logger) *Keeper {
	now := clock.ReadMonotonic()
	k := &Keeper{
		config: config, clock: clock, logger: logger, highestExpiration: highestExpiration,
		startedAt: now, updatedAt: now, reports: make(map[meta.NodeID]receivedReport), expiries: make(map[meta.NodeID]expiryReport),
	}
	clock.CompareWithWall()
	// No other leader has determined the time since lastGrantAt, so the convergence starts there.
	k.reading, k.uncertainty = clock.GetReading(now), clock.MeasureUncertainty(lastGrantAt)
	k.reduceUncertainty(now.Sub(lastGrantAt), 0)
	if k.mayHaveMissedStep = !k.canContinue(k.reading.Time, k.reading.Expiration); k.mayHaveMissedStep || k.reading.MayLag {
		k.stopTime(stoppedForOwnClock, now)
		k.lastGrantAt = lastGrantAt
	}
	return k
}

// canContinue reports whether a trusted clock has missed no step, and is at most the clock bound behind the last heartbeat.
// The first heartbeat after a step is above all earlier expirations, whereas elapsed time alone can carry present past it.
func (k *Keeper) canContinue(present, expiration hlc.Timestamp) bool {
	lastHeartbeat := max(k.highestExpiration.Add(-k.config.LivenessTTL), 0)
	return expiration > lastHeartbeat && present >= lastHeartbeat.Add(-k.config.MaxClockOffset)
}

// CanHandOverTo reports whether nodeID could continue the time without a step.
// If this leader cannot, a second machine must confirm that time, because both clocks of nodeID may have stood still in a pause that this leader has seen.
func (k *Keeper) CanHandOverTo(nodeID meta.NodeID) bool {
	candidate := k.reports[nodeID]
	if k.stopReason == notStopped {
		return k.canContinue(candidate.Time.Add(k.clock.ReadMonotonic().Sub(candidate.receivedAt)), candidate.Expiration)
	}
	if k.stopReason != stoppedForOwnClock || !k.canContinueFrom(candidate) {
		return false
	}
	wallOffset, _ := k.clock.MeasureWallOffset()
	wall := k.clock.GetReading(candidate.receivedAt).Time.Add(wallOffset)
	if wall.Sub(candidate.Time) <= stalenessTolerance+k.config.MaxClockOffset {
		return true
	}
	for otherID, other := range k.reports {
		if otherID != nodeID && k.canContinueFrom(other) {
			return true
		}
	}
	return false
}

func (k *Keeper) canContinueFrom(report receivedReport) bool {
	return report.receivedAt > k.stoppedAt && k.canContinue(report.Time, report.Expiration)
}

func (k *Keeper) stopTime(reason stopReason, now hlc.Instant) {
	if k.stopReason == notStopped {
		if k.stoppedAt, k.lastGrantAt = now, now; k.highestExpiration != 0 {
			k.logger.Info("stopped serving the cluster time", "reason", stopMessages[reason])
		}
	}
	k.stopReason = max(k.stopReason, reason)
}

// IsRunning reports whether the leader may extend an epoch, answer with the time, or end an epoch for a lack of heartbeats.
func (k *Keeper) IsRunning() bool {
	k.detectSuspension(k.clock.ReadMonotonic())
	return k.stopReason == notStopped
}

func (k *Keeper) detectSuspension(now hlc.Instant) {
	if k.clock.DetectSuspension(now); k.clock.HasResumedSince(k.startedAt) {
		k.stopTime(stoppedForOwnClock, now)
	}
}

func (k *Keeper) getTime(now hlc.Instant) hlc.Timestamp {
	return k.reading.Time.Add(now.Sub(k.updatedAt))
}

// GrantExpiration returns the expiration for a heartbeat that arrived at receivedAt. The keeper must be running.
func (k *Keeper) GrantExpiration(receivedAt hlc.Instant) hlc.Timestamp {
	expiration := k.getTime(max(receivedAt, k.startedAt)).Add(k.config.LivenessTTL)
	k.highestExpiration = max(k.highestExpiration, expiration)
	return expiration
}

// GetReading returns the time for the answer to a heartbeat that has committed with expiration. The keeper must be running.
func (k *Keeper) GetReading(expiration hlc.Timestamp, now hlc.Instant) hlc.Reading {
	reading := k.reading
	reading.Time, reading.Expiration, reading.MayLag, reading.IsRestored = k.getTime(now), expiration, false, false
	return reading
}

// GetUncertainty returns that of GetReading, for a heartbeat that arrived held ago. Meanwhile a successor may have taken over,
// which adds two slews and the difference of two monotonic clocks, 2% each. The receiver adds 4% of held to its lag itself.
func (k *Keeper) GetUncertainty(held time.Duration) hlc.Uncertainty {
	maxSlew := held / slewDivisor
	return hlc.Uncertainty{MaxLag: k.uncertainty.MaxLag + maxSlew, MaxLead: k.uncertainty.MaxLead + 3*maxSlew}
}

// RecordReport takes a report that has arrived at now. Its delay only makes the node's clocks look slow.
func (k *Keeper) RecordReport(nodeID meta.NodeID, report Report, now hlc.Instant) {
	k.reports[nodeID] = receivedReport{report, now}
	k.detectSuspension(now)
	// A leader that knows of its own lag has given its time to no other node.
	if k.stopReason != stoppedForOwnClock && report.StepID == k.reading.StepID && report.Minimum > k.getTime(now) {
		k.stopTime(stoppedForReport, now)
	}
}

// UpdateTime runs on every tick. nodeCount includes the nodes that have not reported, and voters are those of the system group.
func (k *Keeper) UpdateTime(now hlc.Instant, nodeCount int, voters []meta.NodeID) {
	elapsed := min(now.Sub(k.updatedAt), k.config.LivenessTTL)
	k.reading.Time, k.updatedAt = k.getTime(now), now
	if k.IsRunning() {
		unslewed := k.reading.Time
		k.followWallClocks(now, elapsed, nodeCount)
		k.reduceUncertainty(elapsed, k.reading.Time.Sub(unslewed))
	} else {
		k.tryStep(now, nodeCount, voters)
	}
}

// reduceUncertainty moves both bounds toward reading, which has moved by slew, at the maximum slew rate.
func (k *Keeper) reduceUncertainty(elapsed, slew time.Duration) {
	maxSlew := elapsed / slewDivisor
	slew = min(max(slew, -maxSlew), maxSlew) // The rounding of slew must not add uncertainty.
	k.uncertainty.MaxLag = max(k.uncertainty.MaxLag-maxSlew-slew, 0)
	k.uncertainty.MaxLead = max(k.uncertainty.MaxLead-maxSlew+slew, 0)
}

// isCorrection reports whether offset exceeds both the clock bound and the error of a node's copy of the cluster time.
func (k *Keeper) isCorrection(offset time.Duration) bool {
	return offset.Abs() > max(k.config.MaxClockOffset, hlc.MaxSampleError)
}

func (k *Keeper) followWallClocks(now hlc.Instant, elapsed time.Duration, nodeCount int) {
	lead, hasQuorum := k.measureWallLead(now, nodeCount)
	hasKnownLead := k.limit.State.Step.Lead != 0
	completesStep := k.awaitsMajority && (lead > 0 || hasKnownLead)
	if hasKnownLead && hasQuorum && !k.isCorrection(lead) || k.limit.State.Decision == Confirmed {
		if k.followLead(now, 0); k.stopReason != notStopped {
			return
		}
	}
	k.awaitsMajority = k.awaitsMajority && !hasQuorum
	switch {
	case !k.isCorrection(lead):
		k.wallLead = 0
	case k.wallLead == 0 || (lead > 0) != (k.wallLead > 0):
		k.wallLead, k.wallLeadSince = lead, now
	case lead.Abs() < k.wallLead.Abs():
		k.wallLead = lead
	}
	// An offset that a slew removes within the step delay is not worth a step.
	switch isLarge := lead.Abs() > k.config.StepDelay/slewDivisor; {
	case k.wallLead == 0:
	case isLarge && !completesStep && now.Sub(k.wallLeadSince) < k.config.StepDelay:
		k.updatePendingStep(lead)
		return
	case isLarge && (lead > 0 || hasKnownLead):
		k.followLead(now, k.wallLead)
		return
	default:
		k.reading.MinTimeOfDay = k.reading.Time
	}
	rate := min(max(float64(lead)/float64(slewTimeConstant), -1.0/slewDivisor), 1.0/slewDivisor)
	// At the full rate, the bound that reading moves away from would never reach it, and failovers would accumulate uncertainty.
	if rate < 0 && k.uncertainty.MaxLag > 0 || rate > 0 && k.uncertainty.MaxLead > 0 {
		rate /= 2
	}
	k.reading.Time = k.reading.Time.Add(time.Duration(rate * float64(elapsed)))
}

// tryStep is the only place at which the cluster time is not continuous.
func (k *Keeper) tryStep(now hlc.Instant, nodeCount int, voters []meta.NodeID) {
	start, isNewCluster := k.highestExpiration+1, k.highestExpiration == 0
	// Safety depends only on this wait.
	if !isNewCluster && now.Sub(k.lastGrantAt) < k.config.LivenessTTL {
		return
	}
	// A node that has rebooted reports its wall clock as its time.
	getLead := func(r receivedReport) (time.Duration, bool) {
		return r.Time.Add(now.Sub(r.receivedAt)).Sub(start), true
	}
	// A time that is behind loses nothing, so only a majority of all nodes can move it above the last expiration.
	electorateCount := nodeCount
	if isNewCluster {
		electorateCount = min(nodeCount, maxStartNodeCount)
	}
	lead, hasQuorum := k.findMajorityLead(now, electorateCount, getLead)
	// The keeper waits for further reports while they could avoid the step, or change its size.
	if now < k.stoppedAt.Add(k.config.LivenessTTL) && (!isNewCluster || !hasQuorum) {
		_, isConfirmed := k.findMajorityLead(now, nodeCount, func(r receivedReport) (time.Duration, bool) {
			reported, _ := getLead(r)
			return reported, !k.isCorrection(reported - lead)
		})
		if !isConfirmed || slices.ContainsFunc(voters, k.mayHaveTrustedClock) {
			return
		}
	}
	countedLead, _ := k.findMajorityLead(now, electorateCount, func(r receivedReport) (time.Duration, bool) {
		reported, _ := getLead(r)
		return reported, r.StepID != 0
	})
	counted, target := start.Add(max(min(countedLead, lead), 0)), start.Add(lead)
	if k.stopReason == stoppedForWallClocks {
		wallLead, _ := k.measureWallLead(now, nodeCount)
		counted, target = start, k.reading.Time.Add(k.limit.State.Step.Lead+min(wallLead, k.wallLead))
	}
	if k.reading.IsSynchronized() || isNewCluster && !hasQuorum {
		counted = max(counted, k.reading.Time)
	}
	start, stepState := max(counted, target), k.limit.State
	if !isNewCluster {
		var isKnown bool
		if start, stepState, isKnown = k.limitStep(now, counted, start); !isKnown {
			return
		}
	}
	if k.stopReason != stoppedForWallClocks {
		k.reading.MinStalenessTimestamp = k.highestExpiration + hlc.ChooseFloorOffset(now)
		start = max(start, k.reading.MinStalenessTimestamp+1)
	}
	if !isNewCluster {
		if k.mayHaveMissedStep || stepState.Step != k.limit.State.Step || k.isCorrection(start.Sub(k.reading.Time)) {
			k.reading.MinTimeOfDay = start
		}
		k.logger.Warn("stepped the cluster time", "cluster_time", start.Time(), "reason", stopMessages[k.stopReason])
	}
	k.reading.Time, k.reading.StepID, k.limit.State = start, hlc.StepID(start), stepState
	k.awaitsMajority = !hasQuorum && !isNewCluster || stepState.Step.Lead != 0
	k.startedAt, k.stopReason, k.wallLead, k.mayHaveMissedStep = now, notStopped, 0, false
	k.uncertainty = hlc.Uncertainty{}
}

func (k *Keeper) mayHaveTrustedClock(nodeID meta.NodeID) bool {
	report, hasReported := k.reports[nodeID]
	return !hasReported || report.Expiration != 0
}

// measureWallLead compares the two times of each report, so that its delay does not count. It omits the known lead.
func (k *Keeper) measureWallLead(now hlc.Instant, nodeCount int) (lead time.Duration, hasQuorum bool) {
	return k.findMajorityLead(now, nodeCount, func(r receivedReport) (time.Duration, bool) {
		return r.Wall.Sub(r.Time) - k.limit.State.Step.Lead, r.StepID == k.reading.StepID && r.Expiration != 0
	})
}

// findMajorityLead returns the lead furthest from zero that a majority of nodeCount nodes all reach, by the reports of the last TTL.
func (k *Keeper) findMajorityLead(
	now hlc.Instant, nodeCount int, getLead func(receivedReport) (lead time.Duration, isValid bool),
) (majorityLead time.Duration, hasQuorum bool) {
	leads := make([]time.Duration, 0, len(k.reports))
	for _, report := range k.reports {
		if lead, isValid := getLead(report); isValid && now.Sub(report.receivedAt) <= k.config.LivenessTTL {
			leads = append(leads, lead)
		}
	}
	quorum := max(nodeCount, len(leads))/2 + 1
	if len(leads) < quorum {
		return 0, false
	}
	slices.Sort(leads)
	return min(max(0, leads[len(leads)-quorum]), leads[quorum-1]), true
}
