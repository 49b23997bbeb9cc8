package olddisk

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

// diskCheck keeps a replica that may have forgotten a vote or an acknowledgement to what its verifiers report; see
// package restartcheck. That is every restarted replica, and every new one, which an old disk may have held before.
// The check lasts until the replica has applied what the verifiers have reported.
type diskCheck struct {
	guard  *Guard
	bounds restartcheck.Bounds
	// reports has the latest report of each node.
	reports map[meta.NodeID]*protocol.MemberReport
	// newest is the report with the highest applied index, this replica's own included.
	// The voters in its log may have left the group, and would never answer.
	newest *protocol.MemberReport
	// newestReply carried newest, or is nil if that is this replica's own report.
	newestReply *protocol.MemberMessage
	// leaderLast is where a leader's log ended after this process had started, or zero. isBypassed is true once a later
	// entry has applied. The quorum of that entry lacks this replica, so it outvotes whatever this replica has forgotten.
	leaderLast restartcheck.Position
	isBypassed bool
	// awaited are the verifiers that have not answered, or once the check has passed those whose log is ahead.
	awaited []meta.NodeID
	// joiningNodes have been admitted, and still ask for their IDs.
	joiningNodes []meta.NodeID
	// isCollected is true while no verifier is awaited for its first answer.
	isCollected bool
	// hasPassed is true once no verifier is awaited. Until then the replica takes no part in Raft.
	hasPassed            bool
	startedAt, nextProbe hlc.Instant
}

func newDiskCheck(g *Guard) *diskCheck {
	own := g.buildReport(g.id)
	c := &diskCheck{
		guard: g, bounds: restartcheck.NewBounds(own.Term), startedAt: g.deps.Time.ReadMonotonic(),
		reports: map[meta.NodeID]*protocol.MemberReport{g.config.NodeID: own}, newest: own,
	}
	c.bounds.SetVoters(state.ListMemberNodes(c.listVoters()))
	return c
}

// IsAwaitingVerifiers reports whether the replica must take no part in Raft yet.
func (g *Guard) IsAwaitingVerifiers() bool { return g.diskCheck != nil && !g.diskCheck.hasPassed }

// IsBehindVerifier reports whether the replica must not campaign.
func (g *Guard) IsBehindVerifier() bool {
	return g.diskCheck != nil && len(g.diskCheck.bounds.ListAhead(g.group.GetLastPosition())) > 0
}

// isRequestingReports reports whether the replica has a check whose reports are current.
func (g *Guard) isRequestingReports() bool {
	return g.diskCheck != nil && (!g.diskCheck.hasPassed || len(g.diskCheck.awaited) > 0)
}

func (c *diskCheck) addReport(from meta.NodeID, reply *protocol.MemberMessage) {
	report := &reply.Report
	c.reports[from] = report
	if report.Applied.Index > c.newest.Applied.Index {
		c.newest, c.newestReply = report, reply
	}
	switch {
	case !report.IsLeader:
	case report.Last.Term > c.leaderLast.Term:
		c.leaderLast = report.Last
	case report.Last.Term == c.leaderLast.Term && report.Applied.Index > c.leaderLast.Index:
		c.isBypassed = true
	}
}

// listVoters returns the voters in the newest report, and those that a later entry of any log promotes.
func (c *diskCheck) listVoters() []state.MemberID {
	ids := c.newest.Voters.ListAll()
	for _, report := range c.reports {
		for _, promotion := range report.Promotions {
			if promotion.Index > c.newest.Applied.Index && !slices.Contains(ids, promotion.ID) {
				ids = append(ids, promotion.ID)
			}
		}
	}
	return ids
}

// listVerifiers returns the other nodes that may be voters, apart from those that an operator has ruled out.
// The value is the member ID, or zero if it is unknown.
func (c *diskCheck) listVerifiers() map[meta.NodeID]state.MemberID {
	g, view := c.guard, c.guard.deps.GetView()
	verifiers := map[meta.NodeID]state.MemberID{}
	if ids := c.newest.Voters.ListAll(); len(ids) < placement.MinSystemVoterCount && slices.Contains(ids, g.id) && g.hasState() {
		// One or two voters add others without a third disk, so any node may have become one, even if it had not started yet.
		// A new cluster need not wait for those: none has its ID before the first election.
		hasLed := g.group.Log.GetLastIndex() > 1
		for _, record := range slices.Concat(view.Nodes, g.replica.GetState().GetView().Nodes) {
			if record.CanBeVerifier() || hasLed && !record.IsRevocationEffective() {
				verifiers[record.ID] = 0
			}
		}
	}
	ids := c.listVoters()
	for _, id := range ids {
		verifiers[id.GetNodeID()] = max(verifiers[id.GetNodeID()], id)
	}
	// The remaining voters may all be on copies from before the other's successor was added.
	if g.hasState() && view.Version > g.replica.GetState().ViewVersion && slices.ContainsFunc(state.ListMemberNodes(ids), c.isRuledOut) {
		for _, nodeID := range view.ListMembers() {
			if _, isListed := verifiers[nodeID]; !isListed && c.reports[nodeID] == nil {
				verifiers[nodeID] = 0
			}
		}
	}
	maps.DeleteFunc(verifiers, func(nodeID meta.NodeID, _ state.MemberID) bool {
		return nodeID == g.config.NodeID || c.isRuledOut(nodeID)
	})
	return verifiers
}

