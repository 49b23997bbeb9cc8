package pebbleengine

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// A disk of smallTableDiskBytes has tables of minTableBytes.
const smallTableDiskBytes, levelRowCount, levelValueBytes = minTablesPerDisk * minTableBytes, 24_000, 1000

// freeSpaceFS reports a fixed amount of free space.
type freeSpaceFS struct {
	vfs.FS
	freeBytes uint64
}

func (fs freeSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.freeBytes}, nil
}

func openWithSmallTables(t *testing.T, fs vfs.FS) *Engine {
	t.Helper()
	e, err := Open(Config{
		FS: fs, Directory: testDirectory, MemoryBytes: MinMemoryBytes, DiskBytes: smallTableDiskBytes, FirstLevelBytes: 1 << 40,
		Logger: slog.New(slog.DiscardHandler), OnFatalError: func(err error) { t.Errorf("fatal engine error: %v", err) },
	})
	testkit.RequireNoError(t, err)
	return e
}

// mergeRows overwrites every step-th row from start on, as a merge does.
func (f *spaceFixture) mergeRows(start, step int) {
	ingestion := f.NewOptionalIngestion()
	writer, random := ingestion.NewTableWriter(), rand.NewChaCha8([32]byte{byte(start), byte(step)})
	for index := start; index < levelRowCount; index += step {
		value := make([]byte, levelValueBytes)
		_, _ = random.Read(value)
		f.rows[string(makeBaseKey(index))] = value
		writer.Set(makeBaseKey(index), value)
	}
	testkit.RequireNoError(f.t, ingestion.Commit())
}

func TestTablesOfMergesEndAtTheSameKeys(t *testing.T) {
	f := newSpaceFixtureOf(t, openWithSmallTables(t, vfs.NewMem()))
	f.mergeRows(0, 1)
	// The first merge goes to the empty first level.
	for index, step := range []int{9, 7, 11, 5, 400} {
		f.mergeRows(index, step)
	}
	state := f.visibility.current.Load()
	requireCount := func(name string, count, expectedCount int) {
		if count != expectedCount {
			t.Errorf("%s is %d, expected %d", name, count, expectedCount)
		}
	}
	requireCount("the number of sublevels", state.sublevelCount, 4)
	for _, sublevel := range state.levels[:state.sublevelCount] {
		requireCount("the number of tables in a sublevel", len(sublevel.tables), 4)
	}
}

func TestUpperLevelsTakeABoundedShareOfTheData(t *testing.T) {
	const dataBytes = levelRowCount * (levelValueBytes + 30)
	for name, test := range map[string]struct{ freeBytes, maxBytes uint64 }{
		"ample space":      {1 << 30, dataBytes * (100 + maxUpperPercent) / 100},
		"nearly full disk": {4 << 20, dataBytes * 5 / 4},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.SkipInQuickRun(t)
			f := newSpaceFixtureOf(t, openWithSmallTables(t, freeSpaceFS{vfs.NewMem(), test.freeBytes}))
			f.mergeRows(0, 1)
			for start := range 4 {
				f.mergeRows(start, 5)
			}
			f.checkSpace(test.maxBytes)
			if isCompacted := f.GetWrittenBytes(engine.PurposeCompaction) > 0; isCompacted != (test.freeBytes > dataBytes) {
				t.Errorf("a compaction has run: %t, with %d free bytes", isCompacted, test.freeBytes)
			}
		})
	}
}

func TestUpperLevelsShrinkOnlyWhileFewRemovedTablesAreKept(t *testing.T) {
	testkit.SkipInQuickRun(t)
	const dataBytes = levelRowCount * (levelValueBytes + 30)
	f := newSpaceFixtureOf(t, openWithSmallTables(t, freeSpaceFS{vfs.NewMem(), 1 << 30}))
	f.mergeRows(0, 1)
	for start := range 6 {
		f.mergeRows(start%2, 2)
	}
	reader, err := f.NewIterator(nil, []byte{engine.PrefixHistory})
	testkit.RequireNoError(t, err)
	sumWrittenBytes := func() uint64 {
		return f.GetWrittenBytes(engine.PurposeCompaction) + f.GetWrittenBytes(engine.PurposeRewrite)
	}
	for hasWaited := false; !hasWaited; {
		previousBytes := sumWrittenBytes()
		isFound, err := f.moveNextSpan()
		if testkit.RequireNoError(t, err); !isFound {
			t.Fatal("the upper levels have reached their bound beside the reader, expected a wait")
		}
		hasWaited = sumWrittenBytes() == previousBytes && f.db.Metrics().Table.ZombieSize >= minScratchTableCount*minTableBytes
	}
	testkit.RequireNoError(t, reader.Close())
	testkit.RequireNoError(t, f.applyChange(func() error { return nil }))
	f.checkSpace(dataBytes * (100 + maxUpperPercent) / 100)
}

