package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const floor, ttl = hlc.Timestamp(1000 * time.Hour), 3 * time.Second

type stoppedSource struct{}

func (stoppedSource) ReadWall() hlc.Timestamp    { return 1 }
func (stoppedSource) ReadMonotonic() hlc.Instant { return 1 }

// newTestTimekeeper returns that of term 1, in a cluster whose nodes 1 to 9 have the given expiration.
func newTestTimekeeper(clock *hlc.ClusterClock, expiration hlc.Timestamp) *Timekeeper {
	expirations := map[meta.NodeID]hlc.Timestamp{}
	for nodeID := meta.NodeID(1); nodeID <= 9; nodeID++ {
		expirations[nodeID] = expiration
	}
	return NewTimekeeper(clock, time.Second, ttl, 1, expirations)
}

// recordDelayedReport records a report that arrives at now, delay after the tenure that it carries.
func recordDelayedReport(keeper *Timekeeper, nodeID meta.NodeID, report ClockReport, now hlc.Instant, delay time.Duration) {
	report.Term, report.Tenure = 1, keeper.GetTenure(now)-delay
	keeper.RecordReport(nodeID, report, now)
}

func TestStartIsNotSetBackByDelayedReports(t *testing.T) {
	const delay = 2 * time.Second
	keeper := newTestTimekeeper(hlc.NewClusterClock(stoppedSource{}, time.Second, 0), floor.Add(ttl))
	for now := hlc.Instant(1); !keeper.IsRunning(); now = now.Add(ttl / 6) {
		present := floor.Add(delay + now.Sub(1))
		report := ClockReport{Wall: present.Add(-delay), ClusterTime: present.Add(-delay), SteadyUntil: floor.Add(ttl)}
		if keeper.RecordReport(1, report, now); now.Sub(1) > delay {
			recordDelayedReport(keeper, 1, report, now, delay)
		}
		keeper.Update(now, 9)
		if lag := present.Sub(keeper.GetReading(now).Time); keeper.IsRunning() && (lag > hlc.MaxSampleError || now.Sub(1) < ttl) {
			t.Errorf("the time starts after %v and is %v behind, expected a wait of %v and at most %v", now.Sub(1), lag, ttl, hlc.MaxSampleError)
		}
	}
}

func TestStartWaitsOnlyForTheNodesThatMayHoldANotice(t *testing.T) {
	for expiration, expected := range map[hlc.Timestamp]bool{floor + 1: false, floor: true} {
		// Node 2 is removed, so the cluster has one node.
		keeper := NewTimekeeper(hlc.NewClusterClock(stoppedSource{}, time.Second, 0), time.Second, ttl, 1, map[meta.NodeID]hlc.Timestamp{1: floor.Add(ttl), 2: expiration})
		recordDelayedReport(keeper, 1, ClockReport{Wall: floor.Add(time.Hour)}, 1, 0)
		if keeper.Update(1, 1); keeper.IsRunning() != expected {
			t.Errorf("with an unresponsive node's expiration at floor%+d, IsRunning is %t, expected %t", expiration-floor, keeper.IsRunning(), expected)
		}
	}
}

func TestTimekeeperStepsOnlyAfterACommit(t *testing.T) {
	const start, step = floor, 2 * time.Second
	clock := hlc.NewClusterClock(stoppedSource{}, time.Second, 0)
	clock.SetTime(start, 1)
	clock.Confirm(hlc.Sample{SentAt: 1})
	keeper, now := newTestTimekeeper(clock, start), hlc.Instant(1)
	recordDelayedReport(keeper, 1, ClockReport{Wall: start.Add(step)}, now, 0)
	keeper.Update(now, 1)
	now = now.Add(ttl)
	keeper.Update(now, 1)
	before := clock.GetReading(now).Time
	keeper.HandleCommit(keeper.GetExpiration(now), now, now)
	if after := clock.GetReading(now).Time; before != start.Add(ttl) || after != before.Add(step) {
		t.Errorf("the time is %d before the commit and %d after it, expected %d and a step of %v", before, after, start.Add(ttl), step)
	}
}

