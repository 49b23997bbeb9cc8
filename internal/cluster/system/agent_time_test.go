package system

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// fixedSource is an hlc.Source whose clocks do not advance.
type fixedSource struct {
	wall hlc.Timestamp
	now  hlc.Instant
}

func (s fixedSource) ReadWall() hlc.Timestamp    { return s.wall }
func (s fixedSource) ReadMonotonic() hlc.Instant { return s.now }

func TestDelayedFirstAnswerDoesNotChangeTheReportedWallClock(t *testing.T) {
	const delay, maxOffset = 2 * time.Second, 500 * time.Millisecond
	source := fixedSource{wall: hlc.Timestamp(time.Hour), now: hlc.Instant(time.Minute)}
	clock := hlc.NewClusterClock(source, maxOffset, 0)
	follower := newTimeFollower(Config{MaxClockOffset: maxOffset, ClockStepDelay: time.Minute}, AgentDependencies{Time: source, Clock: clock})
	reading := hlc.Reading{Time: source.wall.Add(-delay), Quality: hlc.QualitySynchronized, Era: 2, Notice: 3 * time.Second}
	clock.Synchronize(hlc.Sample{Reading: reading, SentAt: source.now.Add(-delay)}, source.now)
	if report := follower.createReport(source.now); report.Wall != source.wall || !report.IsWallUnfiltered || report.ClusterTime == 0 {
		t.Errorf("the report is %+v, expected a cluster time and the unfiltered wall clock %d", report, source.wall)
	}
}

// The tolerance for the clocks' rates grows with the time between two comparisons.
func TestPauseIsDetectedAfterAnHourWithoutAnswers(t *testing.T) {
	const pause, maxOffset = 10 * time.Second, 500 * time.Millisecond
	source := &fixedSource{wall: hlc.Timestamp(time.Hour), now: 1}
	clock := hlc.NewClusterClock(source, maxOffset, 0)
	clock.SetTime(source.wall, source.now)
	follower := newTimeFollower(Config{MaxClockOffset: maxOffset}, AgentDependencies{Time: source, Clock: clock})
	source.wall, source.now = source.wall.Add(time.Hour), source.now.Add(time.Hour)
	follower.createReport(source.now)
	source.wall = source.wall.Add(pause)
	clock.DetectSuspension(source.now)
	if reading := clock.GetReading(source.now); reading.WallJump != pause {
		t.Errorf("the reading is %+v, expected a WallJump of %v", reading, pause)
	}
}

// The whole round trip is the answer's delay, and the cluster time slews back from the answer on.
func TestHeartbeatGivesALowerBoundDespiteAsymmetryAndSlew(t *testing.T) {
	const delay, age, ttl = 200 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second
	source := &fixedSource{wall: hlc.Timestamp(time.Hour), now: hlc.Instant(time.Minute)}
	clock := hlc.NewClusterClock(source, hlc.MaxSampleError, 0)
	follower := newTimeFollower(Config{NodeID: 2, MaxClockOffset: hlc.MaxSampleError}, AgentDependencies{Time: source, Clock: clock})
	reading := hlc.Reading{Time: source.wall.Add(-delay), Quality: hlc.QualitySynchronized, Era: 4, Notice: ttl}
	follower.handleAnswer(&reply{leader: 1, time: hlc.Sample{Reading: reading, SentAt: source.now.Add(-delay)}})
	expected := reading.Time.Add(age*96/100 - ttl*2/100)
	if bound := clock.GetLowerBound(source.now.Add(age)); bound != expected {
		t.Errorf("the lower bound is %d, expected %d", bound, expected)
	}
}
