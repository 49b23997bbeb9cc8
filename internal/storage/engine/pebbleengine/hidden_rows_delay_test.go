package pebbleengine

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// checkRewriteDelay shortens the rows of the last of tableCount tables, in one merge that overlaps them all.
// It returns an error if the delays that the engine requests before its first rewrite exceed twice the shortest retention.
// No work counts toward that sum, so it does not depend on the machine.
func (f *spaceFixture) checkRewriteDelay(tableCount int) error {
	const rowsPerTable, valueBytes, lastValueBytes, maxDelay = 4, 32 << 10, 2 << 20, 2 * settings.MinRetention
	lastStart := (tableCount - 1) * rowsPerTable
	for start := 0; start < lastStart; start += rowsPerTable {
		f.changeRows(start, start+rowsPerTable, 1, valueBytes)
	}
	f.changeRows(lastStart, lastStart+rowsPerTable, 1, lastValueBytes)
	ingestTables(f.t, f.Engine, func(w engine.TableWriter) {
		w.Set(makeBaseKey(0), []byte("short"))
		for index := lastStart; index < lastStart+rowsPerTable; index++ {
			w.Set(makeBaseKey(index), []byte("short"))
		}
	})
	var totalDelay time.Duration
	for f.GetRewriteCount() == 0 {
		delay, err := f.rewriteNextSpan()
		testkit.RequireNoError(f.t, err)
		if totalDelay += delay; delay < 0 || totalDelay > time.Hour {
			f.t.Fatalf("the engine has found no hidden rows in %d tables", tableCount)
		}
	}
	if totalDelay > maxDelay {
		return fmt.Errorf("with %d tables, the rewrite starts after %v, expected at most %v", tableCount, totalDelay, maxDelay)
	}
	return nil
}

func TestKnownIssueHiddenRowsOfManyTablesAreFoundLate(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Run("few tables", func(t *testing.T) { testkit.RequireNoError(t, newSpaceFixture(t).checkRewriteDelay(16)) })
	t.Run("many tables", func(t *testing.T) { testkit.RequireKnownIssue(t, newSpaceFixture(t).checkRewriteDelay(256)) })
}
