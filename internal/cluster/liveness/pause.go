package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// When all machines are suspended at once, the cluster time stands still, and afterwards most wall clocks have gained on it.
// A wrong time server has the same effect, so the time follows only after the delay of the WallFilter. Until then, the answers carry an hlc.Pause.
// The time will add no more than the lead of the wall clocks. If their jump exceeds that, an era with a staleness floor begins at once.

type pauseDetector struct {
	pause hlc.Pause
	// isConfirmed is true if most reports have shown pause.
	isConfirmed bool
	// ownLead is the leader's wall clock minus the cluster time, at the last check.
	ownLead time.Duration
	// ownJump is the last jump of ownLead that did not end at the cluster time.
	ownJump hlc.Pause
	// lateReportDeadline is the last instant at which a node whose report has expired can report a time that is both recent and ahead.
	lateReportDeadline hlc.Instant
}

// newPauseDetector continues from the previous leader's last answer, which covers the wall clock's lead unless that has jumped since.
func newPauseDetector(clock *hlc.ClusterClock, now hlc.Instant) pauseDetector {
	lead, _ := clock.MeasureWallOffset()
	clock.DetectSuspension(now)
	own := clock.GetReading(now)
	if own.Era == 0 || own.MayLag {
		lead = min(lead-own.WallJump, 0)
	}
	return pauseDetector{pause: own.Pause, isConfirmed: own.Pause.Floor != 0, ownLead: lead}
}

// checkOwnWall suspects a pause as soon as the leader's wall clock jumps, because it answers heartbeats before a majority has reported.
func (k *Timekeeper) checkOwnWall(present hlc.Timestamp) {
	lead, _ := k.clock.MeasureWallOffset()
	if jump := lead - k.pauses.ownLead; jump > hlc.MaxSampleError && lead.Abs() > hlc.MaxSampleError {
		k.pauses.ownJump = hlc.Pause{Floor: present, Duration: max(lead, jump)}
		// Other nodes may have reported the same jump. The sum of several is in ClockReport.WallJump.
		k.pauses.pause = hlc.Pause{Floor: present, Duration: max(lead, jump, k.pauses.pause.Duration)}
	}
	k.pauses.ownLead = lead
}

// LimitNotice returns the notice for the answer to a heartbeat of nodeID. Like GetPause, it spares a node whose wall clock confirms the cluster time.
func (k *Timekeeper) LimitNotice(nodeID meta.NodeID, wall hlc.Timestamp, reading hlc.Reading, now hlc.Instant) time.Duration {
	if k.isConfirmedByWall(nodeID, wall, reading.Time, now) || !k.mayCatchUp(reading.Time, now) {
		return reading.Notice
	}
	return min(reading.Notice, time.Nanosecond) // A node that was paused too takes only a positive notice.
}

// isConfirmedByWall checks the node's last report, which may be from another process, and wall, the RawWall of the answered heartbeat carried forward to now.
func (k *Timekeeper) isConfirmedByWall(nodeID meta.NodeID, wall, present hlc.Timestamp, now hlc.Instant) bool {
	report, isKnown := k.reports[nodeID]
	return isKnown && max(report.getWallLead(present, now).Abs(), wall.Sub(present).Abs()) <= hlc.MaxSampleError
}

// mayCatchUp reports whether the time may be about to step, without a notice, to that of a node that ran during the leader's pause.
// That lasts from a jump of the leader's wall clock until each node has had an answer and reported the leader's time, or for the two TTLs of reportedTimes.recent.
// A suspected pause counts as such a jump, because this leader may continue the time of a paused predecessor.
func (k *Timekeeper) mayCatchUp(present hlc.Timestamp, now hlc.Instant) bool {
	k.checkOwnWall(present)
	jumpTime := max(k.pauses.ownJump.Floor, k.pauses.pause.Floor)
	if jumpTime == 0 || present.Sub(jumpTime) > 2*k.ttl {
		return false
	}
	if now < k.pauses.lateReportDeadline {
		return true
	}
	// A node that has not reported in this term may have been synchronized until its start.
	if now.Sub(k.startedAt) < 2*k.ttl && k.isNoticeHolderUnresponsive() {
		return true
	}
	for _, report := range k.reports {
		lead := report.ClusterTime.Add(now.Sub(report.receivedAt)).Sub(present)
		// A report's delay can hide its lead. So the node must also have compared its time with an answer since the jump.
		if report.ClusterTime != 0 && (report.SynchronizedAt <= jumpTime || lead > k.maxOffset) {
			return true
		}
	}
	return false
}

