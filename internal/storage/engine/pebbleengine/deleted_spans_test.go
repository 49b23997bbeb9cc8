package pebbleengine

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestSpansWithFewDeletionsAreNotMeasured(t *testing.T) {
	const spanCount, coveredCount, tableBytes, deletingIndex = 100, 8, 16 << 20, 50
	formatKey := func(index int, suffix string) []byte {
		return fmt.Appendf(nil, "%c%04d%s", engine.PrefixBase, index, suffix)
	}
	newTable := func(first, last int) (info pebble.SSTableInfo) {
		info.Smallest.UserKey, info.Largest.UserKey, info.Size = formatKey(first, "a"), formatKey(last, "z"), tableBytes
		return info
	}
	levels := make([][]pebble.SSTableInfo, lastLevel+1)
	for index := range spanCount * coveredCount {
		if levels[lastLevel] = append(levels[lastLevel], newTable(index, index)); index%coveredCount == 0 {
			levels[0] = append(levels[0], newTable(index, index+coveredCount-1))
		}
	}
	deleting := &levels[0][deletingIndex]
	getDeletedBytes := func(table tableSpan) uint64 {
		switch {
		case table.info == deleting:
			return 2 * tableBytes
		case table.level == 0:
			return tableBytes / 4
		}
		return 0
	}
	estimateCount := 0
	estimateSize := func(_, _ []byte) (uint64, error) {
		estimateCount++
		return (coveredCount + 1) * tableBytes, nil
	}
	span, hasDeletions, err := newDeletedSpans(selectRewritableTables(levels), getDeletedBytes, estimateSize).findRewrittenSpan(1 << 40)
	testkit.RequireNoError(t, err)
	// The first span shows that there are deletions.
	if string(span.Start) != string(deleting.Smallest.UserKey) || !hasDeletions || estimateCount != 2 {
		t.Errorf("the span starts at %q with hasDeletions %t after %d estimates, expected %q, true and 2", span.Start, hasDeletions, estimateCount, deleting.Smallest.UserKey)
	}
}