// The wall clock moves on, or returns, while the first heartbeat with the step has yet to commit.
func TestNoStepFollowsARenewedNotice(t *testing.T) {
	const step = 10 * time.Second
	for _, laterStep := range []time.Duration{2 * step, 0} {
		clock := hlc.NewClusterClock(stoppedSource{}, time.Second, 0)
		clock.SetTime(floor, 1)
		clock.Confirm(hlc.Sample{SentAt: 1})
		keeper, now := newTestTimekeeper(clock, floor), hlc.Instant(1)
		var expirations []hlc.Timestamp
		for i, wallOffset := range []time.Duration{step, step, laterStep} {
			now = hlc.Instant(1).Add(time.Duration(min(i, 1)) * ttl)
			keeper.RecordReport(1, ClockReport{Wall: floor.Add(now.Sub(1) + wallOffset)}, now)
			keeper.Update(now, 1)
			expirations = append(expirations, keeper.GetExpiration(now))
		}
		for _, expiration := range expirations[1:] {
			if notice := keeper.GetReading(now).Notice; keeper.HandleCommit(expiration, now, now) != 0 && notice > 0 {
				t.Errorf("with the wall clock %v ahead, the time steps within a notice of %v", laterStep, notice)
			}
		}
	}
}

func TestLeaderDoesNotContinueATimeThatMayHaveMissedAStep(t *testing.T) {
	for notice, expected := range map[time.Duration]bool{-time.Second: true, -2 * time.Second: false} {
		clock := hlc.NewClusterClock(stoppedSource{}, time.Second, 0)
		clock.SetTime(floor.Add(time.Second), 1)
		clock.Confirm(hlc.Sample{Reading: hlc.Reading{Notice: notice}, SentAt: 1})
		if isRunning := newTestTimekeeper(clock, floor.Add(ttl)).IsRunning(); isRunning != expected {
			t.Errorf("with a notice of %v, IsRunning is %t, expected %t", notice, isRunning, expected)
		}
	}
}

func TestDelayedReportDoesNotSetTheLeaderBack(t *testing.T) {
	clock, own := hlc.NewClusterClock(stoppedSource{}, time.Second, 0), floor.Add(2*time.Second)
	clock.SetTime(own, 1)
	keeper := newTestTimekeeper(clock, floor.Add(ttl))
	recordDelayedReport(keeper, 2, ClockReport{Wall: floor, ClusterTime: floor, SteadyUntil: floor}, 1, 0)
	if keeper.Update(1, 3); !keeper.IsRunning() || keeper.GetReading(1).Time != own {
		t.Errorf("IsRunning is %t and the time %d, expected true and %d", keeper.IsRunning(), keeper.GetReading(1).Time, own)
	}
}

func TestLateAnswerOfThePreviousLeaderDoesNotSetTheTimeBack(t *testing.T) {
	clock, start, now := hlc.NewClusterClock(stoppedSource{}, time.Second, 0), floor.Add(time.Hour), hlc.Instant(1+ttl)
	keeper := newTestTimekeeper(clock, floor.Add(ttl))
	recordDelayedReport(keeper, 1, ClockReport{Wall: start}, now, 0)
	keeper.Update(now, 9)
	clock.Synchronize(hlc.Sample{Reading: hlc.Reading{Time: floor, Quality: hlc.QualitySynchronized, Era: 1, Notice: ttl}}, now)
	if actual := keeper.GetReading(now).Time; actual != start {
		t.Errorf("the time is %d, expected %d", actual, start)
	}
}

func TestResumedNodeDoesNotSetTheTimeBack(t *testing.T) {
	keeper, running := newTestTimekeeper(hlc.NewClusterClock(stoppedSource{}, time.Second, 0), floor.Add(ttl)), floor.Add(2*ttl)
	recordDelayedReport(keeper, 1, ClockReport{Wall: floor, ClusterTime: floor, SteadyUntil: floor}, 1, 0)
	recordDelayedReport(keeper, 2, ClockReport{Wall: floor, ClusterTime: running, SteadyUntil: floor}, 1, 0)
	if keeper.Update(1, 3); !keeper.IsRunning() || keeper.GetReading(1).Time != running {
		t.Errorf("IsRunning is %t and the time %d, expected true and %d", keeper.IsRunning(), keeper.GetReading(1).Time, running)
	}
}

