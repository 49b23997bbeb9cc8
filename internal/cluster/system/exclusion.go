package system

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// exclusion lets a group of three voters survive a restart while one voter is down. A larger group
// goes on without the restarted voter, which then relies on that; see diskCheck.isBypassed.
//
// A member exchanges no Raft message with the excluded voter until a heartbeat of that node has committed, which needs
// the third voter. So if the disk records an exclusion, and the third voter's log has no such heartbeat, then
// the excluded voter has witnessed nothing that the disk lacks, however old the disk is.
//
// The price is that the excluded voter cannot return while the third is down. A restarted one could not anyway, because of
// its own disk check. So a voter is excluded once its process has ended, and one that may be only cut off once it is dead.
type exclusion struct {
	// current is in force, and recovered was in the log at the start.
	current, recovered absence
	// suspected is the absence that began at suspectedAt.
	suspected              absence
	suspectedAt, nextProbe hlc.Instant
}

// absence says that a node had not started epoch as of version. The zero value is none.
type absence struct {
	nodeID  meta.NodeID
	epoch   meta.Epoch
	version ViewVersion
}

// standing is what a member knows of another's exclusion.
type standing uint8

const (
	standingUnknown standing = iota
	standingConfirmed
	standingEnded
)

func (a absence) appendTo(buffer []byte) []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, a.nodeID), a.epoch), a.version)
}

func decodeAbsence(decoder *wire.Decoder) absence {
	return absence{nodeID: wire.ReadInt[meta.NodeID](decoder), epoch: wire.ReadInt[meta.Epoch](decoder), version: wire.ReadInt[ViewVersion](decoder)}
}

// isEndedBy takes the node's record as of version.
func (a absence) isEndedBy(record meta.NodeRecord, version ViewVersion) bool {
	return a.nodeID != 0 && version >= a.version && (record.IsLive || record.Epoch != a.epoch || !record.IsSystemMember)
}

func (a absence) isEndedIn(s *state) bool {
	node := s.getNode(a.nodeID)
	return node != nil && a.isEndedBy(node.getRecord(), s.viewVersion)
}

func (a absence) isSame(other absence) bool {
	return a.nodeID != 0 && a.nodeID == other.nodeID && a.epoch == other.epoch
}

func (e *exclusion) isExcluded(nodeID meta.NodeID) bool { return e.current.nodeID == nodeID }

// wasExcluded reports whether the node has been excluded since before the disk was last written.
func (e *exclusion) wasExcluded(nodeID meta.NodeID) bool {
	return e.isExcluded(nodeID) && e.current == e.recovered
}

// findAbsence returns the one of three voters whose epoch has ended. Requiring the others to be live keeps
// the members from excluding each other in a circle: the latest exclusion ends those of the other two voters.
func (r *replica) findAbsence() (found absence) {
	if len(r.voters.current) != minVoterCount || r.voters.isJoint() {
		return absence{}
	}
	for _, id := range r.voters.current {
		switch node := r.state.getNode(id.getNodeID()); {
		case node.liveness.IsLive:
		case found.nodeID != 0 || id == r.id:
			return absence{}
		default:
			found = absence{nodeID: node.id, epoch: node.liveness.Epoch, version: r.state.viewVersion}
		}
	}
	return found
}

// updateExclusion excludes an absent voter that does not answer probes either, and returns its next deadline. It waits for the
// end of the disk check, because the record claims that the log holds whatever that voter has witnessed.
func (r *replica) updateExclusion(now hlc.Instant) hlc.Instant {
	e, view := &r.exclusion, r.GetView()
	if record, _ := view.GetNode(e.current.nodeID); e.current.isEndedBy(record, view.Version) || r.state != nil && e.current.isEndedIn(r.state) {
		e.current = absence{}
	}
	found := r.findAbsence()
	if record, _ := view.GetNode(found.nodeID); found.nodeID == 0 || found.isEndedBy(record, view.Version) || e.current.nodeID != 0 || r.diskCheck != nil {
		e.suspected = absence{}
		return hlc.Never
	}
	if !found.isSame(e.suspected) {
		e.suspected, e.suspectedAt = found, now
	}
	isUnresponsive := now.Sub(e.suspectedAt) >= r.config.ElectionTimeout && r.isUnresponsive(found.nodeID, now)
	if isUnresponsive && (r.IsPortClosed(found.nodeID) || r.state.getNode(found.nodeID).isDead) {
		e.current, r.writer.isDirty = found, true
		return hlc.Never
	}
	if now >= e.nextProbe {
		e.nextProbe = now.Add(r.config.TickInterval)
		r.sendProbe(found.nodeID)
	}
	return e.nextProbe
}

// findReadmitter returns the third voter if it is unresponsive while the excluded one is back, or else zero.
// The group then has no quorum until that voter returns or is decommissioned.
func (r *replica) findReadmitter(now hlc.Instant) meta.NodeID {
	excluded := r.exclusion.current.nodeID
	if excluded == 0 || len(r.voters.current) != minVoterCount || now.Sub(r.getContact(excluded).receivedAt) > r.config.LivenessTTL {
		return 0
	}
	for _, id := range r.voters.current {
		if nodeID := id.getNodeID(); id != r.id && nodeID != excluded && r.isUnresponsive(nodeID, now) {
			return nodeID
		}
	}
	return 0
}

// endExclusionWithoutThirdVoter ends the exclusion if the probe is from a third voter that has lost its state.
// That one can neither confirm the exclusion, nor vote for the leader whose commit would end it.
func (r *replica) endExclusionWithoutThirdVoter(from meta.NodeID, probe *memberMessage) {
	if probe.report.Applied.Index == 0 && r.voters.getRole(memberID(probe.raft.From)) != roleNonVoter && !r.exclusion.isExcluded(from) {
		r.exclusion.current = absence{}
	}
}

// judgeExclusion says what this replica knows of the exclusion in a probe.
func (r *replica) judgeExclusion(from meta.NodeID, probe *memberMessage) standing {
	claimed, found, contact := probe.absence, r.findAbsence(), r.getContact(from)
	if probe.raft.From != 0 && found.nodeID != 0 && !found.isSame(claimed) {
		// That process may go on to commit with the absent voter, and then be replaced by a copy that has the record.
		contact.unrecorded = found
	}
	switch {
	case claimed.isEndedIn(r.state):
		return standingEnded
	case !found.isSame(claimed) || found.isSame(contact.unrecorded) || r.hasUnappliedReturn(claimed.nodeID):
		return standingUnknown
	default:
		return standingConfirmed
	}
}

// hasUnappliedReturn reports whether an unapplied entry, which may be committed, could end the node's absence.
func (r *replica) hasUnappliedReturn(nodeID meta.NodeID) bool {
	commands, hasMemberChange := r.listUnappliedCommands()
	return hasMemberChange || slices.ContainsFunc(commands, func(c command) bool {
		heartbeat, isHeartbeat := c.(heartbeatCommand)
		end, isEnd := c.(endEpochCommand)
		return isHeartbeat && heartbeat.nodeID == nodeID || isEnd && end.nodeID == nodeID
	})
}

func (r *replica) listUnappliedCommands() (commands []command, hasMemberChange bool) {
	for _, entry := range r.listUnappliedEntries() {
		if entry.Type != raftpb.EntryNormal {
			hasMemberChange = true
			continue
		}
		for decoder := wire.NewDecoder(entry.Data); decoder.HasMore(); {
			commands = append(commands, decodeCommand(decoder))
		}
	}
	return commands, hasMemberChange
}
