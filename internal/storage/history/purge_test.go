package history

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestPurgeRemovesOnlyTheVersionsBeforeAClear(t *testing.T) {
	const rowCount, sortedRunCount = 400, 4
	storage := memengine.New()
	s, err := Open(storage, Config{BufferBytes: 5 * rowValueBytes, MaxSortedRunCount: 100})
	testkit.RequireNoError(t, err)
	last := addSortedRuns(t, s, rowCount, sortedRunCount)
	for index, span := range []meta.Span{{Start: []byte("0100"), End: []byte("0200")}, {Start: []byte("0250"), End: []byte("0350")}} {
		s.ClearSpan(span)
		s.AddVersion(span.Start, Version{Timestamp: last + 1, Value: []byte("later")})
		requireEqual(t, s.hasUnflushedFences(), true)
		requireEqual(t, s.newPurge() == nil, true)
		testkit.RequireNoError(t, s.FlushNow())
		for range sortedRunCount {
			for merge := s.newPurge(); !merge.IsComplete(); {
				runSlice(t, merge)
			}
		}
		requireEqual(t, s.newPurge() == nil, true)
		requireEqual(t, countStoredVersions(t, s), rowCount-99*(index+1))
	}
}
