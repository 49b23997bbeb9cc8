package mvcc

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestFenceStaysWhileALaterInvalidationFinishesFirst(t *testing.T) {
	var tasks []func()
	store, storage := newHookedStore(t, 1<<20)
	store.startTask = func(task func()) { tasks = append(tasks, task) }
	putKeys(t, store, 2, 16, 1)
	testkit.RequireNoError(t, store.versions.FlushNow())
	batch := store.NewBatch()
	for index := range 2 {
		testkit.RequireNoError(t, batch.ClearSpan(meta.NewPrefixSpan(formatKey(index))))
	}
	batch.Commit()
	requireEqual(t, len(tasks), 2)
	requireAbsentKeys := func() {
		for index := range 2 {
			requireRows(t, getKey(t, store, formatKey(index), 1), nil)
		}
	}
	hasRunSecondTask := false
	storage.afterView = func() {
		tasks[1]()
		hasRunSecondTask = true
		requireAbsentKeys()
	}
	tasks[0]()
	requireEqual(t, hasRunSecondTask, true)
	requireEqual(t, store.hasColdSpans(), false)
	requireAbsentKeys()
}

func TestOnlyTheFirstSnapshotOfAVacantSpanSkipsItsKeys(t *testing.T) {
	const keyCount = 500
	store, storage := newHookedStore(t, 1<<20)
	store.startTask = func(func()) {}
	store.cache.SetServedSpans([]meta.Span{meta.NewPrefixSpan([]byte("z")), meta.NewPrefixSpan([]byte("a"))})
	requireRows(t, getKey(t, store, formatKey(0), 2), nil)
	batch := store.NewBatch()
	for at := hlc.Timestamp(1); at <= 2; at++ {
		testkit.RequireNoError(t, batch.InvalidateSpan(meta.NewPrefixSpan([]byte("shipment/"))))
		storeKeys(t, store, keyCount, 16, at)
		testkit.RequireNoError(t, store.versions.FlushNow())
		batch.Commit()
		storage.moveCount = 0
		requireEqual(t, store.invalidateOldestSpan(), true)
		requireEqual(t, storage.moveCount < keyCount/2, at == 1)
		requireEqual(t, append(getKey(t, store, formatKey(0), 2), row{})[0].timestamp, at)
		requireEqual(t, store.cache.HasVersion(formatKey(0), at), true)
	}
}
