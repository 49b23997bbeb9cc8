package history

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// reporter is what testing.TB and rapid.T have in common.
type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func requireEqual[T comparable](t reporter, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("got\n%v\nexpected\n%v", actual, expected)
	}
}

func countEntries(t reporter, storage engine.Engine, prefix byte) (count int) {
	iterator, err := storage.NewIterator([]byte{prefix}, []byte{prefix + 1})
	testkit.RequireNoError(t, err)
	for isValid := iterator.SeekGE(nil); isValid; isValid = iterator.Next() {
		count++
	}
	testkit.RequireNoError(t, iterator.Close())
	return count
}

// requireNoOrphans checks that the engine has no file or table beyond those of the sorted runs.
func requireNoOrphans(t reporter, s *Store) {
	var files []engine.FileID
	var tableRuns []*sortedRun
	for _, g := range s.layers.Load().sortedRuns {
		for _, file := range g.files {
			files = append(files, file.Index.File)
		}
		if len(g.files) == 0 {
			tableRuns = append(tableRuns, g)
		}
	}
	slices.Sort(files)
	requireEqual(t, fmt.Sprint(s.storage.ListFiles()), fmt.Sprint(files))
	requireEqual(t, countEntries(t, s.storage, engine.PrefixHistory), countVersions(t, s, tableRuns))
}

// countStoredVersions counts those above the base, once no merge has inputs to remove.
func countStoredVersions(t reporter, s *Store) int {
	requireNoOrphans(t, s)
	return countVersions(t, s, s.layers.Load().sortedRuns)
}

func countVersions(t reporter, s *Store, sortedRuns []*sortedRun) (count int) {
	for _, g := range sortedRuns {
		c, _, err := s.openEngineView(meta.Span{})
		testkit.RequireNoError(t, err)
		c.layers = []layer{g}
		for c.SeekKey(nil); c.IsValid; c.MoveToNextVersion() {
			count++
		}
		testkit.RequireNoError(t, c.Close())
	}
	return count
}

// countingEngine counts the moves of its iterators, and the reads of blocks from its files as moves too.
type countingEngine struct {
	engine.Engine
	moveCount int
}

type countingFileReader struct {
	engine.FileReader
	moveCount *int
}

func (i countingIterator) NewFileReader() engine.FileReader {
	return countingFileReader{i.Iterator.NewFileReader(), i.moveCount}
}

func (r countingFileReader) ReadBytes(extent engine.Extent, readAheadEnd uint64) ([]byte, error) {
	*r.moveCount++
	return r.FileReader.ReadBytes(extent, readAheadEnd)
}

type countingIterator struct {
	engine.Iterator
	moveCount *int
}

func (e *countingEngine) NewIterator(lower, upper []byte) (engine.Iterator, error) {
	iterator, err := e.Engine.NewIterator(lower, upper)
	return countingIterator{iterator, &e.moveCount}, err
}

func (i countingIterator) Clone(lower, upper []byte) (engine.Iterator, error) {
	clone, err := i.Iterator.Clone(lower, upper)
	return countingIterator{clone, i.moveCount}, err
}

func (i countingIterator) Next() bool             { *i.moveCount++; return i.Iterator.Next() }
func (i countingIterator) SeekGE(key []byte) bool { *i.moveCount++; return i.Iterator.SeekGE(key) }
func (i countingIterator) SeekPrefixGE(key []byte) bool {
	*i.moveCount++
	return i.Iterator.SeekPrefixGE(key)
}

// openCountedStore has one range per first byte of a key.
func openCountedStore(t *testing.T) (*Store, *countingEngine) {
	t.Helper()
	storage := &countingEngine{Engine: memengine.New()}
	s, err := Open(storage, Config{BufferBytes: 1 << 20, MaxSortedRunCount: 8, FindRangeEnd: func(key []byte) []byte { return []byte{key[0] + 1} }})
	testkit.RequireNoError(t, err)
	return s, storage
}

