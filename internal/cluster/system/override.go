package system

import (
	"maps"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
)

// requestTTL exceeds the time between two requests of a node that looks for the leader.
const requestTTL = 30 * time.Second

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
	viewVersion ViewVersion
	receivedAt  hlc.Instant
}

type pendingJoin struct {
	request    JoinRequest
	receivedAt hlc.Instant
}

func (o *overrides) recordJoin(request JoinRequest, now hlc.Instant) {
	o.joins = slices.DeleteFunc(o.joins, func(join pendingJoin) bool { return join.request.Address == request.Address })
	o.joins = append(o.joins[max(len(o.joins)+1-placement.VoterCount, 0):], pendingJoin{request, now})
}

func (o *overrides) hasRecentRequest(nodeID meta.NodeID, now hlc.Instant) bool {
	agent, isKnown := o.agents[nodeID]
	return isKnown && now.Sub(agent.receivedAt) <= requestTTL
}

// isLost reports whether the replica neither waits for the node nor accepts its messages.
func (r *replica) isLost(nodeID meta.NodeID) bool {
	if r.state != nil {
		if node := r.state.getNode(nodeID); node != nil && node.revocation == revocationLost {
			return true
		}
	}
	return slices.Contains(r.overrides.nodeIDs, nodeID)
}

func (m *Member) isLost(nodeID meta.NodeID) bool { return m.replica != nil && m.replica.isLost(nodeID) }

// hasAppliedRevocation consults the view only without a state, because the view is not durable.
func (m *Member) hasAppliedRevocation(nodeID meta.NodeID) bool {
	view := m.GetView()
	if m.hasState() {
		view = m.replica.state.getView()
	}
	record, _ := view.GetNode(nodeID)
	return record.IsRevoked
}

// overrideWait has a node written off if this member waits for it, unless the running members provably lack entries.
func (m *Member) overrideWait(nodeID meta.NodeID) {
	if slices.Contains(m.ListAwaitedNodes(), nodeID) && m.replica.isLeaderlessMajority(nodeID) && m.replica.checkLoggedRecords(nodeID) == nil {
		m.addOverride(nodeID)
	}
}

func (m *Member) addOverride(nodeID meta.NodeID) {
	if m.replica == nil || slices.Contains(m.overrides.nodeIDs, nodeID) || m.hasAppliedRevocation(nodeID) {
		return
	}
	m.Logger.Warn("no longer waiting for a node, because it is written off", "node", nodeID)
	m.overrides.nodeIDs, m.overrides.nextNotice, m.writer.isDirty = append(m.overrides.nodeIDs, nodeID), 0, true
}

// processOverrides returns its next deadline.
func (m *Member) processOverrides(now hlc.Instant) hlc.Instant {
	o := &m.overrides
	if o.nodeIDs = slices.DeleteFunc(o.nodeIDs, m.hasAppliedRevocation); len(o.nodeIDs) == 0 {
		return hlc.Never
	}
	if now >= o.nextNotice {
		o.nextNotice = now.Add(m.config.HeartbeatInterval)
		for _, nodeID := range m.GetView().ListMembers() {
			if nodeID != m.config.NodeID && !m.isLost(nodeID) {
				m.sendToMember(nodeID, &memberMessage{kind: messageOverride})
			}
		}
	}
	return o.nextNotice
}

func (l *leader) proposeOverrides() {
	for _, nodeID := range l.overrides.nodeIDs {
		if node := l.state.getNode(nodeID); node != nil && !node.isRevoked() {
			l.changeNode(node, lostNodeCommand{nodeID: nodeID, isOverride: true})
		}
	}
}

// setMembershipWithoutLeader accepts only the decommission of a node that the group waits for. An error means that nothing has changed.
func (m *Member) setMembershipWithoutLeader(nodeID meta.NodeID, membership meta.Membership, group []meta.NodeID) error {
	switch isOverridden := slices.Contains(m.overrides.nodeIDs, nodeID); {
	case isOverridden && membership == meta.MembershipActive:
		return newRevokedError(nodeID)
	case !m.hasState() || membership != meta.MembershipDecommissioning:
	case isOverridden:
		return nil
	case slices.Contains(m.ListAwaitedNodes(), nodeID) && m.replica.isLeaderlessMajority(nodeID):
		if err := m.replica.checkOverride(nodeID, group); err != nil {
			return err
		}
		m.addOverride(nodeID)
		return nil
	}
	return &NotLeaderError{Leader: m.GetLeader()}
}

// summarizeOverride describes an overridden node, whose join may be unapplied.
func (m *Member) summarizeOverride(nodeID meta.NodeID) NodeSummary {
	summary := NodeSummary{Record: meta.NodeRecord{ID: nodeID}}
	if node := m.replica.state.getNode(nodeID); node != nil {
		summary = m.replica.state.summarizeNode(node)
	}
	summary.AwaitedNodes = slices.DeleteFunc(slices.Clone(m.ListAwaitedNodes()), m.isLost)
	return m.summarizeMembership(summary)
}

// listCurrentReports returns the reports of the other nodes that still answer.
func (r *replica) listCurrentReports(now hlc.Instant) map[meta.NodeID]*memberReport {
	if r.diskCheck == nil {
		return nil
	}
	reports := maps.Clone(r.diskCheck.reports)
	maps.DeleteFunc(reports, func(nodeID meta.NodeID, _ *memberReport) bool {
		return nodeID == r.config.NodeID || r.isUnresponsive(nodeID, now)
	})
	return reports
}

