package member

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/agent"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// requireContinuousLiveness runs the cluster, and fails if a node that is not exempt is ever without a valid first epoch.
func (c *testCluster) requireContinuousLiveness(duration time.Duration, exempt ...*testNode) {
	c.t.Helper()
	for end := c.now.Add(duration); c.now < end; c.runFor(10 * time.Millisecond) {
		for _, node := range c.nodes {
			if !slices.Contains(exempt, node) && (!node.process.agent.IsLive() || node.process.agent.GetLiveness().Epoch != 1) {
				c.t.Fatalf("node %d has liveness %+v at %d\n%s", node.id, node.process.agent.GetLiveness(), c.now, c.describeNodes())
			}
		}
	}
}

func (c *testCluster) isolateNodes(nodes ...*testNode) {
	c.isBlocked = func(from, to meta.NodeID) bool {
		return slices.Contains(nodes, c.getNode(from)) != slices.Contains(nodes, c.getNode(to))
	}
}

func TestAllNodesLearnPromptlyThatAKilledNodesEpochHasEnded(t *testing.T) {
	t.Run("non-member", func(t *testing.T) {
		c := startTestCluster(t, 9, 10, nil)
		c.requirePromptEpochEnd(c.listNonMembers()[0])
	})
	t.Run("leader", func(t *testing.T) {
		c := startTestCluster(t, 9, 10, nil)
		c.requirePromptEpochEnd(c.getLeaderNode())
	})
}

func TestEpochOfAStalledLeaderEndsATTLAfterItsLastHeartbeat(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	leader, other := c.getLeaderNode(), c.listNonMembers()[0]
	leader.stalledUntil = c.now.Add(time.Minute)
	c.waitUntil("another node sees the epoch end", 3500*time.Millisecond, func() bool {
		record, _ := other.process.agent.GetNode(leader.id)
		return record.Epoch == 2
	})
}

func (c *testCluster) requirePromptEpochEnd(target *testNode) {
	c.t.Helper()
	expiration := target.process.agent.GetLiveness().Expiration
	target.killProcess()
	for _, node := range c.nodes {
		if node != target {
			node.process.store.changedNodes = nil
		}
	}
	c.waitUntil("every store has been told", 3350*time.Millisecond, func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool {
			return node != target && !slices.Contains(node.process.store.changedNodes, target.id)
		})
	})
	record, _ := c.getLeaderNode().process.agent.GetNode(target.id)
	if record.Epoch != 2 || record.IsLive || record.EndedExpiration < expiration {
		c.t.Fatalf("the record is %+v, expected epoch 2, not live, and an expiration of at least %d", record, expiration)
	}
}

func TestRestartWithAnEarlierClockEndsTheEpochAndKeepsItsExpiration(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	node := c.listNonMembers()[0]
	expiration := node.process.agent.GetLiveness().Expiration
	node.killProcess()
	node.clockOffset, node.identity.Address = -time.Hour, "moved:7400"
	node.startProcess()
	c.waitUntil("the node is live", time.Second, node.process.agent.IsLive)
	record, _ := node.process.agent.GetNode(node.id)
	if record.Epoch != 2 || record.EndedExpiration < expiration || record.Address != "moved:7400" {
		t.Fatalf("the record is %+v, expected epoch 2, the new address, and an expiration of at least %d", record, expiration)
	}
	requireEqual(t, "the held epoch", node.process.agent.GetLiveness().Epoch, 2)
}

// The checker fails if the later process relies on an epoch that has ended.
func TestDelayedFirstHeartbeatDoesNotEndTheEpochOfALaterProcess(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	node := c.listNonMembers()[0]
	backup := node.copyDisk()
	node.disk.storeCounter += 100
	node.restartProcess()
	earlier := node.process
	c.waitUntil("the disk is accepted", time.Second, func() bool {
		if earlier.lastHeartbeat != nil {
			c.isBlocked = func(from, _ meta.NodeID) bool { return from == node.id }
		}
		return earlier.decodeLastHeartbeat().Heartbeat.Counter != 0
	})
	node.restartOn(backup)
	c.isBlocked = nil
	c.waitUntil("the later process is live", 2*time.Second, node.process.agent.IsLive)
	delayed := protocol.Request{Origin: node.id, ViewVersion: earlier.agent.GetView().Version, IsHeartbeat: true, Heartbeat: earlier.decodeLastHeartbeat()}
	node.Send(c.getLeaderNode().id, meta.ChannelSystemRequest, delayed.EncodeRequest())
	c.runFor(5 * time.Second)
	requireEqual(t, "the epoch", node.getEpoch(), 2)
}

