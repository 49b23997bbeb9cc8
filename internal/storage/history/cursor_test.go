package history

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestCursorIgnoresRecordsThatALaterCursorHasSorted(t *testing.T) {
	s, err := Open(memengine.New(), Config{BufferBytes: 64 << 10, MaxSortedRunCount: 4})
	testkit.RequireNoError(t, err)
	commitAndOpen := func(key string, at hlc.Timestamp) *Cursor {
		s.AddVersion([]byte(key), Version{Timestamp: at})
		s.Commit()
		c, err := s.GetReader().OpenCursor(meta.Span{})
		testkit.RequireNoError(t, err)
		return c
	}
	listKeys := func(c *Cursor) (keys []string) {
		for c.SeekKey(nil); c.IsValid; c.MoveToNextVersion() {
			keys = append(keys, string(c.Key))
		}
		testkit.RequireNoError(t, c.Close())
		return keys
	}
	earlier, later := commitAndOpen("a", 1), commitAndOpen("b", 2)
	requireEqual(t, fmt.Sprint(listKeys(later)), "[a b]")
	requireEqual(t, fmt.Sprint(listKeys(earlier)), "[a]")
}
