package transaction

import (
	"bytes"
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// writeMode is the mode in which a Lock has a written key. Two locks share a key in the same mode, unless that is modeExclusive.
type writeMode uint8

const (
	modeExclusive writeMode = iota
	// modePut and modeAddition are those of the blind writes of a meta.StepPrepare.
	modePut
	modeAddition
	// modeImmediate is that of the blind writes of a meta.StepCommit, which take effect at their entry's timestamp.
	modeImmediate
	writeModeCount
)

// A prepared addition must never fail. It shares its key only within these limits, so the value plus any subset of the
// undecided deltas fits an int64. So does that subset alone, which is the value if the row expires.
const (
	maxSharedDelta = 1 << 40
	maxSharedValue = 1 << 62
	// MaxSharerCount bounds the locks of a range beside which an addition shares its key.
	MaxSharerCount = 1 << 21
)

// ShareBlindWrites follows SetStep, and lets the lock share the keys that step writes without validating them.
func (l *Lock[Owner]) ShareBlindWrites(step *meta.Step, sharing meta.LockSharing) {
	part := &step.Part
	if sharing == meta.SharingNone || part.IsInsertion() || step.Failure != nil {
		return
	}
	modes := make([]writeMode, len(l.writtenKeys))
	for i := range part.Writes {
		index, _ := searchKey(l.writtenKeys, part.Writes[i].Key)
		modes[index] = chooseMode(step.Kind, &part.Writes[i], sharing)
	}
	for key := range part.VisitValidatedKeys {
		if index, isWritten := searchKey(l.writtenKeys, key); isWritten {
			modes[index] = modeExclusive
		}
	}
	l.keysByMode = [writeModeCount][]string{}
	for i, key := range l.writtenKeys {
		if containsAnyKey(l.spans, l.writtenKeys[i:i+1]) {
			modes[i] = modeExclusive
		}
		l.keysByMode[modes[i]] = append(l.keysByMode[modes[i]], key)
	}
}

func chooseMode(kind meta.StepKind, write *meta.Mutation, sharing meta.LockSharing) writeMode {
	switch {
	case kind == meta.StepCommit:
		return modeImmediate
	case write.IsAddition && -maxSharedDelta <= write.Delta && write.Delta <= maxSharedDelta:
		return modeAddition
	case !write.IsAddition && sharing == meta.SharingAllWrites:
		return modePut
	}
	return modeExclusive
}

// SharesKey reports whether the part of whole that has write asks for a shared lock of its key.
func SharesKey(whole *meta.Transaction, write *meta.Mutation, sharing meta.LockSharing) bool {
	if sharing == meta.SharingNone || whole.IsInsertion() || chooseMode(meta.StepPrepare, write, sharing) == modeExclusive {
		return false
	}
	for key := range whole.VisitValidatedKeys {
		if bytes.Equal(key, write.Key) {
			return false
		}
	}
	return !slices.ContainsFunc(whole.ReadSpans, func(span meta.Span) bool { return span.ContainsKey(write.Key) })
}

func searchKey(keys []string, key []byte) (index int, isFound bool) {
	index = sort.Search(len(keys), func(i int) bool { return keys[i] >= string(key) })
	return index, index < len(keys) && keys[index] == string(key)
}

// MakeExclusive undoes ShareBlindWrites. The lock must not be in a LockTable.
func (l *Lock[Owner]) MakeExclusive() {
	l.keysByMode = [writeModeCount][]string{modeExclusive: l.writtenKeys}
}

// SharesWrites reports whether the lock has a written key that is not exclusive.
func (l *Lock[Owner]) SharesWrites() bool {
	return len(l.keysByMode[modeExclusive]) < len(l.writtenKeys)
}

// SharesPuts reports whether the lock of a meta.StepPrepare shares the key of a put or a delete.
func (l *Lock[Owner]) SharesPuts() bool { return len(l.keysByMode[modePut]) > 0 }

// SharesAdditions reports whether the lock of a meta.StepPrepare shares the key of an addition.
func (l *Lock[Owner]) SharesAdditions() bool { return len(l.keysByMode[modeAddition]) > 0 }

// isIndependentOf reports whether the lock shares key in a mode whose validation does not read it.
func (l *Lock[Owner]) isIndependentOf(key []byte) bool {
	_, isPut := searchKey(l.keysByMode[modePut], key)
	_, isImmediate := searchKey(l.keysByMode[modeImmediate], key)
	return isPut || isImmediate
}

// DependsOnWrite is CoversWrite without the keys that the lock's validation is known not to read.
func (l *Lock[Owner]) DependsOnWrite(write *meta.Write) bool {
	return l.CoversWrite(write) && (write.IsRangeDelete || !l.isIndependentOf(write.Key))
}

// AlignTimestamp returns the lowest timestamp from timestamp on that has the residue of attempt.
func AlignTimestamp(timestamp hlc.Timestamp, attempt meta.AttemptID) hlc.Timestamp {
	return timestamp + (hlc.Timestamp(attempt.GetResidue())-timestamp)&(meta.ResidueModulus-1)
}

// counterRow implements meta.RowWriter. The zero value is an absent key.
type counterRow struct {
	version   hlc.Timestamp
	value     int64
	isInvalid bool
}

func (c *counterRow) WriteRow(_, value []byte, timestamp, _ hlc.Timestamp) {
	number, isValid := meta.ParseInteger(value)
	*c = counterRow{version: timestamp, value: number, isInvalid: !isValid}
}

// validateAdditions adds to verdict whether each addition of part fits the row at the given timestamp.
func (r Rows) validateAdditions(part *meta.Transaction, at hlc.Timestamp, verdict *Verdict) error {
	for i := 0; i < len(part.Writes) && verdict.Failure == nil; i++ {
		write := &part.Writes[i]
		if !write.IsAddition {
			continue
		}
		var row counterRow
		if err := r.Get([][]byte{write.Key}, at, &row); err != nil {
			return err
		}
		verdict.LacksReserve = verdict.LacksReserve || row.value > maxSharedValue || row.value < -maxSharedValue
		if _, isInRange := meta.AddDelta(row.value, write.Delta); row.isInvalid || !isInRange {
			verdict.Failure = meta.NewAdditionFailure(write.Key, row.version)
		}
	}
	return nil
}

// hasPutOrDelete reports whether part has a write that is no addition.
func hasPutOrDelete(part *meta.Transaction) bool {
	return slices.ContainsFunc(part.Writes, func(write meta.Mutation) bool { return !write.IsAddition })
}
