package member

import (
	"testing"
	"time"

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
