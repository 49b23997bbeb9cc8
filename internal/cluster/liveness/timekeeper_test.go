package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

type stoppedSource struct{}

func (stoppedSource) ReadWall() hlc.Timestamp    { return 1 }
func (stoppedSource) ReadMonotonic() hlc.Instant { return 1 }

func TestTimekeeperStepsOnlyAfterACommit(t *testing.T) {
	const start, ttl, step = hlc.Timestamp(1000 * time.Hour), 3 * time.Second, 2 * time.Second
	clock := hlc.NewClusterClock(stoppedSource{}, time.Second, 0)
	clock.SetTime(start, 1)
	clock.Confirm(hlc.Sample{SentAt: 1})
	keeper, now := NewTimekeeper(clock, time.Second, ttl, start), hlc.Instant(1)
	keeper.RecordReport(1, ClockReport{Wall: start.Add(step)}, now)
	keeper.Update(now, 1)
	now = now.Add(ttl)
	keeper.Update(now, 1)
	before := clock.GetReading(now).Time
	keeper.HandleCommit(keeper.GetExpiration(now), now, now)
	if after := clock.GetReading(now).Time; before != start.Add(ttl) || after != before.Add(step) {
		t.Errorf("the time is %d before the commit and %d after it, expected %d and a step of %v", before, after, start.Add(ttl), step)
	}
}

func TestLeaderDoesNotContinueATimeThatMayHaveMissedAStep(t *testing.T) {
	const floor, ttl = hlc.Timestamp(1000 * time.Hour), 3 * time.Second
	for notice, expected := range map[time.Duration]bool{-time.Second: true, -2 * time.Second: false} {
		clock := hlc.NewClusterClock(stoppedSource{}, time.Second, 0)
		clock.SetTime(floor.Add(time.Second), 1)
		clock.Confirm(hlc.Sample{Reading: hlc.Reading{Notice: notice}, SentAt: 1})
		if isRunning := NewTimekeeper(clock, time.Second, ttl, floor.Add(ttl)).IsRunning(); isRunning != expected {
			t.Errorf("with a notice of %v, IsRunning is %t, expected %t", notice, isRunning, expected)
		}
	}
}

func TestDelayedReportDoesNotSetTheLeaderBack(t *testing.T) {
	const floor, ttl = hlc.Timestamp(1000 * time.Hour), 3 * time.Second
	clock, own := hlc.NewClusterClock(stoppedSource{}, time.Second, 0), floor.Add(2*time.Second)
	clock.SetTime(own, 1)
	keeper := NewTimekeeper(clock, time.Second, ttl, floor.Add(ttl))
	keeper.RecordReport(2, ClockReport{Wall: floor, ClusterTime: floor, SteadyUntil: floor}, 1)
	if keeper.Update(1, 3); !keeper.IsRunning() || keeper.GetReading(1).Time != own {
		t.Errorf("IsRunning is %t and the time %d, expected true and %d", keeper.IsRunning(), keeper.GetReading(1).Time, own)
	}
}

func TestResumedNodeDoesNotSetTheTimeBack(t *testing.T) {
	const floor, ttl = hlc.Timestamp(1000 * time.Hour), 3 * time.Second
	keeper, running := NewTimekeeper(hlc.NewClusterClock(stoppedSource{}, time.Second, 0), time.Second, ttl, floor.Add(ttl)), floor.Add(2*ttl)
	keeper.RecordReport(1, ClockReport{Wall: floor, ClusterTime: floor, SteadyUntil: floor}, 1)
	keeper.RecordReport(2, ClockReport{Wall: floor, ClusterTime: running, SteadyUntil: floor}, 1)
	if keeper.Update(1, 3); !keeper.IsRunning() || keeper.GetReading(1).Time != running {
		t.Errorf("IsRunning is %t and the time %d, expected true and %d", keeper.IsRunning(), keeper.GetReading(1).Time, running)
	}
}

// The cluster has nine nodes, and its last heartbeat was at floor.
func TestTimekeeperStart(t *testing.T) {
	const floor, ttl = hlc.Timestamp(1000 * time.Hour), 3 * time.Second
	correct, fast, slow := ClockReport{Wall: floor.Add(time.Minute)}, ClockReport{Wall: floor.Add(time.Hour)}, ClockReport{Wall: floor.Add(-time.Hour)}
	running := floor.Add(time.Second)
	for _, test := range []struct {
		name     string
		reports  []ClockReport
		waited   time.Duration
		expected hlc.Timestamp // zero if the time must not start
	}{
		{"a majority agrees", []ClockReport{fast, fast, fast, fast, correct, correct, correct, correct, correct}, 0, correct.Wall},
		{"a silent node may be running", slices.Repeat([]ClockReport{fast}, 8), 0, 0},
		{"no majority agrees", slices.Repeat([]ClockReport{fast, correct, slow}, 3), 0, 0},
		{"the first to report are wrong", []ClockReport{fast, fast, fast, correct, correct}, 0, 0},
		{"no majority reports in time", []ClockReport{fast, correct, correct}, ttl, correct.Wall},
		{"all are set back", slices.Repeat([]ClockReport{slow}, 9), 0, floor.Add(2 * ttl)},
		{"one node is running", []ClockReport{{Wall: running, ClusterTime: running, SteadyUntil: running}}, 0, running},
		{"its report may be delayed", []ClockReport{correct, {Wall: running, ClusterTime: running, SteadyUntil: running}}, 0, 0},
		{"its wall clock is fast", []ClockReport{{Wall: fast.Wall, ClusterTime: running, SteadyUntil: running}}, ttl / 3, running},
		{"one node has run through an outage", []ClockReport{fast, {Wall: fast.Wall, ClusterTime: correct.Wall, SteadyUntil: running}}, ttl, correct.Wall},
		{"a running node may have missed a small step", []ClockReport{correct, {Wall: correct.Wall, ClusterTime: running, SteadyUntil: floor - 1}}, ttl, correct.Wall},
		{"such a node is ahead of the wall clocks", []ClockReport{correct, {Wall: correct.Wall, ClusterTime: fast.Wall}}, ttl, fast.Wall},
		{"a running node has missed a step", []ClockReport{correct, {Wall: correct.Wall, ClusterTime: slow.Wall}}, ttl, correct.Wall},
	} {
		clock, now := hlc.NewClusterClock(stoppedSource{}, time.Second, 0), hlc.Instant(1+test.waited)
		keeper := NewTimekeeper(clock, time.Second, ttl, floor.Add(ttl))
		for i, report := range test.reports {
			keeper.RecordReport(meta.NodeID(i+1), report, now)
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