func TestTablesBetweenTheKeysOfAnotherGoToTheLastLevel(t *testing.T) {
	const seriesCount, seriesLength = 5, 100
	f := newSpaceFixtureOf(t, openWithSmallTables(t, vfs.NewMem()))
	f.mergeRows(0, seriesLength)
	for series := range seriesCount {
		ingestion := f.NewIngestion()
		writer := ingestion.NewTableWriter()
		for index := series*seriesLength + 1; index < (series+1)*seriesLength; index++ {
			f.rows[string(makeBaseKey(index))] = makeValue(index)
			writer.Set(makeBaseKey(index), makeValue(index))
		}
		testkit.RequireNoError(t, ingestion.Commit())
	}
	if levelCount := len(f.visibility.current.Load().levels); levelCount != 1 {
		t.Errorf("the tables are in %d levels, expected 1", levelCount)
	}
	f.checkSpace(uint64(len(f.rows)) * levelValueBytes * 5 / 4)
}

func TestMergeOfLongSeriesBetweenFewRowsGoesToTheLastLevel(t *testing.T) {
	const seriesLength = 400
	f := newSpaceFixtureOf(t, openWithSmallTables(t, vfs.NewMem()))
	f.mergeRows(seriesLength-1, seriesLength)
	f.mergeRows(0, 2)
	if levelCount := len(f.visibility.current.Load().levels); levelCount != 1 {
		t.Errorf("the tables are in %d levels, expected 1", levelCount)
	}
	f.checkSpace(uint64(len(f.rows)) * levelValueBytes * 5 / 4)
}

func TestSmallTablesAboveOneLargeTableAreCompactedTogether(t *testing.T) {
	makeTable := func(level int, start, end string) tableSpan {
		return tableSpan{KeyRange: pebble.KeyRange{Start: []byte(start), End: []byte(end)}, level: level}
	}
	tables := []tableSpan{
		makeTable(lastLevel, "a", "m"), makeTable(0, "b", "c"), makeTable(firstLevel, "d", "e"), makeTable(0, "f", "g"),
		makeTable(0, "k", "p"), makeTable(lastLevel, "m", "z"),
	}
	if span := extendToCoveredTables(tables[1].KeyRange, tables); string(span.Start) != "b" || string(span.End) != "g" {
		t.Errorf("the span is [%s, %s), expected [b, g)", span.Start, span.End)
	}
}

// writeFormerLevels writes rows to a database with the shape of cluster version 8, at a sixteenth of its sizes or less.
func writeFormerLevels(t *testing.T, fs vfs.FS) (rows map[string][]byte) {
	t.Helper()
	e := openWithSmallTables(t, fs)
	f := &spaceFixture{Engine: e, t: t, rows: map[string][]byte{}}
	f.stopBackgroundWork()
	testkit.RequireNoError(t, e.visibility.current.Swap(nil).releaseReference())
	testkit.RequireNoError(t, e.db.Close())
	options := e.newOptions()
	defer options.Cache.Unref()
	options.LBaseMaxBytes, options.Experimental.LevelMultiplier, options.L0CompactionThreshold = 64<<10, 4, 1
	var err error
	e.db, err = pebble.Open(testDirectory, options)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, e.publishState())
	f.mergeRows(0, 3)
	for start := 0; !hasFormerLevels(e); start++ {
		f.mergeRows(start, 200)
		testkit.WaitUntil(t, testTimeout, "the compactions end", func() bool { return e.db.Metrics().Compact.NumInProgress == 0 })
	}
	testkit.RequireNoError(t, e.Close())
	return f.rows
}

func hasFormerLevels(e *Engine) bool {
	levels := e.db.Metrics().Levels
	return levels[firstLevel-1].TablesCount > 0 && levels[firstLevel-2].TablesCount+levels[firstLevel-3].TablesCount > 0
}

func TestFormerLevelsAreEmptiedThroughCrashes(t *testing.T) {
	testkit.SkipInQuickRun(t)
	const maxCrashCount, operationsPerCrash = 8, 13
	memory := vfs.NewCrashableMem()
	rows := writeFormerLevels(t, memory)
	var mutex sync.Mutex
	var crashed []vfs.FS
	var operationCount int
	crashingFS := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && len(crashed) < maxCrashCount {
			if operationCount++; operationCount%operationsPerCrash == 0 {
				crashed = append(crashed, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 1))}))
			}
		}
		return nil
	}))
	migrateDatabase := func(fs vfs.FS) {
		f := &spaceFixture{Engine: openWithSmallTables(t, fs), t: t, rows: rows}
		f.stopBackgroundWork()
		f.checkSpace(uint64(len(rows)) * levelValueBytes * 3 / 2)
		levels := f.db.Metrics().Levels
		if slices.ContainsFunc(levels[1:firstLevel], func(l pebble.LevelMetrics) bool { return l.TablesCount > 0 }) {
			t.Errorf("levels 1 to 4 still have tables:\n%s", f.db.Metrics())
		}
		testkit.RequireNoError(t, f.Close())
	}
	migrateDatabase(crashingFS)
	if len(crashed) < maxCrashCount/2 {
		t.Fatalf("the migration had only %d crash points", len(crashed))
	}
	for _, fs := range crashed {
		migrateDatabase(fs)
	}
}
