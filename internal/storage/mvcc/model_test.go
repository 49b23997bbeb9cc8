package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

type versionID struct {
	key       string
	timestamp hlc.Timestamp
}

// model is the specification of a store: a set of versions.
type model map[versionID]history.Version

// getSortedIDs returns the versions in span, keys ascending and timestamps descending.
func (m model) getSortedIDs(span meta.Span) []versionID {
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(m)), func(id versionID) bool { return !span.ContainsKey([]byte(id.key)) })
	slices.SortFunc(ids, func(a, b versionID) int {
		return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(b.timestamp, a.timestamp))
	})
	return ids
}

func (m model) readSpan(span meta.Span, at hlc.Timestamp) (rows rowList) {
	seen := make(map[string]bool)
	for _, id := range m.getSortedIDs(span) {
		if id.timestamp <= at && !seen[id.key] {
			seen[id.key] = true
			if !m[id].IsTombstone {
				rows.WriteRow([]byte(id.key), m[id].Value, id.timestamp, 0)
			}
		}
	}
	return rows
}

func (m model) readKey(key []byte, at hlc.Timestamp) rowList {
	visible := history.Version{IsTombstone: true}
	for id, v := range m {
		if id.key == string(key) && id.timestamp <= at && id.timestamp > visible.Timestamp {
			visible = v
		}
	}
	if visible.IsTombstone {
		return nil
	}
	return rowList{{string(key), string(visible.Value), visible.Timestamp, 0}}
}

// getGarbage returns the versions that are shadowed at threshold, and the tombstones that shadow them.
func (m model) getGarbage(span meta.Span, threshold hlc.Timestamp) map[versionID]bool {
	garbage, seen := make(map[versionID]bool), make(map[string]bool)
	for _, id := range m.getSortedIDs(span) {
		if id.timestamp <= threshold {
			if seen[id.key] || m[id].IsTombstone {
				garbage[id] = true
			}
			seen[id.key] = true
		}
	}
	return garbage
}

type snapshot struct {
	span     meta.Span
	exporter *Exporter
	versions model
}

// storeMachine applies random operations to a store and to the model.
type storeMachine struct {
	store              *Store
	batch              *Batch
	committed, pending model
	now                hlc.Timestamp
	threshold          hlc.Timestamp // the highest passed to collectGarbage; reads stay at or above it
	snapshot           *snapshot
	// tasks holds the store's background work, unless that runs at once.
	tasks *[]func()
}

// keyGenerator draws from few keys, some with a prefix that nearly fills the run index's abbreviation.
var keyGenerator = rapid.Custom(func(t *rapid.T) []byte {
	prefix := bytes.Repeat([]byte{1}, rapid.SampledFrom([]int{0, 0, 0, 23}).Draw(t, "prefixLength"))
	return append(prefix, rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 'a', 0xff}), 0, 3).Draw(t, "suffix")...)
})

func drawSpan(t *rapid.T) meta.Span {
	return meta.Span{Start: keyGenerator.Draw(t, "start"), End: keyGenerator.Draw(t, "end")}
}

func (m *storeMachine) drawReadTimestamp(t *rapid.T) hlc.Timestamp {
	return max(m.threshold, m.now+1-hlc.Timestamp(rapid.Int64Range(0, int64(m.now)+1).Draw(t, "age")))
}

func (m *storeMachine) addWrite(t *rapid.T, key []byte, at hlc.Timestamp) {
	v := history.Version{Timestamp: at, IsTombstone: rapid.IntRange(0, 3).Draw(t, "kind") == 3}
	if v.IsTombstone {
		m.batch.Delete(key, at)
	} else {
		v.Value = bytes.Repeat(fmt.Append(nil, at), rapid.IntRange(0, 40).Draw(t, "repeatCount"))
		m.batch.Put(key, v.Value, at)
	}
	m.pending[versionID{string(key), at}] = v
}

