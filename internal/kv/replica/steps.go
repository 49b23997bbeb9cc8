package replica

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// ValidatedStep is a meta.StepCommit or meta.StepPrepare with the outcome of its validation.
//
// The leaseholder validates under its lock table, which orders all writes of the range, so at apply a replica reads only the rows of additions.
type ValidatedStep struct {
	meta.Step
	// ValidUntil is the lowest timestamp at which the validation may no longer hold, because a row expires.
	// It is zero for a step that was not validated, which can only return an existing vote.
	ValidUntil hlc.Timestamp
	// RecordsConflictKey makes the Result of a meta.StepCommit keep the Key of its Failure.
	RecordsConflictKey bool
}

// failureOutcomes is indexed by meta.FailureKind.
var failureOutcomes = [...]Outcome{
	meta.FailureConflict:         OutcomeConditionFailed,
	meta.FailureTimestampBound:   OutcomeAboveMaxTimestamp,
	meta.FailureHistoryCollected: OutcomeHistoryCollected,
	meta.FailureRequestIDExpired: OutcomeRequestIDExpired,
	meta.FailureAddition:         OutcomeAdditionRefused,
}

// ConvertToVote returns the answer to a step whose outcome is neither OutcomeOutsideRange nor OutcomeLeaseChanged.
func (r Result) ConvertToVote() meta.Vote {
	switch r.Outcome {
	case OutcomePrepared:
		return meta.Vote{Kind: meta.VotePrepared, Timestamp: r.Timestamp, ValidUntil: hlc.Timestamp(r.Value)}
	case OutcomeAttemptCommitted:
		return meta.Vote{Kind: meta.VoteCommitted, Timestamp: r.Timestamp}
	case OutcomeAttemptAborted, OutcomePartDivided:
		return meta.Vote{Kind: meta.VoteAborted}
	case OutcomeAttemptExpired:
		return meta.Vote{Kind: meta.VoteExpired}
	case OutcomeCommitted:
		return meta.Vote{Kind: meta.VoteFinal, Timestamp: r.Timestamp}
	default:
		// A request ID can also have the refusal of an increment as its result.
		kind := meta.FailureKind(max(slices.Index(failureOutcomes[:], r.Outcome), int(meta.FailureConflict)))
		failure := &meta.Failure{Kind: kind, Timestamp: r.Timestamp, KeyHash: r.Value}
		if r.ConflictKey != "" {
			failure.Key = []byte(r.ConflictKey)
		}
		return meta.Vote{Kind: meta.VoteFinal, Failure: failure}
	}
}

// evaluateCommit applies a meta.StepCommit whose call has no result yet.
func (m *Machine) evaluateCommit(write *StampedWrite, data Data) (Result, error) {
	switch step := write.Step; {
	case !step.Part.IsWithin(m.State.Descriptor.Span):
		return Result{Outcome: OutcomePartDivided}, nil
	case step.Failure != nil:
		result := Result{Outcome: failureOutcomes[step.Failure.Kind], Timestamp: step.Failure.Timestamp, Value: step.Failure.KeyHash}
		// A coordinator can send a Failure with a key of any length.
		if step.RecordsConflictKey && len(step.Failure.Key) <= meta.MaxKeyBytes {
			result.ConflictKey = string(step.Failure.Key)
		}
		return result, nil
	case write.Timestamp >= step.ValidUntil:
		return Result{Outcome: OutcomeAttemptAborted}, nil
	}
	if failure, err := findRefusedAddition(&write.Step.Part, write.Timestamp, data); failure != nil {
		return Result{Outcome: OutcomeAdditionRefused, Timestamp: failure.Timestamp, Value: failure.KeyHash}, err
	}
	return Result{Outcome: OutcomeCommitted, Timestamp: write.Timestamp}, m.writePart(write.Step, write.Timestamp, data)
}

