package history

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/pebbleengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// model is the specification of a store.
type model struct {
	// versions holds every version that was ever added and not cleared, oldest first.
	versions    map[string][]Version
	unversioned map[string]string
}

func (m model) cloneModel() model { return model{maps.Clone(m.versions), maps.Clone(m.unversioned)} }

// storeMachine interleaves writes, reads, crashes and every step of flushes and merges.
type storeMachine struct {
	storage engine.Engine
	config  Config
	store   *Store
	// durable is what a crash leaves, and sealed what the flush in progress will make it.
	pending, committed, sealed, durable model
	now                                 hlc.Timestamp
	// Reads of the keys below and from middleKey stay at or above their threshold.
	thresholds       [2]hlc.Timestamp
	isRangeTimestamp map[hlc.Timestamp]bool

	flush *Flush
	// prune has found its orphans, and is yet to remove them. It is nil between steps.
	prune *IndexPrune
	// merges holds a merge, and then the joins that have interrupted it.
	merges []*Merge
	// flushStep and mergeStep are the next steps, or nil.
	flushStep, mergeStep func(t *rapid.T)
	// openCursor was opened at an earlier state, cursorModel.
	openCursor  *Cursor
	cursorModel model
}

const middleKey = "a"

// keyGenerator draws from few keys, some with a common prefix that is longer than one pass of the sort.
var keyGenerator = rapid.Custom(func(t *rapid.T) []byte {
	prefix := bytes.Repeat([]byte{1}, rapid.SampledFrom([]int{0, 0, 0, sortKeyBytes - 1, 2 * sortKeyBytes}).Draw(t, "prefixLength"))
	return append(prefix, rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 'a', 0xff}), 0, 3).Draw(t, "suffix")...)
})

func drawSpan(t *rapid.T) meta.Span {
	return meta.Span{Start: keyGenerator.Draw(t, "start"), End: keyGenerator.Draw(t, "end")}
}

func (m *storeMachine) addVersions(t *rapid.T, key []byte, count int, isReversed bool) {
	versions := make([]Version, count)
	for i := range versions {
		m.now++
		if versions[i] = (Version{Timestamp: m.now, IsTombstone: rapid.IntRange(0, 3).Draw(t, "kind") == 3}); !versions[i].IsTombstone {
			versions[i].Value = bytes.Repeat(fmt.Append(nil, m.now), rapid.SampledFrom([]int{0, 1, 20, 200}).Draw(t, "repeatCount"))
			if ttl := rapid.SampledFrom([]hlc.Timestamp{0, 0, 1, 30, 300}).Draw(t, "ttl"); ttl != 0 {
				versions[i].ExpiresAt = m.now + ttl
			}
		}
	}
	m.pending.versions[string(key)] = slices.Concat(m.pending.versions[string(key)], versions)
	if isReversed {
		slices.Reverse(versions)
	}
	for _, v := range versions {
		m.store.AddVersion(key, v)
	}
}

func (m *storeMachine) WriteKeys(t *rapid.T) {
	for _, key := range rapid.SliceOfN(keyGenerator, 1, 10).Draw(t, "keys") {
		m.addVersions(t, key, 1, false)
	}
}

func (m *storeMachine) OverwriteKey(t *rapid.T) {
	m.addVersions(t, keyGenerator.Draw(t, "key"), rapid.SampledFrom([]int{2, 2 * maxStepCount, maxChainLength + 1}).Draw(t, "count"), rapid.Bool().Draw(t, "isReversed"))
}

func (m *storeMachine) ClearSpan(t *rapid.T) { m.clearSpan(drawSpan(t)) }

func (m *storeMachine) clearSpan(span meta.Span) {
	m.store.ClearSpan(span)
	maps.DeleteFunc(m.pending.versions, func(key string, _ []Version) bool { return span.ContainsKey([]byte(key)) })
}