// updatePause confirms a pause if most wall clocks have jumped, or are ahead of the cluster time or of their filters. It keeps it until half of them agree with that time.
// For a report that may be from before the jump of the leader's wall clock, that jump counts.
func (k *Timekeeper) updatePause(now hlc.Instant, nodeCount int) {
	present := k.clock.GetReading(now).Time
	k.checkOwnWall(present)
	aheadCount, outdatedCount, wrongCount, maxGain := 0, 0, 0, time.Duration(0)
	for _, report := range k.reports {
		lead := report.getWallLead(present, now)
		if lead.Abs() > hlc.MaxSampleError {
			wrongCount++
		}
		gain := max(lead, report.RawWall.Sub(report.Wall), report.WallJump)
		sentAfter := min(report.ClusterTime, present.Add(report.receivedAt.Sub(now)))
		if gain <= hlc.MaxSampleError {
			// The node's own pause may have begun later. Only an answered heartbeat proves that it has run since the leader's.
			sentAfter = min(sentAfter, report.SteadyUntil.Add(-k.ttl))
		}
		if report.ClusterTime != 0 && k.pauses.ownJump.Floor != 0 && sentAfter <= k.pauses.ownJump.Floor {
			outdatedCount, maxGain = outdatedCount+1, max(maxGain, k.pauses.ownJump.Duration, report.WallJump)
		} else if gain > hlc.MaxSampleError {
			aheadCount, maxGain = aheadCount+1, max(maxGain, gain)
		}
	}
	switch reportCount := len(k.reports); {
	case 2*(aheadCount+outdatedCount) > reportCount:
		k.pauses.pause = hlc.Pause{Floor: cmp.Or(k.pauses.pause.Floor, present), Duration: max(maxGain, k.pauses.pause.Duration)}
		k.pauses.isConfirmed = k.pauses.isConfirmed || 2*aheadCount > reportCount
	case reportCount > 0 && (!k.pauses.isConfirmed || 2*wrongCount <= reportCount):
		k.pauses.pause, k.pauses.isConfirmed = hlc.Pause{}, false
	}
	if k.pauses.isConfirmed {
		k.raisePauseFloors(present, max(nodeCount, len(k.reports))/2+1)
	}
}

// raisePauseFloors puts the pause above all writes that may precede it, and makes that floor last if no step will add the pause.
func (k *Timekeeper) raisePauseFloors(present hlc.Timestamp, quorum int) {
	pause := &k.pauses.pause
	// Once a majority is paused, the other nodes stay live for a TTL.
	lastWrite := findQuorumValue(k.reports, quorum, func(r receivedReport) hlc.Timestamp { return r.jumpTime }).Add(k.ttl)
	for _, report := range k.reports {
		if report.jumpTime <= lastWrite {
			pause.Floor = max(pause.Floor, report.jumpTime)
		}
	}
	jump := findQuorumValue(k.reports, quorum, func(r receivedReport) time.Duration { return r.WallJump })
	// The two times of one report differ by neither its delay nor a later step.
	lead := findQuorumValue(k.reports, quorum, func(r receivedReport) time.Duration {
		return r.RawWall.Sub(cmp.Or(r.ClusterTime, r.ResumedTime, present))
	})
	if era := k.clock.GetLastEra(); era.GetStalenessFloor() < pause.Floor && (hlc.Pause{Floor: pause.Floor, Duration: jump}).ExceedsStep(lead, present) {
		k.clock.RaiseEra(hlc.NewUnmeasuredEra(max(pause.Floor, hlc.Timestamp(era))))
	}
}

// findQuorumValue returns the highest result of getValue that quorum reports reach, or zero if there are fewer reports.
func findQuorumValue[Value ~int64](reports map[meta.NodeID]receivedReport, quorum int, getValue func(receivedReport) Value) Value {
	if len(reports) < quorum {
		return 0
	}
	values := make([]Value, 0, len(reports))
	for _, report := range reports {
		values = append(values, getValue(report))
	}
	slices.Sort(values)
	return values[len(values)-quorum]
}

// GetPause returns the pause for the answer to a heartbeat of nodeID. It is zero if that node's wall clock confirms the cluster time.
func (k *Timekeeper) GetPause(nodeID meta.NodeID, wall hlc.Timestamp, now hlc.Instant) hlc.Pause {
	present := k.clock.GetReading(now).Time
	k.checkOwnWall(present)
	if k.isConfirmedByWall(nodeID, wall, present, now) {
		return hlc.Pause{}
	}
	return k.pauses.pause
}

// getWallLead returns the node's wall clock minus present, the cluster time at now. The report's delay lowers it.
func (r *receivedReport) getWallLead(present hlc.Timestamp, now hlc.Instant) time.Duration {
	return r.RawWall.Add(now.Sub(r.receivedAt)).Sub(present)
}

// SumWallJumps returns the sum of the forward jumps of a node's wall clock since that last agreed with the cluster time. The first previous of a process has only WallJump.
func SumWallJumps(previous, report ClockReport) time.Duration {
	lead := report.RawWall.Sub(report.ClusterTime)
	if previous.ClusterTime == 0 || report.ClusterTime == 0 {
		return previous.WallJump
	}
	if lead.Abs() <= hlc.MaxSampleError {
		return 0
	}
	if jump := lead - previous.RawWall.Sub(previous.ClusterTime); jump > hlc.MaxSampleError {
		return previous.WallJump + jump
	}
	return previous.WallJump
}
