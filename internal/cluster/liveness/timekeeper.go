package liveness

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// slewDivisor limits a gradual correction to 2% of the elapsed time, which is also what it adds to the error of a staleness.
const slewDivisor = 50

// SubtractMissedSlew lowers the answer to a heartbeat by the forward slew that another live node can have missed.
// That node's last answer is at most one TTL old. sample.Notice is that TTL, less any wait for a step, during which there is no slew.
func SubtractMissedSlew(sample hlc.Sample) hlc.Sample {
	sample.Time = sample.Time.Add(-max(sample.Notice, 0) / slewDivisor)
	return sample
}

// ClockReport is what a heartbeat says of its node's clocks.
type ClockReport struct {
	// Wall comes from a WallFilter once the process is synchronized. An unfiltered one can start the cluster time, but not move it.
	Wall             hlc.Timestamp
	IsWallUnfiltered bool
	// RawWall is the wall clock without the filter.
	RawWall hlc.Timestamp
	// WallJump is the result of SumWallJumps.
	WallJump time.Duration
	// ResumedTime is the result of hlc.ClusterClock.GetResumedTime. It lacks any step after Era.
	ResumedTime hlc.Timestamp
	// TimeOfDayFloor is that of the node's hlc.Reading, also from an earlier process.
	TimeOfDayFloor hlc.Timestamp
	// Era is the last one that the node knows, also from an earlier process, or zero.
	Era hlc.Era
	// ClusterTime is zero unless the process has been synchronized. It can have missed a step only after SteadyUntil.
	ClusterTime, SteadyUntil hlc.Timestamp
	// SynchronizedAt is zero, or a lower bound of the leader's time when the process sent a heartbeat whose answer left it at most the clock bound ahead.
	SynchronizedAt hlc.Timestamp
	// Tenure is a lower bound of how long the leadership of Term had lasted when the report was made, or zero if the node knows none.
	// It bounds the report's delay.
	Term   meta.Term
	Tenure time.Duration
}

// AppendTo appends the report's encoding to buffer.
func (r ClockReport) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, r.Wall), r.ClusterTime), r.SteadyUntil)
	buffer = wire.AppendInt(wire.AppendBool(buffer, r.IsWallUnfiltered), r.Era)
	buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, r.RawWall), r.ResumedTime), r.TimeOfDayFloor)
	buffer = wire.AppendInt(wire.AppendInt(buffer, r.WallJump), r.SynchronizedAt)
	return wire.AppendInt(wire.AppendInt(buffer, r.Term), r.Tenure)
}

// DecodeClockReport consumes a report.
func DecodeClockReport(decoder *wire.Decoder) ClockReport {
	return ClockReport{
		Wall: wire.ReadInt[hlc.Timestamp](decoder), ClusterTime: wire.ReadInt[hlc.Timestamp](decoder), SteadyUntil: wire.ReadInt[hlc.Timestamp](decoder),
		IsWallUnfiltered: decoder.ReadBool(), Era: wire.ReadInt[hlc.Era](decoder),
		RawWall: wire.ReadInt[hlc.Timestamp](decoder), ResumedTime: wire.ReadInt[hlc.Timestamp](decoder), TimeOfDayFloor: wire.ReadInt[hlc.Timestamp](decoder),
		WallJump: wire.ReadInt[time.Duration](decoder), SynchronizedAt: wire.ReadInt[hlc.Timestamp](decoder),
		Term: wire.ReadInt[meta.Term](decoder), Tenure: wire.ReadInt[time.Duration](decoder),
	}
}

// Timekeeper sets the cluster time during one leadership of the system group.
//
// The time continues from the monotonic clocks of the running nodes, and from the wall clocks only if none is running.
// It never goes back. It slews toward the wall clocks of a majority, and steps to them if they are ahead by more than the clock bound.
// Every reading promises a notice of one TTL before a step, so a reader knows for how long its own copy stays true.
type Timekeeper struct {
	clock          *hlc.ClusterClock
	maxOffset, ttl time.Duration
	term           meta.Term
	// expirations has each node's highest expiration from earlier leaders. The node's notice ends no later.
	expirations map[meta.NodeID]hlc.Timestamp
	// floor is the cluster time of the last heartbeat that an earlier leader has committed, or zero.
	floor                hlc.Timestamp
	startedAt, updatedAt hlc.Instant
	isRunning            bool
	// stepAt is the instant of the announced step, or zero.
	stepAt hlc.Instant
	// dueStep is the size of a step that waits for a heartbeat to commit it, or zero. It is final,
	// because a heartbeat that includes it may commit at any time, and only a step that has happened renews the notice.
	dueStep time.Duration
	reports map[meta.NodeID]receivedReport
	pauses  pauseDetector
	// walls is scratch space of Update.
	walls []hlc.Timestamp
}

