package olddisk

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// exclusion lets a group survive a restart while a minority of its voters is down. Where the others
// can go on without the restarted voter, it also relies on that; see diskCheck.isBypassed.
//
// A member exchanges no Raft message with an excluded voter until a heartbeat of that node has committed, which needs
// a further voter. So if the disk records an exclusion, and no further voter's log has such a heartbeat, then
// the excluded voter has verified nothing that the disk lacks, however old the disk is.
//
// The price is that an excluded voter cannot return while the others lack a quorum. So a voter is excluded once it is dead,
// or when this member is about to restart. Without boot markers, a restarted voter could not return anyway, so one is also
// excluded once its process has ended.
type exclusion struct {
	// current is in force. During a disk check it holds only what was in the log at the start.
	current protocol.Absences
	// suspectedAt has the start of each absence, without its version, that is not in current.
	suspectedAt map[protocol.Absence]hlc.Instant
	nextProbe   hlc.Instant
}

// isAbsenceEndedBy takes the node's record as of version.
func isAbsenceEndedBy(a protocol.Absence, record meta.NodeRecord, version system.ViewVersion) bool {
	return a.NodeID != 0 && version >= a.Version && (record.IsLive || record.Epoch != a.Epoch || !record.IsSystemMember)
}

func isAbsenceEndedIn(a protocol.Absence, s *state.State) bool {
	node := s.GetNode(a.NodeID)
	return node != nil && isAbsenceEndedBy(a, node.GetRecord(), s.ViewVersion)
}

func (e *exclusion) isExcluded(nodeID meta.NodeID) bool { return e.current.ContainsNode(nodeID) }

// listAbsences returns the voters whose epoch has ended, if they are a minority. Requiring the others to be live keeps
// the members from excluding each other in a circle: the latest exclusion ends those of a majority.
func (g *Guard) listAbsences() (found protocol.Absences) {
	for _, id := range g.replica.GetVoters().Current {
		if node := g.replica.GetState().GetNode(id.GetNodeID()); !node.Liveness.IsLive {
			found = append(found, protocol.Absence{NodeID: node.ID, Epoch: node.Liveness.Epoch, Version: g.replica.GetState().ViewVersion})
		}
	}
	if g.replica.GetVoters().IsJoint() || 2*len(found) >= len(g.replica.GetVoters().Current) || found.ContainsNode(g.config.NodeID) {
		return nil
	}
	return found
}

// updateExclusion excludes the absent voters that do not answer probes either, and returns its next deadline. It waits for the
// end of the disk check, because the record claims that the log holds whatever those voters have verified.
func (g *Guard) updateExclusion(now hlc.Instant) hlc.Instant {
	e, view := &g.exclusion, g.deps.GetView()
	isEnded := func(a protocol.Absence) bool {
		record, _ := view.GetNode(a.NodeID)
		return isAbsenceEndedBy(a, record, view.Version) || g.hasState() && isAbsenceEndedIn(a, g.replica.GetState())
	}
	if e.current = slices.DeleteFunc(e.current, isEnded); slices.ContainsFunc(g.listReadmitters(now), g.isLost) {
		e.current = nil
	}
	probed, suspectedAt := g.listReadmitters(now), map[protocol.Absence]hlc.Instant{}
	for _, found := range g.listAbsences() {
		if isEnded(found) || e.isExcluded(found.NodeID) || g.diskCheck != nil {
			continue
		}
		key := protocol.Absence{NodeID: found.NodeID, Epoch: found.Epoch}
		since := cmp.Or(e.suspectedAt[key], now)
		isUnresponsive := now.Sub(since) >= g.config.ElectionTimeout && g.isUnresponsive(found.NodeID, now)
		if isUnresponsive && (!g.deps.HasBootMarker && g.deps.IsPortClosed(found.NodeID) || g.replica.IsDraining() || g.replica.GetState().GetNode(found.NodeID).IsDead) {
			e.current = append(e.current, found)
			g.deps.RequestSync()
		} else {
			probed, suspectedAt[key] = append(probed, found.NodeID), since
		}
	}
	if e.suspectedAt = suspectedAt; len(probed) == 0 {
		return hlc.Never
	}
	if now >= e.nextProbe {
		e.nextProbe = now.Add(g.config.TickInterval)
		for _, nodeID := range probed {
			g.sendProbe(nodeID)
		}
	}
	return e.nextProbe
}

// listReadmitters returns the other voters if an excluded one is back and the group has no leader.
// While those that answer are no quorum, the group waits until the rest return or are decommissioned.
func (g *Guard) listReadmitters(now hlc.Instant) (nodeIDs []meta.NodeID) {
	isBack := func(a protocol.Absence) bool {
		return now.Sub(g.getContact(a.NodeID).receivedAt) <= g.config.LivenessTTL
	}
	if !slices.ContainsFunc(g.exclusion.current, isBack) || g.replica.FindResponsiveLeader(now) != 0 {
		return nil
	}
	for _, id := range g.replica.GetVoters().Current {
		if id != g.id && !g.exclusion.isExcluded(id.GetNodeID()) {
			nodeIDs = append(nodeIDs, id.GetNodeID())
		}
	}
	return nodeIDs
}

// endExclusionWithoutThirdVoter ends the exclusion if the probe is from a third voter that has lost its state.
// That one can neither confirm the exclusion, nor vote for the leader whose commit would end it.
func (g *Guard) endExclusionWithoutThirdVoter(from meta.NodeID, probe *protocol.MemberMessage) {
	if probe.Report.Applied.Index == 0 && g.replica.GetVoters().GetRole(state.MemberID(probe.Raft.From)) != state.RoleNonVoter && !g.exclusion.isExcluded(from) {
		g.exclusion.current = nil
	}
}

// evaluateExclusions says what this replica knows of each exclusion in a probe.
func (g *Guard) evaluateExclusions(from meta.NodeID, probe *protocol.MemberMessage) (standings []protocol.Standing) {
	found, contact := g.listAbsences(), g.getContact(from)
	for _, a := range found {
		if probe.Raft.From != 0 && !probe.Absences.ContainsAbsence(a) {
			// That process may go on to commit with the absent voter, and then be replaced by a copy that has the record.
			contact.unrecorded = append(slices.DeleteFunc(contact.unrecorded, func(other protocol.Absence) bool { return other.NodeID == a.NodeID }), a)
		}
	}
	found = slices.DeleteFunc(found, contact.unrecorded.ContainsAbsence)
	for _, claimed := range probe.Absences {
		standings = append(standings, g.evaluateExclusion(claimed, found))
	}
	return standings
}

func (g *Guard) evaluateExclusion(claimed protocol.Absence, found protocol.Absences) protocol.Standing {
	switch {
	case isAbsenceEndedIn(claimed, g.replica.GetState()):
		return protocol.StandingEnded
	case !found.ContainsAbsence(claimed) || g.replica.DecodeUnapplied().MayEndAbsence(claimed.NodeID):
		return protocol.StandingUnknown
	case g.IsAwaitingVerifiers() && !g.exclusion.current.ContainsAbsence(claimed):
		return protocol.StandingUnknown // This replica may have forgotten that it led both nodes.
	case g.diskCheck != nil && slices.Contains(g.diskCheck.bounds.ListAhead(g.group.GetLastPosition()), claimed.NodeID):
		return protocol.StandingUnknown
	default:
		return protocol.StandingConfirmed
	}
}
