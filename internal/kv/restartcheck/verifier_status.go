package restartcheck

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// Phase says how far a verifier is with its own restart check.
type Phase uint8

const (
	// PhaseUnknown is that of a verifier without a replica, and of all before cluster version 9.
	PhaseUnknown Phase = iota
	// PhaseCollecting means that it lacks a report.
	PhaseCollecting
	// PhaseCollected means that it has all reports, but may lack what they name.
	PhaseCollected
	// PhaseEnded means that it has no check.
	PhaseEnded
)

// VerifierStatus follows a Report.
//
// With three voters, the two old disks of a quorum leave nobody who had its entry. With more, a third member of that quorum
// may have kept it, and have answered the restarted replica before it got it, or be excluded. The former leader's
// own check then finds the entry, so the replica awaits that. See journal/bugs/two-old-disks-of-five.md.
type VerifierStatus struct {
	Phase Phase
	// Term and Last are the bounds of the verifier's check, in PhaseCollected.
	Term meta.Term
	Last Position
	// Certificates are those that it holds for the requester's process, in PhaseEnded.
	Certificates []Certificate
}

// AppendTo appends the encoding to buffer. It is empty in PhaseUnknown.
func (s *VerifierStatus) AppendTo(buffer []byte) []byte {
	if s.Phase != PhaseUnknown {
		buffer = wire.AppendInt(buffer, s.Phase)
	}
	switch s.Phase {
	case PhaseCollected:
		buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, s.Term), s.Last.Term), s.Last.Index)
	case PhaseEnded:
		buffer = wire.AppendInt(buffer, len(s.Certificates))
		for index := range s.Certificates {
			buffer = s.Certificates[index].AppendTo(buffer)
		}
	case PhaseUnknown, PhaseCollecting:
	}
	return buffer
}

// DecodeVerifierStatus consumes the rest of decoder.
func DecodeVerifierStatus(decoder *wire.Decoder) (s VerifierStatus) {
	if decoder.HasMore() {
		s.Phase = wire.ReadInt[Phase](decoder)
	}
	switch s.Phase {
	case PhaseCollected:
		s.Term, s.Last = wire.ReadInt[meta.Term](decoder), decodePosition(decoder)
	case PhaseEnded:
		for range decoder.ReadCount() {
			s.Certificates = append(s.Certificates, DecodeCertificate(decoder))
		}
	case PhaseUnknown, PhaseCollecting:
	}
	return s
}

// answer is the last status of a verifier, and the term of that report.
type answer struct {
	VerifierStatus
	nodeID meta.NodeID
	term   meta.Term
}

// findAnswer returns a zero answer if there is none.
func (c *Check) findAnswer(nodeID meta.NodeID) answer {
	if index := slices.IndexFunc(c.answers, func(a answer) bool { return a.nodeID == nodeID }); index >= 0 {
		return c.answers[index]
	}
	return answer{}
}

// hasLargeQuorum reports whether a quorum can have a third member, beside the replica and its leader.
func (c *Check) hasLargeQuorum() bool {
	return slices.ContainsFunc(c.listDescriptors(), func(descriptor *meta.Descriptor) bool { return descriptor.CountVoters() > 3 })
}

// AddAnswer is AddReport with the status that follows the report.
func (c *Check) AddAnswer(nodeID meta.NodeID, report Report, status VerifierStatus, log Log) {
	hasFinalAnswer := c.HasReport(nodeID) && c.findAnswer(nodeID).Phase != PhaseCollecting
	switch isFinal := status.Phase != PhaseCollecting; {
	case hasFinalAnswer && !isFinal && c.hasLargeQuorum():
		return // The verifier has restarted since, and has yet to learn whether another has kept the end of its log.
	case !hasFinalAnswer && isFinal && c.hasLargeQuorum():
		c.term = max(c.term, report.Term, status.Term)
	}
	c.AddReport(nodeID, report, log)
	c.ends[len(c.ends)-1].relayed = status.Last
	c.answers = append(slices.DeleteFunc(c.answers, func(a answer) bool { return a.nodeID == nodeID }), answer{status, nodeID, report.Term})
}

// HasAllReports reports whether every verifier has answered, in any phase. So two checks never wait for each other.
func (c *Check) HasAllReports(verifiers []meta.Replica) bool {
	return !slices.ContainsFunc(verifiers, func(member meta.Replica) bool { return !c.HasReport(member.NodeID) })
}

// BuildStatus relays only the ends of the verifiers' own logs. A relayed one could circulate after its log has lost it.
func (c *Check) BuildStatus(isCollected bool) VerifierStatus {
	if !isCollected {
		return VerifierStatus{Phase: PhaseCollecting}
	}
	status := VerifierStatus{Phase: PhaseCollected}
	if c.hasLargeQuorum() {
		status.Term = c.term
		for _, end := range c.ends {
			if !end.isIgnored && status.Last.IsBefore(end.position) {
				status.Last = end.position
			}
		}
	}
	return status
}
