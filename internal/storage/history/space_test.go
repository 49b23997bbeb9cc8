package history

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// fullEngine reports no free space, so a merge may write one buffer's worth.
type fullEngine struct{ engine.Engine }

func (fullEngine) GetFreeBytes() int64 { return 0 }

func TestExpiryOnAFullDiskNeedsLittleScratchSpace(t *testing.T) {
	const keyCount, keysPerBuffer, valueBytes = 400, 20, 1000
	for _, keysPerGeneration := range []int{keysPerBuffer / 2, keyCount} {
		storage := fullEngine{memengine.New()}
		s, err := Open(storage, Config{BufferBytes: keysPerBuffer * valueBytes, MaxGenerationCount: 2})
		testkit.RequireNoError(t, err)
		for index := 1; index <= keyCount; index++ {
			s.AddVersion(fmt.Appendf(nil, "%04d", index), Version{Timestamp: hlc.Timestamp(index), Value: make([]byte, valueBytes)})
			if index%keysPerGeneration == 0 {
				testkit.RequireNoError(t, s.FlushNow())
			}
		}
		requireEqual(t, s.NewJoin(), nil)
		for isPartial := true; isPartial; {
			countBefore, merge := countEntries(t, storage, engine.PrefixBase), s.NewExpiry(keyCount, nil)
			runMerge(t, merge)
			baseCount := countEntries(t, storage, engine.PrefixBase)
			if baseCount == countBefore || baseCount > countBefore+keysPerBuffer {
				t.Fatalf("a merge wrote %d rows, expected 1 to %d", baseCount-countBefore, keysPerBuffer)
			}
			requireEqual(t, baseCount+countEntries(t, storage, engine.PrefixHistory), keyCount)
			isPartial = merge.IsPartial()
		}
		requireEqual(t, countEntries(t, storage, engine.PrefixBase), keyCount)
	}
}