func (m *storeMachine) WriteKeys(t *rapid.T) {
	for _, key := range rapid.SliceOfN(keyGenerator, 1, 10).Draw(t, "keys") {
		m.now++
		m.addWrite(t, key, m.now)
	}
	if rapid.Bool().Draw(t, "commits") {
		m.Commit(t)
	}
}

func (m *storeMachine) OverwriteKey(t *rapid.T) {
	key := keyGenerator.Draw(t, "key")
	for range rapid.IntRange(1, 32).Draw(t, "versionCount") {
		m.now++
		m.addWrite(t, key, m.now)
	}
}

func (m *storeMachine) Commit(*rapid.T) {
	m.batch.Commit()
	m.committed = maps.Clone(m.pending)
}

func (m *storeMachine) RunTasks(t *rapid.T) {
	for count := rapid.IntRange(1, 8).Draw(t, "taskCount"); count > 0 && len(*m.tasks) > 0; count-- {
		task := (*m.tasks)[0]
		*m.tasks = (*m.tasks)[1:]
		task()
	}
}

func (m *storeMachine) Flush(t *rapid.T) {
	m.Commit(t)
	testkit.RequireNoError(t, m.store.versions.FlushNow())
}

func (m *storeMachine) ClearSpan(t *rapid.T) { m.clearSpan(t, drawSpan(t)) }

func (m *storeMachine) clearSpan(t *rapid.T, span meta.Span) {
	testkit.RequireNoError(t, m.batch.ClearSpan(span))
	maps.DeleteFunc(m.pending, func(id versionID, _ history.Version) bool { return span.ContainsKey([]byte(id.key)) })
}

// TransferSnapshot opens a snapshot, or installs the one that was opened earlier.
func (m *storeMachine) TransferSnapshot(t *rapid.T) {
	if m.snapshot == nil {
		span := drawSpan(t)
		exporter, err := m.store.NewExporter(span)
		testkit.RequireNoError(t, err)
		m.snapshot = &snapshot{span, exporter, m.committed}
		return
	}
	s := m.snapshot
	m.clearSpan(t, s.span)
	for isDone := false; !isDone; {
		block, isLast, err := s.exporter.ReadBlock(rapid.IntRange(0, 2000).Draw(t, "maxBytes"))
		testkit.RequireNoError(t, cmp.Or(err, m.batch.Import(s.span, block)))
		isDone = isLast
	}
	for _, id := range s.versions.getSortedIDs(s.span) {
		m.pending[id] = s.versions[id]
	}
	m.snapshot = nil
	testkit.RequireNoError(t, s.exporter.Close())
}

func (m *storeMachine) CollectGarbage(t *rapid.T) {
	m.Commit(t)
	m.threshold = min(m.now, m.threshold+hlc.Timestamp(rapid.IntRange(0, 40).Draw(t, "advance")))
	collectGarbage(t, m.store, m.threshold)
	for id := range m.committed.getGarbage(meta.Span{}, m.threshold) {
		delete(m.pending, id)
	}
	m.committed = maps.Clone(m.pending)
}

func (m *storeMachine) Get(t *rapid.T) {
	keys, at := rapid.SliceOfN(keyGenerator, 1, 40).Draw(t, "keys"), m.drawReadTimestamp(t)
	var actual, expected rowList
	for _, key := range keys {
		expected = append(expected, m.committed.readKey(key, at)...)
	}
	if m.store.GetCached(keys, at, &actual) == nil {
		requireRows(t, actual, expected)
	}
	actual = nil
	testkit.RequireNoError(t, m.store.Get(keys, at, &actual))
	requireRows(t, actual, expected)

	lifetime, err := m.store.GetVersionLifetime(keys[0], at)
	testkit.RequireNoError(t, err)
	requireEqual(t, lifetime.Timestamp, append(m.committed.readKey(keys[0], at), row{})[0].timestamp)
}

