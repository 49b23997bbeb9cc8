package liveness

import (
	"cmp"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// When all machines are suspended at once, the cluster time stands still, and afterwards most wall clocks have gained on it.
// A wrong time server has the same effect, so the time follows only after the delay of the WallFilter. Until then, the answers carry an hlc.Pause.

type pauseDetector struct {
	pause hlc.Pause
	// isConfirmed is true if most reports have shown pause.
	isConfirmed bool
	// ownLead is the leader's wall clock minus the cluster time, at the last check.
	ownLead time.Duration
	// ownJump is the last jump of ownLead that did not end at the cluster time.
	ownJump hlc.Pause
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
		k.pauses.pause = hlc.Pause{Floor: present, Duration: max(lead, jump+k.pauses.pause.Duration)}
	}
	k.pauses.ownLead = lead
}

// updatePause confirms a pause if most wall clocks have jumped, or are ahead of the cluster time or of their filters. It keeps it until half of them agree with that time.
// For a report from before the jump of the leader's wall clock, that jump counts.
func (k *Timekeeper) updatePause(now hlc.Instant) {
	present := k.clock.GetReading(now).Time
	k.checkOwnWall(present)
	aheadCount, outdatedCount, wrongCount, maxGain := 0, 0, 0, time.Duration(0)
	for _, report := range k.reports {
		lead := report.getWallLead(present, now)
		if lead.Abs() > hlc.MaxSampleError {
			wrongCount++
		}
		gain := max(lead, report.RawWall.Sub(report.Wall), report.WallJump)
		if report.ClusterTime != 0 && min(report.ClusterTime, present.Add(report.receivedAt.Sub(now))) <= k.pauses.ownJump.Floor {
			outdatedCount, maxGain = outdatedCount+1, max(maxGain, k.pauses.ownJump.Duration)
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
}

// GetPause returns the pause for the answer to a heartbeat of nodeID. It is zero if that node's wall clock confirms the cluster time.
func (k *Timekeeper) GetPause(nodeID meta.NodeID, now hlc.Instant) hlc.Pause {
	present := k.clock.GetReading(now).Time
	k.checkOwnWall(present)
	if report, isKnown := k.reports[nodeID]; isKnown && report.getWallLead(present, now).Abs() <= hlc.MaxSampleError {
		return hlc.Pause{}
	}
	return k.pauses.pause
}

// getWallLead returns the node's wall clock minus present, the cluster time at now. The report's delay lowers it.
func (r *receivedReport) getWallLead(present hlc.Timestamp, now hlc.Instant) time.Duration {
	return r.RawWall.Add(now.Sub(r.receivedAt)).Sub(present)
}

// SumWallJumps returns the sum of the forward jumps of a node's wall clock since that last agreed with the cluster time. previous may be zero.
func SumWallJumps(previous, report ClockReport) time.Duration {
	lead := report.RawWall.Sub(report.ClusterTime)
	if previous.ClusterTime == 0 || report.ClusterTime == 0 || lead.Abs() <= hlc.MaxSampleError {
		return 0
	}
	if jump := lead - previous.RawWall.Sub(previous.ClusterTime); jump > hlc.MaxSampleError {
		return previous.WallJump + jump
	}
	return previous.WallJump
}
