package olddisk

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// overrides lets a group whose wait for a lost node prevents a leader accept the decommission of that node.
//
// One waiting member makes the checks that the leader would. From then on the decommission cannot fail: the override is in the
// member's log and in each of its messages, so whoever it elects proposes the write-off before any other command.
type overrides struct {
	// nodeIDs are the overridden nodes whose write-off this member has not applied.
	nodeIDs    []meta.NodeID
	nextNotice hlc.Instant
	// joins are the latest requests that this member has seen, oldest first.
	joins []pendingJoin
	// agents describes each node's last request to this member, unless it was the leader.
	agents map[meta.NodeID]agentContact
}

type agentContact struct {
	viewVersion system.ViewVersion
	receivedAt  hlc.Instant
}

type pendingJoin struct {
	request    system.JoinRequest
	receivedAt hlc.Instant
}

func (o *overrides) recordJoin(request system.JoinRequest, now hlc.Instant) {
	o.joins = slices.DeleteFunc(o.joins, func(join pendingJoin) bool { return join.request.Address == request.Address })
	o.joins = append(o.joins[max(len(o.joins)+1-placement.VoterCount, 0):], pendingJoin{request, now})
}

func (o *overrides) hasRecentRequest(nodeID meta.NodeID, now hlc.Instant) bool {
	agent, isKnown := o.agents[nodeID]
	return isKnown && now.Sub(agent.receivedAt) <= system.RequestTTL
}

// isLost reports whether the replica neither waits for the node nor accepts its messages.
func (g *Guard) isLost(nodeID meta.NodeID) bool {
	if g.hasState() {
		if node := g.replica.GetState().GetNode(nodeID); node != nil && node.Revocation == state.RevocationLost {
			return true
		}
	}
	return g.replica != nil && slices.Contains(g.overrides.nodeIDs, nodeID)
}

// hasAppliedRevocation consults the view only without a state, because the view is not durable.
func (g *Guard) hasAppliedRevocation(nodeID meta.NodeID) bool {
	view := g.deps.GetView()
	if g.hasState() {
		view = g.replica.GetState().GetView()
	}
	record, _ := view.GetNode(nodeID)
	return record.IsRevoked
}

// OverrideWait has a node written off if this member waits for it, unless the running members provably lack entries.
func (g *Guard) OverrideWait(nodeID meta.NodeID) {
	if slices.Contains(g.ListAwaitedNodes(), nodeID) && g.isLeaderlessMajority(nodeID) && g.checkLoggedRecords(nodeID) == nil {
		g.addOverride(nodeID)
	}
}

func (g *Guard) addOverride(nodeID meta.NodeID) {
	if g.replica == nil || slices.Contains(g.overrides.nodeIDs, nodeID) || g.hasAppliedRevocation(nodeID) {
		return
	}
	g.deps.Logger.Warn("no longer waiting for a node, because it is written off", "node", nodeID)
	g.overrides.nodeIDs, g.overrides.nextNotice = append(g.overrides.nodeIDs, nodeID), 0
	g.deps.RequestSync()
}

// processOverrides returns its next deadline.
func (g *Guard) processOverrides(now hlc.Instant) hlc.Instant {
	o := &g.overrides
	if o.nodeIDs = slices.DeleteFunc(o.nodeIDs, g.hasAppliedRevocation); len(o.nodeIDs) == 0 {
		return hlc.Never
	}
	if now >= o.nextNotice {
		o.nextNotice = now.Add(g.config.HeartbeatInterval)
		for _, nodeID := range g.deps.GetView().ListMembers() {
			if nodeID != g.config.NodeID && !g.isLost(nodeID) {
				g.deps.SendToMember(nodeID, &protocol.MemberMessage{Kind: protocol.MessageOverride})
			}
		}
	}
	return o.nextNotice
}

// SetMembershipWithoutLeader accepts only the decommission of a node that the group waits for. An error means that nothing has changed.
// leaderID is the leader that the member knows, or zero.
func (g *Guard) SetMembershipWithoutLeader(nodeID meta.NodeID, membership meta.Membership, group []meta.NodeID, leaderID meta.NodeID) error {
	switch isOverridden := slices.Contains(g.overrides.nodeIDs, nodeID); {
	case isOverridden && membership == meta.MembershipActive:
		return state.NewRevokedError(nodeID)
	case !g.hasState() || membership != meta.MembershipDecommissioning:
	case isOverridden:
		return nil
	case slices.Contains(g.ListAwaitedNodes(), nodeID) && g.isLeaderlessMajority(nodeID):
		if err := g.checkOverride(nodeID, group); err != nil {
			return err
		}
		g.addOverride(nodeID)
		return nil
	}
	return &system.NotLeaderError{Leader: leaderID}
}

// SummarizeOverride describes an overridden node, whose join may be unapplied.
func (g *Guard) SummarizeOverride(nodeID meta.NodeID) system.NodeSummary {
	summary := system.NodeSummary{Record: meta.NodeRecord{ID: nodeID}}
	if node := g.replica.GetState().GetNode(nodeID); node != nil {
		summary = g.replica.GetState().SummarizeNode(node)
	}
	summary.AwaitedNodes = slices.DeleteFunc(slices.Clone(g.ListAwaitedNodes()), g.isLost)
	return g.SummarizeMembership(summary)
}

