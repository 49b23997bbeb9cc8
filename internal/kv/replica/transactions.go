package replica

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// Transactions is a range's replicated state of the attempts across ranges. Its exported methods accept nil, which is empty.
type Transactions struct {
	// prepared is in ascending order of Timestamp, and votes in log order.
	prepared     []*PreparedPart
	votes        []*DecidedPart
	preparedByID map[meta.PartID]*PreparedPart
	votesByID    map[meta.PartID]*DecidedPart
	// additionPartCount is the number of prepared parts that have an addition.
	additionPartCount int
	// maxCommit is at or above the commit timestamp of every decided part.
	maxCommit hlc.Timestamp
	bounds    CommitBounds
}

// CommitBounds holds the highest timestamps of the commits that have no vote. They tell a recovery from a minority what it cannot verify.
type CommitBounds struct {
	// Deleted covers all deleted votes, and Unconfirmed those deleted before all replicas of their attempt had the decision.
	// Unconfirmed also covers the commits that a split may have divided.
	Deleted, Unconfirmed hlc.Timestamp
	// MultiKey covers all transactions with several writes or parts.
	MultiKey hlc.Timestamp
	// Unmarked covers those of MultiKey that a release without markCommitsDivided may have divided.
	Unmarked hlc.Timestamp
}

// PreparedPart is an applied meta.StepPrepare without a decision. It is immutable.
type PreparedPart struct {
	// StampedWrite aliases encoded.
	StampedWrite
	encoded []byte
}

// DecidedPart is the vote of a part that is committed or aborted. It is immutable.
type DecidedPart struct {
	ID     meta.PartID
	Anchor []byte
	// CommitTimestamp is zero for an aborted part.
	CommitTimestamp hlc.Timestamp
	// Index is the applied index from which a replica has the decision.
	Index meta.LogIndex
	// participants is the encoded list of a committed part.
	participants []byte
}

// ListParticipants returns the participants of a committed part.
func (p *DecidedPart) ListParticipants() []meta.Participant {
	return meta.DecodeParticipants(wire.NewDecoder(p.participants))
}

// ListPrepared returns the prepared parts, oldest first. The slice is valid until the next command is applied.
func (t *Transactions) ListPrepared() []*PreparedPart {
	if t == nil {
		return nil
	}
	return t.prepared
}

// ListVotes returns the decided parts in log order. The slice is valid until the next command is applied.
func (t *Transactions) ListVotes() []*DecidedPart {
	if t == nil {
		return nil
	}
	return t.votes
}

// HasPrepared reports whether any part is prepared.
func (t *Transactions) HasPrepared() bool { return t != nil && len(t.prepared) > 0 }

// HasPreparedAddition reports whether the decision of any prepared part reads Data.
func (t *Transactions) HasPreparedAddition() bool { return t != nil && t.additionPartCount > 0 }

// FindPrepared returns the prepared part with id, or nil.
func (t *Transactions) FindPrepared(id meta.PartID) *PreparedPart {
	if t == nil {
		return nil
	}
	return t.preparedByID[id]
}

// FindVote returns the decided part with id, or nil.
func (t *Transactions) FindVote(id meta.PartID) *DecidedPart {
	if t == nil {
		return nil
	}
	return t.votesByID[id]
}

// GetCommitBounds returns the bounds.
func (t *Transactions) GetCommitBounds() CommitBounds {
	if t == nil {
		return CommitBounds{}
	}
	return t.bounds
}

// LimitToResolved returns promised, or the highest timestamp at which no prepared part can commit if that is lower.
func (t *Transactions) LimitToResolved(promised hlc.Timestamp) hlc.Timestamp {
	if !t.HasPrepared() {
		return promised
	}
	return min(promised, t.prepared[0].Timestamp-1)
}

// GetMaxCommit returns a timestamp between the highest commit of a decided part and State.LastWrite.
func (m *Machine) GetMaxCommit() hlc.Timestamp {
	if m.Transactions == nil {
		return m.State.LastWrite
	}
	return m.Transactions.maxCommit
}

func (m *Machine) getOrCreateTransactions() *Transactions {
	if m.Transactions == nil {
		m.Transactions = &Transactions{maxCommit: m.State.LastWrite}
	}
	return m.Transactions
}

// releaseIfEmpty returns nil in place of an empty value, so that a range without transactions has no memory for them.
func (t *Transactions) releaseIfEmpty() *Transactions {
	if len(t.ListPrepared())+len(t.ListVotes()) == 0 && t.GetCommitBounds() == (CommitBounds{}) {
		return nil
	}
	return t
}

func (t *Transactions) addPrepared(part *PreparedPart) {
	if t.preparedByID == nil {
		t.preparedByID = map[meta.PartID]*PreparedPart{}
	}
	t.prepared, t.preparedByID[part.Step.ID] = append(t.prepared, part), part
	if part.Step.Part.HasAddition() {
		t.additionPartCount++
	}
}