// The cluster has nine nodes, and its last heartbeat was at floor.
func TestTimekeeperStart(t *testing.T) {
	correct, fast, slow := ClockReport{Wall: floor.Add(time.Minute)}, ClockReport{Wall: floor.Add(time.Hour)}, ClockReport{Wall: floor.Add(-time.Hour)}
	running := floor.Add(time.Second)
	for _, test := range []struct {
		name     string
		reports  []ClockReport
		waited   time.Duration
		expected hlc.Timestamp // zero if the time must not start
	}{
		{"a majority agrees", []ClockReport{fast, fast, fast, fast, correct, correct, correct, correct, correct}, 0, correct.Wall},
		{"an unresponsive node may be running", slices.Repeat([]ClockReport{fast}, 8), 0, 0},
		{"no majority agrees", slices.Repeat([]ClockReport{fast, correct, slow}, 3), 0, 0},
		{"the first to report are wrong", []ClockReport{fast, fast, fast, correct, correct}, 0, 0},
		{"no majority reports in time", []ClockReport{fast, correct, correct}, ttl, correct.Wall},
		{"all are set back", slices.Repeat([]ClockReport{slow}, 9), 0, floor.Add(2 * ttl)},
		{"one node is running", []ClockReport{{Wall: running, ClusterTime: running, SteadyUntil: running}}, 0, running},
		{"its wall clock is fast", []ClockReport{{Wall: fast.Wall, ClusterTime: running, SteadyUntil: running}}, 0, running},
		{"one node has run through an outage", []ClockReport{fast, {Wall: fast.Wall, ClusterTime: correct.Wall, SteadyUntil: running}}, ttl, correct.Wall},
		{"a running node may have missed a small step", []ClockReport{correct, {Wall: correct.Wall, ClusterTime: running, SteadyUntil: floor - 1}}, ttl, correct.Wall},
		{"such a node is ahead of the wall clocks", []ClockReport{correct, {Wall: correct.Wall, ClusterTime: fast.Wall}}, ttl, fast.Wall},
		{"a running node has missed a step", []ClockReport{correct, {Wall: correct.Wall, ClusterTime: slow.Wall}}, ttl, correct.Wall},
	} {
		clock, now := hlc.NewClusterClock(stoppedSource{}, time.Second, 0), hlc.Instant(1+test.waited)
		keeper := newTestTimekeeper(clock, floor.Add(ttl))
		for i, report := range test.reports {
			recordDelayedReport(keeper, meta.NodeID(i+1), report, now, 0)
		}
		var actual hlc.Timestamp
		if keeper.Update(now, 9); keeper.IsRunning() {
			actual = keeper.GetReading(now).Time
		}
		if actual != test.expected {
			t.Errorf("%s: the time starts at %d, expected %d", test.name, actual, test.expected)
		}
	}
}

