package member

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
)

func TestLeavingLeaderPrefersAHealthySuccessor(t *testing.T) {
	for healthyIndex := range 2 {
		c := startTestCluster(t, 3, 10, nil)
		leaving, followers := c.getLeaderNode(), c.listFollowers()
		followers[1-healthyIndex].process.store.degradation = &peerhealth.Degradation{}
		c.runFor(2 * time.Second)
		leaving.process.member.StartDraining()
		c.waitUntil("another node leads", 5*time.Second, func() bool { return c.getLeaderNode() != leaving })
		requireEqual(t, "the successor", c.getLeaderNode().id, followers[healthyIndex].id)
	}
}

func TestLeadershipStaysAmongEquallyDegradedVoters(t *testing.T) {
	for _, hasEnded := range []bool{false, true} {
		c := startTestCluster(t, 3, 10, nil)
		expected := c.findLeader()
		for _, node := range append(c.listFollowers(), c.getLeaderNode()) {
			node.process.store.degradation = &peerhealth.Degradation{HasEnded: hasEnded}
			c.runFor(5 * time.Second)
		}
		if c.findLeader() != expected {
			t.Errorf("with HasEnded %t, the leadership has moved", hasEnded)
		}
	}
}

// The followers' wall clocks jump repeatedly, so their clocks are never trusted.
func TestDegradedVoterAndUntrustedClocksDoNotAlternate(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]meta.Term{100 * time.Millisecond: 0, time.Second: 1} {
		c := startTestCluster(t, 3, 10, nil)
		first, firstTerm, followers := c.getLeaderNode(), c.findLeader().getAppliedTerm(), c.listFollowers()
		for step := range 1000 {
			if step == 100 {
				first.process.store.degradation = &peerhealth.Degradation{Cause: peerhealth.CauseNetwork, Measured: delay}
			}
			for _, follower := range followers {
				follower.clockOffset += time.Second
			}
			c.runFor(10 * time.Millisecond)
		}
		c.getLeaderNode()
		if handoverCount := c.findLeader().getAppliedTerm() - firstTerm; handoverCount != expectedCount {
			t.Errorf("a leader with a delay of %v caused %d handovers, expected %d", delay, handoverCount, expectedCount)
		}
	}
}

// A new leader gives every node half a TTL.
func TestLeaderOnProbationDoesNotDelayTheEndOfAnEpoch(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	store := c.getLeaderNode().process.store
	c.scheduleEvent(c.now.Add(time.Second), func() { store.degradation = &peerhealth.Degradation{HasEnded: true} })
	c.requirePromptEpochEnd(c.listNonMembers()[0])
}
