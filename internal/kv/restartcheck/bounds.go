// Package restartcheck holds what a restarted Raft replica learns from the other voters before it takes part again.
//
// Nothing on a disk proves that the disk is current, so the replica may have forgotten votes and acknowledgements.
// Each of them went to a candidate or a leader, its verifier, whose own term and log cover it. A replica that keeps to
// the highest term and the longest log of all verifiers therefore contradicts nothing that it has forgotten.
package restartcheck

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// Position identifies an entry of a Raft log.
type Position struct {
	Term  meta.Term
	Index meta.LogIndex
}

// IsBefore reports whether a log that ends at p is less up to date than one that ends at other.
func (p Position) IsBefore(other Position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

// Report is a verifier's answer to a restarted replica. It is zero if the verifier has no replica.
type Report struct {
	Term          meta.Term
	Last, Applied Position
	// Acknowledged is the last entry that the verifier, as leader, counts the restarted replica as holding.
	// Its Term is zero if that entry is compacted.
	Acknowledged Position
}

// AppendTo appends the report's encoding to buffer.
func (r Report) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendInt(buffer, r.Term)
	for _, position := range []Position{r.Last, r.Applied, r.Acknowledged} {
		buffer = wire.AppendInt(wire.AppendInt(buffer, position.Term), position.Index)
	}
	return buffer
}

// DecodeReport consumes a report.
func DecodeReport(decoder *wire.Decoder) Report {
	return Report{Term: wire.ReadInt[meta.Term](decoder), Last: decodePosition(decoder), Applied: decodePosition(decoder), Acknowledged: decodePosition(decoder)}
}

func decodePosition(decoder *wire.Decoder) Position {
	return Position{Term: wire.ReadInt[meta.Term](decoder), Index: wire.ReadInt[meta.LogIndex](decoder)}
}

// Log is the restarted replica's own log.
type Log interface {
	GetLastPosition() Position
	// GetPosition returns a Position with a zero Term if the log does not hold index.
	GetPosition(index meta.LogIndex) Position
	GetAppliedPosition() Position
	GetHardState() raftpb.HardState
}

// isAcknowledgementLost reports whether the verifier leads with an acknowledgement that log does not bear out.
func (r Report) isAcknowledgementLost(log Log) bool {
	acknowledged, last := r.Acknowledged, log.GetLastPosition()
	switch {
	case acknowledged.Index <= log.GetAppliedPosition().Index:
		return false
	case acknowledged.Term == 0:
		return last.Term != r.Term || last.Index < acknowledged.Index
	default:
		return log.GetPosition(acknowledged.Index) != acknowledged
	}
}

// Bounds holds the lowest term and log that a restarted replica may act on.
type Bounds struct {
	term meta.Term
	ends []logEnd
	// voters may be in force. knownVoterCount also counts those that have been removed during the check.
	voters          []meta.NodeID
	knownVoterCount int
	// hasPromotionCandidate is true once a verifier that is not among voters may have become one.
	hasPromotionCandidate bool
	// removalVersion is the argument of RecordRemoval, or zero once that is confirmed.
	removalVersion ConfigVersion
}

// logEnd is what remains of a verifier's last answer.
type logEnd struct {
	nodeID meta.NodeID
	// term is the verifier's own, and position ends its own log.
	term      meta.Term
	position  Position
	status    VerifierStatus
	isIgnored bool
}

// NewBounds returns the bounds of a replica in term, in which it may have voted.
func NewBounds(term meta.Term) Bounds { return Bounds{term: term} }

// GetTerm returns the term that the replica must enter before it takes part.
func (b *Bounds) GetTerm() meta.Term { return b.term }

// RaiseTerm never lowers the result of GetTerm.
func (b *Bounds) RaiseTerm(term meta.Term) { b.term = max(b.term, term) }

// AddReport is AddAnswer without a status.
func (b *Bounds) AddReport(nodeID meta.NodeID, report Report, log Log) {
	b.AddAnswer(nodeID, report, VerifierStatus{}, log)
}

// AddAnswer is RecordAnswer for a replica that has a log.
func (b *Bounds) AddAnswer(nodeID meta.NodeID, report Report, status VerifierStatus, log Log) {
	if b.RecordAnswer(nodeID, report, status); report.isAcknowledgementLost(log) {
		b.RaiseTerm(report.Term + 1) // Only a new term makes a Raft leader forget an acknowledgement.
	}
}