func (m *storeMachine) ChangeUnversioned(t *rapid.T) {
	keys := m.store.GetUnversioned()
	for _, suffix := range rapid.SliceOfN(keyGenerator, 1, 10).Draw(t, "keys") {
		key := append([]byte{engine.PrefixLocal}, suffix...)
		switch rapid.IntRange(0, 9).Draw(t, "kind") {
		case 0:
			span := meta.Span{Start: key, End: append([]byte{engine.PrefixLocal}, keyGenerator.Draw(t, "end")...)}
			keys.ClearSpan(span)
			maps.DeleteFunc(m.pending.unversioned, func(key, _ string) bool { return span.ContainsKey([]byte(key)) })
		case 1, 2:
			keys.Delete(key)
			delete(m.pending.unversioned, string(key))
		default:
			m.now++
			keys.Set(key, fmt.Append(nil, m.now))
			m.pending.unversioned[string(key)] = fmt.Sprint(m.now)
		}
	}
}

func (m *storeMachine) Commit(*rapid.T) {
	m.store.Commit()
	m.committed = m.pending.cloneModel()
}

func (m *storeMachine) ContinueFlush(t *rapid.T) {
	if m.flushStep != nil {
		m.flushStep(t)
		return
	}
	m.Commit(t)
	m.flush, m.sealed = m.store.Seal(), m.committed
	m.flushStep = func(t *rapid.T) {
		testkit.RequireNoError(t, m.flush.Write())
		m.durable, m.flushStep = m.sealed, func(*rapid.T) { m.flush.Publish(); m.flushStep = nil }
	}
}

func (m *storeMachine) CompleteFlush(t *rapid.T) {
	for m.ContinueFlush(t); m.flushStep != nil; {
		m.ContinueFlush(t)
	}
}

func (m *storeMachine) ContinueMerge(t *rapid.T) {
	if m.mergeStep != nil {
		m.mergeStep(t)
		return
	}
	m.finishPrune(t)
	merge := m.store.newJoin(0)
	if merge == nil && rapid.Bool().Draw(t, "isDiskLow") {
		merge = m.store.newPurge()
	}
	if merge == nil {
		for i := range m.thresholds {
			m.thresholds[i] += hlc.Timestamp(rapid.Int64Range(0, int64(m.now-m.thresholds[i])).Draw(t, "advance"))
		}
		merge = m.store.newExpiry(max(m.thresholds[0], m.thresholds[1]), []Limit{
			{Span: meta.Span{End: []byte(middleKey)}, Threshold: m.thresholds[0]}, {Span: meta.Span{Start: []byte(middleKey)}, Threshold: m.thresholds[1]},
		})
	}
	m.startSlice(merge)
}

// startSlice continues with the innermost merge that is not complete, which is added if it is not nil.
func (m *storeMachine) startSlice(added *Merge) {
	if m.mergeStep = nil; added != nil {
		m.merges = append(m.merges, added)
	}
	if m.merges = slices.DeleteFunc(m.merges, (*Merge).IsComplete); len(m.merges) == 0 {
		return
	}
	merge := m.merges[len(m.merges)-1]
	removeInputs := func(t *rapid.T) {
		if testkit.RequireNoError(t, merge.RemoveInputs()); merge.IsComplete() {
			m.startSlice(nil)
		} else {
			m.startSlice(merge.newInterposedJoin())
		}
	}
	m.mergeStep = func(t *rapid.T) {
		isDone, err := merge.WriteNext(rapid.SampledFrom([]int64{500, math.MaxInt64}).Draw(t, "maxBytes"))
		if testkit.RequireNoError(t, err); isDone {
			m.mergeStep = func(*rapid.T) { merge.Publish(); m.mergeStep = removeInputs }
		}
	}
}

// CompleteSlice makes the later slices of a merge likely to be reached before a crash.
func (m *storeMachine) CompleteSlice(t *rapid.T) {
	for range 4 {
		m.ContinueMerge(t)
	}
}

func (m *storeMachine) AdvanceMergeTwice(t *rapid.T) {
	m.ContinueMerge(t)
	m.ContinueMerge(t)
}

func (m *storeMachine) Crash(t *rapid.T) {
	if rapid.IntRange(0, 2).Draw(t, "crashes") != 0 {
		return
	}
	m.closeViews(t)
	var err error
	m.store, err = Open(m.storage, m.config)
	testkit.RequireNoError(t, err)
	m.pending, m.committed, m.flushStep, m.mergeStep = m.durable.cloneModel(), m.durable, nil, nil
	requireNoOrphans(t, m.store)
}

