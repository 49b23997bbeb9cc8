package checker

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
