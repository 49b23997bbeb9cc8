package member

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestOldDisksWaitForTheSuccessorOfARemovedVoter(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	c.enableRanges()
	backups, removed := []testDisk{c.nodes[0].copyDisk(), c.nodes[1].copyDisk()}, c.nodes[2]
	successor := c.joinNode(removed.identity.Region, "successor:7400")
	c.waitUntilHealthy()
	_, err := c.setMembership(removed, meta.MembershipDecommissioning)
	testkit.RequireNoError(t, err)
	c.waitUntilRemoved(removed)
	requireKept := c.commitWithout()
	c.runFor(time.Second)
	successor.killProcess()
	for i, backup := range backups {
		backup.view = successor.disk.view // A server gets it from its --join addresses.
		c.nodes[i].restartOn(backup)
	}
	c.requireWait(c.nodes[0], successor)
	successor.startProcess()
	requireKept()
}
