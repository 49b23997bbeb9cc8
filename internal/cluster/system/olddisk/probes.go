package olddisk

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

// sendProbe asks only for a sign of life.
func (g *Guard) sendProbe(to meta.NodeID) {
	g.deps.SendToMember(to, &protocol.MemberMessage{Kind: protocol.MessageProbe})
}

// requestReport needs a check. It takes a zero ID for a replica that is unknown or does not exist.
func (g *Guard) requestReport(to meta.NodeID, toID state.MemberID) {
	g.deps.SendToMember(to, &protocol.MemberMessage{
		Kind: protocol.MessageProbe, Raft: raftpb.Message{From: uint64(g.id), To: uint64(toID)}, Absences: g.exclusion.current,
		Report: protocol.MemberReport{Report: restartcheck.Report{Applied: g.replica.GetAppliedPosition()}, RequestedIndex: g.diskCheck.newest.Applied.Index},
	})
}

// commitReportedChange does for a probe or its reply what CommitLoggedChange does for a pre-vote, which a replica that is behind
// does not send. The replica with the longest log may not know yet that it votes.
func (g *Guard) commitReportedChange(message *protocol.MemberMessage) {
	if applied := message.Report.Applied; g.hasState() && !g.IsAwaitingVerifiers() && message.Raft.From != 0 {
		notice := raftpb.Message{From: message.Raft.From}
		raftutil.AttachApplied(&notice, uint64(applied.Index), uint64(applied.Term))
		g.replica.CommitLoggedChange(&notice)
	}
}

// answerProbe needs no check of its own, so members that restart together do not wait for each other.
func (g *Guard) answerProbe(from meta.NodeID, probe *protocol.MemberMessage) {
	reply := protocol.MemberMessage{Kind: protocol.MessageProbeReply, Nonce: uint64(probe.Incarnation)}
	if to := state.MemberID(probe.Raft.To); g.hasState() {
		g.endExclusionWithoutThirdVoter(from, probe)
		g.commitReportedChange(probe)
		g.replica.HandleReady()
		reply.Raft.From = uint64(g.id)
		reply.Report = *g.buildReport(state.MemberID(probe.Raft.From))
		reply.Report.Standings = g.evaluateExclusions(from, probe)
		if reply.Report.Leader = g.replica.FindResponsiveLeader(g.deps.Time.ReadMonotonic()); !g.replica.IsLeader() && probe.Raft.From != 0 {
			reply.Report.LoggedVersion = g.buildLoggedState().ViewVersion
		}
	} else if to != 0 && (to < g.id || to == g.id && g.replica == nil) {
		return // That replica's log is gone. The sender must learn which voters have succeeded it.
	}
	reply.Report.SetStatus(g.buildVerifierStatus())
	reply.Report.RequestedIndex = probe.Report.RequestedIndex
	reply.Absences, reply.Report.ViewVersion = probe.Absences, g.deps.GetView().Version
	g.deps.SendToMember(from, &reply)
}

func (g *Guard) handleProbeReply(from meta.NodeID, reply *protocol.MemberMessage) {
	if reply.Nonce != uint64(g.deps.Incarnation) || !slices.Equal(reply.Absences, g.exclusion.current) {
		return
	}
	if i := slices.Index(reply.Report.Standings, protocol.StandingEnded); i >= 0 && i < len(g.exclusion.current) {
		g.exclusion.current = slices.Delete(g.exclusion.current, i, i+1) // The next probe ends any other.
	}
	if g.replica != nil && g.diskCheck != nil {
		g.verifierViewVersion = max(g.verifierViewVersion, reply.Report.ViewVersion)
		g.diskCheck.addReport(from, reply)
		g.commitReportedChange(reply)
	}
}

func (g *Guard) buildReport(requester state.MemberID) *protocol.MemberReport {
	report := &protocol.MemberReport{
		Report:   g.group.BuildReport(meta.ReplicaID(requester)),
		Voters:   g.replica.GetVoters(),
		IsLeader: g.replica.IsLeader(), HasPassedCheck: !g.IsAwaitingVerifiers(),
	}
	for _, entry := range g.group.Log.GetEntriesAfter(g.replica.GetAppliedPosition().Index) {
		var change raftpb.ConfChangeV2
		if entry.Type != raftpb.EntryConfChangeV2 || change.Unmarshal(entry.Data) != nil {
			continue
		}
		for _, single := range change.Changes {
			if single.Type == raftpb.ConfChangeAddNode {
				report.Promotions = append(report.Promotions, protocol.Promotion{Index: meta.LogIndex(entry.Index), ID: state.MemberID(single.NodeID)})
			}
		}
	}
	return report
}
