package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// requireClusterOffset fails unless the cluster time of every running node is true time plus expected, within the clock bound.
func (s *scenario) requireClusterOffset(expected time.Duration) {
	for _, p := range s.listProcesses() {
		offset := p.readClock().Time.Sub(s.readTrueTime())
		oracle.Require((offset-expected).Abs() <= s.parameters.node.Store.MaxClockOffset,
			"the cluster time of node %d is true time %+v, expected %+v", p.nodeID, offset, expected)
	}
}

// waitForStep returns once all nodes have followed a step of the cluster time to true time plus offset.
func (s *scenario) waitForStep(offset time.Duration) {
	for _, p := range s.listProcesses() {
		s.requireEvent(2*s.parameters.node.System.LivenessTTL, "the step", func() bool { return p.readClock().Time.Sub(s.readTrueTime()) > offset/2 })
	}
	s.requireClusterOffset(offset)
}

// writeFor demands a write and a strong read every half second, for duration. A step may expire one attempt.
func (s *scenario) writeFor(duration time.Duration) {
	for end := s.now + duration; s.now < end; s.runFor(250 * time.Millisecond) {
		s.requireWritable(time.Second, s.listRanges())
	}
}

func (s *scenario) restartAll(downtime time.Duration) {
	for _, m := range s.machines {
		m.restartAfter(downtime)
	}
	s.runFor(downtime + time.Millisecond)
}

func (s *scenario) requireAllLive() {
	for _, m := range s.machines {
		s.requireEvent(progressTimeout, "a live node", m.process.node.IsLive)
	}
}

func TestBriefStepOfAllClocksLeavesNoTrace(t *testing.T) {
	t.Parallel()
	for _, machineCount := range []int{1, 3} {
		for _, step := range []time.Duration{5 * time.Hour, -5 * time.Hour} {
			runScenario(t, newParameters(machineCount), func(s *scenario) {
				s.stepAllClocks(step)
				s.writeFor(40 * time.Second)
				oracle.Require(!s.holder.getStore().GetStatus().IsClockHealthy, "%v does not report its wall clock", s.holder)
				s.stepAllClocks(-step)
				s.writeFor(30 * time.Second)
				oracle.Require(s.getLeaseholder(0) == s.holder && s.holder.getEpoch() == 1, "%v has lost its lease or its epoch", s.holder)
				s.requireClusterOffset(0)
			})
		}
	}
}

func TestMinorityOfClocksNeverMovesTheClusterTime(t *testing.T) {
	t.Parallel()
	p := newParameters(5)
	p.node.System.ClockStepDelay = time.Second
	runScenario(t, p, func(s *scenario) {
		s.setClockOffset(s.machines[0], time.Hour)
		s.setClockOffset(s.machines[1], time.Hour)
		// The wrong clocks are then a majority of those that the leader hears.
		for _, m := range s.machines[3:] {
			s.isolateMachine(m, 1<<meta.ChannelSystemRequest, 10*time.Second)
		}
		s.runFor(15 * time.Second)
		s.requireClusterOffset(0)
		s.restartAll(10 * time.Second)
		s.requireAllLive()
		s.requireClusterOffset(0)
	})
}

// The oracle checks the retention, and the staleness on the node that misses the step.
func TestLastingStepMovesTheClusterTimeAndHidesNothing(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.Retention, p.node.System.ClockStepDelay = 20*time.Second, 5*time.Second
	runScenario(t, p, func(s *scenario) {
		s.writeFor(30 * time.Second)
		s.stepAllClocks(time.Hour)
		s.writeFor(6500 * time.Millisecond)
		s.isolateMachine(s.findSystemFollower(), systemChannels, 15*time.Second)
		s.runFor(time.Second)
		s.writeFor(time.Minute)
		s.requireClusterOffset(time.Hour)
		threshold := s.follower.getReplicaStatus(0).CollectionThreshold
		oracle.Require(threshold > startTimestamp.Add(time.Hour), "the collection threshold %d has not passed the step", threshold)
	})
}

// findSystemFollower returns a replica of the first range that neither holds its lease nor leads the system group.
func (s *scenario) findSystemFollower() *machine {
	if s.findSystemLeader() == s.follower.process {
		return s.otherFollower
	}
	return s.follower
}

