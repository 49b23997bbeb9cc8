package member

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
	"github.com/tidemark-db/tidemark/internal/storage/raftlog/memlog"
)

// restartOnOldSystemLog keeps the rest of the disk, so that no counter exposes the rollback.
func (n *testNode) restartOnOldSystemLog(log *memlog.Log) {
	n.killProcess()
	n.disk.systemLog = log
	n.startProcess()
}

// blockLinksExcept leaves the links within each group.
func (c *testCluster) blockLinksExcept(groups ...[]*testNode) {
	c.isBlocked = func(from, to meta.NodeID) bool {
		return !slices.ContainsFunc(groups, func(group []*testNode) bool {
			return slices.Contains(group, c.getNode(from)) && slices.Contains(group, c.getNode(to))
		})
	}
}

// dropAppends lets all other messages reach the nodes.
func (c *testCluster) dropAppends(nodes ...*testNode) {
	c.interceptMessage = func(_, to meta.NodeID, channel meta.Channel, payload []byte) bool {
		message, err := protocol.DecodeMemberMessage(payload)
		return channel == meta.ChannelSystemRaft && err == nil && message.Raft.Type == raftpb.MsgApp && slices.Contains(nodes, c.getNode(to))
	}
}

// The leader, the restored voter and the keeper commit a hold, and the first two then lose it.
func TestTwoOldDisksAmongFiveVotersKeepACommittedEntry(t *testing.T) {
	for name, variant := range map[string]struct{ reachesKeeper, lacksReplica bool }{
		"the leader does not reach the keeper":                   {},
		"its check reaches the keeper":                           {reachesKeeper: true},
		"the leader lacks its replica, and does not reach it":    {lacksReplica: true},
		"the leader lacks its replica, and its check reaches it": {reachesKeeper: true, lacksReplica: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 5, 10, nil)
			leader, followers := c.getLeaderNode(), c.listFollowers()
			restored, keeper, lagging := followers[0], followers[1], followers[2:]
			leaderLog, restoredLog := leader.copyDisk().systemLog, restored.copyDisk().systemLog
			if variant.lacksReplica {
				leaderLog = memlog.New()
			}

			// The keeper answers the restored voter before it gets the entry, which the old process has acknowledged.
			c.dropAppends(followers[1:]...)
			proposeHold(leader.process.member)
			c.runFor(200 * time.Millisecond)
			c.blockLinksExcept(followers, append([]*testNode{leader, keeper}, lagging...))
			restored.restartOnOldSystemLog(restoredLog)
			c.runFor(200 * time.Millisecond)
			c.blockLinksExcept([]*testNode{leader, keeper}, append([]*testNode{leader}, lagging...))
			c.dropAppends(lagging...)
			hasHold := func() bool { return leader.getReplica().state.Collection.GetLowestHold() == 7 }
			c.waitUntil("the hold has committed", time.Second, hasHold)

			c.blockLinksExcept(append([]*testNode{leader, restored}, lagging...))
			if variant.reachesKeeper {
				c.blockLinksExcept([]*testNode{leader, keeper}, append([]*testNode{leader, restored}, lagging...))
			}
			leader.restartOnOldSystemLog(leaderLog)
			c.interceptMessage = nil
			c.runFor(15 * time.Second)
			c.isBlocked = nil
			c.waitUntilHealthy()
			requireEqual(t, "the history hold", c.getState().Collection.GetLowestHold(), 7)
		})
	}
}

// The removed leader may have committed its removal with the restarted voter's forgotten acknowledgement, after the others had answered.
func TestCheckAwaitsLaterAnswersAfterTheRemovalOfAVoter(t *testing.T) {
	c := startTestCluster(t, 5, 10, nil)
	removed, restarted, remaining := c.getLeaderNode(), c.listFollowers()[0], c.listFollowers()[1:]
	c.isolateNodes(restarted)
	restarted.restartProcess()
	c.runFor(10 * time.Millisecond)
	p, r := restarted.process, restarted.getReplica()
	deliverReport := func(sender *testNode, report protocol.MemberReport) {
		report.CheckPhase = restartcheck.PhaseEnded
		reply := protocol.MemberMessage{Kind: protocol.MessageProbeReply, Nonce: uint64(p.member.incarnation), Report: report}
		p.systemLoop.runTask(func() { p.member.HandleMemberMessage(sender.id, reply.EncodeMessage()) })
	}
	report := protocol.MemberReport{Report: restartcheck.Report{Applied: r.GetAppliedPosition()}, Voters: r.voters}
	for _, node := range remaining {
		deliverReport(node, report)
	}
	removal := report
	removal.Applied.Index += 2
	removal.Voters.Current = slices.DeleteFunc(slices.Clone(r.voters.Current), func(id state.MemberID) bool { return id.GetNodeID() == removed.id })
	deliverReport(removed, removal)
	report.RequestedIndex = removal.Applied.Index
	for _, node := range remaining {
		requireEqual(t, "whether a verifier is awaited", p.member.guard.IsAwaitingVerifiers(), true)
		deliverReport(node, report)
	}
	requireEqual(t, "whether a verifier is awaited", p.member.guard.IsAwaitingVerifiers(), false)
}
