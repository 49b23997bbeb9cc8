package system

import (
	"testing"
	"time"
)

// startSoleVoterOfTwoNodes returns a cluster whose second node votes in no range, because the stores execute no assignments.
func startSoleVoterOfTwoNodes(t *testing.T) *testCluster {
	t.Helper()
	c := startTestCluster(t, 1, 10, nil)
	c.joinNode(testRegions[1], "second:7400")
	c.waitUntilHealthy()
	requireEqual(t, "the voter count", len(c.listVoters()), 1)
	return c
}

func TestSoleVoterStopsIfItsWitnessHasLaterNodeRecords(t *testing.T) {
	c := startSoleVoterOfTwoNodes(t)
	c.checker = nil // The copy applies the empty entry of its term before it stops.
	first := c.nodes[0]
	backup := first.copyDisk()
	first.restartProcess()
	c.waitUntilHealthy()
	first.restartOn(backup)
	agent := first.process.agent
	c.runFor(5 * time.Second)
	requireEqual(t, "the epoch that the copy held", agent.GetLiveness().Epoch, 0)
	requireErrorIs(t, first.exitError, errSystemLogBehind)
}

func TestSoleVoterOfTwoNodesStopsAtAnUnknownSender(t *testing.T) {
	c := startSoleVoterOfTwoNodes(t)
	first := c.nodes[0].process
	first.systemLoop.runTask(func() { first.member.AdmitSender(3) })
	requireErrorIs(t, c.nodes[0].exitError, ErrDiverged)
}

func TestSoleVoterStopsIfItsRestartedWitnessHasLaterNodeRecords(t *testing.T) {
	c := startSoleVoterOfTwoNodes(t)
	c.checker = nil // The copy applies the empty entry of its term before it stops.
	first := c.nodes[0]
	backup := first.copyDisk()
	first.restartProcess()
	c.waitUntilHealthy()
	c.runFor(2 * time.Second)
	first.killProcess()
	c.nodes[1].restartProcess()
	first.restartOn(backup)
	c.runFor(5 * time.Second)
	requireErrorIs(t, first.exitError, errSystemLogBehind)
}