func TestClusterTimeSlewsBackToTheWallClocks(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.System.ClockStepDelay = time.Second
	runScenario(t, p, func(s *scenario) {
		s.stepAllClocks(-time.Second)
		s.writeFor(2 * time.Minute)
		s.requireClusterOffset(-time.Second)
	})
}

func TestRestartFollowsTheWallClocksAtOnceAndExpiresNothing(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.Retention = 20 * time.Second
	runScenario(t, p, func(s *scenario) {
		s.writeFor(15 * time.Second)
		s.stepAllClocks(time.Hour)
		s.restartAll(time.Second)
		s.requireAllLive()
		s.requireClusterOffset(time.Hour)
		// The time before the restart counts: without it, nothing would be collected yet.
		s.runFor(20 * time.Second)
		oracle.Require(s.follower.getReplicaStatus(0).CollectionThreshold > 0, "%v has collected nothing", s.follower)
	})
}

func TestRestartWithAllClocksSetBackHidesNoWrite(t *testing.T) {
	t.Parallel()
	for _, machineCount := range []int{1, 3} {
		runScenario(t, newParameters(machineCount), func(s *scenario) {
			s.requirePut(s.holder)
			s.stepAllClocks(-time.Hour)
			s.restartAll(10 * time.Second)
			s.requireAllLive()
			// A max_staleness is raised to the MinStalenessTimestamp, and an exact staleness waits for it.
			reading, written := s.holder.process.readClock(), s.model.GetVersionTimestamp(0)
			timestamp := max(reading.Time.Add(-followerReadAge), reading.MinStalenessTimestamp)
			oracle.Require(timestamp >= written, "a read at %d misses the write at %d", timestamp, written)
			s.requireEvent(followerReadAge+hlc.MaxSampleError, "a measurable staleness", func() bool { return s.holder.process.canMeasureStaleness(followerReadAge) })
			timestamp = s.holder.process.readClock().Time.Add(-followerReadAge)
			oracle.Require(timestamp >= written, "the first read with an exact staleness, at %d, misses the write at %d", timestamp, written)
			s.requireProgress()
		})
	}
}

func TestRestartedLeaderContinuesTheRunningClusterTime(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(2), func(s *scenario) {
		s.stepAllClocks(time.Hour)
		s.findSystemLeader().machine.restartAfter(10 * time.Second)
		s.runFor(20 * time.Second)
		s.requireClusterOffset(0)
	})
}

func TestSuspendedLeaderCatchesUpWithTheOtherNodes(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(2), func(s *scenario) {
		s.suspendMachine(s.findSystemLeader().machine, 2*time.Second)
		s.runFor(4 * time.Second)
		s.requireClusterOffset(0)
	})
}

// The oracle checks the staleness on the node that keeps running.
func TestRestartOnFastClocksWaitsForTheExpirationOfACutOffNode(t *testing.T) {
	t.Parallel()
	p := newParameters(8)
	p.regionLatency, p.node.Store.MaxClockOffset = time.Millisecond, 100*time.Millisecond
	runScenario(t, p, func(s *scenario) {
		voters := s.listSystemVoters(s.findSystemLeader())
		cutOff := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool {
			_, isMember := s.model.GetRange(0).Descriptor.FindNode(m.disk.nodeID)
			return !isMember && !slices.Contains(voters, m.disk.nodeID)
		})]
		s.isolateMachine(cutOff, allChannels, lastingFaultDuration)
		s.stepAllClocks(time.Hour)
		for _, m := range s.machines {
			if m != cutOff {
				m.restartAfter(0)
			}
		}
		s.requireWritable(availabilityTimeout, s.listRanges())
		s.runFor(2 * followerReadAge)
	})
}

func TestRestartedNodeCountsItsUptimeFromItsClosedTimestamps(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		closedBefore := s.readClusterTime().Add(-followerReadAge)
		s.isolateMachine(s.follower, allChannels, lastingFaultDuration)
		s.setClockOffset(s.follower, -time.Hour)
		s.follower.crashProcess()
		s.follower.disk.ages = new(hlc.AgeLog).Encode() // A server saves them only once a minute.
		s.follower.startProcess()
		const uptime = 20 * time.Second
		s.runFor(uptime)
		estimate := s.follower.process.readClock().Time
		oracle.Require(estimate >= closedBefore.Add(uptime), "the estimate is %d, expected at least %d", estimate, closedBefore.Add(uptime))
	})
}