func runMerge(t testing.TB, merge *Merge) {
	t.Helper()
	for !merge.IsComplete() {
		runSlice(t, merge)
	}
}

func runSlice(t testing.TB, merge *Merge) {
	t.Helper()
	_, err := merge.WriteNext(math.MaxInt64)
	testkit.RequireNoError(t, err)
	merge.Publish()
	testkit.RequireNoError(t, merge.RemoveInputs())
}

// countMoves returns how often read, which must find a version, moves an iterator of the engine.
func countMoves(t *testing.T, s *Store, storage *countingEngine, span meta.Span, read func(*Cursor) bool) int {
	t.Helper()
	c, err := s.GetReader().OpenCursor(span)
	testkit.RequireNoError(t, err)
	storage.moveCount = 0
	requireEqual(t, read(c), true)
	testkit.RequireNoError(t, c.Close())
	return storage.moveCount
}

func TestReadsProbeOnlyTheGenerationsThatMayHoldTheirKeys(t *testing.T) {
	s, storage := openCountedStore(t)
	s.AddVersion([]byte("m idle"), Version{Timestamp: 1})
	s.AddVersion([]byte("z 5 unwritten"), Version{Timestamp: 1})
	testkit.RequireNoError(t, s.FlushNow())
	runMerge(t, s.newExpiry(1, nil))
	for at := hlc.Timestamp(2); at < 10; at++ {
		for _, key := range []string{"a", "z 0", "z 9"} {
			s.AddVersion([]byte(key), Version{Timestamp: at})
		}
		testkit.RequireNoError(t, s.FlushNow())
	}
	for _, key := range []string{"m idle", "z 5 unwritten", "z 9"} {
		requireEqual(t, countMoves(t, s, storage, meta.Span{}, func(c *Cursor) bool { return c.SeekVersion([]byte(key), 20) }), 1)
	}
	requireEqual(t, countMoves(t, s, storage, meta.NewPrefixSpan([]byte("m")), func(c *Cursor) bool { return c.SeekKey(nil) }), 1)
}

func TestScanSeeksPastManyVersions(t *testing.T) {
	// In tables, each of the two skips costs each sorted run that it moves some steps and one seek.
	checkScanPastManyVersions(t, true, 5*(maxStepCount+1))
	// In files, they read the one block of keys of each sorted run, one block of overwritten versions, and the empty base.
	checkScanPastManyVersions(t, false, 5)
}

func checkScanPastManyVersions(t *testing.T, mustWriteTables bool, maxMoveCount int) {
	t.Helper()
	s, storage := openCountedStore(t)
	s.config.MustWriteTables = func() bool { return mustWriteTables }
	for at := hlc.Timestamp(1); at <= 30_000; at++ {
		if s.AddVersion([]byte("a"), Version{Timestamp: at}); at%10_000 == 0 {
			s.AddVersion([]byte("b"), Version{Timestamp: at})
			testkit.RequireNoError(t, s.FlushNow())
		}
	}
	moveCount := countMoves(t, s, storage, meta.Span{}, func(c *Cursor) bool {
		return c.SeekKey(nil) && c.SkipNewerVersions(15_000) && c.Timestamp == 15_000 && c.MoveToNextKey() && string(c.Key) == "b"
	})
	if moveCount > maxMoveCount {
		t.Errorf("the iterators moved %d times, expected at most %d", moveCount, maxMoveCount)
	}
}

