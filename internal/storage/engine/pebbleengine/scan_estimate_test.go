package pebbleengine

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// A reverse scan copies all rows from the estimate on, even if its limit is one row.
func TestDescendingEstimateBoundsUncompressedBytes(t *testing.T) {
	const rowCount, valueBytes, maxRowCount = 40, 128 << 10, 3
	e, _ := openEngine(t, vfs.NewMem())
	defer func() { testkit.RequireNoError(t, e.Close()) }()
	ingestTables(t, e, func(writer engine.TableWriter) {
		for index := range rowCount {
			writer.Set(makeBaseKey(index), make([]byte, valueBytes))
		}
	})
	view := openView(t, e)
	defer func() { testkit.RequireNoError(t, view.Close()) }()
	estimate, isKnown := view.EstimateKeyAt(makeBaseKey(rowCount-1), makeBaseKey(0), -rowCount)
	if lowestKey := makeBaseKey(rowCount - 1 - maxRowCount); !isKnown || bytes.Compare(estimate, lowestKey) < 0 {
		t.Errorf("EstimateKeyAt returns %q, %t; expected a key at or above %q", estimate, isKnown, lowestKey)
	}
}
