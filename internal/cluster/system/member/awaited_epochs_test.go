package member

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/agent"
)

// awaitEpoch repeats the report of requester on the first epoch of target, as a store does, and returns whether that epoch has ended.
func (c *testCluster) awaitEpoch(requester, target *testNode, duration time.Duration) (hasEnded bool) {
	const interval = 100 * time.Millisecond
	for range duration / interval {
		requester.runOnStore(func(agent *agent.Agent) { agent.ReportAwaitedEpoch(target.id, 1) })
		c.runFor(interval)
	}
	return c.getState().GetNode(target.id).Liveness.Epoch > 1
}

func TestPromptHeartbeatsExtendAnAwaitedEpoch(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	requireEqual(t, "whether the epoch has ended", c.awaitEpoch(c.listNonMembers()[0], c.listNonMembers()[1], 10*time.Second), false)
}

// The checker fails the test if the epoch ends while it is guaranteed to the target.
func TestAwaitedEpochEndsBeforeItsTTL(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	requester, target := c.listNonMembers()[0], c.listNonMembers()[1]
	c.isBlocked = func(from, _ meta.NodeID) bool { return from == target.id }
	for !c.awaitEpoch(requester, target, 100*time.Millisecond) {
		if validUntil := target.process.agent.GetLiveness().ValidUntil; c.now >= validUntil {
			t.Fatalf("the epoch has not ended %v after its validity", c.now.Sub(validUntil))
		}
	}
}

func TestDelayedHeartbeatsExtendOnlyAnEpochThatIsNotAwaited(t *testing.T) {
	for _, delayedChannel := range []meta.Channel{meta.ChannelSystemRequest, meta.ChannelSystemReply} {
		c := startTestCluster(t, 9, 10, nil)
		requester, target, isResending := c.listNonMembers()[0], c.listNonMembers()[1], false
		c.interceptMessage = func(from, to meta.NodeID, channel meta.Channel, payload []byte) bool {
			isDelayed := !isResending && channel == delayedChannel && (from == target.id || to == target.id)
			if isDelayed {
				c.scheduleEvent(c.now.Add(1600*time.Millisecond), func() {
					isResending = true
					c.getNode(from).Send(to, channel, payload)
					isResending = false
				})
			}
			return isDelayed
		}
		c.runFor(5 * time.Second)
		requireEqual(t, "the epoch before the reports", target.getEpoch(), 1)
		requireEqual(t, "whether the awaited epoch has ended", c.awaitEpoch(requester, target, 4*time.Second), true)
	}
}

// holdMessages queues the messages of channel from or to target for holdDuration, and sends them at releaseAt.
func (c *testCluster) holdMessages(target *testNode, channel meta.Channel, holdDuration time.Duration, releaseAt hlc.Instant) {
	holdUntil := c.now.Add(holdDuration)
	c.interceptMessage = func(from, to meta.NodeID, sentOn meta.Channel, payload []byte) bool {
		isHeld := c.now < holdUntil && sentOn == channel && (from == target.id || to == target.id)
		if isHeld {
			c.scheduleEvent(releaseAt, func() { c.getNode(from).Send(to, channel, payload) })
		}
		return isHeld
	}
}

// A busy node has a heartbeat in its send queue, or an answer in its receive queue, when the pause begins.
func TestPauseWithQueuedMessagesEndsNoAwaitedEpoch(t *testing.T) {
	const pauseDuration, phaseStep = 1500 * time.Millisecond, 50 * time.Millisecond
	for _, test := range []struct {
		channel      meta.Channel
		holdDuration time.Duration
	}{{meta.ChannelSystemRequest, 2 * phaseStep}, {meta.ChannelSystemReply, 600 * time.Millisecond}} {
		for phase := time.Duration(0); phase < 500*time.Millisecond; phase += phaseStep {
			c := startTestCluster(t, 9, 10, nil)
			requester, target := c.listNonMembers()[0], c.listNonMembers()[1]
			c.runFor(phase)
			resumeAt := c.now.Add(test.holdDuration + pauseDuration)
			c.holdMessages(target, test.channel, test.holdDuration, resumeAt)
			c.runFor(test.holdDuration)
			target.pausedUntil = resumeAt
			if c.awaitEpoch(requester, target, 5*time.Second) {
				t.Errorf("the epoch has ended with channel %v and phase %v, expected it to outlast a pause of %v", test.channel, phase, pauseDuration)
			}
		}
	}
}

func TestSeveralHeartbeatsOfAStalledConnectionEndAnAwaitedEpoch(t *testing.T) {
	const stallDuration = 1800 * time.Millisecond
	c := startTestCluster(t, 9, 10, nil)
	requester, target := c.listNonMembers()[0], c.listNonMembers()[1]
	c.holdMessages(target, meta.ChannelSystemRequest, stallDuration, c.now.Add(stallDuration))
	requireEqual(t, "whether the awaited epoch has ended", c.awaitEpoch(requester, target, 5*time.Second), true)
}