func (m *storeMachine) closeViews(t *rapid.T) {
	for _, merge := range m.merges {
		testkit.RequireNoError(t, merge.Discard())
	}
	if m.openCursor != nil {
		testkit.RequireNoError(t, m.openCursor.Close())
	}
	m.merges, m.openCursor, m.prune = nil, nil, nil
}

func (m *storeMachine) getThreshold(key string) hlc.Timestamp {
	if key < middleKey {
		return m.thresholds[0]
	}
	return m.thresholds[1]
}

// selectReadable returns, from versions that are newest first, those that decide a read at or above key's threshold.
// A range tombstone does so only if it follows a value.
func (m *storeMachine) selectReadable(key string, versions []Version) (readable []string) {
	for i, v := range versions {
		isRedundant := m.isRangeTimestamp[v.Timestamp] && (i+1 == len(versions) || !isPresent(versions[i+1], max(v.Timestamp, m.getThreshold(key))))
		if v.Timestamp > m.getThreshold(key) && !isRedundant || isPresent(v, m.getThreshold(key)) {
			readable = append(readable, fmt.Sprintf("%q %d %q %d %t", key, v.Timestamp, v.Value, v.ExpiresAt, v.IsTombstone))
		}
		if v.Timestamp <= m.getThreshold(key) {
			break
		}
	}
	return readable
}

func (m *storeMachine) listExpected(from model, key string) []string {
	versions := slices.Clone(from.versions[key])
	slices.Reverse(versions)
	return m.selectReadable(key, versions)
}

// readKey reads from the cursor's version to the next key.
func (m *storeMachine) readKey(t *rapid.T, c *Cursor) []string {
	key := string(c.Key)
	var versions []Version
	for isSameKey := c.IsValid; isSameKey; isSameKey = c.MoveToNextVersion() && !c.IsNewKey {
		if len(versions) > 0 && c.Timestamp >= versions[len(versions)-1].Timestamp {
			t.Fatalf("version %d of key %q follows %d", c.Timestamp, key, versions[len(versions)-1].Timestamp)
		}
		versions = append(versions, Version{c.Timestamp, bytes.Clone(c.Value), c.ExpiresAt, c.IsTombstone})
	}
	return m.selectReadable(key, versions)
}

func (m *storeMachine) checkCursor(t *rapid.T, c *Cursor, expected model) {
	var actualRows, expectedRows []string
	for c.SeekKey(nil); c.IsValid; {
		actualRows = append(actualRows, m.readKey(t, c)...)
	}
	for _, key := range slices.Sorted(maps.Keys(expected.versions)) {
		if c.span.ContainsKey([]byte(key)) {
			expectedRows = append(expectedRows, m.listExpected(expected, key)...)
		}
	}
	requireEqual(t, strings.Join(actualRows, "\n"), strings.Join(expectedRows, "\n"))
	for _, key := range rapid.SliceOfN(keyGenerator, 0, 10).Draw(t, "keys") {
		c.SeekVersion(key, hlc.MaxTimestamp)
		requireEqual(t, fmt.Sprint(m.readKey(t, c)), fmt.Sprint(m.listExpected(expected, string(key))))
	}
	m.checkSnapshot(t, c, expected)
	testkit.RequireNoError(t, c.Close())
}

// checkSnapshot scans at one timestamp, which skips versions.
func (m *storeMachine) checkSnapshot(t *rapid.T, c *Cursor, expected model) {
	at := hlc.Timestamp(rapid.Int64Range(int64(max(m.thresholds[0], m.thresholds[1])), int64(m.now)).Draw(t, "at"))
	actualRows, expectedRows := map[string]hlc.Timestamp{}, expected.listRows(c.span, at)
	for c.SeekKey(nil); c.IsValid; {
		if c.SkipNewerVersions(at) {
			if !c.IsAbsentAt(at) {
				actualRows[string(c.Key)] = c.Timestamp
			}
			c.MoveToNextKey()
		}
	}
	requireEqual(t, fmt.Sprint(actualRows), fmt.Sprint(expectedRows))
}

