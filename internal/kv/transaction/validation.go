package transaction

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// changePageBytes lets one page of changes pass hundreds of unchanged keys.
const changePageBytes = 4 << 10

// Rows reads a range's versions, with the methods of an mvcc.Store and a history.Reader.
type Rows struct {
	Get  func(keys [][]byte, at hlc.Timestamp, rows meta.RowWriter) error
	Scan func(span meta.Span, at hlc.Timestamp, rowLimit, byteLimit int, rows meta.RowWriter) (resumeKey []byte, err error)

	ReadChanges func(query meta.ChangeQuery) (meta.ChangePage, error)

	VisitExpiryCandidates func(span meta.Span, after, through hlc.Timestamp, visit func(key []byte, expiresAt hlc.Timestamp) hlc.Timestamp) error

	// UndecidedThrough is meta.ExpiryCheck.Through.
	UndecidedThrough hlc.Timestamp
}

// findInChanges passes find the pages of query, until it returns a key or an error.
func (r Rows) findInChanges(query meta.ChangeQuery, find func([]meta.Change) ([]byte, error)) (key []byte, _ error) {
	query.MaxBytes = changePageBytes
	for {
		page, err := r.ReadChanges(query)
		if err == nil && len(page.Changes) > 0 {
			key, err = find(page.Changes)
		}
		if key != nil || err != nil || page.IsLast {
			return key, err
		}
		query.Position = page.Next
	}
}

// findChangedKey returns the lowest key from first through last that has a version or a range tombstone in (after, through].
func (r Rows) findChangedKey(first, last []byte, after, through hlc.Timestamp) (key []byte, isFound bool, _ error) {
	query := meta.ChangeQuery{Span: newClosedSpan(first, last), After: after, Through: through}
	key, err := r.findInChanges(query, func(changes []meta.Change) ([]byte, error) {
		return slices.MinFunc(changes, func(a, b meta.Change) int { return bytes.Compare(a.Key, b.Key) }).Key, nil
	})
	return key, key != nil, err
}

func newClosedSpan(first, last []byte) meta.Span {
	return meta.Span{Start: first, End: slices.Concat(last, []byte{0})}
}

// countVacantKeys returns how many checks of an insertion hold from startIndex on, because the span of their keys has neither a row nor a change.
func (r Rows) countVacantKeys(part *meta.Transaction, startIndex int, at hlc.Timestamp) (int, error) {
	if !part.IsInsertion() {
		return 0, nil
	}
	writes := part.Writes[startIndex:]
	cutWritesAt := func(key []byte) {
		writes = writes[:sort.Search(len(writes), func(i int) bool { return bytes.Compare(writes[i].Key, key) >= 0 })]
	}
	var found versionList
	resumeKey, err := r.Scan(newClosedSpan(writes[0].Key, writes[len(writes)-1].Key), at, 1, 0, &found)
	if len(found) > 0 {
		cutWritesAt([]byte(found[0].key))
	} else if resumeKey != nil {
		cutWritesAt(resumeKey)
	}
	if err != nil || len(writes) == 0 {
		return 0, err
	}
	changedKey, isChanged, err := r.findChangedKey(writes[0].Key, writes[len(writes)-1].Key, part.AbsentSince, at)
	if isChanged {
		cutWritesAt(changedKey)
	}
	return len(writes), err
}

// Verdict is the outcome of a validation.
type Verdict struct {
	// Failure is nil if the part may commit.
	Failure *meta.Failure
	// ValidUntil is at most the lowest expiration of a validated row, or hlc.MaxTimestamp.
	ValidUntil hlc.Timestamp
	// IsUndecided is true if a pending step of the cluster time would change the verdict.
	IsUndecided bool
	// LacksReserve is true if the value of an addition is so near a bound that the verdict holds only under an exclusive lock.
	LacksReserve bool
}

// Validate evaluates the checks and additions of part at a timestamp above all versions, and requires that no row of its reads has changed.
// The caller's lock keeps those from changing.
func Validate(part *meta.Transaction, at hlc.Timestamp, rows Rows) (Verdict, error) {
	if rows.UndecidedThrough == 0 {
		return validateRows(part, at, rows)
	}
	check, get := &meta.ExpiryCheck{At: at, Through: rows.UndecidedThrough}, rows.Get
	rows.Get = func(keys [][]byte, readAt hlc.Timestamp, output meta.RowWriter) error {
		check.Rows = output
		return get(keys, readAt, check)
	}
	verdict, err := validateRows(part, at, rows)
	verdict.IsUndecided = check.HasUndecidedRow || verdict.Failure == nil && verdict.ValidUntil <= check.Through
	return verdict, err
}

