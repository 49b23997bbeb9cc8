package transaction

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// requireNoConflictAmongReaders adds holderCount locks with reads and one write each, and then looks up a further one lookupCount times.
// The callers' counts take under a second, and many minutes if shared keys or spans are compared with each other.
func requireNoConflictAmongReaders(t *testing.T, reads meta.Transaction, holderCount, lookupCount int) {
	t.Helper()
	var isFinished atomic.Bool
	var conflictCount int
	go func() {
		defer isFinished.Store(true)
		var table LockTable[bool]
		var lock *Lock[bool]
		for index := range holderCount + 1 {
			if lock != nil {
				table.AddLock(lock)
			}
			lock, reads.Writes = &Lock[bool]{}, []meta.Mutation{{Key: fmt.Appendf(nil, "written/%d", index)}}
			lock.SetPart(&reads)
		}
		for range lookupCount {
			conflictCount += len(slices.Collect(table.VisitConflicts(lock, hlc.MaxTimestamp)))
		}
	}()
	testkit.WaitUntil(t, time.Minute, "the lookups have finished", isFinished.Load)
	if conflictCount > 0 {
		t.Errorf("found %d conflicts, expected none", conflictCount)
	}
}

func TestReaderOfAKeyDoesNotVisitItsOtherReaders(t *testing.T) {
	requireNoConflictAmongReaders(t, meta.Transaction{ReadKeys: [][]byte{[]byte("a"), []byte("b")}}, 100_000, 1_000_000)
}

func TestReadSpansAreNotComparedWithEachOther(t *testing.T) {
	var reads meta.Transaction
	for index := range meta.MaxRequestKeys - 1 {
		reads.ReadSpans = append(reads.ReadSpans, meta.NewPrefixSpan(fmt.Appendf(nil, "read/%05d/", index)))
	}
	requireNoConflictAmongReaders(t, reads, 32, 1000)
}
