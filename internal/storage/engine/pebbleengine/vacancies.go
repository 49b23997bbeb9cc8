package pebbleengine

import (
	"bytes"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// The merge of a bulk load has long series of keys between which the base has none. A table that ends before the base's next key
// goes to the last level, and is not compacted. journal/bulk-loads.md has the measurements.

const (
	// A vacancy is worth a table of its own from a minVacancyDivisor-th of a full one.
	minVacancyDivisor = 16
	// Each such table permits maxShortTableCount shorter ones, which pass the scattered keys before the next long vacancy.
	maxShortTableCount = 4
)

// vacancyTracker finds where the tables of one writer should end.
type vacancyTracker struct {
	// end is the base's first key from the start of the table on. It is nil if there is none, or the table has passed it.
	end []byte
	// sizeBytes is that of the table so far.
	sizeBytes int
	// shortTableCount is how many short tables may still follow.
	shortTableCount int
}

func (v *vacancyTracker) startTable(e *Engine, firstKey []byte) error {
	rows, err := e.NewIterator(firstKey, []byte{engine.PrefixBase + 1})
	if err != nil {
		return err
	}
	if v.end, v.sizeBytes = nil, 0; rows.SeekGE(firstKey) {
		v.end = bytes.Clone(rows.Key())
	}
	return rows.Close()
}

// endsTableBefore takes each key of a table but the first.
func (v *vacancyTracker) endsTableBefore(key []byte, fullTableBytes int) bool {
	if v.end == nil || bytes.Compare(key, v.end) < 0 {
		return false
	}
	if v.end = nil; v.sizeBytes >= fullTableBytes/minVacancyDivisor {
		v.shortTableCount = maxShortTableCount
		return true
	}
	v.shortTableCount = max(v.shortTableCount-1, -1)
	return v.shortTableCount >= 0
}
