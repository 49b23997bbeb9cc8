package member

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/agent"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// requireWaitingCopy requires that the node stops on its old disk, and keeps it for a recovery.
func (c *testCluster) requireWaitingCopy(restored *testNode) {
	c.t.Helper()
	c.runFor(10 * time.Second)
	requireErrorIs(c.t, restored.exitError, system.ErrStaleDisk)
	requireEqual(c.t, "whether the copy is retired", restored.requestRetirement(), false)
}

func TestOldDiskOfOneOfTwoNodesAllocatesNoRangeIDAgain(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint("node ", index+1), func(t *testing.T) {
			c := startTestCluster(t, 2, 10, nil)
			c.runFor(time.Second)
			restored := c.nodes[index]
			backup := restored.copyDisk()
			for range 5 {
				c.getLeaderNode().process.member.proposeCommand(state.UpdateDirectoryCommand{AllocatesRangeIDs: true}, func(*state.State, error) {})
			}
			c.runFor(time.Second)
			allocatedEnd := c.getState().NextRangeID
			restored.restartOn(backup)
			c.requireWaitingCopy(restored)
			if next := c.nodes[1-index].process.member.TakeInventory().NextRangeID; next < allocatedEnd {
				t.Fatalf("the next range ID is %d, although those below %d have been allocated", next, allocatedEnd)
			}
		})
	}
}

func TestPausedFirstOfTwoNodesResumesNoEpochThatItsCopyHasEnded(t *testing.T) {
	for _, isCutOff := range []bool{false, true} {
		t.Run(fmt.Sprint("cut off ", isCutOff), func(t *testing.T) {
			c := startTestCluster(t, 2, 10, nil)
			c.checker = nil // It expects one process per node.
			first := c.nodes[0]
			paused, pausedDisk := first.process, first.disk
			first.disk = first.copyDisk()
			first.startProcess()
			c.waitUntilHealthy()
			epoch := first.getEpoch()

			if first.process, first.disk = paused, pausedDisk; isCutOff {
				c.isolateNodes(first)
			}
			held := paused.agent.GetLiveness()
			paused.storeLoop.Post(func() {})
			paused.systemLoop.Post(func() {})
			c.runFor(5 * time.Second)
			if resumed := paused.agent.GetLiveness(); resumed != held {
				t.Fatalf("the resumed process has extended %+v to %+v, after its copy has started epoch %d", held, resumed, epoch)
			}
		})
	}
}

func TestOldDisksOfTwoVotersWaitForTheThirdNode(t *testing.T) {
	c := startTestCluster(t, 2, 10, nil)
	third := c.joinNode(testRegions[2], "third:7400")
	third.killProcess()
	c.runFor(time.Second)
	backups := []testDisk{c.nodes[0].copyDisk(), c.nodes[1].copyDisk()}
	third.startProcess()
	c.waitUntilHealthy()
	requireKept := c.commitWithout()
	c.runFor(time.Second)
	third.killProcess()
	for i, backup := range backups {
		c.nodes[i].restartOn(backup)
	}
	c.requireWait(c.nodes[0], third)
	third.startProcess()
	requireKept()
}

func TestEitherOfTwoVotersStopsAtAnUnknownSender(t *testing.T) {
	for index := range 2 {
		node := startTestCluster(t, 2, 10, nil).nodes[index]
		p := node.process
		p.systemLoop.runTask(func() { requireEqual(t, "whether node 3 is admitted", p.member.AdmitSender(3), false) })
		requireErrorIs(t, node.exitError, system.ErrDiverged)
	}
}

func TestOldDiskOfTheSoleVoterOfARangeKeepsItsData(t *testing.T) {
	c := startTestCluster(t, 2, 10, nil)
	info, _ := c.getState().Directory.FindID(1)
	info.Descriptor = info.Descriptor.CloneNextVersion()
	info.Descriptor.Replicas = info.Descriptor.Replicas[:1]
	restored := c.getNode(info.Descriptor.Replicas[0].NodeID)
	restored.runOnStore(func(agent *agent.Agent) { agent.PublishRange(info) })
	backup := restored.copyDisk()
	c.runFor(2 * time.Second)
	restored.restartOn(backup)
	c.requireWaitingCopy(restored)
}

func TestSecondVoterOnACopyFromBeforeItsMembershipWaitsForARecovery(t *testing.T) {
	for _, isFirstRestarted := range []bool{false, true} {
		c := newTestCluster(t, 1, 2, 10, nil)
		second := c.nodes[1]
		backup := second.copyDisk()
		c.startAll()
		c.waitUntilHealthy()
		c.commitWithout()
		if second.killProcess(); isFirstRestarted {
			c.nodes[0].restartProcess()
		}
		c.runFor(2 * time.Second)
		second.restartOn(backup)
		c.requireWaitingCopy(second)
		requireEqual(t, "the history hold", c.nodes[0].process.member.replica.state.Collection.GetLowestHold(), 7)
	}
}