func (c *diskCheck) isRuledOut(nodeID meta.NodeID) bool {
	record, _ := c.guard.deps.GetView().GetNode(nodeID)
	return record.IsRevocationEffective() || record.IsRevoked || c.guard.isLost(nodeID) || slices.Contains(c.joiningNodes, nodeID)
}

// listAwaited returns the verifiers that have not answered, or none if the others suffice.
func (c *diskCheck) listAwaited(verifiers []meta.NodeID) []meta.NodeID {
	awaited := slices.DeleteFunc(slices.Clone(verifiers), func(nodeID meta.NodeID) bool {
		return c.bounds.HasReport(nodeID) && !c.needsViewOf(c.reports[nodeID])
	})
	if c.isBypassed || !c.bounds.HasUnconfirmedRemoval() && c.areExclusionsConfirmed(verifiers) {
		return nil
	}
	return awaited
}

// listProvisional returns the voters whose answer is not final, or none if the group has gone on without this replica.
func (c *diskCheck) listProvisional(verifiers []meta.NodeID, ids map[meta.NodeID]state.MemberID) []meta.NodeID {
	return slices.DeleteFunc(slices.Clone(verifiers), func(nodeID meta.NodeID) bool {
		return c.isBypassed || ids[nodeID] == 0 || c.reports[nodeID] == nil || c.bounds.HasFinalAnswer(nodeID)
	})
}

// buildVerifierStatus takes a member without a replica for one that has yet to ask for reports, since an old disk may have lost it.
func (g *Guard) buildVerifierStatus() restartcheck.VerifierStatus {
	switch c := g.diskCheck; {
	case c != nil:
		return c.bounds.BuildStatus(c.hasPassed || c.isCollected)
	case g.replica == nil:
		return restartcheck.VerifierStatus{Phase: restartcheck.PhaseCollecting}
	default:
		return restartcheck.VerifierStatus{Phase: restartcheck.PhaseEnded}
	}
}

// needsViewOf reports whether this replica is a sole voter whose log and view both lack node records that the sender of report has.
// Those may name more verifiers. The agent gets them in the reply to a heartbeat.
func (c *diskCheck) needsViewOf(report *protocol.MemberReport) bool {
	g := c.guard
	return g.hasState() && slices.Equal(c.newest.Voters.ListAll(), []state.MemberID{g.id}) &&
		report.ViewVersion > g.deps.GetView().Version && report.ViewVersion > g.buildLoggedState().ViewVersion
}

// areExclusionsConfirmed reports whether all other voters know that the excluded ones have been so since before the disk was
// last written. Those that have not passed their own check must be no quorum, because old disks would confirm each other.
func (c *diskCheck) areExclusionsConfirmed(verifiers []meta.NodeID) bool {
	g, others := c.guard, slices.Clone(verifiers)
	for _, id := range c.newest.Voters.ListAll() {
		others = append(others, id.GetNodeID())
	}
	for _, nodeID := range others {
		report := c.reports[nodeID]
		if nodeID != g.config.NodeID && !g.exclusion.isExcluded(nodeID) && (report == nil || !report.ConfirmsExclusions()) {
			return false
		}
	}
	return !c.newest.Voters.HasQuorum(func(id state.MemberID) bool {
		nodeID := id.GetNodeID()
		return nodeID == g.config.NodeID || !g.exclusion.isExcluded(nodeID) && !c.reports[nodeID].HasPassedCheck
	})
}

// updateBounds omits the logs of the nodes that this replica could not vote for. Had an excluded node committed
// anything since, its report would have ended the exclusion. A learner matters only if it has applied what a sole voter has lost.
func (c *diskCheck) updateBounds(verifiers map[meta.NodeID]state.MemberID) {
	g := c.guard
	if c.bounds.SetVoters(state.ListMemberNodes(c.listVoters())) && !c.hasPassed && c.newestReply != nil {
		c.bounds.RecordRemoval(restartcheck.ConfigVersion(c.newest.Applied.Index))
	}
	for nodeID, id := range verifiers {
		if report := c.reports[nodeID]; report != nil && c.newest.Voters.GetRole(id) != state.RoleNonVoter && !g.exclusion.isExcluded(nodeID) {
			c.bounds.ConfirmRemoval(report.GetStatus())
		}
	}
	for _, nodeID := range slices.Sorted(maps.Keys(verifiers)) {
		if report := c.reports[nodeID]; report != nil {
			if c.bounds.AddAnswer(nodeID, report.Report, report.GetStatus(), g.group); !c.hasPassed {
				c.bounds.RaiseTerm(report.Term) // The term of the leader that bypasses the replica must count.
			}
		}
	}
	c.bounds.IgnoreLogs(func(nodeID meta.NodeID) bool {
		id, isVerifier := verifiers[nodeID]
		hasLostApplied := len(c.newest.Voters.ListAll()) == 1 && c.reports[nodeID].Applied.Index > g.group.GetLastPosition().Index
		return !isVerifier || c.newest.Voters.GetRole(id) == state.RoleNonVoter && !hasLostApplied || g.exclusion.isExcluded(nodeID)
	})
}

