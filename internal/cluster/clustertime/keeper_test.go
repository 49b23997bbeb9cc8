package clustertime

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	testTTL                  = 3 * time.Second
	testTick                 = 100 * time.Millisecond
	testOrigin hlc.Timestamp = 1e18
)

// testLeader is the hlc.Source of a node that has just had a sample at testOrigin.
type testLeader struct {
	now        hlc.Instant
	wallOffset time.Duration
	clock      *hlc.ClusterClock
	keeper     *Keeper
}

func newTestLeader() *testLeader {
	l := &testLeader{}
	l.clock = hlc.NewClusterClock(l, hlc.MaxSampleError, 0)
	l.clock.Synchronize(hlc.Sample{Reading: hlc.Reading{Time: testOrigin, StepID: 1, Expiration: testOrigin.Add(testTTL)}}, 0)
	return l
}

func (l *testLeader) ReadWall() hlc.Timestamp    { return testOrigin.Add(l.now.Sub(0) + l.wallOffset) }
func (l *testLeader) ReadMonotonic() hlc.Instant { return l.now }

func (l *testLeader) startKeeper(lastHeartbeat hlc.Timestamp) *Keeper {
	config := Config{LivenessTTL: testTTL, MaxClockOffset: hlc.MaxSampleError, StepDelay: time.Minute}
	l.keeper = NewKeeper(config, l.clock, lastHeartbeat.Add(testTTL), 0, slog.New(slog.DiscardHandler))
	return l.keeper
}

// runFor ticks a cluster of three nodes, of which one reports for each of wallOffsets. It returns the keeper's last reading.
func (l *testLeader) runFor(duration time.Duration, wallOffsets ...time.Duration) hlc.Reading {
	for range duration / testTick {
		l.now = l.now.Add(testTick)
		reading := l.keeper.GetReading(0, l.now)
		for i, offset := range wallOffsets {
			report := Report{Wall: testOrigin.Add(l.now.Sub(0) + offset), Time: reading.Time, StepID: reading.StepID, Expiration: 1}
			l.keeper.RecordReport(meta.NodeID(i+1), report, l.now)
		}
		l.keeper.UpdateTime(l.now, 3, []meta.NodeID{1, 2, 3})
	}
	return l.keeper.GetReading(0, l.now)
}

// The predecessor has stepped by a second while this node was cut off. Elapsed time has carried its clock past that heartbeat.
func TestLeaderThatMayHaveMissedAStepDoesNotContinue(t *testing.T) {
	for lastHeartbeat, expected := range map[time.Duration]bool{testTTL - 1: true, testTTL + time.Second: false} {
		l := newTestLeader()
		l.now = l.now.Add(time.Minute)
		if isRunning := l.startKeeper(testOrigin.Add(lastHeartbeat)).IsRunning(); isRunning != expected {
			t.Errorf("with lastHeartbeat %v after the sample, IsRunning is %t, expected %t", lastHeartbeat, isRunning, expected)
		}
	}
}

func TestLeaderBehindTheLastHeartbeatDoesNotContinue(t *testing.T) {
	if newTestLeader().startKeeper(testOrigin.Add(time.Second)).IsRunning() {
		t.Error("the keeper continues a clock that is 1s behind a committed heartbeat")
	}
}

func TestLeaderElectedAfterASuspensionDoesNotContinue(t *testing.T) {
	for _, isDetectedEarlier := range []bool{false, true} {
		l := newTestLeader()
		if l.wallOffset = time.Minute; isDetectedEarlier {
			l.clock.CompareWithWall()
			l.now = l.now.Add(testTick)
		}
		if l.startKeeper(testOrigin).IsRunning() {
			t.Errorf("the keeper continues a clock that is not trusted, with isDetectedEarlier %t", isDetectedEarlier)
		}
	}
}

