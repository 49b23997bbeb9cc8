package protocol

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

// Absences has at most one element per node.
type Absences []Absence

// ContainsNode reports whether a has an absence of the node, in any epoch.
func (a Absences) ContainsNode(nodeID meta.NodeID) bool {
	return slices.ContainsFunc(a, func(element Absence) bool { return element.NodeID == nodeID })
}

// ContainsAbsence reports whether a has the node and the epoch of other, at any version.
func (a Absences) ContainsAbsence(other Absence) bool { return slices.ContainsFunc(a, other.isSame) }

// Absence says that a node had not started epoch as of version.
type Absence struct {
	NodeID  meta.NodeID
	Epoch   meta.Epoch
	Version system.ViewVersion
}

// Standing is what a member knows of another's exclusion.
type Standing uint8

// StandingConfirmed means that the excluded voter is still absent, and StandingEnded that it has returned.
const (
	StandingUnknown Standing = iota
	StandingConfirmed
	StandingEnded
)

func (a Absence) isSame(other Absence) bool {
	return a.NodeID != 0 && a.NodeID == other.NodeID && a.Epoch == other.Epoch
}

// MemberReport answers a probe. It has only ViewVersion and the fields of the check if the node has no state of the group.
type MemberReport struct {
	restartcheck.Report
	// Voters is as of Applied, and promotions are in the entries after it.
	Voters     state.VoterConfig
	Promotions []Promotion

	// Leader is the result of FindResponsiveLeader. Unless IsLeader, LoggedVersion is the view version of buildLoggedState.
	Leader        meta.NodeID
	LoggedVersion system.ViewVersion
	// ViewVersion is that of the node's agent.
	ViewVersion system.ViewVersion

	IsLeader, HasPassedCheck bool
	// Standings are those of the exclusions in the probe.
	Standings []Standing

	// CheckPhase, RelayedTerm and RelayedLast are the sender's restartcheck.VerifierStatus.
	// They need no cluster version, because the previous release ignores them.
	CheckPhase  restartcheck.Phase
	RelayedTerm meta.Term
	RelayedLast restartcheck.Position
	// RequestedIndex is the highest applied index that the prober knew of. The reply repeats it.
	RequestedIndex meta.LogIndex
}

// GetStatus describes the check of the sender of a reply.
func (m *MemberReport) GetStatus() restartcheck.VerifierStatus {
	return restartcheck.VerifierStatus{
		RequestedVersion: restartcheck.ConfigVersion(m.RequestedIndex), AppliedVersion: restartcheck.ConfigVersion(m.Applied.Index),
		Phase: m.CheckPhase, Term: m.RelayedTerm, Last: m.RelayedLast,
	}
}

// SetStatus takes the result of restartcheck.Bounds.BuildStatus.
func (m *MemberReport) SetStatus(status restartcheck.VerifierStatus) {
	m.CheckPhase, m.RelayedTerm, m.RelayedLast = status.Phase, status.Term, status.Last
}

// ConfirmsExclusions reports whether the probe had exclusions, and the sender confirms them all.
func (m *MemberReport) ConfirmsExclusions() bool {
	return len(m.Standings) > 0 && !slices.ContainsFunc(m.Standings, func(s Standing) bool { return s != StandingConfirmed })
}

// Promotion is a log entry that makes a learner a voter.
type Promotion struct {
	Index meta.LogIndex
	ID    state.MemberID
}
