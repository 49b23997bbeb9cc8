package clustertime

import (
	"log/slog"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Follower keeps a node's clock and age log on the cluster time. It is not safe for concurrent use.
type Follower struct {
	config Config
	clock  *hlc.ClusterClock
	logger *slog.Logger
	ages   hlc.AgeLog
	// isWallWrong is what the log said last.
	isWallWrong bool
}

// NewFollower continues ages, which the previous process has saved, or which is empty.
func NewFollower(config Config, clock *hlc.ClusterClock, ages hlc.AgeLog, logger *slog.Logger) *Follower {
	return &Follower{config: config, clock: clock, logger: logger, ages: ages}
}

// HandleSample takes the answer to a heartbeat that has applied.
func (f *Follower) HandleSample(sample hlc.Sample) {
	now := f.clock.ReadMonotonic()
	formerStep := f.clock.GetPendingStep()
	f.clock.Synchronize(sample, now)
	if step := f.clock.GetPendingStep(); step.Lead != 0 && step != formerStep {
		f.logger.Warn("a step of the cluster time is pending, so rows with a TTL are refused; "+meta.ClockStepAdvice, "step", step.Lead)
	} else if step != formerStep {
		f.logger.Info("no step of the cluster time is pending any more")
	}
	// Unlike sample.Time, this time is committed, so no later leader starts more than MaxClockOffset below it.
	f.ages.RecordTime(sample.Expiration.Add(-f.config.LivenessTTL), now)

	switch offset, isWithinBound := f.clock.MeasureWallOffset(); {
	case !f.isWallWrong && !isWithinBound:
		f.isWallWrong = true
		f.logger.Warn("the wall clock differs from the cluster time; check time synchronization", "offset", offset, "bound", f.config.MaxClockOffset)
	case f.isWallWrong && offset.Abs() <= f.config.MaxClockOffset/2:
		f.isWallWrong = false
		f.logger.Info("the wall clock agrees with the cluster time again")
	}
}

// GetAgedTimestamp returns a timestamp below every write of the last age, or zero.
func (f *Follower) GetAgedTimestamp(age time.Duration) hlc.Timestamp {
	// A node whose clock lags goes on writing until its expiration.
	aged := f.ages.GetAgedTimestamp(age+f.config.LivenessTTL+f.config.MaxClockOffset, f.clock.ReadMonotonic())
	// After any delay, a leader can continue from MaxClockOffset below a committed time.
	return max(aged.Add(-f.config.MaxClockOffset), 0)
}

// EncodeAgeLog returns what hlc.DecodeAgeLog turns into the age log of the next process.
func (f *Follower) EncodeAgeLog() []byte { return f.ages.Encode() }