// isLeaderlessMajority reports whether a majority runs without the lost node, and knows no leader.
// Otherwise this member may only be cut off, and an override would not help it.
func (r *replica) isLeaderlessMajority(lost meta.NodeID) bool {
	now, voters := r.Time.ReadMonotonic(), r.voters
	if r.diskCheck != nil {
		voters = r.diskCheck.newest.voters
	}
	reports := r.listCurrentReports(now)
	for nodeID, report := range reports {
		// A node that this member hears speaks for itself.
		if leader := report.leader; leader == nodeID || leader != 0 && leader != r.config.NodeID && r.isUnresponsive(leader, now) {
			return false
		}
	}
	return voters.hasQuorum(func(id memberID) bool {
		nodeID := id.getNodeID()
		if r.diskCheck != nil {
			return nodeID == r.config.NodeID || reports[nodeID] != nil
		}
		return nodeID == r.config.NodeID || nodeID != lost && now.Sub(r.getContact(nodeID).receivedAt) <= r.config.LivenessTTL
	})
}

func (r *replica) checkOverride(lost meta.NodeID, group []meta.NodeID) error {
	if err := r.checkLoggedRecords(lost); err != nil {
		return err
	}
	now := r.Time.ReadMonotonic()
	nodes := r.listNodesAfterJoins(r.buildLoggedState(), lost, now)
	for i := range nodes {
		if nodeID := nodes[i].Record.ID; slices.Contains(group, nodeID) && !r.overrides.hasRecentRequest(nodeID, now) {
			nodes[i].IsDead = true
		}
	}
	return checkRemainingNodes(nodes, group...)
}

// checkLoggedRecords refuses if the group would provably lose committed node records, and so assign a node ID or an epoch twice.
func (r *replica) checkLoggedRecords(lost meta.NodeID) error {
	now, loggedVersion := r.Time.ReadMonotonic(), r.buildLoggedState().viewVersion
	for _, report := range r.listCurrentReports(now) {
		loggedVersion = max(loggedVersion, report.loggedVersion)
	}
	r.overrides.agents[r.config.NodeID] = agentContact{r.GetView().Version, now}
	for _, nodeID := range slices.Sorted(maps.Keys(r.overrides.agents)) {
		switch {
		case nodeID == lost || r.overrides.agents[nodeID].viewVersion <= loggedVersion:
		case r.diskCheck == nil:
			return &NotLeaderError{} // It has no reports, so a member with a longer log must decide.
		default:
			return meta.NewError(meta.CodeConditionFailed, "node %d knows node records that no running member of the system group has logged, "+
				`so a member's data directory is an old copy; start node %d, or run "tidemark recover" if it is lost`, nodeID, lost)
		}
	}
	return nil
}

// buildLoggedState returns the node records as they would be if the whole log committed. Its viewVersion is an upper bound.
func (r *replica) buildLoggedState() *state {
	s := decodeCore(wire.NewDecoder(r.state.encodeCore()))
	commands, hasMemberChange := r.listUnappliedCommands()
	for _, c := range commands {
		switch c.(type) {
		case updateDirectoryCommand:
		case removeNodeCommand:
			s.viewVersion++ // Its effect depends on the directory, which s lacks.
		default:
			_ = c.applyTo(s) // A refused command has no effect.
		}
	}
	if hasMemberChange {
		s.viewVersion += ViewVersion(len(s.nodes) * len(r.listUnappliedEntries()))
	}
	return s
}

// listNodesAfterJoins includes the nodes that wait to join or to return, which takes a leader.
func (r *replica) listNodesAfterJoins(logged *state, lost meta.NodeID, now hlc.Instant) []placement.Node {
	nodes := logged.listPlacementNodes()
	if view := r.GetView(); view.Version > logged.viewVersion || len(view.Nodes) > len(nodes) {
		nodes = nodes[:0]
		for _, record := range view.Nodes {
			node := logged.getNode(record.ID)
			nodes = append(nodes, placement.Node{Record: record, IsDead: node != nil && node.isDead && !record.IsLive})
		}
	}
	admittedCount := len(nodes)
	for i := range nodes {
		if r.overrides.hasRecentRequest(nodes[i].Record.ID, now) {
			nodes[i].IsDead = false
		}
	}
	for _, join := range r.overrides.joins {
		if now.Sub(join.receivedAt) > requestTTL || logged.findStore(join.request.StoreID) != nil {
			continue
		}
		for i := range admittedCount {
			nodes[i].IsDead = nodes[i].IsDead || nodes[i].Record.Address == join.request.Address
		}
		nodes = append(nodes, placement.Node{Record: meta.NodeRecord{
			ID: meta.NodeID(len(nodes) + 1), Region: join.request.Region, IsReadOnly: slices.Contains(logged.readOnlyRegions, join.request.Region),
		}})
	}
	if int(lost) <= admittedCount {
		nodes[lost-1].IsDead = true
		if node := logged.getNode(lost); len(nodes) > admittedCount || node != nil && node.isReplaced() {
			nodes[lost-1].Record.Membership = meta.MembershipRemoved // A cluster of two needs only one replacement.
		}
	}
	return nodes
}
