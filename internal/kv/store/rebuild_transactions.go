package store

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// TransactionInventory is what a copy of a range knows of transactions.
type TransactionInventory struct {
	Prepared, Committed []PartInventory
	replica.CommitBounds
}

// PartInventory describes a prepared or a committed part.
type PartInventory struct {
	ID meta.PartID
	// Timestamp is that of the prepare or the commit.
	Timestamp, ValidUntil hlc.Timestamp
	// Anchors has one element per participant.
	Anchors [][]byte
}

// PartDecision ends a part that is prepared in the newest copy of its range.
type PartDecision struct {
	ID         meta.PartID
	PreparedAt hlc.Timestamp
	// CommitTimestamp is zero to abort the part.
	CommitTimestamp hlc.Timestamp
}

// describeTransactions returns nil for a range that has had none.
func describeTransactions(transactions *replica.Transactions) *TransactionInventory {
	if transactions == nil {
		return nil
	}
	inventory := &TransactionInventory{CommitBounds: transactions.GetCommitBounds()}
	for _, part := range transactions.ListPrepared() {
		inventory.Prepared = append(inventory.Prepared,
			PartInventory{ID: part.Step.ID, Timestamp: part.Timestamp, ValidUntil: part.Step.ValidUntil, Anchors: listAnchors(part.Step.Participants)})
	}
	for _, vote := range transactions.ListVotes() {
		if vote.CommitTimestamp != 0 {
			inventory.Committed = append(inventory.Committed, PartInventory{ID: vote.ID, Timestamp: vote.CommitTimestamp, Anchors: listAnchors(vote.ListParticipants())})
		}
	}
	return inventory
}

func listAnchors(participants []meta.Participant) [][]byte {
	anchors := make([][]byte, len(participants))
	for i := range participants {
		anchors[i] = participants[i].Anchor
	}
	return anchors
}

// rebuildTransactions applies the decisions of rebuilt to machine, which has the records of the range's source replica.
// An older copy gets none. Its parts stay prepared until a snapshot replaces them.
func (rv *recovery) rebuildTransactions(machine *replica.Machine, rebuilt *RebuiltRange) {
	span := rebuilt.Info.Descriptor.Span
	compareCommits := func(a, b PartDecision) int { return cmp.Compare(a.CommitTimestamp, b.CommitTimestamp) }
	for _, decision := range slices.SortedStableFunc(slices.Values(rebuilt.Decisions), compareCommits) {
		// A repeated rebuild finds the part decided.
		if part := machine.Transactions.FindPrepared(decision.ID); part != nil {
			rv.recordFatalError(machine.DecidePart(part, decision.CommitTimestamp, spanData{&rv.storage.batch, span}))
		}
		machine.State.LastWrite = max(machine.State.LastWrite, decision.CommitTimestamp)
	}
	machine.Transactions = machine.Transactions.CopySpan(span, true)
}

// spanData drops the writes outside span. A copy that has missed a split may supply only some keys of a part.
type spanData struct {
	replica.Data
	span meta.Span
}

func (d spanData) WriteVersion(write *replica.StampedWrite) int64 {
	if !d.span.ContainsKey(write.Key) {
		return 0
	}
	return d.Data.WriteVersion(write)
}

func (d spanData) GetCounter(key []byte, at hlc.Timestamp) (replica.Counter, error) {
	if !d.span.ContainsKey(key) {
		return replica.Counter{}, nil
	}
	return d.Data.GetCounter(key, at)
}

func (d spanData) WriteRequest(key replica.RequestKey, record replica.RequestRecord) {
	if d.span.ContainsKey(key.Key) {
		d.Data.WriteRequest(key, record)
	}
}
