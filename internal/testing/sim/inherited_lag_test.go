package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// rebootWithSlowHeartbeats delays the heartbeats of m on channel, which is that of requests or of replies, and reboots m.
func (s *scenario) rebootWithSlowHeartbeats(m *machine, channel meta.Channel, delay time.Duration) {
	for _, other := range s.machines {
		source, destination := m, other
		if channel == meta.ChannelSystemReply {
			source, destination = other, m
		}
		source.links[destination.index][channel].extraDelay = delay
	}
	if m.process != nil {
		m.crashProcess()
	}
	m.startProcess()
	s.requireEvent(progressTimeout, "a trusted clock", func() bool { return m.process != nil && m.process.node != nil && m.process.readClock().IsTrusted() })
}

// The errors of a writer, a new system leader and a reader together exceed the tolerance of a staleness, which the oracle checks.
func TestLagOfANewSystemLeaderHidesNoWrite(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(4), func(s *scenario) {
		leader := s.findSystemLeader().machine
		voterIDs := s.listSystemVoters(leader.process)
		var voters, others []*machine
		for _, m := range s.machines {
			if !slices.Contains(voterIDs, m.disk.nodeID) {
				others = append(others, m)
			} else if m != leader {
				voters = append(voters, m)
			}
		}
		writer, reader, successor := others[0], leader, voters[0]
		s.rebootWithSlowHeartbeats(successor, meta.ChannelSystemReply, 650*time.Millisecond)
		s.rebootWithSlowHeartbeats(writer, meta.ChannelSystemRequest, 900*time.Millisecond)
		s.runFor(time.Second)
		// The other voter misses an entry, and so cannot win the election.
		s.cutOneWay(leader, voters[1], 1<<meta.ChannelSystemRaft, time.Second)
		s.runFor(300 * time.Millisecond)
		leader.crashProcess()
		s.requireEvent(availabilityTimeout, "a new system leader", func() bool { return successor.process.node.Member.GetLeader() == successor.disk.nodeID })
		s.rebootWithSlowHeartbeats(reader, meta.ChannelSystemReply, 700*time.Millisecond)
		s.runFor(5 * time.Second)
	})
}

// Every node keeps a clock that it can use and forward, although each leader inherits the uncertainty of its predecessors.
func TestRepeatedSystemFailoversKeepEveryClockTrusted(t *testing.T) {
	t.Parallel()
	p := newParameters(5)
	p.regionLatency, p.rebootPercent = 73*time.Millisecond, 0
	runScenario(t, p, func(s *scenario) {
		for range 12 {
			leader := s.findSystemLeader().machine
			requireTrustedClocks := func(duration time.Duration) {
				for range duration / timeCheckInterval {
					s.runFor(timeCheckInterval)
					for _, m := range s.machines {
						oracle.Require(m == leader || hlc.GetForwardedReading(m.process.node.Clock, m.clock.ReadMonotonic()).IsTrusted(), "%v forwards an untrusted reading", m)
					}
				}
			}
			leader.crashProcess()
			requireTrustedClocks(2 * time.Second)
			leader.startProcess()
			requireTrustedClocks(3 * time.Second)
			s.requireEvent(progressTimeout, "a system leader", func() bool { return s.findSystemLeader() != nil })
		}
	})
}
