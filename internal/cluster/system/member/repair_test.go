package member

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestSnapshotUsesALinkOfAnySpeed(t *testing.T) {
	testkit.SkipIfShort(t)
	for _, bytesPerSecond := range []int{30_000, 300_000} {
		t.Run(fmt.Sprint(bytesPerSecond), func(t *testing.T) {
			c := startTestCluster(t, 4, 40_000, func(config *system.Config) { config.RetainedEntryCount = 5 })
			c.runFor(10 * time.Second)
			added := c.getNode(4)
			epoch := added.getEpoch()
			added.bytesPerSecond = bytesPerSecond
			transferDuration := time.Duration(len(c.startSwap().encodeDirectory())/bytesPerSecond) * time.Second
			c.waitUntil("node 4 votes", 2*transferDuration+5*time.Second, func() bool { return slices.Contains(c.listVoters(), added) })
			requireEqual(t, "the epoch of node 4", added.getEpoch(), epoch)
		})
	}
}

func TestDeadNodeTimeoutOutlastsLeaderChanges(t *testing.T) {
	const timeout = 30 * time.Second
	c := startTestCluster(t, 6, 10, func(config *system.Config) { config.DeadNodeTimeout = timeout })
	lost := c.listNonMembers()[0]
	// The first outage must not count toward the second.
	lost.killProcess()
	c.runFor(timeout * 2 / 3)
	lost.startProcess()
	c.waitUntilHealthy()
	lost.killProcess()
	killedAt := c.now
	for !c.getState().GetNode(lost.id).IsDead && c.now.Sub(killedAt) < 3*timeout {
		leader := c.getLeaderNode()
		leader.process.member.StartDraining()
		c.waitUntil("the leader has handed over", time.Minute, func() bool { return c.getLeaderNode() != leader })
		leader.process.member.isDraining = false
		c.runFor(4 * time.Second)
	}
	if elapsed := c.now.Sub(killedAt); elapsed < timeout || elapsed > timeout+15*time.Second {
		t.Errorf("the wait for the node's death took %v, expected a little over %v", elapsed, timeout)
	}
}
