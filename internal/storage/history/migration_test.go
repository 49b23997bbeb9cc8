package history

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestMigrationNeedsLittleScratchSpaceAndResumesAfterACrash(t *testing.T) {
	const keyCount, versionCount, threshold, valueBytes = 100, 3, 2, 20_000
	storage := &recordingEngine{Engine: memengine.New()}
	ingestion := storage.NewIngestion()
	tables := newTableWriter(ingestion, firstFormat, fenceSet{})
	var expected []byte
	for index := range keyCount {
		key := fmt.Appendf(nil, "%04d\x00", index)
		for at := hlc.Timestamp(versionCount); at > 0; at-- {
			if tables.addVersion(key, Version{Timestamp: at, Value: make([]byte, valueBytes)}); at >= threshold {
				expected = fmt.Appendf(expected, "%s@%d ", key, at)
			}
		}
	}
	testkit.RequireNoError(t, ingestion.Commit())
	checkMigration := func(storage engine.Engine) {
		s, err := Open(fullEngine{storage}, Config{BufferBytes: 1 << 20})
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, s.Migrate(func() (limits, savedStates []Limit) {
			return []Limit{{Threshold: threshold}}, []Limit{{Threshold: versionCount}}
		}))
		requireEqual(t, listVersionsFrom(t, s, 0), string(expected))
		requireEqual(t, countStoredVersions(t, s), keyCount)
		requireEqual(t, countEntries(t, storage, engine.PrefixFirstFormat), 0)
	}
	checkMigration(storage)
	previousCount := 0
	for _, state := range storage.states {
		rowCount := countEntries(t, state, engine.PrefixBase)
		if rowCount-previousCount > keyCount/4 {
			t.Errorf("one ingestion moved %d of %d keys, expected at most a quarter", rowCount-previousCount, keyCount)
		}
		previousCount = rowCount
		checkMigration(state)
	}
}