func (t *Transactions) removePrepared(part *PreparedPart) {
	index := slices.Index(t.prepared, part)
	t.prepared = slices.Delete(t.prepared, index, index+1)
	delete(t.preparedByID, part.Step.ID)
	if part.Step.Part.HasAddition() {
		t.additionPartCount--
	}
}

func (t *Transactions) addVote(vote *DecidedPart) {
	if t.votesByID == nil {
		t.votesByID = map[meta.PartID]*DecidedPart{}
	}
	t.votes, t.votesByID[vote.ID] = append(t.votes, vote), vote
}

// CopySpan returns the prepared parts that overlap span, and the votes whose anchors are in it.
// If isNewLog is true, they belong to a range that starts at InitialIndex.
func (t *Transactions) CopySpan(span meta.Span, isNewLog bool) *Transactions {
	if t == nil {
		return nil
	}
	copied := &Transactions{maxCommit: t.maxCommit, bounds: t.bounds}
	for _, part := range t.prepared {
		if part.Step.Part.Overlaps(span) {
			copied.addPrepared(part)
		}
	}
	for _, vote := range t.votes {
		if !span.ContainsKey(vote.Anchor) {
			continue
		}
		if isNewLog {
			vote = new(*vote)
			vote.Index = InitialIndex
		}
		copied.addVote(vote)
	}
	return copied.releaseIfEmpty()
}

// markCommitsDivided precedes a split. A commit within one range has no vote, and after a merge and a split at the same key,
// no descriptor shows a recovery that an old copy of one half lacks some of its writes.
func (t *Transactions) markCommitsDivided() {
	if t != nil {
		t.bounds.Unconfirmed = max(t.bounds.Unconfirmed, t.bounds.MultiKey)
	}
}

func (t *Transactions) isDividedBy(splitKey []byte) bool {
	return slices.ContainsFunc(t.ListPrepared(), func(part *PreparedPart) bool {
		// The anchor, part.Key, is at or below one of the part's keys, but need not be one of them.
		return part.Step.Part.IsDividedBy(splitKey) || bytes.Compare(part.Key, splitKey) < 0 && !part.Step.Part.IsWithin(meta.Span{End: splitKey})
	})
}

// AppendTo appends the encoding of t, which is not nil, to buffer, in the format of version.
func (t *Transactions) AppendTo(buffer []byte, version clusterversion.Version) []byte {
	buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, t.maxCommit), t.bounds.Deleted), t.bounds.Unconfirmed)
	buffer = wire.AppendInt(wire.AppendInt(buffer, t.bounds.MultiKey), len(t.prepared))
	for _, part := range t.prepared {
		buffer = wire.AppendBytes(buffer, part.encoded)
	}
	buffer = wire.AppendInt(buffer, len(t.votes))
	for _, vote := range t.votes {
		buffer = wire.AppendInt(wire.AppendBytes(vote.ID.AppendTo(buffer), vote.Anchor), vote.CommitTimestamp)
		buffer = wire.AppendBytes(wire.AppendInt(buffer, vote.Index), vote.participants)
	}
	if version >= clusterversion.UnmarkedCommitBounds {
		buffer = wire.AppendInt(buffer, t.bounds.Unmarked)
	}
	return buffer
}

// DecodeTransactions returns a value that does not alias encoded.
func DecodeTransactions(encoded []byte) (*Transactions, error) {
	decoder := wire.NewDecoder(encoded)
	t := &Transactions{maxCommit: wire.ReadInt[hlc.Timestamp](decoder), bounds: CommitBounds{
		Deleted: wire.ReadInt[hlc.Timestamp](decoder), Unconfirmed: wire.ReadInt[hlc.Timestamp](decoder), MultiKey: wire.ReadInt[hlc.Timestamp](decoder),
	}}
	for range decoder.ReadCount() {
		part, err := decodePreparedPart(bytes.Clone(decoder.ReadBytes()))
		if err != nil {
			return nil, err
		}
		t.addPrepared(part)
	}
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		t.addVote(&DecidedPart{
			ID: meta.DecodePartID(decoder), Anchor: bytes.Clone(decoder.ReadBytes()), CommitTimestamp: wire.ReadInt[hlc.Timestamp](decoder),
			Index: wire.ReadInt[meta.LogIndex](decoder), participants: bytes.Clone(decoder.ReadBytes()),
		})
	}
	if t.bounds.Unmarked = t.bounds.MultiKey; decoder.HasMore() {
		t.bounds.Unmarked = wire.ReadInt[hlc.Timestamp](decoder)
	}
	return t, decoder.Finish()
}

// decodePreparedPart takes ownership of encoded.
func decodePreparedPart(encoded []byte) (*PreparedPart, error) {
	decoder := wire.NewDecoder(encoded)
	part := &PreparedPart{encoded: encoded}
	part.decodeFrom(decoder)
	if part.Step == nil {
		decoder.Fail()
	}
	return part, decoder.Finish()
}