func (m *storeMachine) Scan(t *rapid.T) {
	span, at := drawSpan(t), m.drawReadTimestamp(t)
	rowLimit, byteLimit := rapid.IntRange(0, 100).Draw(t, "rowLimit"), rapid.IntRange(0, 3000).Draw(t, "byteLimit")
	read := meta.Read{
		Span: span, RowLimit: rowLimit, ByteLimit: byteLimit, IsCacheOnly: true,
		IsReverse: rapid.Bool().Draw(t, "isReverse"), Output: rapid.SampledFrom(scanOutputs).Draw(t, "output"),
	}
	expected := arrangeRows(m.committed.readSpan(span, at), &read)
	if read.Output == meta.OutputCount {
		byteLimit = 0
	}
	count, sizeBytes := 0, 0
	for ; count < min(rowLimit, len(expected)) && (byteLimit == 0 || sizeBytes < byteLimit); count++ {
		sizeBytes += len(expected[count].key) + len(expected[count].value)
	}
	var actual rowList
	resumeKey, rowCount, err := m.store.ReadSpan(&read, at, &actual)
	if errors.Is(err, ErrNotCached) {
		if actual, read.IsCacheOnly = nil, false; rapid.Bool().Draw(t, "hasBlocks") {
			read.Blocks = new(blockio.Set)
			read.Blocks.AllowWaiting()
		}
		resumeKey, rowCount, err = m.store.ReadSpan(&read, at, &actual)
	}
	testkit.RequireNoError(t, err)
	requireEqual(t, rowCount, count)
	if read.Output == meta.OutputCount {
		requireRows(t, actual, nil)
	} else {
		requireRows(t, actual, expected[:count])
	}
	requireEqual(t, resumeKey != nil, count < len(expected))
	if resumeKey != nil {
		requireEqual(t, string(resumeKey), expected[count].key)
	}
}

func (m *storeMachine) MeasureSpan(t *rapid.T) {
	span := drawSpan(t)
	ids := m.committed.getSortedIDs(span)
	var totalBytes int64
	leftBytes := make(map[string]int64) // by each key at which a split is possible
	for index, id := range ids {
		if index > 0 && id.key != ids[index-1].key {
			leftBytes[id.key] = totalBytes
		}
		totalBytes += history.GetVersionSize([]byte(id.key), m.committed[id].Value)
	}
	size, err := m.store.MeasureSpan(span)
	sizeBytes, middleKey := size.TotalBytes, size.MiddleKey
	testkit.RequireNoError(t, err)
	requireEqual(t, sizeBytes, totalBytes)
	requireEqual(t, middleKey != nil, len(leftBytes) > 0)
	getLargerHalf := func(key string) int64 { return max(leftBytes[key], totalBytes-leftBytes[key]) }
	for key := range leftBytes {
		requireEqual(t, getLargerHalf(string(middleKey)) <= getLargerHalf(key), true)
	}
}

// Check does nothing between operations, because a read would change the state of the cache.
func (m *storeMachine) Check(*rapid.T) {}

func (m *storeMachine) checkAllKeys(t *rapid.T) {
	for _, at := range []hlc.Timestamp{hlc.MaxTimestamp, m.threshold} {
		requireRows(t, scanAll(t, m.store, at), m.committed.readSpan(meta.Span{}, at))
	}
}

func newStoreMachine(store *Store) *storeMachine {
	return &storeMachine{store: store, batch: store.NewBatch(), committed: model{}, pending: model{}}
}

func runStoreMachine(t *rapid.T, store *Store, tasks *[]func()) {
	machine := newStoreMachine(store)
	machine.tasks = tasks
	defer func() {
		if machine.snapshot != nil {
			testkit.RequireNoError(t, machine.snapshot.exporter.Close())
		}
	}()
	for range 2 {
		t.Repeat(rapid.StateMachineActions(machine))
	}
	machine.checkAllKeys(t)
}

func TestStoreOnMemoryEngineMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) { runStoreMachine(t, NewStore(openVersions(t, memengine.New())), new([]func())) })
}

func TestStoreOnPebbleMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) { runStoreMachine(t, NewStore(openVersions(t, openPebble(t))), new([]func())) })
}
