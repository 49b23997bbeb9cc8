package history

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// fullEngine reports no free space, so a merge may write one buffer's worth.
type fullEngine struct{ engine.Engine }

func (fullEngine) GetFreeBytes() int64 { return 0 }

const rowValueBytes = 1000

// addSortedRuns writes rowCount keys once each, which every sorted run spans. It returns the last timestamp.
func addSortedRuns(t *testing.T, s *Store, rowCount, sortedRunCount int) (last hlc.Timestamp) {
	t.Helper()
	_, last = s.getTimestampBounds()
	for first := range sortedRunCount {
		for index := first; index < rowCount; index += sortedRunCount {
			last++
			s.AddVersion(fmt.Appendf(nil, "%04d", index), Version{Timestamp: last, Value: make([]byte, rowValueBytes)})
		}
		testkit.RequireNoError(t, s.FlushNow())
	}
	return last
}

func TestExpiryNeedsLittleScratchSpace(t *testing.T) {
	const keyCount, keysPerBuffer = 400, 20
	for _, test := range []struct {
		storage                     engine.Engine
		sortedRunCount, maxRowCount int
	}{
		{fullEngine{memengine.New()}, 2 * keyCount / keysPerBuffer, keysPerBuffer},
		{fullEngine{memengine.New()}, 1, keysPerBuffer},
		{memengine.New(), keyCount / keysPerBuffer, buffersPerSlice * keysPerBuffer},
	} {
		storage := test.storage
		s, err := Open(storage, Config{BufferBytes: keysPerBuffer * rowValueBytes, MaxSortedRunCount: 2})
		testkit.RequireNoError(t, err)
		last := addSortedRuns(t, s, keyCount, test.sortedRunCount)
		requireEqual(t, s.newJoin(0) == nil, storage.GetFreeBytes() == 0)
		for merge := s.newExpiry(last, nil); merge != nil; {
			countBefore := countEntries(t, storage, engine.PrefixBase)
			runSlice(t, merge)
			baseCount := countEntries(t, storage, engine.PrefixBase)
			if baseCount == countBefore || baseCount > countBefore+test.maxRowCount {
				t.Fatalf("a slice wrote %d rows, expected 1 to %d", baseCount-countBefore, test.maxRowCount)
			}
			if requireEqual(t, baseCount+countStoredVersions(t, s), keyCount); merge.IsComplete() {
				requireEqual(t, merge.IsPartial(), baseCount < keyCount)
				merge = s.newExpiry(last, nil)
			}
		}
		requireEqual(t, countEntries(t, storage, engine.PrefixBase), keyCount)
	}
}

func TestFlushesDuringALongMergeCauseNoOverload(t *testing.T) {
	const maxSortedRunCount = 16
	s, err := Open(memengine.New(), Config{BufferBytes: rowValueBytes, MaxSortedRunCount: maxSortedRunCount})
	testkit.RequireNoError(t, err)
	merge := s.newExpiry(addSortedRuns(t, s, 1000, maxSortedRunCount), nil)
	for runSlice(t, merge); !merge.IsComplete(); runSlice(t, merge) {
		addSortedRuns(t, s, 2, 2)
		requireEqual(t, s.IsOverloaded(), false)
		if join := merge.newInterposedJoin(); join != nil {
			runMerge(t, join)
		}
	}
}

// An abandoned join leaves its output beside the rest of its newest input.
func TestGenerationsKeepTheirOrderAfterAbandonedJoins(t *testing.T) {
	storage, config := memengine.New(), Config{BufferBytes: rowValueBytes, MaxSortedRunCount: 4}
	s, err := Open(storage, config)
	testkit.RequireNoError(t, err)
	for range 5 {
		addSortedRuns(t, s, 100, 1)
	}
	listIDs := func() (ids []sortedRunID) {
		for _, g := range s.layers.Load().sortedRuns {
			ids = append(ids, g.id)
		}
		return ids
	}
	for _, start := range []int{0, 1, 1, 0, 3, 2} {
		runSlice(t, s.newMerge(s.layers.Load().sortedRuns[start:][:3], s.measureScratchSpace()))
		expected := fmt.Sprint(listIDs())
		s, err = Open(storage, config)
		testkit.RequireNoError(t, err)
		requireEqual(t, fmt.Sprint(listIDs()), expected)
	}
}

// exhaustedEngine has space for no row.
type exhaustedEngine struct{ fullEngine }

type exhaustedIngestion struct {
	engine.Ingestion
	hasRow bool
}

func (e exhaustedEngine) NewOptionalIngestion() engine.Ingestion {
	return &exhaustedIngestion{Ingestion: e.NewIngestion()}
}

func (i *exhaustedIngestion) NewTableWriter() engine.TableWriter {
	return exhaustedWriter{i.Ingestion.NewTableWriter(), i}
}

func (i *exhaustedIngestion) CreateFile() engine.FileWriter {
	i.hasRow = true
	return i.Ingestion.CreateFile()
}

func (i *exhaustedIngestion) Commit() error {
	if i.hasRow {
		return engine.ErrNoSpace
	}
	return i.Ingestion.Commit()
}

type exhaustedWriter struct {
	engine.TableWriter
	ingestion *exhaustedIngestion
}

func (w exhaustedWriter) Set([]byte, []byte) { w.ingestion.hasRow = true }

func TestDeletedVersionsExpireWithoutAnyScratchSpace(t *testing.T) {
	const valueBytes = 1000
	storage := exhaustedEngine{fullEngine{memengine.New()}}
	s, err := Open(storage, Config{BufferBytes: valueBytes})
	testkit.RequireNoError(t, err)
	for _, v := range []Version{{Timestamp: 1, Value: make([]byte, valueBytes)}, {Timestamp: 2, IsTombstone: true}} {
		s.AddVersion([]byte("a"), v)
		testkit.RequireNoError(t, s.FlushNow())
	}
	_, err = s.newExpiry(2, nil).WriteNext(math.MaxInt64)
	requireEqual(t, errors.Is(err, engine.ErrNoSpace), true)
	runMerge(t, s.newExpiry(2, nil))
	requireEqual(t, countStoredVersions(t, s), 0)
}

// A fence before the cut would hide the rows that the expiry has just moved to the base.
func TestCutGenerationKeepsTheRestOfItsFences(t *testing.T) {
	g := &sortedRun{intervals: []keyInterval{{[]byte("a"), []byte("z")}}}
	for _, span := range []meta.Span{{Start: []byte("a"), End: []byte("c")}, {Start: []byte("k"), End: []byte("p")}, {Start: []byte("x")}} {
		g.fences = g.fences.withFence(fence{Span: span})
	}
	rest := g.cutBefore([]byte("m"), 1)
	for key, expected := range map[string]bool{"b": false, "l": false, "m": true, "o": true, "q": false, "y": true} {
		if _, isHidden := rest.fences.findFence([]byte(key)); isHidden != expected {
			t.Errorf("key %q is hidden: %t, expected %t", key, isHidden, expected)
		}
	}
}

func TestStatsReportABacklogOfMerges(t *testing.T) {
	const maxSortedRunCount = 4
	s, err := Open(memengine.New(), Config{BufferBytes: rowValueBytes, MaxSortedRunCount: maxSortedRunCount})
	testkit.RequireNoError(t, err)
	addSortedRuns(t, s, 2*maxSortedRunCount, 2*maxSortedRunCount)
	requireEqual(t, s.GetStats().IsOverloaded, false)
	addSortedRuns(t, s, 2, 1)
	requireEqual(t, s.GetStats().IsOverloaded, true)
}
