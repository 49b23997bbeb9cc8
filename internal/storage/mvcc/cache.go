package mvcc

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc/ring"
)

// MinCacheBytes is the lowest budget of a cache.
const MinCacheBytes = 4 << 10

const (
	// tableShareDivisor gives the hash table one slot per 96 bytes of the budget.
	tableShareDivisor = 12
	changeStripeCount = 1024
)

// cache answers reads from memory. It holds two kinds of records in one ring:
//
//   - A row is a key's newest versions, linked from the newest down without a gap. A hash table finds it.
//   - A run lists the keys of an interval that may exist, for scans and absent keys. A B-tree finds it.
//
// Reads load both from the engine, and commits extend or remove them. Either can be evicted without the other.
// Readers take no lock: records are immutable but for their flags and hints. journal/read-path.md has the measurements.
type cache struct {
	ring      *ring.Ring
	table     rowTable
	runs      runIndex
	startTask StartTaskFunc
	// evictionBytes is the ring occupancy at which eviction starts. The rest is reserved for relocation,
	// and for allocations while pinned readers delay the reuse of freed memory.
	evictionBytes, evictionStepBytes, maxRecordBytes int
	// isWarming is true until the ring first fills, and makes misses load their neighbours, and writes add rows.
	isWarming atomic.Bool
	_         [128]byte // keeps the writer's fields out of the readers' cache lines

	// commitCount is read before a fill opens its view of the engine. It changes under mutex.
	commitCount     atomic.Uint64
	engineReadCount atomic.Uint64
	// uncoveredScanCount counts the scans that found no run in a full cache.
	uncoveredScanCount atomic.Uint64

	// mutex makes its holder the ring's writer. It is never held during I/O.
	mutex sync.Mutex
	// lastChanges holds, by key hash, the commitCount of the last change.
	// A fill whose view may be older is discarded.
	lastChanges [changeStripeCount]uint64
	runFills    []*runFill // in progress
	rowCount    int
	liveBytes   int // of the records that have flagLive
	// hasExpansionTask is true once expandTable has been started.
	hasExpansionTask bool
}

// CacheStats describes a store's cache.
type CacheStats struct {
	// RowCount is the number of keys held, and LiveBytes the size of their newest versions and of the key lists.
	RowCount, LiveBytes int
	// EngineReadCount is the number of key lookups and span reads that went to the engine.
	EngineReadCount uint64
}

func newCache(budgetBytes int, startTask StartTaskFunc) (*cache, error) {
	tableBytes := budgetBytes / tableShareDivisor
	ringBytes := budgetBytes - tableBytes
	reservedBytes := min(ringBytes/4, 512<<10+ringBytes/32)
	c := &cache{startTask: startTask, maxRecordBytes: min(reservedBytes/2, 2*meta.MaxValueBytes), evictionStepBytes: min(reservedBytes/16, 16<<10)}
	ringBytes -= c.maxRecordBytes
	c.evictionBytes = ringBytes - reservedBytes
	c.isWarming.Store(true)
	var err error
	if c.ring, err = ring.New(ringBytes, c.maxRecordBytes); err != nil {
		return nil, err
	}
	c.runs.initializeIndex(c.ring)
	return c, c.table.initializeTable(c.ring, tableBytes)
}

// keyHash is a deterministic hash of a user key. Collisions cost hits, never correctness.
type keyHash uint64

func hashKey(key []byte) keyHash { return keyHash(xxhash.Sum64(key)) }

// applyCommit makes the cache agree with a batch that the engine has committed. A fill may have loaded the
// batch's result already. Removals come first, so the order of the batch's mutations does not matter.
func (c *cache) applyCommit(writes []write, replacedSpans []meta.Span, replacedKeys []keyHash) {
	c.mutex.Lock()
	defer c.publishAndUnlock()
	c.commitCount.Add(1)
	for _, span := range replacedSpans {
		c.removeRunsLocked(span)
	}
	for hashes := range slices.Chunk(replacedKeys, prefetchCount) {
		c.table.prefetchBuckets(hashes)
		for _, hash := range hashes {
			c.removeRowLocked(hash)
		}
	}
	var hashes [prefetchCount]keyHash
	for ; len(writes) > 0; writes = writes[min(len(writes), prefetchCount):] {
		group := writes[:min(len(writes), prefetchCount)]
		for index := range group {
			hashes[index] = hashKey(group[index].key)
		}
		c.table.prefetchRows(hashes[:len(group)], c.ring.GetTail())
		for index := range group {
			// An Import in the same batch may have added a newer version.
			c.applyWriteLocked(hashes[index], &group[index], len(replacedSpans) == 0)
		}
	}
}

