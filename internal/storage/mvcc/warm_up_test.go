package mvcc

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestSnapshotIsLoadedIntoTheCache(t *testing.T) {
	const keyCount = 3 * maxRunKeyCount
	var tasks []func()
	store, err := NewCachedStore(openVersions(t, memengine.New()), 16<<20, func(task func()) { tasks = append(tasks, task) })
	testkit.RequireNoError(t, err)
	storeKeys(t, store, keyCount+1, 10, 1)
	span, batch := meta.Span{Start: formatKey(0), End: formatKey(keyCount)}, store.NewBatch()
	reinstallSpan(t, store, batch, span)
	batch.Commit()
	for ; len(tasks) > 0; tasks = tasks[1:] {
		requireEqual(t, store.GetCacheStats().HasColdSpans, true)
		tasks[0]()
	}
	requireEqual(t, store.GetCacheStats().HasColdSpans, false)
	requireEqual(t, store.GetCacheStats().RowCount, keyCount)
	var rows rowList
	_, err = store.ScanCached(span, 2, keyCount+1, 0, &rows)
	testkit.RequireNoError(t, err)
	requireEqual(t, len(rows), keyCount)
}

func TestLoadCachesTheRowsThatACommitHasDiscarded(t *testing.T) {
	const keyCount = 10
	store, hooks := newHookedStore(t, 1<<20)
	storeKeys(t, store, keyCount, 10, 1)
	hooks.afterView = func() {
		batch := store.NewBatch()
		testkit.RequireNoError(t, batch.ClearSpan(meta.Span{Start: []byte("z")}))
		batch.Commit()
	}
	_, _, err := store.LoadRun(meta.Span{End: []byte("t")})
	testkit.RequireNoError(t, err)
	requireEqual(t, hooks.afterView == nil, true)
	requireEqual(t, store.GetCacheStats().RowCount, keyCount)
}
