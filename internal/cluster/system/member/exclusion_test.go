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

// The restarted voter's check has passed, so it asks for no report, and it cannot end without a leader.
func TestDecommissionIsAcceptedBetweenThePassAndTheEndOfACheck(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	lost, restarted, excluded := c.getLeaderNode(), c.listFollowers()[0], c.listFollowers()[1]
	c.isolateNodes(excluded)
	c.runFor(20 * time.Second)
	restarted.process.systemLoop.runTask(restarted.process.member.StartDraining)
	c.runFor(10 * time.Millisecond)
	proposeHold(lost.process.member)
	restarted.restartProcess()
	guard := restarted.process.member.guard
	c.waitUntil("the restarted voter has the leader's log", 5*time.Second, func() bool { return !guard.IsAwaitingVerifiers() && !guard.IsBehindVerifier() })
	lost.killProcess()
	c.runFor(time.Second)
	c.isBlocked = nil
	c.requireWait(restarted, lost)
	requireEqual(t, "whether the check lasts without a longer log", guard.IsChecking() && !guard.IsBehindVerifier(), true)
	c.overrideWaits(lost)
	c.waitUntilHealthy()
}
