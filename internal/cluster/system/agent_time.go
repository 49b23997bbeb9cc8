package system

import (
	"log/slog"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
)

// timeFollower keeps a node's clock on the cluster time, with the round trips of its heartbeats.
type timeFollower struct {
	config Config
	source hlc.Source
	clock  *hlc.ClusterClock
	logger *slog.Logger
	wall   liveness.WallFilter
	ages   hlc.AgeLog
	// lastReport is the previous result of createReport.
	lastReport liveness.ClockReport
	// synchronizedAt is liveness.ClockReport.SynchronizedAt.
	synchronizedAt hlc.Timestamp
	// isWallWrong is what the log said last.
	isWallWrong bool
	// leaderSince is no earlier than the start of the leadership of term. term is zero unless that leader has yet to start the time.
	term        meta.Term
	leaderSince hlc.Instant
}

func newTimeFollower(config Config, dependencies AgentDependencies) timeFollower {
	return timeFollower{
		config: config, source: dependencies.Time, clock: dependencies.Clock, logger: dependencies.Logger, ages: dependencies.Ages,
		wall: liveness.NewWallFilter(config.MaxClockOffset, config.ClockStepDelay),
	}
}

func (f *timeFollower) createReport(now hlc.Instant) liveness.ClockReport {
	f.clock.RenewWallMark()
	report := liveness.ClockReport{Wall: f.source.ReadWall(), IsWallUnfiltered: true, Era: f.clock.GetLastEra(), ResumedTime: f.clock.GetResumedTime(now)}
	report.RawWall = report.Wall.Add(f.clock.GetOneWayDelay())
	reading := f.clock.GetReading(now)
	report.TimeOfDayFloor, report.SynchronizedAt = f.clock.GetSharedTimeOfDayFloor(), f.synchronizedAt
	if reading.Quality == hlc.QualitySynchronized {
		report.ClusterTime, report.SteadyUntil = reading.Time, max(reading.Time.Add(reading.Notice), 0)
		// Without an era, reading.Time is only a lower bound, and the filter would take its lag for a step of the wall clock.
		if reading.Era != 0 {
			report.Wall, report.IsWallUnfiltered = f.wall.FilterReading(report.Wall, reading.Time, now), false
		}
	}
	report.Wall = report.Wall.Add(f.clock.GetOneWayDelay())
	if f.term != 0 {
		report.Term, report.Tenure = f.term, now.Sub(f.leaderSince)
	}
	if f.lastReport == (liveness.ClockReport{}) {
		f.lastReport.WallJump = f.clock.GetSavedWallJump()
	}
	report.WallJump = liveness.SumWallJumps(f.lastReport, report)
	f.lastReport = report
	return report
}

// recordTenure takes any reply, and reports whether it is the first from a leader that waits for reports to start the time.
func (f *timeFollower) recordTenure(r *reply) (isFirst bool) {
	if r.tenure == 0 || r.term < f.term {
		return false
	}
	isFirst = r.term > f.term
	f.term, f.leaderSince = r.term, f.source.ReadMonotonic().Add(-r.tenure)
	return isFirst
}

// handleAnswer takes the answer to a heartbeat that has applied.
func (f *timeFollower) handleAnswer(r *reply) {
	now := f.source.ReadMonotonic()
	if r.term >= f.term {
		f.term = 0
	}
	f.clock.RecordLowerBound(liveness.SubtractMissedSlew(r.time), now)
	if r.leader == f.config.NodeID {
		f.clock.Confirm(r.time)
	} else {
		f.clock.Synchronize(r.time, now)
	}
	// The clock can stay ahead of a sample that was slow, or that did not extend its notice.
	if f.clock.GetReading(now).Time.Sub(r.time.Time)-f.clock.GetOneWayDelay() <= f.config.MaxClockOffset {
		f.synchronizedAt = max(f.synchronizedAt, r.time.Time.Add(r.time.SentAt.Sub(now)))
	}
	// Unlike the sample's, this time is committed, so no later leader starts more than MaxClockOffset below it.
	f.ages.RecordTime(r.record.Expiration.Add(-f.config.LivenessTTL), now)

	switch offset, isWithinBound := f.clock.MeasureWallOffset(); {
	case !f.isWallWrong && !isWithinBound:
		f.isWallWrong = true
		f.logger.Warn("the wall clock differs from the cluster time; check time synchronization", "offset", offset, "bound", f.config.MaxClockOffset)
	case f.isWallWrong && offset.Abs() <= f.config.MaxClockOffset/2:
		f.isWallWrong = false
		f.logger.Info("the wall clock agrees with the cluster time again")
	}
}

// GetAgedTimestamp implements store.Cluster. A node that has missed a step goes on writing below it until its expiration.
func (a *Agent) GetAgedTimestamp(age time.Duration) hlc.Timestamp {
	aged := a.time.ages.GetAgedTimestamp(age+a.config.LivenessTTL+a.config.MaxClockOffset, a.dependencies.Time.ReadMonotonic())
	// After any delay, a leader can continue from MaxClockOffset below a committed time.
	return max(aged.Add(-a.config.MaxClockOffset), 0)
}

// EncodeAgeLog returns what hlc.DecodeAgeLog turns into the next process's AgentDependencies.Ages.
func (a *Agent) EncodeAgeLog() []byte { return a.time.ages.Encode() }
