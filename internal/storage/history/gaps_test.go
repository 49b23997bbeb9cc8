package history

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestGapOmitsAKeyThatWasPutDuringItsScan(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		store, err := Open(memengine.New(), Config{BufferBytes: 1 << 20})
		testkit.RequireNoError(t, err)
		for key := range byte(100) {
			store.AddVersion([]byte{key}, Version{Timestamp: 1, IsTombstone: true})
		}
		store.Commit()
		earlier, err := store.GetReader().OpenScanCursor(meta.Span{}, 1)
		if testkit.RequireNoError(t, err); isFlushed {
			testkit.RequireNoError(t, store.FlushNow())
		}
		store.AddVersion([]byte{50}, Version{Timestamp: 2})
		store.Commit()
		requireEqual(t, earlier.SeekKey(nil) && earlier.MoveToRow(), false)
		testkit.RequireNoError(t, earlier.Close())

		later, err := store.GetReader().OpenScanCursor(meta.Span{}, 2)
		testkit.RequireNoError(t, err)
		requireEqual(t, later.SeekKey(nil) && later.MoveToRow(), true)
		testkit.RequireNoError(t, later.Close())
	}
}