// advanceCheck returns its next deadline.
func (g *Guard) advanceCheck(now hlc.Instant) hlc.Instant {
	c := g.diskCheck
	if c == nil {
		return hlc.Never
	}
	ids := c.listVerifiers()
	verifiers := slices.Sorted(maps.Keys(ids))
	c.updateBounds(ids)
	awaited := c.listAwaited(verifiers)
	c.isCollected = len(awaited) == 0 && c.newest.Applied.Index > 0
	awaited = append(awaited, c.listProvisional(verifiers, ids)...)
	if !c.hasPassed && c.isCollected && len(awaited) == 0 && !g.IsMoveUncommitted() {
		c.hasPassed = true
		c.commitNewestReport()
		g.replica.PermitCampaign(now)
	}
	if c.hasPassed {
		g.group.EnterTerm(c.bounds.GetTerm())
		awaited = c.bounds.ListAhead(g.group.GetLastPosition())
	}
	c.awaited = awaited
	if c.hasPassed && c.bounds.IsReached(g.group) {
		g.diskCheck = nil
		return hlc.Never
	}
	// The reports that are in hand are repeated too: a verifier that restarts may lose the unsynced end of its log.
	if now >= c.nextProbe {
		c.nextProbe = now.Add(g.config.TickInterval)
		if g.isRequestingReports() {
			c.probeNodes(verifiers, ids)
		}
	}
	return c.nextProbe
}

// commitNewestReport commits a membership change that was reported before the check passed. The bounds already count its voters,
// and the sender may have lost its commit index in a crash since. The log of a node that is ruled out may have diverged.
func (c *diskCheck) commitNewestReport() {
	if reply := c.newestReply; reply != nil && !c.isRuledOut(state.MemberID(reply.Raft.From).GetNodeID()) {
		c.guard.group.EnterTerm(c.bounds.GetTerm()) // Raft acknowledges the entry, which it must not do in an earlier term.
		c.guard.commitReportedChange(reply)
	}
}

// probeNodes also asks the members in the view, which may have succeeded all the voters that the replica knows.
func (c *diskCheck) probeNodes(verifiers []meta.NodeID, ids map[meta.NodeID]state.MemberID) {
	g := c.guard
	for _, nodeID := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(verifiers, g.deps.GetView().ListMembers())))) {
		if nodeID != g.config.NodeID {
			g.requestReport(nodeID, ids[nodeID])
		}
	}
}

// AdmitMessage reports whether the replica may handle a message that is addressed to it.
func (g *Guard) AdmitMessage(from meta.NodeID, message *protocol.MemberMessage) bool {
	switch c := g.diskCheck; {
	case g.exclusion.isExcluded(from):
		return false
	case c == nil:
		return true
	case c.hasPassed:
		return !c.bounds.IsForbiddenVote(&message.Raft, g.group)
	case c.reports[from] == nil:
		g.requestReport(from, state.MemberID(message.Raft.From))
	}
	return false
}

// publishAwaited omits a check that ends within a round trip, and a replica that is only catching up.
func (g *Guard) publishAwaited(now hlc.Instant) {
	var awaited []meta.NodeID
	if c := g.diskCheck; c != nil && now.Sub(c.startedAt) >= g.config.ElectionTimeout {
		awaited = c.awaited
	}
	awaited = slices.Compact(slices.Sorted(slices.Values(slices.Concat(awaited, g.listReadmitters(now)))))
	awaited = slices.DeleteFunc(awaited, func(nodeID meta.NodeID) bool { return !g.isUnresponsive(nodeID, now) })
	if !slices.Equal(awaited, g.ListAwaitedNodes()) {
		published := slices.Clone(awaited)
		g.publishedAwaited.Store(&published)
	}
}

func (g *Guard) isUnresponsive(nodeID meta.NodeID, now hlc.Instant) bool {
	return now.Sub(g.getContact(nodeID).receivedAt) >= g.config.ElectionTimeout
}

// ListAwaitedNodes returns the nodes without which this member cannot vote or campaign. It is safe for concurrent use.
func (g *Guard) ListAwaitedNodes() []meta.NodeID {
	if awaited := g.publishedAwaited.Load(); awaited != nil {
		return *awaited
	}
	return nil
}