func TestExpiryLeavesOneEntryPerLiveKey(t *testing.T) {
	s, storage := openCountedStore(t)
	for at := hlc.Timestamp(1); at <= 10; at++ {
		s.AddVersion([]byte("kept"), Version{Timestamp: at})
		s.AddVersion([]byte("removed"), Version{Timestamp: at, IsTombstone: at == 10})
		testkit.RequireNoError(t, s.FlushNow())
		if at%5 == 0 {
			limits := []Limit{{Span: meta.Span{End: []byte("l")}, Threshold: at}}
			runMerge(t, s.newExpiry(at, limits))
			versionBytes := GetVersionSize([]byte("kept"), nil)
			requireEqual(t, [2]int64{limits[0].DroppedBytes, limits[0].MovedBytes}, [2]int64{4 * versionBytes, versionBytes})
		}
	}
	requireEqual(t, countEntries(t, storage, engine.PrefixBase), 1)
	requireEqual(t, countStoredVersions(t, s)+countEntries(t, storage, engine.PrefixSummary), 0)
}

func TestExpiryTakesAPartlyExpiredGenerationOnlyIfItIsLarge(t *testing.T) {
	for partlyExpiredRowCount, expectedInputCount := range map[int]int{5: 1, 20: 2} {
		s, _ := openCountedStore(t)
		threshold := addSortedRuns(t, s, 10, 1) + 1
		addSortedRuns(t, s, partlyExpiredRowCount, 1)
		requireEqual(t, len(s.newExpiry(threshold, nil).inputs), expectedInputCount)
	}
}

func TestExpiredGenerationsCauseAJoinOnlyInABacklog(t *testing.T) {
	s, _ := openCountedStore(t)
	maxCount := s.config.MaxSortedRunCount
	addSortedRuns(t, s, maxCount+2, maxCount+2)
	requireEqual(t, s.newJoin(1) != nil, true)
	requireEqual(t, s.newJoin(2) != nil, false)
	requireEqual(t, s.newJoin(addSortedRuns(t, s, 1, 1)) != nil, true)
}

func TestJoinsBoundTheGenerationsAndRewriteLittle(t *testing.T) {
	const flushCount = 400
	s, _ := openCountedStore(t)
	var rewrittenBytes int64
	for at := hlc.Timestamp(1); at <= flushCount; at++ {
		s.AddVersion([]byte("a"), Version{Timestamp: at})
		testkit.RequireNoError(t, s.FlushNow())
		if merge := s.newJoin(0); merge != nil {
			rewrittenBytes += sumSizes(merge.inputs)
			runMerge(t, merge)
		}
		requireEqual(t, s.GetStats().SortedRunCount <= s.config.MaxSortedRunCount, true)
	}
	if factor := rewrittenBytes / s.GetStats().SortedRunBytes; factor > 10 {
		t.Errorf("the joins wrote each version %d times, expected at most 10", factor)
	}
}

func TestMigrationKeepsWhatTheSavedStatesInclude(t *testing.T) {
	storage := memengine.New()
	ingestion := storage.NewIngestion()
	tables := newTableWriter(ingestion, firstFormat, fenceSet{})
	for _, key := range []string{"a", "b\x00", "outside"} {
		for at := hlc.Timestamp(5); at > 0; at-- {
			tables.addVersion([]byte(key), Version{Timestamp: at, Value: []byte(key)})
		}
	}
	testkit.RequireNoError(t, ingestion.Commit())
	for range 2 {
		s, err := Open(storage, Config{})
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, s.Migrate(func() (limits, savedStates []Limit) {
			return []Limit{{Span: meta.Span{End: []byte("c")}, Threshold: 2}}, []Limit{{Span: meta.Span{End: []byte("c")}, Threshold: 4}}
		}))
		c, err := s.GetReader().OpenCursor(meta.Span{})
		testkit.RequireNoError(t, err)
		var actual []string
		for c.SeekKey(nil); c.IsValid; c.MoveToNextVersion() {
			actual = append(actual, fmt.Sprint(string(c.Value), c.Timestamp))
		}
		testkit.RequireNoError(t, c.Close())
		requireEqual(t, strings.Join(actual, " "), "a4 a3 a2 b\x004 b\x003 b\x002")
		requireEqual(t, countEntries(t, storage, engine.PrefixFirstFormat), 0)
	}
}
