package restartcheck

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// maxSmallVoterCount is the largest number of voters of which a replica and its leader are always a quorum.
const maxSmallVoterCount = 3

// Phase says how far a verifier is with its own restart check.
type Phase uint8

const (
	// PhaseUnknown is that of a verifier that sends no status, as before cluster version 9.
	PhaseUnknown Phase = iota
	// PhaseCollecting means that it lacks a report. A verifier whose disk may have lost the replica collects them too.
	PhaseCollecting
	// PhaseCollected means that it has all reports, but may lack what they name.
	PhaseCollected
	// PhaseEnded means that it has no check.
	PhaseEnded
	// PhaseDestroyed means that its node has destroyed the replica after a removal. The answer has no report.
	PhaseDestroyed
)

// VerifierStatus follows a Report.
//
// With three voters, the two old disks of a quorum leave nobody who had its entry. With more, a third member of that quorum
// may have kept it, and have answered the restarted replica before it got it, or be excluded. The former leader's
// own check then finds the entry, so the replica awaits that. See journal/bugs/two-old-disks-of-five.md.
type VerifierStatus struct {
	Phase Phase
	// RequestedVersion is the newest applied configuration that the requester knew, and AppliedVersion is the verifier's.
	RequestedVersion, AppliedVersion ConfigVersion
	// Term and Last are the bounds of the verifier's check, in PhaseCollected.
	Term meta.Term
	Last Position
	// Certificates are those that it holds for the requester's process, in PhaseEnded.
	Certificates []Certificate
}

// AppendTo appends the encoding to buffer. It is empty in PhaseUnknown.
func (s *VerifierStatus) AppendTo(buffer []byte) []byte {
	if s.Phase != PhaseUnknown {
		buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, s.Phase), s.RequestedVersion), s.AppliedVersion)
	}
	switch s.Phase {
	case PhaseCollected:
		buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, s.Term), s.Last.Term), s.Last.Index)
	case PhaseEnded:
		buffer = wire.AppendInt(buffer, len(s.Certificates))
		for index := range s.Certificates {
			buffer = s.Certificates[index].AppendTo(buffer)
		}
	case PhaseUnknown, PhaseCollecting, PhaseDestroyed:
	}
	return buffer
}

// DecodeVerifierStatus consumes the rest of decoder.
func DecodeVerifierStatus(decoder *wire.Decoder) (s VerifierStatus) {
	if decoder.HasMore() {
		s.Phase = wire.ReadInt[Phase](decoder)
		s.RequestedVersion, s.AppliedVersion = wire.ReadInt[ConfigVersion](decoder), wire.ReadInt[ConfigVersion](decoder)
	}
	switch s.Phase {
	case PhaseCollected:
		s.Term, s.Last = wire.ReadInt[meta.Term](decoder), decodePosition(decoder)
	case PhaseEnded:
		for range decoder.ReadCount() {
			s.Certificates = append(s.Certificates, DecodeCertificate(decoder))
		}
	case PhaseUnknown, PhaseCollecting, PhaseDestroyed:
	}
	return s
}

// SetVoters takes ownership of the voters of all configurations that may be in force. It reports whether an earlier call had another.
func (b *Bounds) SetVoters(voters []meta.NodeID) (hasRemovedVoter bool) {
	hadLargeQuorum := b.hasLargeQuorum()
	for _, nodeID := range voters {
		if !slices.Contains(b.voters, nodeID) {
			b.knownVoterCount++
		}
	}
	hasRemovedVoter = slices.ContainsFunc(b.voters, func(nodeID meta.NodeID) bool { return !slices.Contains(voters, nodeID) })
	if b.voters = voters; !hadLargeQuorum && b.hasLargeQuorum() {
		b.addRelayedTerms()
	}
	return hasRemovedVoter
}

// addRelayedTerms takes the terms of the answers that counted as final before hasLargeQuorum.
func (b *Bounds) addRelayedTerms() {
	for _, end := range b.ends {
		b.RaiseTerm(max(end.term, end.status.Term))
	}
}

// hasLargeQuorum reports whether a quorum can have had a third member, beside the replica and its leader.
func (b *Bounds) hasLargeQuorum() bool {
	return b.knownVoterCount > maxSmallVoterCount || b.hasPromotionCandidate
}

func (b *Bounds) addRelayedTerm(status VerifierStatus) {
	if b.hasLargeQuorum() {
		b.RaiseTerm(status.Term)
	}
}

func (b *Bounds) isFinal(status VerifierStatus) bool {
	return status.Phase != PhaseCollecting || !b.hasLargeQuorum()
}

// HasFinalAnswer reports whether the wait for the node has ended.
func (b *Bounds) HasFinalAnswer(nodeID meta.NodeID) bool {
	end := b.findEnd(nodeID)
	return end != nil && b.isFinal(end.status)
}

// IsAwaitingEmptyVerifier reports whether a voter without a replica has yet to give its final answer. It needs the reports of all voters.
func (b *Bounds) IsAwaitingEmptyVerifier() bool {
	return slices.ContainsFunc(b.ends, func(end logEnd) bool {
		return end.term == 0 && !b.isFinal(end.status) && slices.Contains(b.voters, end.nodeID)
	})
}

// isChecking reports whether the node has said that it may lack something that it has verified.
func (b *Bounds) isChecking(nodeID meta.NodeID) bool {
	end := b.findEnd(nodeID)
	return end != nil && (end.status.Phase == PhaseCollecting || end.status.Phase == PhaseCollected)
}

// BuildStatus takes whether the replica has its verifiers' answers, final or not. So two checks never wait for each other.
// It relays only the ends of the verifiers' own logs. A relayed one could circulate after its log has lost it.
func (b *Bounds) BuildStatus(isCollected bool) VerifierStatus {
	if !isCollected {
		return VerifierStatus{Phase: PhaseCollecting}
	}
	status := VerifierStatus{Phase: PhaseCollected, Term: b.term}
	for _, end := range b.ends {
		if !end.isIgnored && status.Last.IsBefore(end.position) {
			status.Last = end.position
		}
	}
	return status
}
