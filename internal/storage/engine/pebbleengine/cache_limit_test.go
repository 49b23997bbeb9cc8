package pebbleengine

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestLimitCacheResizesTheBlockCache(t *testing.T) {
	const valueBytes = 1000
	e, _ := openEngine(t, vfs.NewMem())
	defer func() { testkit.RequireNoError(t, e.Close()) }()
	ingestion := e.NewIngestion()
	writer := ingestion.NewTableWriter()
	for index := range 2 * MinMemoryBytes / valueBytes {
		writer.Set(fmt.Appendf(nil, "%c%05d%s%08d", engine.PrefixHistory, index, engine.KeyTerminator, 0), make([]byte, valueBytes))
	}
	testkit.RequireNoError(t, ingestion.Commit())
	for _, limitBytes := range []int64{MinMemoryBytes / 2, MinMemoryBytes} {
		e.LimitCache(limitBytes)
		iterator, err := e.db.NewIter(nil)
		testkit.RequireNoError(t, err)
		for isValid := iterator.First(); isValid; {
			isValid = iterator.Next()
		}
		testkit.RequireNoError(t, iterator.Close())
		if sizeBytes := e.db.Metrics().BlockCache.Size; sizeBytes > limitBytes || sizeBytes <= limitBytes/2 || e.GetCacheLimitBytes() != limitBytes {
			t.Errorf("the block cache holds %d bytes and reports a limit of %d, expected nearly %d", sizeBytes, e.GetCacheLimitBytes(), limitBytes)
		}
	}
}

func TestRaisingTheCacheLimitEvictsNothing(t *testing.T) {
	e, _ := openEngine(t, vfs.NewMem())
	defer func() { testkit.RequireNoError(t, e.Close()) }()
	ingestion := e.NewIngestion()
	writer := ingestion.NewTableWriter()
	for index := range 2 * MinMemoryBytes / 1000 {
		writer.Set(fmt.Appendf(nil, "%c%08d", engine.PrefixBase, index), makeValue(index))
	}
	testkit.RequireNoError(t, ingestion.Commit())
	e.LimitCache(MinMemoryBytes * 2 / 5)
	iterator, err := e.db.NewIter(nil)
	testkit.RequireNoError(t, err)
	for isValid := iterator.First(); isValid; {
		isValid = iterator.Next()
	}
	testkit.RequireNoError(t, iterator.Close())
	initialBytes := e.db.Metrics().BlockCache.Size
	e.LimitCache(MinMemoryBytes / 2)
	if sizeBytes := e.db.Metrics().BlockCache.Size; sizeBytes < initialBytes {
		t.Errorf("raising the limit shrank the block cache from %d to %d bytes, expected no eviction", initialBytes, sizeBytes)
	}
}