// RecordAnswer replaces the verifier's previous answer, whose last entries may not have been durable.
// No answer after a final one raises the term. The replica has forgotten no vote in a later one, and must be able to give it.
func (b *Bounds) RecordAnswer(nodeID meta.NodeID, report Report, status VerifierStatus) {
	switch {
	case b.isOutdated(status):
		return
	case !b.HasFinalAnswer(nodeID):
		b.RaiseTerm(report.Term)
		b.addRelayedTerm(status)
	case !b.isFinal(status):
		return // The verifier has restarted since, and has yet to learn whether another has kept the end of its log.
	}
	b.RemoveReports(func(other meta.NodeID) bool { return other == nodeID })
	b.ends = append(b.ends, logEnd{nodeID: nodeID, term: report.Term, position: report.Last, status: status})
}

// RemoveReports forgets the logs of the nodes that are no longer verifiers.
func (b *Bounds) RemoveReports(isRemoved func(meta.NodeID) bool) {
	b.ends = slices.DeleteFunc(b.ends, func(end logEnd) bool { return isRemoved(end.nodeID) })
}

// IgnoreLogs says which verifiers cannot be elected. Waiting for their logs would never end, and is needless:
// an entry commits only with a voter other than the restarted replica.
func (b *Bounds) IgnoreLogs(isIgnored func(meta.NodeID) bool) {
	for i := range b.ends {
		b.ends[i].isIgnored = isIgnored(b.ends[i].nodeID)
	}
}

// HasReport reports whether the node has answered.
func (b *Bounds) HasReport(nodeID meta.NodeID) bool { return b.findEnd(nodeID) != nil }

// findEnd returns nil unless the node has an answer that is not outdated.
func (b *Bounds) findEnd(nodeID meta.NodeID) *logEnd {
	if index := slices.IndexFunc(b.ends, func(end logEnd) bool { return end.nodeID == nodeID }); index >= 0 && !b.isOutdated(b.ends[index].status) {
		return &b.ends[index]
	}
	return nil
}

// ListAhead returns the verifiers whose log is more up to date than one that ends at position.
// The replica must not campaign while there is one for its own log.
func (b *Bounds) ListAhead(position Position) (nodeIDs []meta.NodeID) {
	for _, end := range b.ends {
		if !end.isIgnored && (position.IsBefore(end.position) || b.hasLargeQuorum() && position.IsBefore(end.status.Last)) {
			nodeIDs = append(nodeIDs, end.nodeID)
		}
	}
	return nodeIDs
}

// IsForbiddenVote reports whether message asks for a vote that Raft might grant, and a forgotten state would have refused.
func (b *Bounds) IsForbiddenVote(message *raftpb.Message, log Log) bool {
	candidate := Position{Term: meta.Term(message.LogTerm), Index: meta.LogIndex(message.Index)}
	if message.Type != raftpb.MsgVote && message.Type != raftpb.MsgPreVote || candidate.IsBefore(log.GetLastPosition()) {
		return false
	}
	return message.Type == raftpb.MsgVote && meta.Term(message.Term) <= b.term || len(b.ListAhead(candidate)) > 0
}

// IsReached reports whether log has applied so much that Raft's own rules imply the bounds.
func (b *Bounds) IsReached(log Log) bool {
	applied := log.GetAppliedPosition()
	return applied.Term >= b.term && len(b.ListAhead(applied)) == 0
}

// RevealsLostEntries reports whether message is a heartbeat that commits entries that log may lack. Its sender counts on
// an acknowledgement that the replica has forgotten, and must be deposed. A heartbeat names no entry's term, and only a log that ends
// in the sender's term is known to match: any other can hold the entries that the acknowledged ones had overwritten.
func RevealsLostEntries(message *raftpb.Message, log Log) bool {
	if message.Type != raftpb.MsgHeartbeat || message.Commit <= log.GetHardState().Commit {
		return false
	}
	last := log.GetLastPosition()
	return meta.LogIndex(message.Commit) > last.Index || last.Term < meta.Term(message.Term)
}
