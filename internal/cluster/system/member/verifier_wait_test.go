package member

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The candidate reports each new term to the restarted voters before its sync lets it ask for their votes.
func TestRestartedVotersElectTheLongestLogOnASlowDisk(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	slow, followers := c.getLeaderNode(), c.listFollowers()
	slow.syncDelay = 200 * time.Millisecond
	for _, node := range followers {
		node.killProcess()
	}
	proposeHold(slow.process.member)
	c.runFor(2 * time.Second)
	c.startAll()
	c.waitUntil("the group has a leader", 10*time.Second, func() bool { return c.findLeader() != nil })
}

func TestRestartsWithAMinorityOfFiveVotersDown(t *testing.T) {
	for lostCount, restartedCount := range map[int]int{1: 2, 2: 1} {
		t.Run(fmt.Sprintf("%d lost and %d restarted", lostCount, restartedCount), func(t *testing.T) {
			c := startTestCluster(t, 5, 10, nil)
			for _, node := range c.nodes[:lostCount] {
				node.killProcess()
			}
			c.runFor(6 * time.Second)
			for restarted := range slices.Chunk(slices.Repeat(c.nodes[lostCount:], 2), restartedCount) {
				for _, node := range restarted {
					node.restartProcess()
				}
				for _, node := range restarted {
					c.waitUntil("the check has ended", 5*time.Second, func() bool { return !node.process.member.guard.IsChecking() && node.process.agent.IsLive() })
				}
			}
			c.startAll()
			c.waitUntilHealthy()
		})
	}
}

// The copies record the exclusion of two voters, which have since returned and committed an entry with the first restored one alone.
func TestOldExclusionOfTwoVotersIsNoEvidence(t *testing.T) {
	for oldDiskCount := 1; oldDiskCount <= 3; oldDiskCount++ {
		t.Run(fmt.Sprintf("%d old disks", oldDiskCount), func(t *testing.T) {
			c := startTestCluster(t, 5, 10, nil)
			followers := c.listFollowers()
			verifiers, lagging := followers[:2], followers[2:]
			restored := append([]*testNode{c.getLeaderNode()}, lagging...)[:oldDiskCount]
			for _, node := range verifiers {
				node.killProcess()
			}
			c.runFor(6 * time.Second)
			var backups []testDisk
			for _, node := range restored {
				backups = append(backups, node.copyDisk())
			}
			c.startAll()
			c.waitUntilHealthy()
			requireKept := c.commitWithout(lagging...)
			for _, node := range verifiers {
				node.killProcess()
			}
			for i, node := range restored {
				node.restartOn(backups[i])
			}
			c.runFor(time.Second)
			c.isBlocked = nil
			c.runFor(15 * time.Second)
			requireEqual(t, "whether the group has a leader", c.findLeader() != nil, false)
			c.startAll()
			requireKept()
		})
	}
}

// restartBesideCutOffMinority returns whether the group has a leader 15 s after the restart.
func restartBesideCutOffMinority(t *testing.T, voterCount int, isGraceful bool) bool {
	t.Helper()
	c := startTestCluster(t, voterCount, 10, nil)
	c.isolateNodes(c.nodes[:voterCount/2]...)
	c.runFor(20 * time.Second)
	restarted := c.nodes[voterCount-1]
	if isGraceful {
		restarted.process.systemLoop.runTask(restarted.process.member.StartDraining)
		c.runFor(10 * time.Millisecond)
	}
	restarted.restartProcess()
	c.runFor(15 * time.Second)
	hasLeader := c.findLeader() != nil
	c.isBlocked = nil
	c.waitUntilHealthy()
	return hasLeader
}

func TestGracefulRestartBesideCutOffSystemVoters(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		requireEqual(t, fmt.Sprintf("whether %d voters have a leader", voterCount), restartBesideCutOffMinority(t, voterCount, true), true)
	}
}

// The nodes keep no boot marker, so the restart stands for a crash of the machine.
func TestKnownIssueCrashBesideCutOffSystemVotersStopsTheCluster(t *testing.T) {
	var violation error
	if !restartBesideCutOffMinority(t, 5, false) {
		violation = errors.New("three of five voters run and have no leader")
	}
	testkit.RequireKnownIssue(t, violation)
}