type receivedReport struct {
	ClockReport
	receivedAt hlc.Instant
	// isLate marks a report whose clocks were moved forward for its possible delay. They may be ahead.
	isLate bool
	// jumpTime is the ClusterTime of the node's last report in which WallJump rose, or zero.
	jumpTime hlc.Timestamp
}

// NewTimekeeper returns the timekeeper of the leader of term. expirations has the highest one of each node, also of removed nodes.
func NewTimekeeper(clock *hlc.ClusterClock, maxOffset, ttl time.Duration, term meta.Term, expirations map[meta.NodeID]hlc.Timestamp) *Timekeeper {
	now := clock.ReadMonotonic()
	clock.IgnorePendingSamples(now)
	k := &Timekeeper{
		clock: clock, maxOffset: maxOffset, ttl: ttl, term: term, expirations: expirations,
		startedAt: now, updatedAt: now, reports: make(map[meta.NodeID]receivedReport),
	}
	for _, expiration := range expirations {
		k.floor = max(k.floor, expiration.Add(-ttl))
	}
	k.pauses = newPauseDetector(clock, now)
	if own := clock.GetReading(now); own.Era != 0 && k.isPlausible(own.Time) && k.hasMissedNoStep(own.Time.Add(own.Notice)) {
		k.isRunning = true
	}
	return k
}

func (k *Timekeeper) isPlausible(timestamp hlc.Timestamp) bool {
	return timestamp > 0 && timestamp >= k.floor.Add(-k.maxOffset)
}

// hasMissedNoStep reports whether a clock's notice covers all committed heartbeats. Elapsed time can carry any other clock past the floor.
func (k *Timekeeper) hasMissedNoStep(steadyUntil hlc.Timestamp) bool { return steadyUntil >= k.floor }

// IsRunning reports whether the cluster time is known. Until then the leader extends no epoch.
func (k *Timekeeper) IsRunning() bool { return k.isRunning }

// GetTenure returns what a node needs for ClockReport.Tenure, or zero once the delay of reports no longer matters.
func (k *Timekeeper) GetTenure(now hlc.Instant) time.Duration {
	if k.isRunning {
		return 0
	}
	return max(now.Sub(k.startedAt), 1)
}

// GetReading returns the cluster time for the answer to a committed heartbeat.
func (k *Timekeeper) GetReading(now hlc.Instant) hlc.Reading {
	reading := k.clock.GetReading(now)
	if reading.Notice = k.ttl; k.stepAt != 0 {
		reading.Notice = k.stepAt.Sub(now)
	}
	return reading
}

// GetExpiration returns the expiration for a heartbeat that arrived at receivedAt. It includes a step that is due.
func (k *Timekeeper) GetExpiration(receivedAt hlc.Instant) hlc.Timestamp {
	return k.clock.GetReading(receivedAt).Time.Add(k.dueStep + k.ttl)
}

// HandleCommit takes a step that a committed expiration includes, and returns its size, or zero.
// A write above an uncommitted step would be ahead of a next leader that knows nothing of it.
func (k *Timekeeper) HandleCommit(expiration hlc.Timestamp, receivedAt, now hlc.Instant) (step time.Duration) {
	if step = expiration.Add(-k.ttl).Sub(k.clock.GetReading(receivedAt).Time); step <= k.maxOffset {
		return 0
	}
	target := k.clock.GetReading(now).Time.Add(step)
	k.clock.SetTimeOfDayFloor(target)
	k.clock.SetTimeInEra(target, k.getEraAfterStep(target, step), now)
	k.stepAt, k.dueStep = 0, 0
	return step
}

// getEraAfterStep keeps a staleness floor for any standstill that step may not cover. Wall clocks that were slow before a pause lead by only a part of it.
func (k *Timekeeper) getEraAfterStep(target hlc.Timestamp, step time.Duration) hlc.Era {
	switch era := k.clock.GetLastEra(); {
	case k.pauses.pause.ExceedsStep(step, target.Add(-step)):
		return hlc.NewUnmeasuredEra(max(k.pauses.pause.Floor, hlc.Timestamp(era)))
	case era.GetStalenessFloor() != 0:
		return era.GetSuccessor(target)
	}
	return hlc.NewEra(target)
}

