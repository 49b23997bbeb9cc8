package pebbleengine

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestWrittenBytesAreCountedByPurpose(t *testing.T) {
	e, _ := openEngine(t, vfs.NewMem())
	defer func() { testkit.RequireNoError(t, e.Close()) }()
	ingestion := e.NewOptionalIngestion()
	ingestion.SetPurpose(engine.PurposeJoin)
	writer := ingestion.NewTableWriter()
	for index := range 100 {
		writer.Set(fmt.Appendf(nil, "%c%08d", engine.PrefixBase, index), makeValue(index))
	}
	testkit.RequireNoError(t, ingestion.Commit())
	for purpose := range engine.PurposeCount {
		var expectedBytes uint64
		if purpose == engine.PurposeJoin {
			expectedBytes = uint64(e.db.Metrics().Total().TablesSize)
		}
		if sizeBytes := e.GetWrittenBytes(purpose); sizeBytes != expectedBytes {
			t.Errorf("%d bytes were written for the purpose %s, expected %d", sizeBytes, purpose, expectedBytes)
		}
	}
}
