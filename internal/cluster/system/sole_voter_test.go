package system

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestSoleVoterStopsIfItsWitnessHasLaterNodeRecords(t *testing.T) {
	c := startTestCluster(t, 2, 10, nil)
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

func TestKnownIssuePausedSoleVoterResumesAnEpochThatItsCopyHasEnded(t *testing.T) {
	c := startTestCluster(t, 2, 10, nil)
	c.checker = nil
	first := c.nodes[0]
	paused, pausedDisk := first.process, first.disk
	first.disk = first.copyDisk()
	first.startProcess()
	c.waitUntilHealthy()
	epoch := first.getEpoch()

	first.process, first.disk = paused, pausedDisk
	paused.storeLoop.Post(func() {})
	paused.systemLoop.Post(func() {})
	c.runFor(2 * time.Second)
	var violation error
	if held := paused.agent.GetLiveness().Epoch; paused.agent.IsLive() && held < epoch {
		violation = fmt.Errorf("the resumed process is live in epoch %d, after its copy has started epoch %d", held, epoch)
	}
	testkit.RequireKnownIssue(t, violation)
}

func TestSoleVoterOfTwoNodesStopsAtAnUnknownSender(t *testing.T) {
	c := startTestCluster(t, 2, 10, nil)
	first := c.nodes[0].process
	first.systemLoop.runTask(func() { first.member.AdmitSender(3) })
	requireErrorIs(t, c.nodes[0].exitError, ErrDiverged)
}

func TestSoleVoterStopsIfItsRestartedWitnessHasLaterNodeRecords(t *testing.T) {
	c := startTestCluster(t, 2, 10, nil)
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
