package system

import (
	"testing"
	"time"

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
		if successor := c.findLeader().findSuccessor(false, c.now).getNodeID(); successor != healthy.id {
			t.Errorf("the successor is node %d, expected the healthy node %d", successor, healthy.id)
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

// A new leader gives every node a full TTL.
func TestLeaderOnProbationDoesNotDelayTheEndOfAnEpoch(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	store := c.getLeaderNode().process.store
	c.scheduleEvent(c.now.Add(time.Second), func() { store.degradation = &peerhealth.Degradation{HasEnded: true} })
	c.requirePromptEpochEnd(c.listNonMembers()[0])
}
