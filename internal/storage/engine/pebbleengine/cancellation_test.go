package pebbleengine

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestCancelledCheckpointStoresNothingAndKeepsTheEngineUsable(t *testing.T) {
	fs := vfs.NewMem()
	e, _ := openEngine(t, fs)
	testkit.RequireNoError(t, writeKeys(e, 1, 4))
	ingestion := e.NewIngestion()
	writePlainFile(ingestion)
	e.CancelCheckpoints()
	if err := ingestion.Commit(); !errors.Is(err, errCheckpointCancelled) {
		t.Errorf("Commit returned %v, expected %v", err, errCheckpointCancelled)
	}
	ingestion.Discard()
	testkit.RequireNoError(t, errors.Join(e.getFailure(), e.Close()))

	e, _ = openEngine(t, fs)
	view := openView(t, e)
	if hasKey, ids := view.SeekPrefixGE([]byte(formatKey(0))), e.ListFiles(); hasKey || len(ids) > 0 {
		t.Errorf("the engine has the key of the cancelled ingestion: %t, and the files %v; expected neither", hasKey, ids)
	}
	testkit.RequireNoError(t, errors.Join(view.Close(), e.Close()))
}
