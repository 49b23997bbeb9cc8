package pebbleengine

import (
	"maps"
	"testing"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// Pebble's estimate for a range deletion omits the older tables of level 0.
func TestRangeDeletionFreesTablesOfLevelZero(t *testing.T) {
	const rowCount, keptCount, valueBytes = 2000, 100, 4 << 10
	f := newSpaceFixture(t)
	for range 2 {
		f.changeRows(0, rowCount, 100, 10) // The second table overlaps the first, so all later ones stay in level 0.
	}
	f.changeRows(0, rowCount, 1, valueBytes)
	f.finishRewrites()
	ingestTables(t, f.Engine, func(w engine.TableWriter) { w.DeleteRange(makeBaseKey(keptCount), makeBaseKey(rowCount)) })
	for index := keptCount; index < rowCount; index++ {
		delete(f.rows, string(makeBaseKey(index)))
	}
	f.checkSpace(2 * keptCount * valueBytes)
}

func TestShortenedValuesFreeTheirSpace(t *testing.T) {
	const rowCount = 20_000
	for name, valueSizes := range map[string][]int{"overwritten": {256 << 10, 8}, "overwritten and deleted": {256 << 10, 8, 0}} {
		t.Run(name, func(t *testing.T) {
			f := newSpaceFixture(t)
			f.changeRows(0, rowCount, 2, 20)
			for _, valueBytes := range valueSizes {
				f.changeRows(1, rowCount, 500, valueBytes)
				f.finishRewrites()
			}
			f.checkSpace(2 << 20)
		})
	}
}

// Those are left to Pebble's compactions, which write much less for them.
func TestOverwritesOfEqualSizeCauseNoRewrite(t *testing.T) {
	const rowCount, valueBytes = 2000, 2 << 10
	f := newSpaceFixture(t)
	for range 2 {
		f.changeRows(0, rowCount, 1, valueBytes)
	}
	f.checkSpace(3 * rowCount * valueBytes)
	if count := f.GetRewriteCount(); count != 0 {
		t.Errorf("GetRewriteCount is %d, expected 0", count)
	}
}

func TestFewOverwritesRenewNoSample(t *testing.T) {
	const rowCount, valueBytes = 20_000, 200
	f := newSpaceFixture(t)
	f.changeRows(0, rowCount, 1, valueBytes)
	f.changeRows(0, rowCount, rowCount-1, valueBytes)
	f.finishRewrites()
	former := maps.Clone(f.samples)
	if len(former) == 0 {
		t.Fatal("no table has a sample")
	}
	f.changeRows(1, rowCount, 1000, valueBytes)
	f.finishRewrites()
	for table, expected := range former {
		if sample := f.samples[table]; sample != expected {
			t.Errorf("the sample of table %d is %+v, expected %+v", table, sample, expected)
		}
	}
}

func TestSmallChangesAddUpToANewSample(t *testing.T) {
	const rowCount, valueBytes, changedCount = 2000, 2 << 10, 50
	f := newSpaceFixture(t)
	f.changeRows(0, rowCount, 1, valueBytes)
	// Disjoint tables start no compaction, and each has fewer entries than the sample tolerates.
	for start := 0; start < rowCount/2; start += changedCount {
		f.changeRows(start, start+changedCount, 1, 8)
		f.finishRewrites()
	}
	f.checkSpace(rowCount * valueBytes * 7 / 8)
}