// RecordReport takes a report that has arrived at now. Its delay makes the clocks look slow, which no step follows.
// A start would follow it, so until then a report counts only if it is known to be at most hlc.MaxSampleError behind.
func (k *Timekeeper) RecordReport(nodeID meta.NodeID, report ClockReport, now hlc.Instant) {
	if k.isRunning {
		k.mergeTimeOfDayFloor(report.TimeOfDayFloor, now)
		// A former leader can have set a floor without a step. An era that is only saved may rest on one node's clock.
		if !report.IsWallUnfiltered && report.Era.GetStalenessFloor() != 0 {
			k.clock.RaiseEra(report.Era)
		}
	}
	received := receivedReport{ClockReport: report, receivedAt: now}
	if previous, isKnown := k.reports[nodeID]; isKnown && report.WallJump > previous.WallJump {
		received.jumpTime = report.ClusterTime
	} else {
		received.jumpTime = previous.jumpTime
	}
	if !k.isRunning && (report.Term != k.term || report.Tenure == 0) {
		return
	}
	if excessDelay := k.GetTenure(now) - report.Tenure - hlc.MaxSampleError; excessDelay > 0 {
		if previous, isKnown := k.reports[nodeID]; isKnown && !previous.isLate {
			return
		}
		if received.Wall, received.isLate = report.Wall.Add(excessDelay), true; report.ClusterTime != 0 {
			received.ClusterTime = report.ClusterTime.Add(excessDelay)
		}
		if report.ResumedTime != 0 {
			received.ResumedTime = report.ResumedTime.Add(excessDelay)
		}
	}
	k.reports[nodeID] = received
}

// Update starts or corrects the cluster time, and returns the size of a step, or zero. nodeCount includes the nodes
// that have not reported, so that those that have are never taken for a majority.
func (k *Timekeeper) Update(now hlc.Instant, nodeCount int) (step time.Duration) {
	times := k.collectReports(now)
	elapsed := min(now.Sub(k.updatedAt), k.ttl)
	k.updatedAt = now
	if !k.isRunning {
		if k.tryStart(now, nodeCount, times); k.isRunning {
			k.updatePause(now, nodeCount)
		}
		return 0
	}
	k.updatePause(now, nodeCount)
	present := k.clock.GetReading(now).Time
	if k.isAheadOfMostWallClocks(nodeCount) {
		k.clock.SetTimeOfDayFloor(present)
	}
	target := k.getMajorityWall(present, nodeCount)
	switch lead := target.Sub(present); {
	case times.recent.Sub(present) > k.maxOffset:
		// This node's monotonic clock has stood still, or it was synchronized by a late answer.
		target, step = times.recent, times.recent.Sub(present)
		if k.dueStep -= step; k.dueStep <= k.maxOffset {
			k.dueStep = 0
		}
	case k.dueStep != 0:
		target = present
	case lead <= k.maxOffset:
		k.stepAt, target = 0, present.Add(min(max(lead, -elapsed/slewDivisor), elapsed/slewDivisor))
	case k.stepAt == 0:
		k.stepAt, target = now.Add(k.ttl), present
	case now < k.stepAt:
		target = present
	default:
		k.dueStep, target = lead, present
	}
	k.clock.SetTimeInEra(target, k.clock.GetLastEra().GetSuccessor(target), now)
	return step
}

// reportedTimes holds the highest cluster time of a subset of the reports, or zero.
type reportedTimes struct {
	// running covers all, steady those that have missed no step, and recent those of them that were synchronized within two TTLs.
	running, steady, recent hlc.Timestamp
	hasLateReport           bool
	lastEra                 hlc.Era
}

// collectReports carries the reports of the last TTL forward to now, and sorts the wall clocks into k.walls.
func (k *Timekeeper) collectReports(now hlc.Instant) (times reportedTimes) {
	k.walls = k.walls[:0]
	for nodeID, report := range k.reports {
		age := now.Sub(report.receivedAt)
		if age > k.ttl {
			k.pauses.lateReportDeadline = max(k.pauses.lateReportDeadline, report.receivedAt.Add(2*k.ttl))
			delete(k.reports, nodeID)
			continue
		}
		if !k.isRunning || !report.IsWallUnfiltered {
			k.walls = append(k.walls, report.Wall.Add(age))
		}
		times.hasLateReport, times.lastEra = times.hasLateReport || report.isLate, max(times.lastEra, report.Era)
		if report.ClusterTime == 0 {
			continue
		}
		present := report.ClusterTime.Add(age)
		times.running = max(times.running, present)
		if k.hasMissedNoStep(report.SteadyUntil) {
			if times.steady = max(times.steady, present); report.ClusterTime.Sub(report.SteadyUntil) <= k.ttl {
				times.recent = max(times.recent, present)
			}
		}
	}
	slices.Sort(k.walls)
	return times
}

