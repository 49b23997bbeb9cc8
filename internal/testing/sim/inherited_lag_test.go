package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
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

// The errors of a writer, a new system leader and a reader add up, although the tolerance of a staleness covers only two.
func TestKnownIssueLagOfANewSystemLeaderAddsToAStaleness(t *testing.T) {
	t.Parallel()
	var violation error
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
		s.hidesPauses = true // The oracle then counts a wrong staleness instead of failing.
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
		if count := s.counts[counterWrongStaleness]; count > 0 {
			violation = fmt.Errorf("%d reads with a staleness would miss a write", count)
		}
	})
	testkit.RequireKnownIssue(t, violation)
}