func TestProcessStartsTheNextEpochIfItsFirstIsTaken(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	node := c.listNonMembers()[0]
	node.restartProcess()
	node.stalledUntil = c.now.Add(8 * time.Second)
	c.runFor(5 * time.Second)
	c.getNode(1).runOnStore(func(a *agent.Agent) { a.RequestEpochEnd(node.id, 2) })
	c.waitUntil("the node is live", 5*time.Second, node.process.agent.IsLive)
	requireEqual(t, "the held epoch", node.process.agent.GetLiveness().Epoch, 3)
}

func TestNodeLosesItsEpochAndStartsAnother(t *testing.T) {
	faults := map[string]func(*testCluster, *testNode){
		"paused":       func(c *testCluster, node *testNode) { node.pausedUntil = c.now.Add(5 * time.Second) },
		"stalled disk": func(c *testCluster, node *testNode) { node.stalledUntil = c.now.Add(5 * time.Second) },
		"isolated":     func(c *testCluster, node *testNode) { c.isolateNodes(node) },
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 9, 10, nil)
			node := c.listNonMembers()[0]
			inject(c, node)
			c.requireContinuousLiveness(4*time.Second, node)
			requireEqual(t, "the recorded epoch", node.getEpoch(), 2)
			requireEqual(t, "IsLive", node.process.agent.IsLive(), false)
			c.isBlocked = nil
			c.waitUntilHealthy()
			requireEqual(t, "the held epoch", node.process.agent.GetLiveness().Epoch, 2)
			c.requireNoFarExpiration()
		})
	}
}

func (c *testCluster) requireNoFarExpiration() {
	c.t.Helper()
	limit := testWallOrigin.Add(c.now.Sub(0) + 4*time.Second)
	for _, node := range c.getState().Nodes {
		if highest := max(node.Liveness.Expiration, node.Liveness.EndedExpiration); highest > limit {
			c.t.Fatalf("node %d has an expiration %v beyond the TTL and the clock bound", node.ID, highest.Sub(limit))
		}
	}
}

func TestClockStepsOfTheLeadersRegionCostNoEpoch(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	leader := c.getLeaderNode()
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		for _, node := range c.listNodes(func(node *state.Node) bool { return node.Identity.Region == leader.identity.Region }) {
			node.clockOffset = offset
		}
		c.requireContinuousLiveness(70 * time.Second)
		c.requireNoFarExpiration()
	}
}

// The leader resumes first, when its samples of the other clocks have expired.
func TestLeaderWithoutSamplesDoesNotTrustItsOwnClock(t *testing.T) {
	c := startTestCluster(t, 3, 10, func(config *system.Config) { config.ClockStepDelay = 0 })
	for _, node := range c.listFollowers() {
		node.pausedUntil = c.now.Add(10 * time.Second)
	}
	leader := c.getLeaderNode()
	leader.pausedUntil, leader.clockOffset = c.now.Add(5*time.Second), time.Hour
	c.runFor(15 * time.Second)
	c.requireNoFarExpiration()
}

func TestLeaderFailureInterruptsNoOtherNode(t *testing.T) {
	faults := map[string]func(*testCluster, *testNode){
		"killed":       func(_ *testCluster, node *testNode) { node.killProcess() },
		"paused":       func(c *testCluster, node *testNode) { node.pausedUntil = c.now.Add(5 * time.Second) },
		"stalled disk": func(c *testCluster, node *testNode) { node.stalledUntil = c.now.Add(time.Minute) },
		"isolated":     func(c *testCluster, node *testNode) { c.isolateNodes(node) },
		"draining":     func(_ *testCluster, node *testNode) { node.process.systemLoop.Post(node.process.member.StartDraining) },
		"receives nothing": func(c *testCluster, node *testNode) {
			c.isBlocked = func(_, to meta.NodeID) bool { return to == node.id }
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			for seed := range limitSeeds(10) {
				c := newTestCluster(t, seed, 9, 10, nil)
				c.startAll()
				c.waitUntilHealthy()
				c.runFor(c.drawDuration(time.Second))
				former := c.getLeaderNode()
				inject(c, former)
				c.requireContinuousLiveness(10*time.Second, former)
				if c.getLeaderNode() == former {
					t.Fatalf("seed %d: node %d still leads", seed, former.id)
				}
				c.requireNoFarExpiration()
			}
		})
	}
}

