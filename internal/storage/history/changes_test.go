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
		page, err := s.GetReader().ReadChanges(query)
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
		page, err := s.GetReader().ReadChanges(meta.ChangeQuery{After: 8 + deletionCount, Through: hlc.MaxTimestamp, MaxBytes: 4 << 10})
		testkit.RequireNoError(t, err)
		requireEqual(t, len(page.Changes), 1)
	})
	if allocationCount > deletionCount/2 {
		t.Errorf("a page with one of %d range tombstones takes %v allocations", deletionCount, allocationCount)
	}
}

const deletedKeyCount = 10_000

// openStoreWithDeletedKeys puts keys at timestamp 1, and deletes them at 2.
func openStoreWithDeletedKeys(t *testing.T) *Store {
	t.Helper()
	s, _ := openCountedStore(t)
	for i := range deletedKeyCount {
		s.AddVersion(fmt.Appendf(nil, "a%05d", i), Version{Timestamp: 1})
		s.AddVersion(fmt.Appendf(nil, "a%05d", i), Version{Timestamp: 2, IsTombstone: true})
	}
	s.Commit()
	return s
}

// countChangePages reads all changes after timestamp 2, in pages of 512 visited keys.
func countChangePages(t *testing.T, s *Store, mayOmitAbsentKeys bool) (pageCount, changeCount int) {
	t.Helper()
	query := meta.ChangeQuery{After: 2, Through: hlc.MaxTimestamp, MaxBytes: 512 * skippedKeyBytes, MayOmitAbsentKeys: mayOmitAbsentKeys}
	for isLast := false; !isLast; pageCount++ {
		page, err := s.GetReader().ReadChanges(query)
		testkit.RequireNoError(t, err)
		query.Position, isLast, changeCount = page.Next, page.IsLast, changeCount+len(page.Changes)
	}
	return pageCount, changeCount
}

func TestChangesSkipTheOlderRunsOfAWriteBuffer(t *testing.T) {
	s := openStoreWithDeletedKeys(t)
	_, err := s.GetReader().FindGaps(nil, 2) // The scan sorts the buffer.
	testkit.RequireNoError(t, err)
	s.AddVersion([]byte("a05000"), Version{Timestamp: 3})
	s.Commit()
	pageCount, changeCount := countChangePages(t, s, false)
	requireEqual(t, pageCount, 1)
	requireEqual(t, changeCount, 1)
}

func TestChangesSkipAbsentKeysInALayerWithNewerVersions(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		s := openStoreWithDeletedKeys(t)
		// The second iteration has the gaps of the first, and writes into one of them.
		for index, key := range []string{"a03000", "a07000"} {
			s.AddVersion([]byte(key), Version{Timestamp: 3})
			s.AddVersion([]byte(key), Version{Timestamp: 4, IsTombstone: true})
			if s.Commit(); isFlushed {
				testkit.RequireNoError(t, s.FlushNow())
			}
			pageCount, changeCount := countChangePages(t, s, true)
			requireEqual(t, pageCount, index+2)
			requireEqual(t, changeCount, 2*(index+1))
		}
	}
}
