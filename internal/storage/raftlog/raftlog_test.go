package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const testDirectory = "/log"

// replayLog opens and replays a log, which is closed when the test ends.
func replayLog(t testing.TB, fs vfs.FS, directory string, firstSegment uint64) (*Log, []string, error) {
	t.Helper()
	log, err := Open(fs, directory)
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { testkit.RequireNoError(t, log.Close()) })
	var records []string
	err = log.Replay(firstSegment, func(record []byte) error {
		records = append(records, string(record))
		return nil
	})
	return log, records, err
}

func openLog(t testing.TB, fs vfs.FS) *Log {
	t.Helper()
	log, _, err := replayLog(t, fs, testDirectory, 0)
	testkit.RequireNoError(t, err)
	return log
}

func syncRecords(log *Log, records ...string) error {
	for _, record := range records {
		log.Append([]byte(record))
	}
	result := make(chan error, 1)
	log.Sync(func(_ meta.DiskCounter, err error) { result <- err })
	return <-result
}

func readFile(t testing.TB, fs vfs.FS, path string) []byte {
	t.Helper()
	file, err := fs.Open(path)
	testkit.RequireNoError(t, err)
	data, err := io.ReadAll(file)
	testkit.RequireNoError(t, errors.Join(err, file.Close()))
	return data
}

func writeFile(t testing.TB, fs vfs.FS, path string, data []byte) {
	t.Helper()
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	testkit.RequireNoError(t, err)
	_, err = file.WriteAt(data, 0)
	testkit.RequireNoError(t, errors.Join(err, file.Close()))
}

func TestRecordsOfAllSizesSurviveOnDisk(t *testing.T) {
	directory := t.TempDir()
	log, _, err := replayLog(t, vfs.Default, directory, 0)
	testkit.RequireNoError(t, err)
	var expected []string
	for index, size := range []int{0, 1, 4000, pageBytes - blockHeaderBytes - 2, 70_000, 127, 128, 16_383, 16_384, 6<<20 + 5, 9} {
		expected = append(expected, strings.Repeat(string(rune('a'+index)), size))
		testkit.RequireNoError(t, syncRecords(log, expected[index]))
	}
	reopened, actual, err := replayLog(t, vfs.Default, directory, 0)
	testkit.RequireNoError(t, err)
	if !slices.Equal(actual, expected) || reopened.GetCounter() != meta.DiskCounter(len(expected)) {
		t.Fatalf("replayed %d records with counter %d, expected %d equal ones", len(actual), reopened.GetCounter(), len(expected))
	}
}

func TestIdleLogDoesNotGrowAndKeepsItsCounter(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, fs)
	log.Append([]byte("record"))
	if names, _ := fs.List(testDirectory); len(names) != 0 {
		t.Fatalf("files %v exist before the first Sync", names)
	}
	segment := log.Rotate()
	if err := log.RemoveBefore(segment); err == nil {
		t.Fatal("RemoveBefore accepted a segment that was not synced")
	}
	for range 1000 {
		testkit.RequireNoError(t, syncRecords(log))
	}
	testkit.RequireNoError(t, log.RemoveBefore(segment))
	if size := len(readFile(t, fs, log.getSegmentPath(segment))); size != firstBlockStart {
		t.Errorf("segment has %d bytes, expected %d", size, firstBlockStart)
	}
	reopened, records, err := replayLog(t, fs, testDirectory, segment)
	testkit.RequireNoError(t, err)
	if len(records) != 0 || reopened.GetCounter() != 1000 || reopened.GetOldestSegment() != segment {
		t.Errorf("records %q, counter %d, oldest segment %d", records, reopened.GetCounter(), reopened.GetOldestSegment())
	}
}

func TestSyncsDuringASyncShareOneWriteAndCompleteInOrder(t *testing.T) {
	var syncCount, writeCount atomic.Int64
	var isBlocking atomic.Bool
	blocked, released := make(chan struct{}), make(chan struct{})
	log := openLog(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && isBlocking.Load() {
			writeCount.Add(1)
		}
		if op.Kind == errorfs.OpFileSyncData && isBlocking.Load() && syncCount.Add(1) == 1 {
			close(blocked)
			<-released
		}
		return nil
	})))
	testkit.RequireNoError(t, syncRecords(log))
	isBlocking.Store(true)
	var order []int
	var completed sync.WaitGroup
	for index := range 100 {
		completed.Add(1)
		log.Append([]byte("record"))
		log.Sync(func(meta.DiskCounter, error) { order = append(order, index); completed.Done() })
		<-blocked
	}
	close(released)
	completed.Wait()
	// Each of the two groups syncs a block. The first extends the file, so it also writes unused sectors and syncs a slot.
	if syncCount.Load() != 3 || writeCount.Load() != 4 || !slices.IsSorted(order) {
		t.Fatalf("%d syncs and %d writes, expected 3 and 4; completion order %v", syncCount.Load(), writeCount.Load(), order)
	}
}

