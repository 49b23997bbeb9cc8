package replica

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// Resolution is a meta.StepQuery or a meta.StepDecide.
type Resolution struct {
	Anchor     []byte
	ID         meta.PartID
	IsDecision bool
	// CommitTimestamp is zero unless the resolution commits the part.
	CommitTimestamp hlc.Timestamp
}

// Decides reports whether the resolution ends a part that was prepared at preparedAt.
func (r *Resolution) Decides(preparedAt hlc.Timestamp) bool {
	return r.IsDecision && (r.CommitTimestamp == 0 || r.CommitTimestamp >= preparedAt)
}

// VoteExpiry deletes votes that the leaseholder has found to be needed no longer.
type VoteExpiry struct {
	IDs []meta.PartID
	// Timestamp is assigned like a write's. Only the votes of attempts that have expired by then are deleted.
	Timestamp hlc.Timestamp
	// UnconfirmedCommit raises CommitBounds.Unconfirmed.
	UnconfirmedCommit hlc.Timestamp
}

func (c *Command) appendResolutions(buffer []byte) []byte {
	buffer = wire.AppendInt(buffer, len(c.Resolutions))
	for i := range c.Resolutions {
		resolution := &c.Resolutions[i]
		buffer = resolution.ID.AppendTo(wire.AppendBytes(buffer, resolution.Anchor))
		buffer = wire.AppendInt(wire.AppendBool(buffer, resolution.IsDecision), resolution.CommitTimestamp)
	}
	if expiry := c.VoteExpiry; expiry != nil {
		buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, expiry.Timestamp), expiry.UnconfirmedCommit), len(expiry.IDs))
		for _, id := range expiry.IDs {
			buffer = id.AppendTo(buffer)
		}
	}
	return buffer
}

func (c *Command) decodeResolutions(body []byte) error {
	decoder := wire.NewDecoder(body)
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		c.Resolutions = append(c.Resolutions, Resolution{
			Anchor: decoder.ReadBytes(), ID: meta.DecodePartID(decoder),
			IsDecision: decoder.ReadBool(), CommitTimestamp: wire.ReadInt[hlc.Timestamp](decoder),
		})
	}
	if decoder.HasMore() {
		c.VoteExpiry = &VoteExpiry{Timestamp: wire.ReadInt[hlc.Timestamp](decoder), UnconfirmedCommit: wire.ReadInt[hlc.Timestamp](decoder)}
		for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
			c.VoteExpiry.IDs = append(c.VoteExpiry.IDs, meta.DecodePartID(decoder))
		}
	}
	return decoder.Finish()
}

func (m *Machine) applyResolveCommand(command *Command, data Data, effect *Effect) error {
	for i := range command.Resolutions {
		result, err := m.applyResolution(&command.Resolutions[i], data)
		if err != nil {
			return err
		}
		effect.Results = append(effect.Results, result)
	}
	if command.VoteExpiry == nil {
		return nil
	}
	return m.applyVoteExpiry(command.VoteExpiry)
}

// applyResolution never changes a decided vote. An abort can reach a committed part once another part has deleted its vote.
func (m *Machine) applyResolution(resolution *Resolution, data Data) (Result, error) {
	if !m.State.Descriptor.Span.ContainsKey(resolution.Anchor) {
		return Result{Outcome: OutcomeOutsideRange}, nil
	}
	if part := m.Transactions.FindPrepared(resolution.ID); part != nil && resolution.Decides(part.Timestamp) {
		if err := m.DecidePart(part, resolution.CommitTimestamp, data); err != nil {
			return Result{}, err
		}
	}
	if vote, hasVote := m.FindVote(resolution.ID); hasVote {
		return vote, nil
	}
	m.recordAbort(resolution.ID, resolution.Anchor)
	return Result{Outcome: OutcomeAttemptAborted}, nil
}

func (m *Machine) applyVoteExpiry(expiry *VoteExpiry) error {
	if err := m.advanceLastWrite(expiry.Timestamp); err != nil {
		return err
	}
	t := m.getOrCreateTransactions()
	for _, id := range expiry.IDs {
		if id.Attempt.Expiration <= expiry.Timestamp {
			delete(t.votesByID, id)
		}
	}
	deletedCount := len(t.votes) - len(t.votesByID)
	t.votes = slices.DeleteFunc(t.votes, func(vote *DecidedPart) bool {
		isDeleted := deletedCount > 0 && t.votesByID[vote.ID] == nil
		if isDeleted {
			deletedCount, t.bounds.Deleted = deletedCount-1, max(t.bounds.Deleted, vote.CommitTimestamp)
		}
		return isDeleted
	})
	t.bounds.Unconfirmed = max(t.bounds.Unconfirmed, expiry.UnconfirmedCommit)
	if len(t.votes) == 0 {
		t.votes, t.votesByID = nil, nil
	}
	m.Transactions = t.releaseIfEmpty()
	return nil
}
