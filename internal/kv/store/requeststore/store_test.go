package requeststore

import (
	"log/slog"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/storage/engine/pebbleengine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// orderedKeys has the keys whose encodings are the most alike.
var orderedKeys = []string{"", "\x00", "\x00\x00", "\x00\x01", "\x00\xff", "a", "a\x00", "a\x00\x01", "a\x01", "\xff"}

// makeKey returns a key whose digest contains the terminator of the write's key.
func makeKey(key string) replica.RequestKey {
	return replica.RequestKey{Key: []byte(key), Digest: meta.RequestDigest{0xff, 0, 1}}
}

func makeRecord(index int) replica.RequestRecord {
	return replica.RequestRecord{Result: replica.Result{Outcome: replica.OutcomeConditionFailed, Timestamp: 1}, RecordedAt: hlc.Timestamp(index), IssuedAt: 2}
}

func newFilledStore(t *testing.T) (Store, *history.Store) {
	t.Helper()
	storage, err := pebbleengine.Open(pebbleengine.Config{
		FS: vfs.NewMem(), Directory: "engine", MemoryBytes: pebbleengine.MinMemoryBytes, Logger: slog.New(slog.DiscardHandler),
		OnFatalError: func(err error) { t.Error(err) },
	})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { testkit.RequireNoError(t, storage.Close()) })
	versions, err := history.Open(storage, history.Config{})
	testkit.RequireNoError(t, err)
	store := New(versions.GetUnversioned())
	for i, key := range orderedKeys {
		store.WriteRecord(makeKey(key), makeRecord(i))
	}
	testkit.RequireNoError(t, versions.FlushNow())
	return store, versions
}

func TestClearSpanRemovesExactlyItsRecords(t *testing.T) {
	for first := range len(orderedKeys) - 1 {
		store, versions := newFilledStore(t)
		store.ClearSpan(meta.Span{Start: []byte(orderedKeys[first]), End: []byte(orderedKeys[first+1])})
		testkit.RequireNoError(t, versions.FlushNow())
		for i, key := range orderedKeys {
			record, isFound, err := store.FindRecord(makeKey(key))
			if err != nil || isFound != (i != first) || isFound && record != makeRecord(i) {
				t.Fatalf("after clearing %q, key %q has the record %+v: %t, error %v", orderedKeys[first], key, record, isFound, err)
			}
		}
	}
}

func TestBlocksCarryTheRecordsOfASpan(t *testing.T) {
	span := meta.Span{Start: []byte(orderedKeys[1])}
	store, _ := newFilledStore(t)
	cursor, err := store.OpenCursor(span)
	testkit.RequireNoError(t, err)
	cursor.SkipThrough(makeKey(orderedKeys[2]))
	index := 3
	for isLast := false; !isLast; {
		var block []byte
		block, isLast, err = cursor.ReadBlock(30)
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, VisitBlock(span, block, func(key replica.RequestKey, record replica.RequestRecord) {
			if !reflect.DeepEqual(key, makeKey(orderedKeys[index])) || record != makeRecord(index) {
				t.Errorf("record %d is %+v with key %q", index, record, key.Key)
			}
			index++
		}))
		if len(block) > 0 && VisitBlock(meta.Span{End: []byte{0}}, block, nil) == nil {
			t.Error("a block is valid for a span without its keys")
		}
	}
	testkit.RequireNoError(t, cursor.Close())
	if index != len(orderedKeys) {
		t.Fatalf("the blocks end before record %d, expected %d", index, len(orderedKeys))
	}
}

func TestMeasureSpanDividesOnlySeveralKeys(t *testing.T) {
	store, _ := newFilledStore(t)
	sizeBytes, middleKey, err := store.MeasureSpan(meta.Span{Start: []byte("\xff")})
	if err != nil || middleKey != nil || sizeBytes != makeKey("\xff").GetSizeBytes() {
		t.Errorf("one record measures %d bytes with the middle key %q, error %v", sizeBytes, middleKey, err)
	}
	if _, middleKey, err = store.MeasureSpan(meta.Span{}); err != nil || string(middleKey) != "a" {
		t.Errorf("the middle key is %q with error %v, expected \"a\"", middleKey, err)
	}
}
