package liveness

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The former leader has committed a step of 10 s, and died before any node learned its era.
func TestLeaderThatMissedAPartialStepSetsAStalenessFloor(t *testing.T) {
	const step = 10 * time.Second
	for pauseDuration, expected := range map[time.Duration]bool{step: true, time.Minute: true} {
		clock := hlc.NewClusterClock(stoppedSource{}, time.Second, 0)
		clock.SetTime(floor.Add(-step), 1)
		clock.Confirm(hlc.Sample{Reading: hlc.Reading{Pause: hlc.Pause{Floor: floor.Add(-time.Minute), Duration: pauseDuration}}, SentAt: 1})
		keeper := NewTimekeeper(clock, time.Second, ttl, 1, map[meta.NodeID]hlc.Timestamp{1: floor.Add(ttl)})
		recordDelayedReport(keeper, 1, ClockReport{Wall: floor}, 1, 0)
		keeper.Update(1, 1)
		if hasFloor := clock.GetLastEra().GetStalenessFloor() != 0; !keeper.IsRunning() || hasFloor != expected {
			t.Errorf("after a pause of %v, IsRunning is %t and hasFloor is %t, expected true and %t", pauseDuration, keeper.IsRunning(), hasFloor, expected)
		}
	}
}

// pausedCluster is the timekeeper of three nodes, of which the first leads. It is also that node's hlc.Source.
type pausedCluster struct {
	*Timekeeper
	now        hlc.Instant
	wallOffset time.Duration
}

func (c *pausedCluster) ReadMonotonic() hlc.Instant { return c.now }
func (c *pausedCluster) ReadWall() hlc.Timestamp    { return floor.Add(c.now.Sub(1) + c.wallOffset) }

// newPausedCluster returns a cluster whose leader has just resumed from a pause of a minute, at the cluster time floor.
func newPausedCluster() *pausedCluster {
	c := &pausedCluster{now: 1}
	clock := hlc.NewClusterClock(c, time.Second, 0)
	clock.SetTime(floor, 1)
	clock.Confirm(hlc.Sample{SentAt: 1})
	c.Timekeeper = newTestTimekeeper(clock, floor)
	for nodeID := meta.NodeID(1); nodeID <= 3; nodeID++ {
		c.sendReport(nodeID, 0)
	}
	c.wallOffset = time.Minute
	c.Update(c.now, 3)
	return c
}

// sendReport is for a node whose last answer dates from before the leader's pause.
func (c *pausedCluster) sendReport(nodeID meta.NodeID, wallJump time.Duration) {
	present := hlc.ReadTime(c.clock)
	c.RecordReport(nodeID, ClockReport{Wall: present, RawWall: present.Add(wallJump), WallJump: wallJump, ClusterTime: present, SteadyUntil: floor.Add(ttl)}, c.now)
	c.Update(c.now, 3)
}

func TestReportFromBeforeItsNodesPauseDoesNotOutvoteTheLeader(t *testing.T) {
	c := newPausedCluster()
	c.now = c.now.Add(10 * time.Millisecond)
	c.sendReport(2, 0)
	c.sendReport(3, 0)
	c.sendReport(1, time.Minute)
	if pause := c.GetPause(1, c.ReadWall(), c.now); pause.Floor < floor {
		t.Errorf("the pause is %+v, expected a Floor of at least %d", pause, floor)
	}
}

// A node can acknowledge writes until its own pause begins, but not for longer than a TTL without a majority.
func TestPauseFloorCoversTheNodesThatWerePausedLater(t *testing.T) {
	for lastDelay, expected := range map[time.Duration]time.Duration{time.Second: 2 * time.Second, ttl + time.Second: time.Second} {
		c := newPausedCluster()
		for delay := time.Duration(0); delay <= lastDelay; delay += time.Second {
			c.now = c.now.Add(time.Second)
			c.sendReport(1, time.Minute)
			c.sendReport(2, time.Minute)
			c.sendReport(3, delay/lastDelay*time.Minute)
		}
		if actual := c.GetPause(1, c.ReadWall(), c.now).Floor.Sub(floor); actual != expected {
			t.Errorf("with the last jump %v after that of a majority, Floor is %v after the leader's pause, expected %v", lastDelay, actual, expected)
		}
	}
}

func TestLeaderTakesTheStalenessFloorThatOnlyAnotherNodeHasLearned(t *testing.T) {
	era := hlc.NewUnmeasuredEra(floor)
	for _, isSaved := range []bool{false, true} {
		c := newPausedCluster()
		c.RecordReport(2, ClockReport{Era: era, IsWallUnfiltered: isSaved}, c.now)
		if isTaken := c.GetReading(c.now).Era == era; isTaken == isSaved {
			t.Errorf("with isSaved %t, isTaken is %t", isSaved, isTaken)
		}
	}
}

