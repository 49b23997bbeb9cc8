package mvcc

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestTableExpandsInATaskAndKeepsItsRows(t *testing.T) {
	var tasks []func()
	store, err := NewCachedStore(openVersions(t, memengine.New()), 128<<20, func(task func()) { tasks = append(tasks, task) })
	testkit.RequireNoError(t, err)
	table, batch := &store.cache.table, store.NewBatch()
	const keyCount = 140_000
	for index := range keyCount {
		batch.Put(formatKey(index), nil, 1)
	}
	batch.Commit()
	requireEqual(t, int(table.usedBucketCount.Load()), initialTableBytes/bucketBytes)

	requireEqual(t, len(tasks), 1)
	rowCount := store.GetCacheStats().RowCount
	tasks[0]()
	requireEqual(t, int(table.usedBucketCount.Load()), len(table.buckets))
	foundCount := 0
	for index := range keyCount {
		key := formatKey(index)
		if slot, _ := table.findRow(hashKey(key), key, store.cache.ring.GetTail()); slot != nil {
			foundCount++
		}
	}
	requireEqual(t, foundCount, store.GetCacheStats().RowCount)
	if foundCount < rowCount*99/100 {
		t.Fatalf("the table has %d rows after its expansion, expected about %d", foundCount, rowCount)
	}
	checkCacheAccounting(t, store.cache)
}
