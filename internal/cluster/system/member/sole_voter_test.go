package member

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/agent"
	"github.com/tidemark-db/tidemark/internal/cluster/system/olddisk"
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

func TestSoleVoterStopsIfItsVerifierHasLaterNodeRecords(t *testing.T) {
	c := startSoleVoterOfTwoNodes(t)
	first := c.nodes[0]
	backup := first.copyDisk()
	first.restartProcess()
	c.waitUntilHealthy()
	first.restartOn(backup)
	agent, restored := first.process.agent, first.getReplica()
	expectedLast := restored.group.GetLastPosition()
	c.runFor(5 * time.Second)
	requireEqual(t, "the copy's last log position", restored.group.GetLastPosition(), expectedLast)
	requireEqual(t, "the epoch that the copy held", agent.GetLiveness().Epoch, 0)
	requireErrorIs(t, first.exitError, olddisk.ErrSystemLogBehind)
}

func TestSoleVoterOfTwoNodesStopsAtAnUnknownSender(t *testing.T) {
	c := startSoleVoterOfTwoNodes(t)
	first := c.nodes[0].process
	first.systemLoop.runTask(func() { first.member.AdmitSender(3) })
	requireErrorIs(t, c.nodes[0].exitError, system.ErrDiverged)
}

func TestSoleVoterStopsIfItsRestartedVerifierHasLaterNodeRecords(t *testing.T) {
	c := startSoleVoterOfTwoNodes(t)
	first := c.nodes[0]
	backup := first.copyDisk()
	first.restartProcess()
	c.waitUntilHealthy()
	c.runFor(2 * time.Second)
	first.killProcess()
	c.nodes[1].restartProcess()
	first.restartOn(backup)
	c.runFor(5 * time.Second)
	requireErrorIs(t, first.exitError, olddisk.ErrSystemLogBehind)
}

// The second node's log ends before the third joined, so only its view shows that the first one's disk is old.
func TestSoleVoterWaitsForANodeInTheViewOfItsLaggingLearner(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	first, second := c.nodes[0], c.joinNode(testRegions[1], "second:7400")
	c.waitUntilHealthy()
	info, _ := c.getState().Directory.FindID(1)
	info.Descriptor = info.Descriptor.CloneNextVersion()
	added := info.Descriptor.Replicas[0]
	added.NodeID, added.ID = second.id, added.ID+1
	info.Descriptor.Replicas = append(info.Descriptor.Replicas, added)
	// The second node gets no entry after its snapshot, whose acknowledgement is delayed until the third node is a member.
	var delayedPayloads [][]byte
	c.interceptMessage = func(from, to meta.NodeID, channel meta.Channel, payload []byte) bool {
		isIntercepted := channel == meta.ChannelSystemRaft && second.process.member.hasState() && (from == second.id || to == second.id)
		if isIntercepted && to == first.id {
			delayedPayloads = append(delayedPayloads, payload)
		}
		return isIntercepted
	}
	first.runOnStore(func(agent *agent.Agent) { agent.PublishRange(info) })
	c.waitUntil("the second node is a learner", 5*time.Second, second.process.member.hasState)
	backup := first.copyDisk()
	third := c.joinNode(testRegions[0], "third:7400")
	c.waitUntil("the third node is a learner", 5*time.Second, third.process.member.hasState)
	c.interceptMessage = func(_, to meta.NodeID, channel meta.Channel, _ []byte) bool {
		return channel == meta.ChannelSystemRaft && to == second.id
	}
	for _, payload := range delayedPayloads {
		second.Send(first.id, meta.ChannelSystemRaft, payload)
	}
	c.waitUntil("the group has three voters", 5*time.Second, func() bool { return len(c.listVoters()) == 3 })
	requireKept := c.commitWithout()
	c.runFor(time.Second)

	third.killProcess()
	first.killProcess()
	second.restartProcess()
	requireEqual(t, "the node count in the learner's log", len(second.getReplica().state.PredictState(second.getReplica().DecodeUnapplied()).Nodes), 2)
	// The second node's report arrives long before its view.
	c.interceptMessage = func(_, _ meta.NodeID, channel meta.Channel, _ []byte) bool { return channel == meta.ChannelSystemReply }
	first.restartOn(backup)
	c.runFor(3 * time.Second)
	requireErrorIs(t, first.exitError, nil)
	c.interceptMessage = nil
	c.requireWait(first, third)
	third.startProcess()
	c.waitUntil("the group has a leader", 15*time.Second, func() bool { return c.findLeader() != nil })
	requireKept()
}
