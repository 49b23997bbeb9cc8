package pebbleengine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func drawKey(random *rand.Rand) []byte {
	if random.IntN(2) == 0 {
		return fmt.Appendf([]byte{engine.PrefixBase}, "k%d", random.IntN(300))
	}
	prefix := fmt.Appendf([]byte{engine.PrefixHistory}, "k%d%s", random.IntN(20), engine.KeyTerminator)
	return binary.BigEndian.AppendUint64(prefix, uint64(random.IntN(30)))
}

func drawSortedKeys(random *rand.Rand, maxCount int) (keys [][]byte) {
	for range maxCount {
		keys = append(keys, drawKey(random))
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// drawSpan returns bounds without a version suffix, as an excise requires.
func drawSpan(random *rand.Rand) pebble.KeyRange {
	keys := drawSortedKeys(random, 20)
	index := random.IntN(len(keys) - 1)
	return pebble.KeyRange{Start: comparer.Split.Prefix(keys[index]), End: appendNextPrefix(nil, comparer.Split.Prefix(keys[index+1]))}
}

// applyRandomChange makes the same change to any engine for one seed.
func applyRandomChange(e engine.Engine, seed uint64) error {
	random := rand.New(rand.NewPCG(seed, 0))
	if random.IntN(5) == 0 {
		span := drawSpan(random)
		return e.Excise(span.Start, span.End)
	}
	ingestion := e.NewIngestion()
	defer ingestion.Discard()
	writer, keys := ingestion.NewTableWriter(), drawSortedKeys(random, 1+random.IntN(300))
	keys = keys[random.IntN(len(keys)):]
	for index, key := range keys[:1+random.IntN(len(keys))] {
		if index+1 < len(keys) && random.IntN(30) == 0 {
			writer.DeleteRange(key, keys[index+1])
		}
		if choice := random.IntN(10); choice < 2 {
			writer.Delete(key)
		} else if choice < 9 {
			value := makeValue(random.Int())[:random.IntN(1000)]
			clear(value[:len(value)*int(seed%2)/2]) // Half of the tables are compressed.
			writer.Set(key, value)
		}
	}
	return ingestion.Commit()
}

func checkEstimateBounds(t *testing.T, iterator engine.Iterator, key, limit []byte, entryCount int) {
	t.Helper()
	entryOffset := entryCount * bytes.Compare(limit, key)
	estimate, isKnown := iterator.EstimateKeyAt(key, limit, entryOffset)
	if isKnown && bytes.Compare(estimate, key)*bytes.Compare(estimate, limit) > 0 {
		t.Errorf("EstimateKeyAt(%q, %q, %d) returns %q, expected a key between the two", key, limit, entryOffset, estimate)
	}
}

func compareIterators(t *testing.T, random *rand.Rand, actual, expected engine.Iterator) {
	t.Helper()
	for range 40 {
		key, seek := drawKey(random), engine.Iterator.SeekGE
		if actual.SetExpectsAbsence(random.IntN(2) == 0); random.IntN(3) > 0 {
			seek = engine.Iterator.SeekPrefixGE
		}
		checkEstimateBounds(t, actual, key, drawKey(random), 1<<random.IntN(6))
		isFound, isExpected := seek(actual, key), seek(expected, key)
		for stepCount := 1 << random.IntN(9); stepCount > 0 && (isFound || isExpected); stepCount-- {
			if isFound != isExpected || !bytes.Equal(actual.Key(), expected.Key()) || !bytes.Equal(actual.Value(), expected.Value()) {
				t.Errorf("a move after the seek of %q found %q or its value wrongly; a key was expected: %t; error: %v", key, actual.Key(), isExpected, actual.Err())
				return
			}
			isFound, isExpected = actual.Next(), expected.Next()
		}
	}
}

// Each comparison runs beside the next changes, on a state whose files are being replaced.
func TestIteratorsMatchTheModelThroughChangesCompactionsAndCrashes(t *testing.T) {
	seedCount := uint64(12)
	if testing.Short() {
		seedCount = 3
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, fs, model := rand.New(rand.NewPCG(seed, 1)), vfs.NewCrashableMem(), memengine.New()
			for range 2 {
				e, err := Open(Config{
					FS: fs, Directory: testDirectory, MemoryBytes: MinMemoryBytes, Logger: slog.New(slog.DiscardHandler),
					IndexBytes: []int64{1 << 30, 1 << 30, 8000}[seed%3], MaxOpenFiles: int(1 + seed%2*1000), OnFatalError: func(err error) { t.Error(err) },
				})
				testkit.RequireNoError(t, err)
				compareWithModel(t, random, e, model)
				crashed := fs.CrashClone(vfs.CrashCloneCfg{})
				testkit.RequireNoError(t, e.Close())
				if fs = crashed; e.GetIndexBytes() != 0 || e.files.openCount.Load() != 0 {
					t.Errorf("Close leaves %d index bytes and %d descriptors", e.GetIndexBytes(), e.files.openCount.Load())
				}
			}
		})
	}
}

// Files in memory have no descriptors, so only this test makes the engine's own system calls.
func TestIteratorsMatchTheModelOnDisk(t *testing.T) {
	testkit.SkipInQuickRun(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			e, err := Open(Config{
				FS: vfs.Default, Directory: t.TempDir(), MemoryBytes: MinMemoryBytes, Logger: slog.New(slog.DiscardHandler),
				MaxOpenFiles: int(1 + seed%2*1000), OnFatalError: func(err error) { t.Error(err) },
			})
			testkit.RequireNoError(t, err)
			compareWithModel(t, rand.New(rand.NewPCG(seed, 3)), e, memengine.New())
			if testkit.RequireNoError(t, e.Close()); e.files.openCount.Load() != 0 {
				t.Errorf("Close leaves %d descriptors", e.files.openCount.Load())
			}
		})
	}
}

// startBypass treats the files that can bypass the page cache as if they had just missed it often.
func startBypass(e *Engine) {
	e.files.mutex.Lock()
	defer e.files.mutex.Unlock()
	for _, f := range e.files.files {
		if f.mutex.RLock(); f.access.sectorBytes > 0 {
			f.missScore.Store(minBypassScore)
		}
		f.mutex.RUnlock()
	}
}

func compareWithModel(t *testing.T, random *rand.Rand, e *Engine, model engine.Engine) {
	t.Helper()
	var readers sync.WaitGroup
	defer readers.Wait()
	for range 40 {
		seed := random.Uint64()
		testkit.RequireNoError(t, applyRandomChange(e, seed))
		testkit.RequireNoError(t, applyRandomChange(model, seed))
		lower, upper := []byte(nil), []byte{0xff}
		if random.IntN(4) == 0 {
			lower, upper = drawSpan(random).Start, drawKey(random)
		}
		actual, err := e.NewIterator(lower, upper)
		testkit.RequireNoError(t, err)
		expected, err := model.NewIterator(lower, upper)
		testkit.RequireNoError(t, err)
		startBypass(e)
		readers.Go(func() {
			compareIterators(t, rand.New(rand.NewPCG(seed, 2)), actual, expected)
			if err := actual.Close(); err != nil {
				t.Error(err)
			}
		})
		switch span := drawSpan(random); random.IntN(12) {
		case 0:
			testkit.RequireNoError(t, e.db.Compact(t.Context(), span.Start, span.End, false))
		case 1:
			testkit.RequireNoError(t, e.rewriteSlice(span))
		}
	}
}
