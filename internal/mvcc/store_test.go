package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/engine"
	"github.com/tidemark-db/tidemark/internal/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/testkit"
)

// countingEngine counts iterator moves and range deletions.
type countingEngine struct {
	engine.Engine
	moveCount, rangeDeleteCount int
}

type countingIterator struct {
	engine.Iterator
	counts *countingEngine
}

type countingBatch struct {
	engine.Batch
	counts *countingEngine
}

func (e *countingEngine) NewBatch() engine.Batch { return countingBatch{e.Engine.NewBatch(), e} }

func (e *countingEngine) NewIterator(lower, upper []byte) (engine.Iterator, error) {
	iterator, err := e.Engine.NewIterator(lower, upper)
	return countingIterator{iterator, e}, err
}

func (b countingBatch) DeleteRange(lower, upper []byte) {
	b.counts.rangeDeleteCount++
	b.Batch.DeleteRange(lower, upper)
}

func (i countingIterator) Next() bool {
	i.counts.moveCount++
	return i.Iterator.Next()
}

func (i countingIterator) NextPrefix() bool {
	i.counts.moveCount++
	return i.Iterator.NextPrefix()
}

func (i countingIterator) SeekGE(key []byte) bool {
	i.counts.moveCount++
	return i.Iterator.SeekGE(key)
}

func (i countingIterator) SeekPrefixGE(key []byte) bool {
	i.counts.moveCount++
	return i.Iterator.SeekPrefixGE(key)
}

func TestReadsSeekPastManyVersions(t *testing.T) {
	storage := &countingEngine{Engine: memengine.New()}
	store := NewStore(storage)
	batch := store.NewBatch()
	for timestamp := hlc.Timestamp(1); timestamp <= 100_000; timestamp++ {
		batch.Put([]byte("a"), nil, timestamp)
	}
	batch.Put([]byte("b"), nil, 1)
	testkit.RequireNoError(t, batch.Commit())
	requireRows(t, scanAll(t, store, 50_000), rowList{{"a", "", 50_000}, {"b", "", 1}})
	garbage, err := store.FindGarbage(meta.Span{}, 1, 10)
	testkit.RequireNoError(t, err)
	requireEqual(t, garbage.IsEmpty(), true)
	if storage.moveCount > 5*maxStepCount {
		t.Fatalf("the iterators moved %d times", storage.moveCount)
	}
}

func TestClearSpanUsesARangeTombstoneOnlyForLargeSpans(t *testing.T) {
	storage := &countingEngine{Engine: memengine.New()}
	store := NewStore(storage)
	batch := store.NewBatch()
	const keyCount = 2 * maxPointDeleteCount
	for index := range keyCount + 1 {
		batch.Put(formatKey(index), nil, 1)
	}
	testkit.RequireNoError(t, batch.Commit())
	testkit.RequireNoError(t, batch.ClearSpan(meta.Span{End: formatKey(160)}))
	requireEqual(t, storage.rangeDeleteCount, 0)
	testkit.RequireNoError(t, batch.ClearSpan(meta.Span{Start: formatKey(160), End: formatKey(keyCount)}))
	requireEqual(t, storage.rangeDeleteCount, 1)
	testkit.RequireNoError(t, batch.Commit())
	requireRows(t, scanAll(t, store, 1), rowList{{string(formatKey(keyCount)), "", 1}})
}