func TestFirstFailureIsFinal(t *testing.T) {
	for failedIndex := range int32(12) {
		injector := &errorfs.Toggle{Injector: errorfs.ErrInjected.If(errorfs.OnIndex(failedIndex))}
		fs := vfs.NewMem()
		log := openLog(t, errorfs.Wrap(fs, injector))
		injector.On()
		var synced []string
		var failure error
		for index := 0; failure == nil; index++ {
			log.Rotate()
			record := fmt.Sprint(index)
			if failure = syncRecords(log, record); failure == nil {
				synced = append(synced, record)
			}
		}
		if err := syncRecords(log, "late"); !errors.Is(err, failure) {
			t.Fatalf("operation %d failed, and the next Sync returned %v", failedIndex, err)
		}
		_, records, err := replayLog(t, fs, testDirectory, 0)
		testkit.RequireNoError(t, err)
		if len(records) < len(synced) || slices.Contains(records, "late") {
			t.Fatalf("operation %d failed; replayed %q after syncing %q", failedIndex, records, synced)
		}
	}
}

func TestDamageToSyncedDataIsReported(t *testing.T) {
	flipByteOf := func(text string) func([]byte) []byte {
		return func(data []byte) []byte { data[bytes.Index(data, []byte(text))] ^= 1; return data }
	}
	truncateAt := func(size int) func([]byte) []byte { return func(data []byte) []byte { return data[:size] } }
	for name, test := range map[string]struct {
		segment      uint64
		damage       func(data []byte) []byte // nil removes the file
		hasEmptySync bool
	}{
		"missing first segment":    {segment: 0},
		"missing middle segment":   {segment: 1},
		"missing newest segment":   {segment: 2},
		"truncated newest segment": {segment: 2, damage: truncateAt(firstBlockStart)},
		"truncated last block":     {segment: 2, damage: truncateAt(firstBlockStart + 2*blockHeaderBytes)},
		"truncated sealed segment": {segment: 1, damage: truncateAt(firstBlockStart)},
		"last block of sealed":     {segment: 1, damage: flipByteOf("second 1")},
		"segment header":           {segment: 2, damage: flipByteOf(segmentMagic)},
		"empty file":               {segment: 2, damage: truncateAt(0)},
		"payload before a block":   {segment: 2, damage: flipByteOf("first 2")},
		"header before a block":    {segment: 2, damage: func(data []byte) []byte { data[firstBlockStart] ^= 1; return data }},
		"last payload":             {segment: 2, damage: flipByteOf("second 2")},
		"last block header":        {segment: 2, damage: func(data []byte) []byte { data[bytes.Index(data, []byte("second 2"))-2] ^= 1; return data }},
		"zeroed last page":         {segment: 2, damage: func(data []byte) []byte { clear(data[firstBlockStart:]); return data }},
		"last block before a slot": {segment: 2, damage: flipByteOf("second 2"), hasEmptySync: true},
		"truncation before a slot": {segment: 2, damage: truncateAt(firstBlockStart), hasEmptySync: true},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			log := openLog(t, fs)
			for segment := range 3 {
				if segment > 0 {
					log.Rotate()
				}
				testkit.RequireNoError(t, syncRecords(log, fmt.Sprint("first ", segment)))
				testkit.RequireNoError(t, syncRecords(log, fmt.Sprint("second ", segment)))
			}
			if test.hasEmptySync {
				testkit.RequireNoError(t, syncRecords(log))
			}
			path := log.getSegmentPath(test.segment)
			if test.damage == nil {
				testkit.RequireNoError(t, fs.Remove(path))
			} else {
				writeFile(t, fs, path, test.damage(readFile(t, fs, path)))
			}
			if _, _, err := replayLog(t, fs, testDirectory, 0); !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), path) {
				t.Fatalf("Replay returned %v, expected ErrCorrupt naming %s", err, path)
			}
		})
	}
	if _, _, err := replayLog(t, vfs.NewMem(), testDirectory, 3); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Replay of an empty directory from segment 3 returned %v", err)
	}
}

