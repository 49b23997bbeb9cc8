package history

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const deletionCount = 2000

func TestRangeTombstonesCountTowardAPageOfChanges(t *testing.T) {
	s, _ := openCountedStore(t)
	for i := range deletionCount {
		s.AddRangeTombstone(RangeTombstone{meta.NewPrefixSpan(fmt.Appendf(nil, "a%04d/", i)), hlc.Timestamp(10 + i)})
	}
	s.Commit()
	query, changeCount := meta.ChangeQuery{After: 1, Through: hlc.MaxTimestamp, MaxBytes: 4 << 10}, 0
	for isLast := false; !isLast; {
		page, err := s.ReadChanges(query)
		if testkit.RequireNoError(t, err); len(page.Changes) > 100 {
			t.Fatalf("a page of %d bytes has %d changes", query.MaxBytes, len(page.Changes))
		}
		query.Position, isLast, changeCount = page.Next, page.IsLast, changeCount+len(page.Changes)
	}
	requireEqual(t, changeCount, deletionCount)
}

func TestEarlierRangeTombstonesCostAPageOfChangesNothing(t *testing.T) {
	s, _ := openCountedStore(t)
	for i := range deletionCount {
		s.AddRangeTombstone(RangeTombstone{meta.Span{Start: []byte("a"), End: fmt.Appendf(nil, "a%04d", i)}, hlc.Timestamp(10 + i)})
	}
	s.Commit()
	allocationCount := testing.AllocsPerRun(1, func() {
		page, err := s.ReadChanges(meta.ChangeQuery{After: 8 + deletionCount, Through: hlc.MaxTimestamp, MaxBytes: 4 << 10})
		testkit.RequireNoError(t, err)
		requireEqual(t, len(page.Changes), 1)
	})
	if allocationCount > deletionCount/2 {
		t.Errorf("a page with one of %d range tombstones takes %v allocations", deletionCount, allocationCount)
	}
}