func TestLossOfTheLeadersRegionInterruptsNoOtherRegion(t *testing.T) {
	c := startTestCluster(t, 30, 10, nil)
	region := c.getLeaderNode().identity.Region
	lost := c.listNodes(func(node *state.Node) bool { return node.Identity.Region == region })
	c.isolateNodes(lost...)
	c.requireContinuousLiveness(5*time.Second, lost...)
	for _, node := range lost {
		requireEqual(t, "the epoch of a lost node", node.getEpoch(), 2)
		if node.getReplica() != nil {
			snapshot, _ := node.process.member.GetDirectory()
			requireEqual(t, "the range count in the lost region", snapshot.CountRanges(), 10)
		}
	}
	for _, voter := range c.listVoters() {
		requireEqual(t, "whether a directory is outdated", voter.process.member.IsDirectoryOutdated(), slices.Contains(lost, voter))
	}
}

func TestNewLeaderWaitsAFullTTLAfterAnOutageOfTheGroup(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	target := c.listNonMembers()[0]
	target.killProcess()
	c.runFor(2 * time.Second)
	c.getLeaderNode().killProcess()
	c.isBlocked = func(_, _ meta.NodeID) bool { return true }
	c.runFor(4 * time.Second)
	c.isBlocked = nil
	c.getLeaderNode()
	if elapsed := c.waitUntil("the epoch ends", 4*time.Second, func() bool { return target.getEpoch() == 2 }); elapsed < 2990*time.Millisecond {
		t.Fatalf("the epoch ended %v after the election, expected a full TTL", elapsed)
	}
}

func TestEpochEndsATTLAfterItsLastHeartbeatAcrossAFailover(t *testing.T) {
	for delay := time.Duration(0); delay <= 2*time.Second; delay += 250 * time.Millisecond {
		c := startTestCluster(t, 9, 10, nil)
		c.runFor(time.Second + delay/4)
		target, isolatedAt := c.listNonMembers()[0], c.now
		c.isolateNodes(target)
		c.runFor(delay)
		c.getLeaderNode().killProcess()
		var leaderlessAt hlc.Instant
		for c.findLeader() == nil && c.now.Sub(isolatedAt) < time.Minute {
			leaderlessAt = c.now
			c.runFor(100 * time.Microsecond)
		}
		graceEnd := leaderlessAt.Add(1500 * time.Millisecond)
		c.waitUntil("the epoch ends", 4*time.Second, func() bool { return target.getEpoch() == 2 })
		earliest := max(target.process.agent.GetLiveness().ValidUntil.Add(100*time.Millisecond), graceEnd)
		latest := max(isolatedAt.Add(3300*time.Millisecond), graceEnd).Add(200 * time.Millisecond)
		if c.now < earliest || c.now > latest {
			t.Errorf("with a leader that fails %v later, the epoch ended after %v, expected %v to %v", delay, c.now.Sub(isolatedAt), earliest.Sub(isolatedAt), latest.Sub(isolatedAt))
		}
	}
}

func TestNoEpochEndsWhileTheGroupCannotWork(t *testing.T) {
	t.Run("quorum lost", func(t *testing.T) {
		c := startTestCluster(t, 9, 10, nil)
		followers := c.listFollowers()[:3]
		for _, node := range followers {
			node.killProcess()
		}
		c.runFor(20 * time.Second)
		requireEqual(t, "the leader", c.findLeader(), nil)
		c.startAll()
		c.waitUntilHealthy()
		c.requireContinuousLiveness(5*time.Second, followers...)
	})
	t.Run("all nodes paused", func(t *testing.T) {
		c := startTestCluster(t, 9, 10, nil)
		for _, node := range c.nodes {
			node.pausedUntil = c.now.Add(20 * time.Second)
		}
		c.runFor(20 * time.Second)
		c.waitUntilHealthy()
		c.requireContinuousLiveness(5 * time.Second)
	})
}

