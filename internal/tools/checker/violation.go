package checker

import "fmt"

// ViolationKind classifies a wrong answer.
type ViolationKind string

// Violations that one answer shows by itself.
const (
	// ExtraRow is a row that was not requested, is repeated or is out of order.
	ExtraRow ViolationKind = "extra_row"
	// CorruptValue is a value that fails its checksum.
	CorruptValue ViolationKind = "corrupt_value"
	// WrongReadTimestamp is a read timestamp outside the requested bound.
	WrongReadTimestamp ViolationKind = "wrong_read_timestamp"
	// WrongCount and WrongKeys are a count, and a scan with keys_only, that differ from a scan at the same timestamp.
	WrongCount ViolationKind = "wrong_count"
	WrongKeys  ViolationKind = "wrong_keys"
	// WrongGroups is the same for an aggregate.
	WrongGroups ViolationKind = "wrong_groups"
	// TooNewValue is a version that was committed above the read timestamp.
	TooNewValue ViolationKind = "too_new_value"
)

// Violations that need the history.
const (
	// MissedWrite is a read that does not reflect the newest write at or below its timestamp.
	MissedWrite ViolationKind = "missed_write"
	// LostWrite is a MissedWrite in the read-back that ends a run.
	LostWrite ViolationKind = "lost_write"
	// WriteBelowRead is a write that began after a read returned, and committed at or below its timestamp.
	WriteBelowRead ViolationKind = "write_below_read"
	// FailedWriteVisible is the value of a write that failed with a code other than outcome_unknown.
	FailedWriteVisible ViolationKind = "failed_write_visible"
	// DuplicateWrite is the value of one write at a second timestamp.
	DuplicateWrite ViolationKind = "duplicate_write"
	// SharedTimestamp is a pair of writes to one key with one commit timestamp.
	SharedTimestamp ViolationKind = "shared_timestamp"
	// UnknownValue is a version that is neither older than the run nor in the history.
	UnknownValue ViolationKind = "unknown_value"
	// WrongInitialValue is a disagreement about what a key held before the run.
	WrongInitialValue ViolationKind = "wrong_initial_value"
	// WrongCondition is a conditional write whose outcome contradicts the key's version.
	WrongCondition ViolationKind = "wrong_condition"
	// WrongSum is a counter that has lost an increment, or has added one twice.
	WrongSum ViolationKind = "wrong_sum"
	// NotLinearizable is an order of strong reads and writes that contradicts real time.
	NotLinearizable ViolationKind = "not_linearizable"
)

// Violation is one wrong answer, with its evidence.
type Violation struct {
	Kind     ViolationKind `json:"kind"`
	Key      string        `json:"key"`
	Evidence string        `json:"evidence"`
}

func newViolation(kind ViolationKind, format string, arguments ...any) *Violation {
	return &Violation{Kind: kind, Evidence: fmt.Sprintf(format, arguments...)}
}

// String formats the violation on one line.
func (v Violation) String() string { return fmt.Sprintf("%s: key %q: %s", v.Kind, v.Key, v.Evidence) }