func TestResumedLeaderWaitsATTLAndStepsAboveEveryExpiration(t *testing.T) {
	l := newTestLeader()
	expiration := l.startKeeper(testOrigin).GrantExpiration(l.now)
	l.wallOffset = time.Minute
	if l.runFor(testTTL); l.keeper.IsRunning() {
		t.Fatal("the keeper runs before a TTL has elapsed")
	}
	reading := l.runFor(testTick)
	if !l.keeper.IsRunning() || reading.StepID <= hlc.StepID(expiration) || reading.MinStalenessTimestamp != expiration+hlc.ChooseFloorOffset(l.keeper.startedAt) {
		t.Errorf("the reading is %+v, expected a step above the MinStalenessTimestamp %d", reading, expiration)
	}
}

// All five nodes have rebooted a minute after the last heartbeat. Nodes 1 to 3 are the voters.
func TestWaitAfterARebootCountsFromTheLastGrant(t *testing.T) {
	const electedAt, hour = 2 * time.Second, time.Hour
	for name, test := range map[string]struct {
		offsets  map[meta.NodeID]time.Duration
		expected time.Duration
	}{
		"all voters and a majority agree": {map[meta.NodeID]time.Duration{1: 0, 2: 0, 3: 0}, testTTL},
		"a voter has not reported":        {map[meta.NodeID]time.Duration{1: 0, 2: 0, 4: 0, 5: 0}, electedAt + testTTL},
		"only a minority agrees":          {map[meta.NodeID]time.Duration{1: 0, 2: hour, 3: hour}, electedAt + testTTL},
	} {
		l := &testLeader{now: hlc.Instant(electedAt)}
		l.clock = hlc.NewClusterClock(l, hlc.MaxSampleError, 0)
		for l.startKeeper(testOrigin.Add(-time.Minute)); !l.keeper.IsRunning() && l.now.Sub(0) < time.Minute; {
			l.now = l.now.Add(testTick)
			for nodeID, offset := range test.offsets {
				l.keeper.RecordReport(nodeID, Report{Time: l.ReadWall().Add(offset)}, l.now)
			}
			l.keeper.UpdateTime(l.now, 5, []meta.NodeID{1, 2, 3})
		}
		if l.now.Sub(0) != test.expected {
			t.Errorf("%s: the time stepped %v after lastGrantAt, expected %v", name, l.now.Sub(0), test.expected)
		}
	}
}

func TestHandoverNeedsTwoReportsFromAfterTheStop(t *testing.T) {
	l := newTestLeader()
	report := NewReport(l.clock, l.now)
	l.startKeeper(testOrigin).RecordReport(2, report, l.now)
	l.wallOffset = time.Minute
	if l.runFor(2 * testTick); l.keeper.CanHandOverTo(2) {
		t.Error("CanHandOverTo is true for a report from before the suspension")
	}
	if l.keeper.RecordReport(3, report, l.now); l.keeper.CanHandOverTo(2) || l.keeper.CanHandOverTo(3) {
		t.Error("CanHandOverTo is true although only one node denies the suspension")
	}
	if l.keeper.RecordReport(2, report, l.now); !l.keeper.CanHandOverTo(2) {
		t.Error("CanHandOverTo is false for two trusted clocks")
	}
}

func TestReportThatProvesALagStopsTheTime(t *testing.T) {
	l := newTestLeader()
	if l.startKeeper(testOrigin).RecordReport(2, Report{StepID: 1, Minimum: testOrigin + 1}, l.now); l.keeper.IsRunning() {
		t.Error("the keeper runs below the Minimum of a report")
	}
}

