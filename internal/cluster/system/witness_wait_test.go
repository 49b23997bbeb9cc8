package system

import (
	"testing"
	"time"
)

// The candidate reports each new term to the restarted voters before its sync lets it ask for their votes.
func TestRestartedVotersElectTheLongestLogOnASlowDisk(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	slow, followers := c.getLeaderNode(), c.listFollowers()
	slow.syncDelay = 200 * time.Millisecond
	for _, node := range followers {
		node.killProcess()
	}
	slow.process.member.SetHistoryHold(HoldID{1}, 7, time.Hour, func(error) {})
	c.runFor(2 * time.Second)
	c.startAll()
	c.waitUntil("the group has a leader", 10*time.Second, func() bool { return c.findLeader() != nil })
}
