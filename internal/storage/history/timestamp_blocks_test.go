package history

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func formatEventKey(index int) []byte { return fmt.Appendf(nil, "event/%08d", index) }

func countRowsAt(t *testing.T, s *Store, at hlc.Timestamp) (rowCount int) {
	t.Helper()
	c, err := s.GetReader().OpenScanCursor(meta.Span{}, at)
	testkit.RequireNoError(t, err)
	c.RestrictToTimestamp()
	for c.SeekKey(nil); c.MoveToRow(); c.MoveToNextKey() {
		rowCount++
	}
	testkit.RequireNoError(t, c.Close())
	return rowCount
}

func TestScanReadsNoSortedRunAboveItsTimestamp(t *testing.T) {
	const keyCount, flushCount = 100, 10
	storage := &countingEngine{Engine: memengine.New()}
	s, err := Open(storage, Config{BufferBytes: 1 << 20, MaxSortedRunCount: 32})
	testkit.RequireNoError(t, err)
	for timestamp := range hlc.Timestamp(flushCount) {
		for index := range keyCount {
			s.AddVersion(formatEventKey(index), Version{Timestamp: timestamp + 1})
		}
		testkit.RequireNoError(t, s.FlushNow())
	}
	storage.moveCount = 0
	requireEqual(t, countRowsAt(t, s, 1), keyCount)
	requireEqual(t, storage.moveCount, 2) // One block, and the empty base.
}

func TestScansSkipBlocksOfNewerKeys(t *testing.T) {
	// Two logs get appends, so a series of newer keys lies between older ones, and another at the end.
	const eventCount, secondLogStart, maxMoveCount, eventsPerBlock = 5000, 100_000, 600, 40
	for _, destination := range []string{"write buffer", "sorted run", "base"} {
		storage := &countingEngine{Engine: memengine.New()}
		s, err := Open(storage, Config{BufferBytes: 1 << 18, MaxSortedRunCount: 32, CanFlushToBase: func() bool { return destination == "base" }})
		testkit.RequireNoError(t, err)
		for index := 1; index <= eventCount; index++ {
			s.AddVersion(formatEventKey(index), Version{Timestamp: hlc.Timestamp(index)})
			s.AddVersion(formatEventKey(secondLogStart+index), Version{Timestamp: hlc.Timestamp(index)})
		}
		if s.Commit(); destination != "write buffer" {
			testkit.RequireNoError(t, s.FlushNow())
		}
		requireEqual(t, s.GetStats().SortedRunCount > 0, destination == "sorted run")
		for at := 1; at <= eventCount; at += 37 {
			storage.moveCount = 0
			requireEqual(t, countRowsAt(t, s, hlc.Timestamp(at)), 2*at)
			start, hasNewerBlocks, err := s.GetReader().FindLastKeys(meta.Span{}, hlc.Timestamp(at), SuffixOptions{KeyCount: 1, SizeBytes: 1})
			testkit.RequireNoError(t, err)
			requireEqual(t, string(start), string(formatEventKey(secondLogStart+at)))
			maxCount := 2*at + 2*maxMoveCount
			if destination == "sorted run" {
				maxCount /= eventsPerBlock
			}
			if at < eventCount/2 && !hasNewerBlocks || storage.moveCount > maxCount {
				t.Fatalf("%s at timestamp %d: %d moves, hasNewerBlocks is %t", destination, at, storage.moveCount, hasNewerBlocks)
			}
		}
	}
}

func TestScanFindsOlderKeysBetweenTheSeriesOfTheBase(t *testing.T) {
	const seriesLength = 1000
	s, err := Open(memengine.New(), Config{BufferBytes: 1 << 16, MaxSortedRunCount: 32, CanFlushToBase: func() bool { return true }})
	testkit.RequireNoError(t, err)
	flushKeys := func(timestamp hlc.Timestamp, starts ...int) {
		for _, start := range starts {
			for index := range seriesLength {
				s.AddVersion(formatEventKey(start+index), Version{Timestamp: timestamp})
			}
		}
		testkit.RequireNoError(t, s.FlushNow())
	}
	flushKeys(1, seriesLength, 3*seriesLength)
	flushKeys(2, 0, 2*seriesLength)
	requireEqual(t, s.GetStats().SortedRunCount, 0)
	requireEqual(t, countRowsAt(t, s, 1), 2*seriesLength)
	// A lagging range adds an older key within a newer series, and a merge moves it to the base.
	s.AddVersion(append(formatEventKey(seriesLength/2), 'x'), Version{Timestamp: 1})
	testkit.RequireNoError(t, s.FlushNow())
	runMerge(t, s.newExpiry(1, nil))
	requireEqual(t, countRowsAt(t, s, 1), 2*seriesLength+1)
}

func TestScanThatOmitsNewerVersionsRecordsNoGap(t *testing.T) {
	s, err := Open(memengine.New(), Config{BufferBytes: 1 << 20, MaxSortedRunCount: 32})
	testkit.RequireNoError(t, err)
	for index := range 4 * minGapKeyCount {
		s.AddVersion(formatEventKey(index), Version{Timestamp: 1, IsTombstone: true})
	}
	testkit.RequireNoError(t, s.FlushNow())
	s.AddVersion(formatEventKey(minGapKeyCount), Version{Timestamp: 2})
	testkit.RequireNoError(t, s.FlushNow())
	requireEqual(t, countRowsAt(t, s, 1), 0)
	requireEqual(t, countRowsAt(t, s, 2), 1)
}

// A descending scan holds all rows of the suffix in memory, whatever its row limit.
func TestLastKeysContinueBelowANewerSeriesOfTheBase(t *testing.T) {
	const seriesLength, keyCount = 1000, 10
	s, err := Open(memengine.New(), Config{BufferBytes: 1 << 16, MaxSortedRunCount: 32, CanFlushToBase: func() bool { return true }})
	testkit.RequireNoError(t, err)
	for seriesIndex := range 2 {
		for index := range seriesLength {
			s.AddVersion(formatEventKey(seriesIndex*seriesLength+index), Version{Timestamp: hlc.Timestamp(seriesIndex + 1)})
		}
		testkit.RequireNoError(t, s.FlushNow())
	}
	requireEqual(t, s.GetStats().SortedRunCount, 0)
	start, _, err := s.GetReader().FindLastKeys(meta.Span{}, 1, SuffixOptions{KeyCount: keyCount, SizeBytes: 1 << 20})
	testkit.RequireNoError(t, err)
	requireEqual(t, string(start), string(formatEventKey(seriesLength-keyCount)))
}
