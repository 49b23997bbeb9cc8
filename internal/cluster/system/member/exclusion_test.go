package member

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/storage/raftlog/memlog"
)

// The voter without state cannot vote until it reaches the excluded one, so the other two are the only quorum.
func TestExcludedVoterCompletesAQuorumAfterTheThirdHasLostItsState(t *testing.T) {
	c := startTestCluster(t, 3, 10, func(config *system.Config) { config.DeadNodeTimeout = 5 * time.Second })
	leader, excluded, third := c.getLeaderNode(), c.listFollowers()[0], c.listFollowers()[1]
	c.isolateNodes(excluded)
	c.waitUntil("the voter is excluded", 15*time.Second, func() bool { return leader.process.member.guard.ListExclusions().ContainsNode(excluded.id) })
	third.killProcess()
	third.disk.systemLog = memlog.New()
	third.startProcess()
	c.runFor(5 * time.Second)
	c.isBlocked = func(from, to meta.NodeID) bool { return from != leader.id && to != leader.id && from != to }
	c.waitUntil("the node is live", 15*time.Second, excluded.process.agent.IsLive)
}