func TestGarbageFoundBeforeASnapshotIsNotCollected(t *testing.T) {
	for _, unrelatedCount := range []int{0, 100} {
		store, key, span := NewStore(memengine.New()), []byte("a"), meta.Span{End: []byte("b")}
		batch := store.NewBatch()
		batch.Put(key, nil, 1)
		batch.Delete(key, 2)
		testkit.RequireNoError(t, batch.Commit())
		exporter, err := store.NewExporter(span)
		testkit.RequireNoError(t, err)
		chunk, _, err := exporter.ReadChunk(1000)
		testkit.RequireNoError(t, cmp.Or(err, exporter.Close()))

		put, err := store.FindGarbage(span, 2, 1)
		requireEqual(t, batch.Collect(put), true)
		testkit.RequireNoError(t, cmp.Or(err, batch.Commit()))
		tombstone, err := store.FindGarbage(span, 2, 1)
		testkit.RequireNoError(t, cmp.Or(err, batch.ClearSpan(span), batch.Import(span, chunk)))
		requireEqual(t, batch.Collect(tombstone), false)
		for index := range unrelatedCount {
			testkit.RequireNoError(t, batch.ClearSpan(meta.Span{Start: formatKey(index), End: formatKey(index + 1)}))
		}
		testkit.RequireNoError(t, batch.Commit())
		requireEqual(t, batch.Collect(tombstone), false)
		testkit.RequireNoError(t, batch.Commit())
		requireRows(t, scanAll(t, store, 2), nil)
	}
}

func TestGarbageSearchInStepsFindsWhatOneStepFinds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store := NewStore(memengine.New())
		batch := store.NewBatch()
		for timestamp := range hlc.Timestamp(40) {
			if key := []byte(rapid.StringMatching(`[ab]{0,2}`).Draw(t, "key")); rapid.Bool().Draw(t, "isDelete") {
				batch.Delete(key, 1+timestamp)
			} else {
				batch.Put(key, nil, 1+timestamp)
			}
		}
		testkit.RequireNoError(t, batch.Commit())
		threshold := hlc.Timestamp(rapid.IntRange(0, 40).Draw(t, "threshold"))
		expected, err := store.FindGarbage(meta.Span{}, threshold, 100)
		testkit.RequireNoError(t, err)
		var found []write
		garbage, err := store.FindGarbage(meta.Span{}, threshold, rapid.IntRange(1, 5).Draw(t, "maxCount"))
		for ; ; garbage, err = store.FindMoreGarbage(garbage) {
			testkit.RequireNoError(t, err)
			requireEqual(t, batch.Collect(garbage), true)
			testkit.RequireNoError(t, batch.Commit())
			if found = append(found, garbage.versions...); !garbage.IsPartial {
				break
			}
		}
		requireEqual(t, fmt.Sprint(found), fmt.Sprint(expected.versions))
	})
}

func TestGarbageSearchDoesNotContinueAcrossASnapshot(t *testing.T) {
	store, key := NewStore(memengine.New()), []byte("a")
	batch := store.NewBatch()
	batch.Put(key, nil, 1)
	batch.Delete(key, 2)
	testkit.RequireNoError(t, batch.Commit())
	put, err := store.FindGarbage(meta.Span{}, 2, 1)
	requireEqual(t, batch.Collect(put), true)
	testkit.RequireNoError(t, cmp.Or(err, batch.Import(meta.Span{}, encodePut('a')), batch.Commit()))
	tombstone, err := store.FindMoreGarbage(put)
	testkit.RequireNoError(t, err)
	requireEqual(t, batch.Collect(tombstone), false)
}

func TestLocalKeysAreSeparateFromVersions(t *testing.T) {
	store := NewStore(openPebble(t))
	batch := store.NewBatch()
	for _, key := range []string{"a", "b", "b\xff", "b1", "c"} {
		batch.SetLocal([]byte(key), []byte("value"))
	}
	batch.DeleteLocal([]byte("b1"))
	batch.Put([]byte("b2"), nil, 1)
	testkit.RequireNoError(t, batch.Commit())
	var rows rowList
	testkit.RequireNoError(t, store.ScanLocal([]byte("b"), func(key, value []byte) error { rows.WriteRow(key, value, 0); return nil }))
	requireRows(t, rows, rowList{{"b", "value", 0}, {"b\xff", "value", 0}})
	requireRows(t, scanAll(t, store, 1), rowList{{"b2", "", 1}})
	expected := errors.New("stop")
	requireEqual(t, store.ScanLocal(nil, func(_, _ []byte) error { return expected }), expected)
}

