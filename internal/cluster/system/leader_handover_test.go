package system

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
)

func TestLeavingLeaderPrefersAHealthySuccessor(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	for _, healthy := range c.listFollowers() {
		for _, follower := range c.listFollowers() {
			follower.process.store.degradation = &peerhealth.Degradation{}
		}
		healthy.process.store.degradation = nil
		c.runFor(2 * time.Second)
		if successor, _ := c.findLeader().findSuccessor(c.now); successor.getNodeID() != healthy.id {
			t.Errorf("the successor is node %d, expected the healthy node %d", successor.getNodeID(), healthy.id)
		}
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
		first, firstTerm, followers := c.getLeaderNode(), c.findLeader().term, c.listFollowers()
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
		if handoverCount := c.findLeader().term - firstTerm; handoverCount != expectedCount {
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
