package pebbleengine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// firstLevelBytes is that of openEngine.
const firstLevelBytes = engine.MaxTableBytes

// The rows of newTwoLevelFixture exceed firstLevelBytes, so Pebble compacts level 0 into level 5.
const twoLevelRowCount, twoLevelValueBytes = 6000, 4 << 10

// newTwoLevelFixture has all rows in level 6, and newer values of the first overwrittenCount in level 5.
func newTwoLevelFixture(t *testing.T, overwrittenCount int) *spaceFixture {
	t.Helper()
	testkit.SkipInQuickRun(t)
	f := newSpaceFixture(t)
	f.changeRows(0, twoLevelRowCount, 1, twoLevelValueBytes)
	f.changeRows(0, overwrittenCount, 1, twoLevelValueBytes)
	f.finishRewrites()
	return f
}

// compactFewOverwrites ingests as many tables of every step-th row as start a compaction of level 0, and waits for its end.
func (f *spaceFixture) compactFewOverwrites(step int) {
	f.t.Helper()
	for start := range f.options.L0CompactionThreshold / 2 {
		f.changeRows(start, twoLevelRowCount, step, twoLevelValueBytes)
	}
	testkit.WaitUntil(f.t, testTimeout, "the compactions end", func() bool {
		metrics := f.db.Metrics()
		return metrics.Levels[0].TablesCount == 0 && metrics.Levels[5].FillFactor < 1 && metrics.Compact.NumInProgress == 0
	})
}

// The output of the compaction has the sequence number of its newest entry, but the samples have seen nearly all its entries.
func TestCompactionOfFewOverwritesRenewsNoSample(t *testing.T) {
	f := newTwoLevelFixture(t, 1000)
	former := maps.Clone(f.samples)
	if len(former) == 0 {
		t.Fatal("no table has a sample")
	}
	f.compactFewOverwrites(twoLevelRowCount / 3)
	f.finishRewrites()
	for table, expected := range former {
		if sample := f.samples[table]; sample != expected {
			t.Errorf("the sample of table %d is %+v, expected %+v", table, sample, expected)
		}
	}
}

// The sample is taken between the writing of the tables and their ingestion.
func TestTablesOfAnotherIngestionRenewASample(t *testing.T) {
	const rowCount, valueBytes = 2000, 2 << 10
	f := newSpaceFixture(t)
	f.changeRows(0, rowCount, 1, valueBytes)
	source, destination := f.NewOptionalIngestion(), f.NewIngestion()
	writer := source.NewTableWriter()
	for index := range rowCount {
		f.rows[string(makeBaseKey(index))] = []byte("short")
		writer.Set(makeBaseKey(index), []byte("short"))
	}
	testkit.RequireNoError(t, source.MakeRequired())
	f.changeRows(0, rowCount, rowCount, valueBytes)
	f.rows[string(makeBaseKey(0))] = []byte("short")
	f.finishRewrites()
	destination.AddTables(source.TakeTables())
	testkit.RequireNoError(t, destination.Commit())
	f.checkSpace(rowCount * valueBytes / 4)
}

// The count of ingested entries is zero after Open.
func TestShortenedValuesFreeTheirSpaceAfterARestart(t *testing.T) {
	const rowCount, valueBytes = 2000, 2 << 10
	f := newSpaceFixture(t)
	f.changeRows(0, rowCount, 1, valueBytes)
	f.changeRows(0, rowCount, 1, 8)
	f.ingestedEntryCount.Store(0)
	f.checkSpace(rowCount * valueBytes / 4)
}

func TestKnownIssueFewOverwritesStartACompactionOfTheLastLevel(t *testing.T) {
	f := newTwoLevelFixture(t, 4000)
	if metrics := f.db.Metrics(); metrics.Compact.Count+metrics.Compact.NumInProgress != 0 {
		t.Fatalf("level 5 has exceeded firstLevelBytes during the setup:\n%s", metrics)
	}
	f.compactFewOverwrites(twoLevelRowCount / 60)
	var violation error
	if readBytes := f.db.Metrics().Total().TableBytesRead; readBytes > 2*firstLevelBytes {
		violation = fmt.Errorf("after 360 overwrites, compactions have read %d bytes, expected about %d", readBytes, firstLevelBytes)
	}
	testkit.RequireKnownIssue(t, violation)
}

// The overwrites extend the table of the appended rows over all others, and its unused part is under minDeletedShare of that span.
func TestKnownIssueDeletedRowsBesideScatteredOverwritesKeepTheirSpace(t *testing.T) {
	const appendedCount = twoLevelRowCount / 12
	f := newTwoLevelFixture(t, 1)
	ingestTables(t, f.Engine, func(w engine.TableWriter) {
		random := rand.NewChaCha8([32]byte{})
		for index := range twoLevelRowCount + appendedCount {
			if value := make([]byte, twoLevelValueBytes); index%1000 == 0 || index >= twoLevelRowCount {
				_, _ = random.Read(value)
				w.Set(makeBaseKey(index), value)
			}
		}
	})
	f.changeRows(twoLevelRowCount, twoLevelRowCount+appendedCount, 1, 0)
	f.finishRewrites()
	var violation error
	if sizeBytes, maxBytes := f.measureTableFiles(), uint64(twoLevelRowCount+appendedCount/2)*twoLevelValueBytes; sizeBytes > maxBytes {
		violation = fmt.Errorf("after the deletion of 8%% of the rows, the tables take %d bytes, expected at most %d", sizeBytes, maxBytes)
	}
	testkit.RequireKnownIssue(t, violation)
}
