package meta

import "bytes"

// An insertion is a Transaction whose writes have ascending keys, and which validates only one NewAbsenceCheck of each, with one timestamp.
// In memory, AbsentSince stands for those checks. So the thousands of keys of a restore's commit need little work each.

// IsInsertion reports whether AbsentSince is set.
func (t *Transaction) IsInsertion() bool { return t.AbsentSince != 0 }

// GetInsertedBounds returns the lowest and the highest key of an insertion.
func (t *Transaction) GetInsertedBounds() (first, last []byte) {
	return t.Writes[0].Key, t.Writes[len(t.Writes)-1].Key
}

// CountChecks and GetCheck also cover the checks of an insertion.
func (t *Transaction) CountChecks() int {
	if t.IsInsertion() {
		return len(t.Writes)
	}
	return len(t.Checks)
}

// GetCheck takes an index below CountChecks.
func (t *Transaction) GetCheck(index int) Check {
	if t.IsInsertion() {
		return NewAbsenceCheck(t.Writes[index].Key, t.AbsentSince)
	}
	return t.Checks[index]
}

// detectInsertion replaces Checks by AbsentSince, if that means the same.
func (t *Transaction) detectInsertion() {
	if len(t.Writes) == 0 || len(t.Checks) != len(t.Writes) || len(t.ReadKeys)+len(t.ReadSpans) > 0 || t.Checks[0].GetAbsentSince() == 0 {
		return
	}
	for i, check := range t.Checks {
		if check.IfTimestamp != t.Checks[0].IfTimestamp || !bytes.Equal(check.Key, t.Writes[i].Key) {
			return
		}
	}
	if t.hasAscendingWrites() {
		t.AbsentSince, t.Checks = t.Checks[0].GetAbsentSince(), nil
	}
}

func (t *Transaction) hasAscendingWrites() bool {
	for i := 1; i < len(t.Writes); i++ {
		if bytes.Compare(t.Writes[i-1].Key, t.Writes[i].Key) >= 0 {
			return false
		}
	}
	return true
}