// applyWriteLocked extends the key's row, if it has one. A key without a row gets one only if the engine holds no
// newer version, and only until the ring first fills: unread data should not evict data that is read.
func (c *cache) applyWriteLocked(hash keyHash, w *write, isNewest bool) {
	c.recordChangeLocked(hash)
	slot, address := c.table.findRow(hash, w.key, c.ring.GetTail())
	if slot != nil {
		newest := getRecord(c.ring, address)
		if w.Timestamp > newest.timestamp {
			if added, isAdded := c.appendVersionLocked(w.key, w.Version, address); isAdded {
				if newest.kind == kindTombstone && !w.IsTombstone {
					c.recordNewKeyLocked(w.key)
				}
				c.setRowLocked(slot, hash, added)
				c.evictLocked()
				return
			}
		}
		c.removeRowLocked(hash) // a fill has loaded the write already, or there is no room
	}
	if !w.IsTombstone {
		c.recordNewKeyLocked(w.key)
	}
	if isNewest && c.isWarming.Load() {
		c.addRowLocked(hash, w.key, []history.Version{w.Version})
	}
}

func (c *cache) recordChangeLocked(hash keyHash) {
	c.lastChanges[hash%changeStripeCount] = c.commitCount.Load()
}

// fillRowLocked adds a row from versions, newest first, that were read after commitCount had the value viewCount.
func (c *cache) fillRowLocked(hash keyHash, key []byte, versions []history.Version, viewCount uint64) {
	if c.lastChanges[hash%changeStripeCount] > viewCount {
		return
	}
	if slot, _ := c.table.findRow(hash, key, c.ring.GetTail()); slot == nil {
		c.addRowLocked(hash, key, versions)
	}
}

// addRowLocked adds the row of a key that has none, from its newest versions, newest first.
func (c *cache) addRowLocked(hash keyHash, key []byte, versions []history.Version) {
	var address ring.Address // zero after a failure, which starts a shorter row
	for _, v := range slices.Backward(versions) {
		address, _ = c.appendVersionLocked(key, v, address)
	}
	if address != 0 {
		c.setRowLocked(c.table.findOldestSlot(hash), hash, address)
	}
	c.evictLocked()
}

// setRowLocked makes the record at address the newest version of a row, in place of whatever slot holds.
func (c *cache) setRowLocked(slot *slot, hash keyHash, address ring.Address) {
	c.retireRecordLocked(slot.getAddress())
	c.activateRecordLocked(address)
	slot.setRow(hash, address)
}

// removeRowLocked removes the rows that may have hash, and discards their fills in progress.
func (c *cache) removeRowLocked(hash keyHash) {
	c.recordChangeLocked(hash)
	bucket := c.table.getBucket(hash)
	for index := range bucket {
		if address := bucket[index].getMatch(hash); address != 0 {
			c.retireRecordLocked(address)
			bucket[index].setRow(0, 0)
		}
	}
}

// recordNewKeyLocked removes what claims that key is absent, in case it exists now.
func (c *cache) recordNewKeyLocked(key []byte) {
	for _, fill := range c.runFills {
		if fill.span.ContainsKey(key) {
			fill.truncateSpan(key)
		}
	}
	if found, isFound := c.runs.findRun(c.runs.current, key); isFound && !found.hasKey(key) {
		c.removeRunLocked(found.address)
	}
}

// removeRunsLocked removes the runs that overlap span, and discards their fills in progress.
func (c *cache) removeRunsLocked(span meta.Span) {
	for _, fill := range c.runFills {
		fill.isDiscarded = fill.isDiscarded || fill.span.Overlaps(span)
	}
	if found, isFound := c.runs.findRun(c.runs.current, span.Start); isFound {
		c.removeRunLocked(found.address)
	}
	for {
		next, isFound := c.runs.findNextRun(span.Start)
		if !isFound || !span.EndsAfter(next.getStart()) {
			return
		}
		c.removeRunLocked(next.address)
	}
}

func (c *cache) removeRunLocked(address ring.Address) {
	c.runs.removeRun(address)
	c.retireRecordLocked(address)
}

// publishAndUnlock shows the changes of the run index to readers, and releases mutex.
func (c *cache) publishAndUnlock() {
	c.runs.publishChanges()
	populate := c.ring.TakePopulationTask()
	startsExpansion := !c.hasExpansionTask && c.table.needsExpansion(c.rowCount)
	c.hasExpansionTask = c.hasExpansionTask || startsExpansion
	c.mutex.Unlock()
	if populate != nil {
		c.startTask(populate)
	}
	if startsExpansion {
		c.startTask(c.expandTable)
	}
}

// expandTable moves the rows into the whole table. That touches all its pages, whose faults
// take far longer than the move, and must not block commits.
func (c *cache) expandTable() {
	c.ring.PopulateWords(c.table.words)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var hashes [prefetchCount]keyHash
	for addresses := range slices.Chunk(c.table.expandBuckets(), prefetchCount) {
		for _, address := range addresses {
			prefetch.LoadObject(getRecord(c.ring, address))
		}
		for index, address := range addresses {
			hashes[index] = hashKey(getRecord(c.ring, address).getKey())
		}
		c.table.prefetchBuckets(hashes[:len(addresses)])
		for index, address := range addresses {
			slot := c.table.findOldestSlot(hashes[index])
			c.retireRecordLocked(slot.getAddress())
			slot.setRow(hashes[index], address)
		}
	}
}

func (c *cache) getStats() CacheStats {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return CacheStats{RowCount: c.rowCount, LiveBytes: c.liveBytes, EngineReadCount: c.engineReadCount.Load()}
}