func TestStepThatIsShorterThanTheLeadersJumpSetsAStalenessFloor(t *testing.T) {
	for step, expected := range map[time.Duration]bool{time.Minute: false, 10 * time.Second: true} {
		c := newPausedCluster()
		c.HandleCommit(floor.Add(step+ttl), c.now, c.now)
		if hasFloor := c.clock.GetLastEra().GetStalenessFloor() >= floor; hasFloor != expected {
			t.Errorf("after a step of %v, hasFloor is %t, expected %t", step, hasFloor, expected)
		}
	}
}

func TestJumpThatReachesTheLeaderLastCountsOnce(t *testing.T) {
	c := newPausedCluster()
	c.wallOffset, c.now = 0, c.now.Add(time.Second)
	c.sendReport(2, time.Minute)
	c.sendReport(3, time.Minute)
	c.wallOffset = time.Minute
	c.sendReport(1, time.Minute)
	if pause := c.GetPause(1, c.ReadWall(), c.now); pause.Duration != time.Minute {
		t.Errorf("the pause is %+v, expected a Duration of a minute", pause)
	}
}

// The leader has restarted with a floor that it saved after a jump of its wall clock. Node 2 has kept the time.
func TestKnownIssueOneClockAndACrashSetAStalenessFloor(t *testing.T) {
	var violation error
	for _, jump := range []time.Duration{0, time.Minute} {
		keeper := newTestTimekeeper(hlc.NewClusterClock(stoppedSource{}, time.Second, 0), floor.Add(ttl))
		recordDelayedReport(keeper, 1, ClockReport{Wall: floor, IsWallUnfiltered: true, Era: hlc.NewUnmeasuredEra(floor)}, 1, 0)
		running := ClockReport{Wall: floor, RawWall: floor, WallJump: jump, Era: hlc.NewEra(floor.Add(-time.Hour)), ClusterTime: floor, SteadyUntil: floor}
		recordDelayedReport(keeper, 2, running, 1, 0)
		keeper.Update(1, 3)
		if hasFloor := keeper.GetReading(1).Era.GetStalenessFloor() != 0; !keeper.IsRunning() || jump != 0 && !hasFloor {
			t.Errorf("with a WallJump of %v, IsRunning is %t and hasFloor %t", jump, keeper.IsRunning(), hasFloor)
		} else if jump == 0 && hasFloor {
			violation = errors.New("the era has a staleness floor, although only one wall clock has jumped")
		}
	}
	testkit.RequireKnownIssue(t, violation)
}

// Node 2 has kept running. Its last report has expired, or went to an earlier leader. Node 1 has had answers since its pause.
func TestUnresponsiveNodeLimitsTheNoticeForTwoTTLs(t *testing.T) {
	for _, hasReported := range []bool{false, true} {
		c := &pausedCluster{now: 1}
		clock := hlc.NewClusterClock(c, time.Second, 0)
		clock.SetTime(floor, 1)
		clock.Confirm(hlc.Sample{SentAt: 1})
		if hasReported {
			c.Timekeeper = NewTimekeeper(clock, time.Second, ttl, 1, nil)
			c.sendReport(2, 0)
		} else {
			c.Timekeeper = NewTimekeeper(clock, time.Second, ttl, 1, map[meta.NodeID]hlc.Timestamp{2: floor.Add(ttl)})
		}
		c.wallOffset = 2 * time.Second
		c.Update(c.now, 3)
		for _, expected := range []time.Duration{time.Nanosecond, ttl} {
			c.now = c.now.Add(ttl + 100*time.Millisecond)
			present := hlc.ReadTime(clock)
			c.RecordReport(1, ClockReport{Wall: present, RawWall: c.ReadWall(), ClusterTime: present, SteadyUntil: present, SynchronizedAt: present}, c.now)
			c.Update(c.now, 3)
			if notice := c.LimitNotice(1, c.ReadWall(), c.GetReading(c.now), c.now); notice != expected {
				t.Errorf("with hasReported %t, the notice is %v at %v after the pause, expected %v", hasReported, notice, c.now.Sub(1), expected)
			}
		}
	}
}

// Node 1's last report is from before the pause, and from an earlier process than the answered heartbeat.
func TestReportOfAnEarlierProcessDoesNotConfirmTheTime(t *testing.T) {
	c := &pausedCluster{now: 1}
	clock := hlc.NewClusterClock(c, time.Second, 0)
	clock.SetTime(floor, 1)
	clock.Confirm(hlc.Sample{SentAt: 1})
	c.Timekeeper = NewTimekeeper(clock, time.Second, ttl, 1, nil)
	c.wallOffset = 2 * time.Second
	c.sendReport(1, 0)
	if notice := c.LimitNotice(1, c.ReadWall(), c.GetReading(c.now), c.now); notice != time.Nanosecond {
		t.Errorf("the notice is %v, expected 1ns", notice)
	}
	if pause := c.GetPause(1, c.ReadWall(), c.now); pause.Duration < c.wallOffset {
		t.Errorf("the pause lasts %v, expected at least %v", pause.Duration, c.wallOffset)
	}
}