func TestTimeFollowsOnlyALastingMajorityOfWallClocks(t *testing.T) {
	const hour, second = time.Hour, time.Second
	for name, test := range map[string]struct {
		wallOffsets        []time.Duration
		duration, expected time.Duration
	}{
		"minority":         {[]time.Duration{hour, 0, 0}, 2 * time.Minute, 0},
		"one report":       {[]time.Duration{hour}, 2 * time.Minute, 0},
		"briefly ahead":    {[]time.Duration{hour, hour, hour}, 59 * second, 0},
		"briefly behind":   {[]time.Duration{-hour, -hour, -hour}, 59 * second, 0},
		"lastingly ahead":  {[]time.Duration{2 * hour, hour, 0}, 64 * second, hour},
		"lastingly behind": {[]time.Duration{-hour, -hour, 0}, 110 * second, -second},
		"slightly ahead":   {[]time.Duration{second, second, second}, 25 * second, second / 2},
	} {
		l := newTestLeader()
		l.startKeeper(testOrigin)
		reading := l.runFor(test.duration, test.wallOffsets...)
		if offset := reading.Time.Sub(l.ReadWall()); (offset-test.expected).Abs() > testTick/10 || reading.MinStalenessTimestamp != 0 {
			t.Errorf("%s: the reading is %+v with offset %v, expected offset %v and no MinStalenessTimestamp", name, reading, offset, test.expected)
		}
	}
}

// The tolerance for the clocks' rates grows with the time between two comparisons.
func TestPauseIsDetectedAfterAnHourWithoutAnswers(t *testing.T) {
	l := newTestLeader()
	l.now = l.now.Add(time.Hour)
	NewReport(l.clock, l.now)
	if l.wallOffset = 10 * time.Second; NewReport(l.clock, l.now).Expiration != 0 {
		t.Error("the report of a resumed node has an Expiration")
	}
}

// Each successor has one sample, whose whole round trip is in the same direction, so the errors of all leaders add up.
func TestUncertaintyCoversTheErrorsOfAllEarlierLeaders(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	for _, replyDelay := range []time.Duration{0, roundTrip} {
		l := newTestLeader()
		l.startKeeper(testOrigin)
		for failoverCount := 1; failoverCount <= 6; failoverCount++ {
			answeredAt := l.now.Add(roundTrip - replyDelay)
			sample := hlc.Sample{Reading: l.keeper.GetReading(l.keeper.GrantExpiration(answeredAt), answeredAt), SentAt: l.now, Uncertainty: l.keeper.GetUncertainty(0)}
			l.now = l.now.Add(roundTrip)
			l.clock = hlc.NewClusterClock(l, hlc.MaxSampleError, 0)
			l.clock.Synchronize(sample, l.now)
			l.keeper = NewKeeper(l.keeper.config, l.clock, sample.Expiration, l.now, l.keeper.logger)
			lead, uncertainty := l.keeper.GetReading(0, l.now).Time.Sub(l.ReadWall()), l.keeper.GetUncertainty(0)
			if lead.Abs() != time.Duration(failoverCount)*roundTrip/2 || lead > uncertainty.MaxLead || -lead > uncertainty.MaxLag {
				t.Fatalf("after %d failovers with replyDelay %v, the lead is %v and the uncertainty %+v", failoverCount, replyDelay, lead, uncertainty)
			}
		}
	}
}

func TestInheritedUncertaintyEndsDuringASlew(t *testing.T) {
	const inherited = 100 * time.Millisecond
	for _, wallOffset := range []time.Duration{-time.Second, 0, time.Second} {
		l := newTestLeader()
		l.startKeeper(testOrigin).uncertainty = hlc.Uncertainty{MaxLag: inherited, MaxLead: inherited}
		l.runFor(inherited*slewDivisor/2, wallOffset, wallOffset, wallOffset)
		if uncertainty := l.keeper.GetUncertainty(0); uncertainty.MaxLag+uncertainty.MaxLead != inherited {
			t.Errorf("with wallOffset %v, the uncertainty has fallen to %+v, expected a sum of %v", wallOffset, uncertainty, inherited)
		}
		l.runFor(2*inherited*slewDivisor, wallOffset, wallOffset, wallOffset)
		if uncertainty := l.keeper.GetUncertainty(0); uncertainty != (hlc.Uncertainty{}) {
			t.Errorf("with wallOffset %v, the uncertainty remains %+v", wallOffset, uncertainty)
		}
	}
}