// ReadLater opens a cursor, or checks the one that was opened earlier.
func (m *storeMachine) ReadLater(t *rapid.T) {
	if c := m.openCursor; c != nil {
		m.openCursor = nil
		m.checkCursor(t, c, m.cursorModel)
		return
	}
	var err error
	m.openCursor, err = m.store.GetReader().OpenCursor(drawSpan(t))
	m.cursorModel = m.committed
	testkit.RequireNoError(t, err)
}

func (m *storeMachine) Check(t *rapid.T) {
	checkIndexHasAllVersions(t, m.store)
	// A read of a span sorts the write buffer, so it must not follow every step.
	if rapid.IntRange(0, 2).Draw(t, "checks") != 0 {
		return
	}
	c, err := m.store.GetReader().OpenCursor(meta.Span{})
	testkit.RequireNoError(t, err)
	m.checkCursor(t, c, m.committed)
	m.ScanRows(t)
	m.checkChanges(t)
	m.checkExpirations(t)

	keys, actual := m.store.GetUnversioned(), map[string]string{}
	testkit.RequireNoError(t, keys.Scan(meta.Span{}, func(key, value []byte) error {
		actual[string(key)] = string(value)
		return nil
	}))
	requireEqual(t, fmt.Sprint(actual), fmt.Sprint(m.committed.unversioned))
	key := append([]byte{engine.PrefixLocal}, keyGenerator.Draw(t, "key")...)
	value, exists, err := keys.Get(key)
	testkit.RequireNoError(t, err)
	requireEqual(t, string(value), actual[string(key)])
	requireEqual(t, exists, len(value) > 0)
}

func runStoreMachine(t *rapid.T, storage engine.Engine) {
	if rapid.Bool().Draw(t, "isDiskFull") {
		storage = fullEngine{storage}
	}
	if rapid.Bool().Draw(t, "skipsTinyBlocks") {
		defer func(versionCount, itemCount int) {
			versionsPerTimestampBlock, newerItemsPerSkip = versionCount, itemCount
		}(versionsPerTimestampBlock, newerItemsPerSkip)
		versionsPerTimestampBlock, newerItemsPerSkip = 2, 1
	}
	empty := model{map[string][]Version{}, map[string]string{}}
	m := &storeMachine{storage: storage, pending: empty.cloneModel(), committed: empty, durable: empty, isRangeTimestamp: map[hlc.Timestamp]bool{}, config: Config{
		MinGapKeyCount:  1,
		CanFlushToBase:  func() bool { return rapid.IntRange(0, 2).Draw(t, "flushesToBase") < 2 },
		MustWriteTables: func() bool { return rapid.IntRange(0, 3).Draw(t, "writesTables") == 3 },
		// The smallest buffer leaves sorted runs without a filter, joins their intervals, and has tiny blocks and files.
		BufferBytes: rapid.SampledFrom([]int64{256, 8 << 10, 64 << 10}).Draw(t, "bufferBytes"), MaxSortedRunCount: rapid.IntRange(2, 4).Draw(t, "maxSortedRunCount"),
		FindRangeEnd: func(key []byte) []byte { return meta.NewPrefixSpan(key[:min(len(key), 2)]).End },
	}}
	var err error
	m.store, err = Open(storage, m.config)
	testkit.RequireNoError(t, err)
	defer m.closeViews(t)
	for range 3 {
		t.Repeat(rapid.StateMachineActions(m))
	}
}

func TestStoreOnMemoryEngineMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) { runStoreMachine(t, memengine.New()) })
}

func TestStoreOnPebbleMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		storage, err := pebbleengine.Open(pebbleengine.Config{
			FS: vfs.NewMem(), Directory: "engine", MemoryBytes: pebbleengine.MinMemoryBytes, Logger: slog.New(slog.DiscardHandler),
			OnFatalError: func(err error) { t.Errorf("fatal engine error: %v", err) },
		})
		testkit.RequireNoError(t, err)
		t.Cleanup(func() { testkit.RequireNoError(t, storage.Close()) })
		runStoreMachine(t, storage)
	})
}