// listCurrentReports returns the reports of the other nodes that still answer.
func (g *Guard) listCurrentReports(now hlc.Instant) map[meta.NodeID]*protocol.MemberReport {
	if !g.isRequestingReports() {
		return nil
	}
	reports := maps.Clone(g.diskCheck.reports)
	maps.DeleteFunc(reports, func(nodeID meta.NodeID, _ *protocol.MemberReport) bool {
		return nodeID == g.config.NodeID || g.isUnresponsive(nodeID, now)
	})
	return reports
}

// isLeaderlessMajority reports whether a majority runs without the lost node, and knows no leader.
// Otherwise this member may only be cut off, and an override would not help it.
func (g *Guard) isLeaderlessMajority(lost meta.NodeID) bool {
	now, voters := g.deps.Time.ReadMonotonic(), g.replica.GetVoters()
	if g.diskCheck != nil {
		voters = g.diskCheck.newest.Voters
	}
	reports := g.listCurrentReports(now)
	for nodeID, report := range reports {
		// A node that this member hears speaks for itself.
		if leader := report.Leader; leader == nodeID || leader != 0 && leader != g.config.NodeID && g.isUnresponsive(leader, now) {
			return false
		}
	}
	return voters.HasQuorum(func(id state.MemberID) bool {
		nodeID := id.GetNodeID()
		if g.isRequestingReports() {
			return nodeID == g.config.NodeID || reports[nodeID] != nil
		}
		return nodeID == g.config.NodeID || nodeID != lost && now.Sub(g.getContact(nodeID).receivedAt) <= g.config.LivenessTTL
	})
}

func (g *Guard) checkOverride(lost meta.NodeID, group []meta.NodeID) error {
	if err := g.checkLoggedRecords(lost); err != nil {
		return err
	}
	now := g.deps.Time.ReadMonotonic()
	nodes := g.listNodesAfterJoins(g.buildLoggedState(), lost, now)
	for i := range nodes {
		if nodeID := nodes[i].Record.ID; slices.Contains(group, nodeID) && !g.overrides.hasRecentRequest(nodeID, now) {
			nodes[i].IsDead = true
		}
	}
	return state.CheckRemainingNodes(nodes, group...)
}

// checkLoggedRecords refuses if the group would provably lose committed node records, and so assign a node ID or an epoch twice.
func (g *Guard) checkLoggedRecords(lost meta.NodeID) error {
	now, loggedVersion := g.deps.Time.ReadMonotonic(), g.buildLoggedState().ViewVersion
	for _, report := range g.listCurrentReports(now) {
		loggedVersion = max(loggedVersion, report.LoggedVersion)
	}
	g.overrides.agents[g.config.NodeID] = agentContact{g.deps.GetView().Version, now}
	for _, nodeID := range slices.Sorted(maps.Keys(g.overrides.agents)) {
		switch {
		case nodeID == lost || g.overrides.agents[nodeID].viewVersion <= loggedVersion:
		case !g.isRequestingReports():
			return &system.NotLeaderError{} // It has no reports, so a member with a longer log must decide.
		default:
			return meta.NewError(meta.CodeConditionFailed, "node %d knows node records that no running member of the system group has logged, "+
				`so a member's data directory is an old copy; start node %d, or run "tidemark recover" if it is lost`, nodeID, lost)
		}
	}
	return nil
}

// listNodesAfterJoins includes the nodes that wait to join or to return, which takes a leader.
func (g *Guard) listNodesAfterJoins(logged *state.State, lost meta.NodeID, now hlc.Instant) []placement.Node {
	nodes := logged.ListPlacementNodes()
	if view := g.deps.GetView(); view.Version > logged.ViewVersion || len(view.Nodes) > len(nodes) {
		nodes = nodes[:0]
		for _, record := range view.Nodes {
			node := logged.GetNode(record.ID)
			nodes = append(nodes, placement.Node{Record: record, IsDead: node != nil && node.IsDead && !record.IsLive})
		}
	}
	admittedCount := len(nodes)
	for i := range nodes {
		if g.overrides.hasRecentRequest(nodes[i].Record.ID, now) {
			nodes[i].IsDead = false
		}
	}
	for _, join := range g.overrides.joins {
		if now.Sub(join.receivedAt) > system.RequestTTL || logged.FindStore(join.request.StoreID) != nil {
			continue
		}
		for i := range admittedCount {
			nodes[i].IsDead = nodes[i].IsDead || nodes[i].Record.Address == join.request.Address
		}
		nodes = append(nodes, placement.Node{Record: meta.NodeRecord{
			ID: meta.NodeID(len(nodes) + 1), Region: join.request.Region, IsReadOnly: slices.Contains(logged.ReadOnlyRegions, join.request.Region),
		}})
	}
	if int(lost) <= admittedCount {
		nodes[lost-1].IsDead = true
		if node := logged.GetNode(lost); len(nodes) > admittedCount || node != nil && node.IsReplaced() {
			nodes[lost-1].Record.Membership = meta.MembershipRemoved // A cluster of two needs only one replacement.
		}
	}
	return nodes
}

// SummarizeMembership shows a decommission that this member has accepted and not yet applied.
func (g *Guard) SummarizeMembership(summary system.NodeSummary) system.NodeSummary {
	if slices.Contains(g.overrides.nodeIDs, summary.Record.ID) {
		summary.Record.Membership, summary.IsWrittenOff = max(summary.Record.Membership, meta.MembershipDecommissioning), true
	}
	return summary
}