func TestOtherFormatVersionIsRefused(t *testing.T) {
	data := segmentHeader{}.encodeHeader()[:segmentHeaderBytes-checksumBytes]
	data[len(segmentMagic)]++
	_, err := decodeSegmentHeader((*[segmentHeaderBytes]byte)(appendChecksum(data)))
	if err == nil || !strings.Contains(err.Error(), "format version is 3") {
		t.Fatalf("decodeSegmentHeader returned %v", err)
	}
}

// crashModel is what a log must hold after a crash.
type crashModel struct {
	records      []string
	syncedCount  int
	counter      meta.DiskCounter
	firstSegment uint64
}

// TestCrashKeepsAPrefixWithAllSyncedRecords cuts the power before a random file operation, several times in a
// row on one directory. Each unsynced page and directory entry survives independently.
func TestCrashKeepsAPrefixWithAllSyncedRecords(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs, model := vfs.NewCrashableMem(), crashModel{}
		for range 4 {
			fs = runUntilCrash(t, random, fs, &model)
			log, records, err := replayLog(t, fs, testDirectory, model.firstSegment)
			if err != nil || len(records) < model.syncedCount || len(records) > len(model.records) ||
				!slices.Equal(records, model.records[:len(records)]) || log.GetCounter() < model.counter {
				t.Fatalf("seed %d: error %v, %d records, counter %d; synced %d of %d records, counter %d",
					seed, err, len(records), log.GetCounter(), model.syncedCount, len(model.records), model.counter)
			}
			// A boot marker distinguishes two copies of a log only by their counters.
			if len(records) > model.syncedCount && log.GetCounter() == model.counter {
				t.Fatalf("seed %d: %d unsynced records were replayed, and the counter is still %d", seed, len(records)-model.syncedCount, model.counter)
			}
			model.records, model.syncedCount, model.counter = records, len(records), log.GetCounter()
			if _, _, err := replayLog(t, fs, testDirectory, log.GetOldestSegment()); err != nil {
				t.Fatalf("seed %d: replay from the oldest segment: %v", seed, err)
			}
		}
	}
}

func runUntilCrash(t *testing.T, random *rand.Rand, fs *vfs.MemFS, model *crashModel) *vfs.MemFS {
	t.Helper()
	var crashed *vfs.MemFS
	remainingOperations := -1
	log, _, err := replayLog(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		if remainingOperations--; remainingOperations == 0 {
			crashed = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
		}
		return nil
	})), testDirectory, model.firstSegment)
	testkit.RequireNoError(t, err)
	for remainingOperations = 1 + random.IntN(100); crashed == nil; {
		segment, segmentStart := uint64(0), 0
		for range random.IntN(4) {
			if random.IntN(6) == 0 {
				segment, segmentStart = log.Rotate(), len(model.records)
			}
			record := strings.Repeat(fmt.Sprint(random.Uint32()), random.IntN(1<<random.IntN(11)))
			model.records = append(model.records, record)
			log.Append([]byte(record))
		}
		testkit.RequireNoError(t, syncRecords(log))
		if crashed != nil {
			break
		}
		if segment > 0 && random.IntN(2) == 0 {
			model.records, model.firstSegment = model.records[segmentStart:], segment
			testkit.RequireNoError(t, log.RemoveBefore(segment))
		}
		model.syncedCount, model.counter = len(model.records), log.GetCounter()
	}
	return crashed
}

// FuzzReplay overwrites part of a valid segment. Replay must report corruption, or lose nothing.
func FuzzReplay(f *testing.F) {
	expected := []string{"first", "second", "third"}
	original := vfs.NewMem()
	log := openLog(f, original)
	for _, record := range expected {
		testkit.RequireNoError(f, syncRecords(log, record))
	}
	path := log.getSegmentPath(0)
	segment := readFile(f, original, path)
	for _, offset := range []uint16{0, 9, firstSlotOffset, firstBlockStart + 16, firstBlockStart + 33, firstBlockStart + 2*sectorBytes + 34} {
		f.Add(offset, uint32(0xffffffff))
	}
	f.Fuzz(func(t *testing.T, offset uint16, overwrite uint32) {
		fs, damaged := vfs.NewMem(), slices.Clone(segment)
		byteOrder.PutUint32(damaged[int(offset)%(firstBlockStart+4*sectorBytes):], overwrite)
		testkit.RequireNoError(t, fs.MkdirAll(testDirectory, 0o700))
		writeFile(t, fs, path, damaged)
		_, records, err := replayLog(t, fs, testDirectory, 0)
		if !slices.Equal(records, expected[:len(records)]) || err == nil && len(records) < len(expected) {
			t.Fatalf("replayed %q with error %v", records, err)
		}
	})
}