func TestCorruptVersionIsNeverServed(t *testing.T) {
	storage := memengine.New()
	batch := storage.NewBatch()
	batch.Set(appendVersionKey(nil, []byte("a"), 1), []byte("no tag"))
	testkit.RequireNoError(t, batch.Commit())
	cached := newCachedStore(t, storage, 1<<20)
	for _, store := range []*Store{NewStore(storage), cached, cached} {
		var rows rowList
		_, scanError := store.Scan(meta.Span{}, 1, 10, 0, &rows)
		_, timestampError := store.GetVersionTimestamp([]byte("a"), 1)
		for _, err := range []error{scanError, timestampError, store.Get([][]byte{[]byte("a")}, 1, &rows)} {
			requireEqual(t, errors.Is(err, ErrCorrupt), true)
		}
		requireRows(t, rows, nil)
	}
}

func FuzzKeyOrder(f *testing.F) {
	f.Add([]byte(""), int64(1), []byte("\x00"), int64(1))
	f.Add([]byte("a\x00\x01"), int64(5), []byte("a"), int64(0xfffe<<40))
	f.Fuzz(func(t *testing.T, keyA []byte, timestampA int64, keyB []byte, timestampB int64) {
		timestampA, timestampB = max(timestampA, 1), max(timestampB, 1)
		a, b := appendVersionKey(nil, keyA, hlc.Timestamp(timestampA)), appendVersionKey(nil, keyB, hlc.Timestamp(timestampB))
		requireEqual(t, bytes.Compare(a, b), cmp.Or(bytes.Compare(keyA, keyB), cmp.Compare(timestampB, timestampA)))
		prefix := appendPrefix(nil, keyA)
		requireEqual(t, engine.GetPrefixLength(a), len(prefix))
		requireEqual(t, engine.GetPrefixLength(prefix), len(prefix))
	})
}

func FuzzDecodeVersion(f *testing.F) {
	f.Add(appendVersionKey(nil, []byte("a\x00"), 7), []byte{tagValue, 'v'})
	f.Add([]byte("\x02\x00\x00\x01\xff\xff\xff\xff\xff\xff\xff\x00"), []byte{tagTombstone})
	f.Fuzz(func(t *testing.T, engineKey, engineValue []byte) {
		var key []byte
		prefix, v, err := decodeVersion(engineKey, engineValue)
		if err == nil {
			key, err = appendUserKey(nil, prefix)
		}
		if err != nil {
			requireEqual(t, errors.Is(err, ErrCorrupt), true)
			return
		}
		requireEqual(t, string(appendVersionKey(nil, key, v.timestamp)), string(engineKey))
		requireEqual(t, string(appendVersionValue(nil, v)), string(engineValue))
	})
}

func FuzzImport(f *testing.F) {
	for _, chunk := range []string{"", "\x01b\x05\x00\x01v\x01b\x04\x01", "\x01b\x05\x00\x01v\x01z\x04\x01", "\x01b\x00\x00\x00", "\x01b\x05\x00\x09v"} {
		f.Add([]byte(chunk))
	}
	f.Fuzz(func(t *testing.T, chunk []byte) {
		store, span := NewStore(memengine.New()), meta.Span{Start: []byte("a"), End: []byte("m")}
		batch := store.NewBatch()
		importError := batch.Import(span, chunk)
		testkit.RequireNoError(t, batch.Commit())
		totalBytes, _, totalError := store.MeasureSpan(meta.Span{})
		spanBytes, _, spanError := store.MeasureSpan(span)
		testkit.RequireNoError(t, cmp.Or(totalError, spanError))
		requireEqual(t, spanBytes, totalBytes)
		requireEqual(t, totalBytes > 0, importError == nil && len(chunk) > 0)
	})
}