func (m *Machine) writePart(step *ValidatedStep, timestamp hlc.Timestamp, data Data) error {
	part := &step.Part
	if len(part.Writes) > 1 || step.Kind == meta.StepPrepare {
		bounds := &m.getOrCreateTransactions().bounds
		bounds.MultiKey = max(bounds.MultiKey, timestamp)
	}
	write := &StampedWrite{Timestamp: timestamp}
	for i := range part.Writes {
		if write.Write = part.Writes[i].ConvertToWrite(); !write.IsIncrement {
			m.State.SizeBytes += data.WriteVersion(write)
		} else if result, err := m.evaluateIncrement(write, data); err != nil {
			return err
		} else if result.Outcome != OutcomeCommitted {
			return fmt.Errorf("the validated addition of %d to key %.64q at %d has the outcome %d", write.Delta, write.Key, timestamp, result.Outcome)
		}
	}
	return nil
}

// applyPrepare gives the part a vote, unless it has one.
func (m *Machine) applyPrepare(write *StampedWrite, data Data) (Result, error) {
	step := write.Step
	if vote, hasVote := m.FindVote(step.ID); hasVote {
		return vote, nil
	}
	result, isRepeat, err := m.findResult(write, data)
	switch {
	case isRepeat || err != nil:
	case !step.Part.IsWithin(m.State.Descriptor.Span):
		result = Result{Outcome: OutcomePartDivided}
	case step.Failure != nil || write.Timestamp >= step.ValidUntil:
		result = Result{Outcome: OutcomeAttemptAborted}
	default:
		part, err := decodePreparedPart(write.appendTo(make([]byte, 0, write.EstimateSize())))
		if err != nil {
			return Result{}, err
		}
		m.getOrCreateTransactions().addPrepared(part)
		return part.getVote(), nil
	}
	m.recordAbort(step.ID, write.Key)
	return result, err
}

func (p *PreparedPart) getVote() Result {
	return Result{Outcome: OutcomePrepared, Timestamp: p.Timestamp, Value: int64(p.Step.ValidUntil)}
}

// FindVote returns the vote of a part. Once the log has reached the attempt's expiration, every part has one.
func (m *Machine) FindVote(id meta.PartID) (vote Result, hasVote bool) {
	if part := m.Transactions.FindPrepared(id); part != nil {
		return part.getVote(), true
	}
	switch decided := m.Transactions.FindVote(id); {
	case decided == nil:
		return Result{Outcome: OutcomeAttemptExpired}, m.State.LastWrite >= id.Attempt.Expiration
	case decided.CommitTimestamp == 0:
		return Result{Outcome: OutcomeAttemptAborted}, true
	default:
		return Result{Outcome: OutcomeAttemptCommitted, Timestamp: decided.CommitTimestamp}, true
	}
}

func (m *Machine) recordAbort(id meta.PartID, anchor []byte) {
	m.getOrCreateTransactions().addVote(&DecidedPart{ID: id, Anchor: bytes.Clone(anchor), Index: m.State.AppliedIndex})
}

// DecidePart commits a prepared part at commitTimestamp, or aborts it if that is zero.
// The parts that write one key must be committed in the order of their commit timestamps.
func (m *Machine) DecidePart(part *PreparedPart, commitTimestamp hlc.Timestamp, data Data) error {
	transactions, step := m.Transactions, part.Step
	if transactions.removePrepared(part); commitTimestamp == 0 {
		m.recordAbort(step.ID, part.Key)
		return nil
	}
	// The shared locks of the part protect its reads through the commit timestamp, so all later writes must be above it.
	m.State.LastWrite, transactions.maxCommit = max(m.State.LastWrite, commitTimestamp), max(transactions.maxCommit, commitTimestamp)
	if err := m.writePart(step, commitTimestamp, data); err != nil {
		return err
	}
	m.recordResult(&part.StampedWrite, &Result{Outcome: OutcomeCommitted, Timestamp: commitTimestamp}, commitTimestamp, data)
	var buffer [256]byte
	encoded := bytes.Clone(meta.AppendParticipants(append(buffer[:0], part.Key...), step.Participants))
	transactions.addVote(&DecidedPart{
		ID: step.ID, Anchor: encoded[:len(part.Key)], CommitTimestamp: commitTimestamp, Index: m.State.AppliedIndex, participants: encoded[len(part.Key):],
	})
	return nil
}
