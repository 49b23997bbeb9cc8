// Package checker records what clients sent and received, and checks that history against the
// store's promises. Its oracle is the complete history of writes, never a replica.
//
// Checking has two stages. A Recorder checks each answer by itself (its rows, their integrity and
// its timestamp) and appends one event per key to a history file, partitioned by key. Check then
// loads one partition at a time, orders each key's writes by commit timestamp, and compares every
// read of that key with the version that was current at the read's timestamp.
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

// maxExamplesPerKind bounds Result.Examples.
const maxExamplesPerKind = 5

// Result is the outcome of a check.
type Result struct {
	// ViolationCount counts the answers that are wrong by themselves, and the keys with a wrong history.
	ViolationCount int                   `json:"violations"`
	CountsByKind   map[ViolationKind]int `json:"violations_by_kind,omitempty"`
	Examples       []Violation           `json:"violation_examples,omitempty"`
	// CheckedReadCount counts the requests that were compared with the history, without the read-back.
	CheckedReadCount  int `json:"checked_reads"`
	CheckedWriteCount int `json:"checked_writes"`
	// PorcupineKeyCount counts the keys that Porcupine also found linearizable, without using timestamps.
	PorcupineKeyCount int `json:"porcupine_keys"`
}

func (r *Result) addViolation(violation Violation) {
	r.mergeResult(Result{ViolationCount: 1, CountsByKind: map[ViolationKind]int{violation.Kind: 1}, Examples: []Violation{violation}})
}

func (r *Result) mergeResult(other Result) {
	r.ViolationCount += other.ViolationCount
	r.CheckedReadCount += other.CheckedReadCount
	r.CheckedWriteCount += other.CheckedWriteCount
	r.PorcupineKeyCount += other.PorcupineKeyCount
	if r.CountsByKind == nil {
		r.CountsByKind = map[ViolationKind]int{}
	}
	addedCounts := map[ViolationKind]int{}
	for _, example := range other.Examples {
		if r.CountsByKind[example.Kind]+addedCounts[example.Kind] < maxExamplesPerKind {
			addedCounts[example.Kind]++
			r.Examples = append(r.Examples, example)
		}
	}
	for kind, count := range other.CountsByKind {
		r.CountsByKind[kind] += count
	}
}
