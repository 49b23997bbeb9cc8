package liveness

import (
	"cmp"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// When all machines are suspended at once, the cluster time stands still, and afterwards most wall clocks are ahead of it.
// A wrong time server has the same effect, so the time follows only after the delay of the WallFilter. Until then, the answers carry an hlc.Pause.

type pauseDetector struct {
	pause hlc.Pause
	// ownLead is the leader's wall clock minus the cluster time, at the last check.
	ownLead time.Duration
	// jumpedAt is the cluster time at which ownLead last jumped above hlc.MaxSampleError. It is zero while ownLead is below that.
	jumpedAt hlc.Timestamp
}

// checkOwnWall suspects a pause as soon as the leader's wall clock jumps, because it answers heartbeats before a majority has reported.
func (k *Timekeeper) checkOwnWall(present hlc.Timestamp) {
	lead, _ := k.clock.MeasureWallOffset()
	if lead <= hlc.MaxSampleError {
		k.pauses.jumpedAt = 0
	} else if lead-k.pauses.ownLead > hlc.MaxSampleError {
		k.pauses.jumpedAt, k.pauses.pause = present, hlc.Pause{Floor: present, Duration: lead}
	}
	k.pauses.ownLead = lead
}

// updatePause keeps a pause while most reports are ahead. For a report from before the jump of the leader's wall clock, that clock counts.
func (k *Timekeeper) updatePause(now hlc.Instant) {
	present := k.clock.GetReading(now).Time
	k.checkOwnWall(present)
	aheadCount, maxLead := 0, time.Duration(0)
	for _, report := range k.reports {
		lead := report.getWallLead(present, now)
		if report.ClusterTime != 0 && min(report.ClusterTime, present.Add(report.receivedAt.Sub(now))) <= k.pauses.jumpedAt {
			lead = k.pauses.ownLead
		}
		if lead > hlc.MaxSampleError {
			aheadCount, maxLead = aheadCount+1, max(maxLead, lead)
		}
	}
	if 2*aheadCount > len(k.reports) {
		k.pauses.pause = hlc.Pause{Floor: cmp.Or(k.pauses.pause.Floor, present), Duration: maxLead}
	} else if len(k.reports) > 0 {
		k.pauses.pause = hlc.Pause{}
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
