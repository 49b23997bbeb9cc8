package replica

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Data is the versioned key-value data under a Machine.
//
// It may be ahead of the machine, because State is saved less often than data: recovery replays
// writes that are already there. They rewrite the same versions and meet the same conditions.
type Data interface {
	RequestRecords
	// WriteVersion stores a version or a range tombstone, and returns its size.
	WriteVersion(write *StampedWrite) int64
	// GetVersionTimestamp returns the key's version below the given timestamp, or zero if it is absent or has expired at that timestamp.
	GetVersionTimestamp(key []byte, at hlc.Timestamp) (hlc.Timestamp, error)
	// GetCounter returns the key's row as of the given timestamp.
	GetCounter(key []byte, at hlc.Timestamp) (Counter, error)
}

// Machine is a range's replicated state machine.
type Machine struct {
	State        State
	Retries      RetryRecords
	Requests     RequestState
	Transactions *Transactions
}

// Outcome is what applying a write did.
type Outcome uint8

// The outcomes of an evaluation are final, and stored under the write's Nonce or RequestID, so a number is never reused.
const (
	OutcomeCommitted Outcome = iota
	OutcomeConditionFailed
	OutcomeAboveMaxTimestamp
	OutcomeOutsideRange
	OutcomeLeaseChanged
	OutcomeRequestIDExpired
	OutcomeHistoryCollected
	OutcomeNotInteger
	OutcomeOverflow
	// OutcomeSpanDivided refuses the deletion of an interval that ends beyond the range.
	OutcomeSpanDivided

	// OutcomePrepared and the following outcomes are the votes of one attempt of a transaction, and are not stored.
	OutcomePrepared
	OutcomeAttemptCommitted
	OutcomeAttemptAborted
	OutcomeAttemptExpired
	// OutcomePartDivided aborts an attempt because the range holds only some keys of the part.
	OutcomePartDivided

	// OutcomeRequestIDReused refuses an increment whose request ID belongs to a committed put, delete or commit. It is not stored.
	OutcomeRequestIDReused
	// OutcomeSumUnverified answers an increment whose request ID has a record of a commit with neither a sum nor HasNoSum. It is not stored.
	OutcomeSumUnverified

	// OutcomeAdditionRefused is the meta.FailureAddition of a transaction. It is stored.
	OutcomeAdditionRefused
)

func (o Outcome) isStored() bool { return o < OutcomePrepared || o == OutcomeAdditionRefused }

// Result is the outcome of a write.
type Result struct {
	Outcome Outcome
	// Timestamp is the key's version for OutcomeConditionFailed, and RequestState.Floor for OutcomeRequestIDExpired.
	// For the other final outcomes it is the one that the write was given.
	Timestamp hlc.Timestamp
	// Value is the key's value after an increment, the meta.Failure.KeyHash of a transaction, or the ValidUntil of OutcomePrepared.
	Value int64
	// ConflictKey is the meta.Failure.Key of a transaction whose step has RecordsConflictKey, or is empty.
	ConflictKey string
}

// Effect is what applying a command did.
type Effect struct {
	// IsRejected is true if the command changed nothing.
	IsRejected bool
	// Results has one element per write or resolution of the command.
	Results []Result
	// Right is the new range of a split.
	Right *Machine
}

// Apply applies the command of the next log entry. It replaces effect, reusing the capacity of its Results.
func (m *Machine) Apply(term meta.Term, command *Command, data Data, effect *Effect) error {
	m.State.AppliedIndex++
	m.State.AppliedTerm = term
	*effect = Effect{Results: effect.Results[:0]}
	if command.LeaseSequence != m.State.Lease.Sequence || m.State.Merge != nil && m.isBlockedByMerge(command.Kind) {
		effect.IsRejected = true
		for range len(command.Writes) + len(command.Resolutions) {
			effect.Results = append(effect.Results, Result{Outcome: OutcomeLeaseChanged})
		}
		return nil
	}
	if command.Kind == CommandNone {
		return nil
	}
	return commandTypes[command.Kind].apply(m, command, data, effect)
}

func isVoter(descriptor *meta.Descriptor, nodeID meta.NodeID) bool {
	member, isMember := descriptor.FindNode(nodeID)
	return isMember && member.IsVoter()
}

func (m *Machine) advanceLastWrite(timestamp hlc.Timestamp) error {
	if lowerBound := m.State.GetWriteLowerBound(); timestamp <= lowerBound {
		return fmt.Errorf("timestamp %d is not above the lease start and the previous write, %d", timestamp, lowerBound)
	}
	m.State.LastWrite = timestamp
	return nil
}
