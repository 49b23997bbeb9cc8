package pebbleengine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestSpanSizeIsEstimatedAgainOnlyAfterItsTablesShrinkOrGrowMuch(t *testing.T) {
	makeTable := func(number pebble.TableNum, start, end string, sizeBytes uint64) tableSpan {
		info := new(pebble.SSTableInfo)
		info.FileNum, info.Size = number, sizeBytes
		return tableSpan{KeyRange: pebble.KeyRange{Start: []byte(start), End: []byte(end)}, info: info}
	}
	upper, last := makeTable(1, "a", "m", 100), makeTable(2, "b", "c", 1500)
	var cache spanSizeCache
	for index, step := range []struct {
		others        []tableSpan
		expectedIndex int
	}{
		{[]tableSpan{last}, 0},
		{[]tableSpan{last, makeTable(3, "x", "z", 1000)}, 0},
		{[]tableSpan{last, makeTable(4, "d", "e", 99)}, 0},
		{[]tableSpan{last, makeTable(5, "d", "e", 100)}, 3},
		{[]tableSpan{last, makeTable(6, "d", "e", 99)}, 4},
	} {
		cache = cache.withTables(append([]tableSpan{upper}, step.others...))
		estimatedIndex, err := cache.getSize(upper, func(_, _ []byte) (uint64, error) { return uint64(index), nil })
		if testkit.RequireNoError(t, err); int(estimatedIndex) != step.expectedIndex {
			t.Errorf("step %d returns the estimate of step %d, expected %d", index, estimatedIndex, step.expectedIndex)
		}
	}
}