func TestGroupElectsALeaderOnSlowDisks(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	for _, node := range c.nodes {
		node.syncDelay = 700 * time.Millisecond
	}
	c.getLeaderNode().killProcess()
	c.waitUntil("a new leader", 20*time.Second, func() bool { return c.findLeader() != nil })
	term := c.findLeader().getAppliedTerm()
	c.runFor(20 * time.Second)
	requireEqual(t, "the term", c.findLeader().getAppliedTerm(), term)
}

func TestHeartbeatsTakeARelayAroundABrokenLink(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	leader, follower, other := c.getLeaderNode(), c.listFollowers()[0], c.listNonMembers()[0]
	term := c.findLeader().getAppliedTerm()
	c.isBlocked = func(from, to meta.NodeID) bool {
		return from == leader.id && (to == follower.id || to == other.id) || to == leader.id && (from == follower.id || from == other.id)
	}
	c.requireContinuousLiveness(20 * time.Second)
	requireEqual(t, "the term", c.findLeader().getAppliedTerm(), term)
	c.isBlocked = nil
	c.runFor(2 * time.Second)
	requireEqual(t, "the last target of a heartbeat after healing", other.process.lastHeartbeatTarget, leader.id)
}

func TestRequestedEpochEndWaitsForTheTTL(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	requester, target := c.listNonMembers()[0], c.listNonMembers()[1]
	requester.runOnStore(func(agent *agent.Agent) { agent.RequestEpochEnd(target.id, 1) })
	// The checker fails the test if the epoch ends while the target relies on it.
	c.waitUntil("the epoch ends", 4*time.Second, func() bool { return target.getEpoch() == 2 })
	c.waitUntilHealthy()
	requester.runOnStore(func(agent *agent.Agent) { agent.RequestEpochEnd(target.id, 1) })
	c.requireContinuousLiveness(10*time.Second, target)
	requireEqual(t, "the epoch after a late request", target.getEpoch(), 2)
}

func TestEpochOfANodeThatNeverStartedEndsOnRequest(t *testing.T) {
	c := newTestCluster(t, 1, 3, 10, nil)
	c.waitUntilHealthy()
	c.nodes[0].runOnStore(func(agent *agent.Agent) { agent.RequestEpochEnd(3, 1) })
	c.waitUntil("the epoch ends", time.Second, func() bool { return c.nodes[2].getEpoch() == 2 })
}

func TestIdleTrafficIsTwoMessagesPerHeartbeatPlusAConstant(t *testing.T) {
	const nodeCount, seconds = 150, 10
	c := newTestCluster(t, 1, nodeCount, 1000, nil)
	c.checker = nil
	c.startAll()
	c.waitUntilHealthy()
	c.enableRanges()
	c.runFor(10 * time.Second)
	leader := c.getLeaderNode().process
	c.messageCounts, leader.backgroundTaskCount = [meta.ChannelCount]int{}, 0
	firstIndex := c.getState().AppliedIndex
	c.runFor(seconds * time.Second)
	if rate := sumCounts(c.messageCounts) / seconds; rate > 4*nodeCount+170 {
		t.Errorf("the idle cluster sends %d messages per second, expected at most %d", rate, 4*nodeCount+170)
	}
	if rate := (c.getState().AppliedIndex - firstIndex) / seconds; rate > 10 {
		t.Errorf("the idle cluster appends %d entries per second, expected at most 10", rate)
	}
	requireEqual(t, "the number of planner runs", leader.backgroundTaskCount, 0)
}

func sumCounts(counts [meta.ChannelCount]int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

func TestLeaderAnswersOnlyTheNewestOfQueuedHeartbeats(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	node, leader := c.listNonMembers()[0], c.getLeaderNode()
	replyCount := 0
	c.isBlocked = func(from, to meta.NodeID) bool {
		if from == leader.id && to == node.id {
			replyCount++
		}
		return false
	}
	for range 100 {
		node.Send(leader.id, meta.ChannelSystemRequest, node.process.lastHeartbeat)
	}
	c.requireContinuousLiveness(time.Second)
	if replyCount == 0 || replyCount > 5 {
		t.Fatalf("the leader sent %d replies in a second, expected 1 to 5", replyCount)
	}
}