// validateRows reports a conflict rather than a refused addition, because a repeat of the transaction may not have that addition.
func validateRows(part *meta.Transaction, at hlc.Timestamp, rows Rows) (Verdict, error) {
	verdict, err := validateReads(part, at, rows)
	if err == nil {
		err = rows.validateAdditions(part, at, &verdict)
	}
	return verdict, err
}

func validateReads(part *meta.Transaction, at hlc.Timestamp, rows Rows) (Verdict, error) {
	v := &validator{verdict: Verdict{ValidUntil: hlc.MaxTimestamp}}
	var err error
	for i := 0; i < part.CountChecks() && v.verdict.Failure == nil && err == nil; i++ {
		var vacantCount int
		vacantCount, err = rows.countVacantKeys(part, i, at)
		if i += vacantCount; err != nil || i == part.CountChecks() {
			break
		}
		check := part.GetCheck(i)
		if check.IfTimestamp > 0 {
			v.expected.WriteRow(check.Key, nil, check.IfTimestamp, 0)
		}
		err = rows.Get([][]byte{check.Key}, at, &v.actual)
		v.compareRows()
		if since := check.GetAbsentSince(); since != 0 && v.verdict.Failure == nil && err == nil {
			var isChanged bool
			if _, isChanged, err = rows.findChangedKey(check.Key, check.Key, since, at); isChanged {
				v.verdict.Failure = meta.NewConflict(check.Key, 0)
			}
		}
	}
	for i := 0; i < len(part.ReadKeys) && v.verdict.Failure == nil && err == nil; i++ {
		keys := part.ReadKeys[i : i+1]
		// A version from before the read timestamp is the one that was read.
		if err = rows.Get(keys, at, &v.actual); err == nil && (len(v.actual) == 0 || v.actual[0].timestamp > part.ReadTimestamp) {
			err = rows.Get(keys, part.ReadTimestamp, &v.expected)
		} else {
			v.expected = append(v.expected, v.actual...)
		}
		isAbsent := len(v.actual) == 0
		if v.compareRows(); isAbsent && v.verdict.Failure == nil && err == nil {
			v.verdict.Failure, err = rows.findWriteConflict(newClosedSpan(keys[0], keys[0]), part.ReadTimestamp, at)
		}
	}
	if v.verdict.Failure != nil || err != nil || len(part.ReadSpans) == 0 {
		return v.verdict, err
	}
	return rows.validateSpans(meta.JoinSpans(part.ReadSpans), part.ReadTimestamp, at, v.verdict.ValidUntil)
}

type validator struct {
	expected, actual versionList
	verdict          Verdict
}

type rowVersion struct {
	key                  string
	timestamp, expiresAt hlc.Timestamp
}

// versionList implements meta.RowWriter.
type versionList []rowVersion

func (l *versionList) WriteRow(key, _ []byte, timestamp, expiresAt hlc.Timestamp) {
	*l = append(*l, rowVersion{string(key), timestamp, expiresAt})
}

// compareRows records the first difference between the lists, which are in key order, and empties them.
func (v *validator) compareRows() {
	expected, actual := v.expected, v.actual
	v.expected, v.actual = expected[:0], actual[:0]
	for len(expected) > 0 && len(actual) > 0 && expected[0].key == actual[0].key && expected[0].timestamp == actual[0].timestamp {
		v.verdict.ValidUntil = min(v.verdict.ValidUntil, cmp.Or(actual[0].expiresAt, hlc.MaxTimestamp))
		expected, actual = expected[1:], actual[1:]
	}
	switch {
	case len(actual) > 0 && (len(expected) == 0 || actual[0].key <= expected[0].key):
		v.verdict.Failure = meta.NewConflict([]byte(actual[0].key), actual[0].timestamp)
	case len(expected) > 0:
		v.verdict.Failure = meta.NewConflict([]byte(expected[0].key), 0)
	}
}