func TestStartWithTwoOfThreeClocks(t *testing.T) {
	correct, unmeasured := floor.Add(time.Hour), hlc.NewUnmeasuredEra(floor.Add(-time.Minute))
	for _, test := range []struct {
		name                         string
		other                        ClockReport
		expectedStart, expectedFloor hlc.Timestamp
	}{
		{"both agree", ClockReport{Wall: correct}, correct, floor.Add(ttl) + 1},
		{"one is behind the last heartbeat", ClockReport{Wall: floor.Add(-time.Hour)}, correct, floor.Add(ttl) + 1},
		{"one is slow", ClockReport{Wall: floor.Add(time.Minute)}, floor.Add(time.Minute), floor.Add(ttl) + 1},
		{"one is fast", ClockReport{Wall: correct.Add(time.Hour)}, correct, floor.Add(ttl) + 1},
		{"an earlier downtime is unknown", ClockReport{Wall: correct, Era: unmeasured, ResumedTime: correct}, correct, unmeasured.GetStalenessFloor() + 2},
		{"a reboot follows an unknown downtime", ClockReport{Wall: correct, Era: unmeasured}, correct, floor.Add(ttl) + 1},
		{"one is fast, without a reboot", ClockReport{Wall: correct.Add(time.Hour), ResumedTime: correct}, correct, 0},
	} {
		keeper, now := newTestTimekeeper(hlc.NewClusterClock(stoppedSource{}, time.Second, 0), floor.Add(ttl)), hlc.Instant(1+ttl)
		recordDelayedReport(keeper, 1, ClockReport{Wall: correct}, now, 0)
		recordDelayedReport(keeper, 2, test.other, now, 0)
		keeper.Update(now, 3)
		if reading := keeper.GetReading(now); reading.Time != test.expectedStart || reading.Era.GetStalenessFloor() != test.expectedFloor {
			t.Errorf("%s: the reading is %+v, expected the time %d and the staleness floor %d", test.name, reading, test.expectedStart, test.expectedFloor)
		}
	}
}

func TestUnfilteredWallClocksDoNotStepTheTime(t *testing.T) {
	clock := hlc.NewClusterClock(stoppedSource{}, time.Second, 0)
	clock.SetTime(floor, 1)
	clock.Confirm(hlc.Sample{SentAt: 1})
	keeper, now := newTestTimekeeper(clock, floor), hlc.Instant(1+ttl)
	keeper.RecordReport(1, ClockReport{Wall: floor.Add(time.Hour), IsWallUnfiltered: true}, 1)
	keeper.Update(1, 1)
	keeper.Update(now, 1)
	if step := keeper.HandleCommit(keeper.GetExpiration(now), now, now); step != 0 {
		t.Errorf("the time steps by %v", step)
	}
}

func TestWallFilterFollowsACorrectionAtOnce(t *testing.T) {
	filter := NewWallFilter(time.Second, time.Minute)
	for _, step := range []struct{ elapsed, wallOffset, expected time.Duration }{{0, time.Hour, 0}, {time.Minute, time.Hour, time.Hour}, {time.Minute + 1, 0, 0}} {
		present := floor.Add(step.elapsed)
		if actual := filter.FilterReading(present.Add(step.wallOffset), present, hlc.Instant(1+step.elapsed)).Sub(present); actual != step.expected {
			t.Errorf("after %v the filtered offset is %v, expected %v", step.elapsed, actual, step.expected)
		}
	}
}

func TestOnlyACurrentBootClockMeasuresADowntime(t *testing.T) {
	start, era := floor.Add(time.Minute), hlc.NewEra(floor.Add(-time.Hour))
	for name, test := range map[string]struct {
		report     ClockReport
		isMeasured bool
	}{
		"all have rebooted":             {ClockReport{Wall: start, Era: era}, false},
		"one has not rebooted":          {ClockReport{Wall: start, Era: era, ResumedTime: start}, true},
		"its wall clock is fast":        {ClockReport{Wall: start.Add(time.Hour), Era: era, ResumedTime: start}, true},
		"it has missed a step":          {ClockReport{Wall: start, Era: era - 4, ResumedTime: start}, false},
		"it measures a longer downtime": {ClockReport{Wall: start.Add(time.Hour), Era: era, ResumedTime: start.Add(time.Hour)}, false},
	} {
		keeper, now := newTestTimekeeper(hlc.NewClusterClock(stoppedSource{}, time.Second, 0), floor.Add(ttl)), hlc.Instant(1+ttl)
		for i, report := range []ClockReport{{Wall: start, Era: era}, {Wall: start, Era: era}, test.report} {
			recordDelayedReport(keeper, meta.NodeID(i+1), report, now, 0)
		}
		keeper.Update(now, 3)
		if reading := keeper.GetReading(now); reading.Time != start || (reading.Era.GetStalenessFloor() == 0) != test.isMeasured {
			t.Errorf("%s: the reading is %+v, expected the time %d and isMeasured %t", name, reading, start, test.isMeasured)
		}
	}
}