// getMajorityWall returns the time furthest from present that the wall clocks of a majority are all at or beyond.
func (k *Timekeeper) getMajorityWall(present hlc.Timestamp, nodeCount int) hlc.Timestamp {
	quorum := max(nodeCount, len(k.walls))/2 + 1
	if len(k.walls) < quorum {
		return present
	}
	return min(max(present, k.walls[len(k.walls)-quorum]), k.walls[quorum-1])
}

// tryStart waits up to a TTL for a cluster time that is still running, or for a majority of wall clocks that agree.
// Those may be a step ahead of the time of a node that relies on an earlier leader's notice, so every such node must have reported.
func (k *Timekeeper) tryStart(now hlc.Instant, nodeCount int, times reportedTimes) {
	mayHoldNotice := now.Sub(k.startedAt) < k.ttl
	if len(k.walls) == 0 || times.hasLateReport && mayHoldNotice {
		return
	}
	median, agreeingCount := k.walls[(len(k.walls)-1)/2], 0
	for _, wall := range k.walls {
		if wall.Sub(median).Abs() <= k.maxOffset {
			agreeingCount++
		}
	}
	if index := slices.IndexFunc(k.walls, k.isPlausible); index >= 0 && agreeingCount <= nodeCount/2 {
		// Without a majority that agrees, a clock behind the last heartbeat has no vote.
		median = k.walls[(index+len(k.walls)-1)/2]
	}
	var start hlc.Timestamp
	isDowntimeKnown := true
	switch {
	case k.isPlausible(times.recent):
		// A node that was suspended takes its time for recent, although the others' has run on.
		start = times.steady
	case (k.isNoticeHolderUnresponsive() || 2*agreeingCount <= nodeCount) && mayHoldNotice:
		return
	case k.isPlausible(times.steady):
		start = times.steady
	case k.isPlausible(median):
		// Wall clocks that agree can still have lost the downtime, or have been corrected during it.
		start = max(median, times.running)
		isDowntimeKnown = k.hasBootClockMeasured(start, times.lastEra, now)
	default:
		// The wall clocks say nothing about the downtime. One TTL passes all writes, and another lets reads of that staleness see them.
		start, isDowntimeKnown = max(k.floor.Add(2*k.ttl), times.running), false
	}
	// Unlike a report, this node's own time has not been delayed.
	if own := k.clock.GetReading(now); own.Era != 0 {
		start = max(start, own.Time)
	}
	start = max(start, k.floor)
	era := times.lastEra.GetSuccessor(start)
	needsFloor := !isDowntimeKnown && k.floor != 0
	if needsFloor {
		era = hlc.NewUnmeasuredEra(max(k.floor.Add(k.ttl), min(hlc.Timestamp(times.lastEra), start.Add(k.ttl))))
	}
	if needsFloor || k.isStartAStep(start, times.running, now) {
		k.clock.SetTimeOfDayFloor(start)
	}
	k.clock.SetTimeInEra(start, era, now)
	for _, report := range k.reports {
		k.mergeTimeOfDayFloor(report.TimeOfDayFloor, now)
	}
	k.isRunning = true
}

// hasBootClockMeasured reports whether start includes the downtime according to a node of lastEra that has restarted without a reboot.
func (k *Timekeeper) hasBootClockMeasured(start hlc.Timestamp, lastEra hlc.Era, now hlc.Instant) bool {
	for _, report := range k.reports {
		resumed := report.ResumedTime.Add(now.Sub(report.receivedAt))
		if report.ResumedTime != 0 && report.Era == lastEra && k.isPlausible(resumed) && resumed.Sub(start) <= hlc.MaxSampleError {
			return true
		}
	}
	return false
}

// isNoticeHolderUnresponsive reports whether a node whose notice outlasts the last committed heartbeat has not reported.
func (k *Timekeeper) isNoticeHolderUnresponsive() bool {
	for nodeID, expiration := range k.expirations {
		if _, hasReported := k.reports[nodeID]; !hasReported && expiration > k.floor {
			return true
		}
	}
	return false
}
