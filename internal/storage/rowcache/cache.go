// Package rowcache keeps the recent versions of keys in memory outside the Go heap, and never does I/O.
//
// It holds three kinds of record in the segments of an arena:
//
//   - A version. A key's row is its newest versions, linked from the newest down without a gap. A hash table finds it.
//   - A directory lists versions of a key that is written often, so that a read of the past takes few steps.
//   - A run lists the keys of an interval that may exist, for scans and absent keys. A B-tree finds it.
//
// Fills add what the caller has read from storage, and commits extend or remove it. Readers take no lock.
// journal/row-cache.md has the measurements.
package rowcache

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache/arena"
)

// MinBytes is the lowest budget of a cache.
const MinBytes = 4 << 10

const (
	// tableShareDivisor gives the hash table one slot per 160 bytes of the highest limit.
	tableShareDivisor = 20
	changeStripeCount = 1024
)

// StartTaskFunc arranges for task to run once, usually on another thread. It is called concurrently and must not block.
type StartTaskFunc func(task func())

// Cache is safe for concurrent use.
type Cache struct {
	memory    *arena.Arena
	table     rowTable
	runs      runIndex
	fences    fenceSet
	startTask StartTaskFunc
	// hasCapacity is true while a new row evicts none.
	hasCapacity atomic.Bool
	// retention is the time.Duration of SetRetention.
	retention atomic.Int64
	_         [128]byte // keeps the writer's fields out of the readers' cache lines

	// commitCount changes under mutex.
	commitCount atomic.Uint64

	// mutex makes its holder the arena's writer.
	mutex     sync.Mutex
	segments  segmentSet
	cleaner   cleaner
	vacancies vacantSpans
	admission admissionFilter
	// lastChanges holds, by key hash, the last commit that wrote a key, and lastFence the last one that replaced a span.
	// A fill whose view may be older is discarded.
	lastChanges [changeStripeCount]CommitNumber
	lastFence   CommitNumber
	runFills    []*RunFill // in progress
	// newestWrite is the cache's clock.
	newestWrite hlc.Timestamp
	// hasExpansionTask is true once expandTable has been started.
	hasExpansionTask bool
}

// CommitNumber counts the calls of ApplyCommit.
type CommitNumber uint64

// New returns a cache of at most maxBytes, which become resident as it fills. startTask takes its page faults.
func New(maxBytes int64, startTask StartTaskFunc) (*Cache, error) {
	if maxBytes < MinBytes {
		return nil, fmt.Errorf("maxBytes %d is below the minimum %d", maxBytes, MinBytes)
	}
	c, tableBytes := &Cache{startTask: startTask}, max(int(maxBytes/tableShareDivisor)/pairBytes, 1)*pairBytes
	segmentBytes := chooseSegmentBytes(int(maxBytes))
	segmentCount := (int(maxBytes) - tableBytes) / segmentBytes
	var err error
	if c.memory, err = arena.New(segmentCount, segmentBytes); err != nil {
		return nil, err
	}
	c.segments = segmentSet{memory: c.memory, segmentBytes: segmentBytes, limit: segmentCount, all: make([]segment, segmentCount)}
	c.hasCapacity.Store(true)
	c.SetRetention(math.MaxInt64)
	c.runs.initializeIndex(c.memory)
	return c, c.table.initializeTable(c.memory, tableBytes)
}

// HasCapacity reports whether a new row would evict none.
func (c *Cache) HasCapacity() bool { return c.hasCapacity.Load() }

// keyHash is a deterministic hash of a user key. Collisions cost hits, never correctness.
type keyHash uint64

func hashKey(key []byte) keyHash { return keyHash(xxhash.Sum64(key)) }

// Write is a new version of a key.
type Write struct {
	Key []byte
	history.Version
}

// ApplyCommit makes the cache agree with a batch that storage has committed. A fill may have loaded the batch's result
// already. Each of replacedSpans, which the cache keeps and which are not empty, gets a fence: see LiftOldestFence.
// It does not modify writes, so another thread may read them meanwhile.
func (c *Cache) ApplyCommit(writes []Write, replacedSpans []meta.Span) {
	c.mutex.Lock()
	defer c.publishAndUnlock()
	commit := CommitNumber(c.commitCount.Add(1))
	for _, span := range replacedSpans {
		c.lastFence = commit
		c.fences.addFence(span)
		c.vacancies.subtractSpan(span)
		c.removeRunsLocked(span)
	}
	var hashes [prefetch.GroupSize]keyHash
	for group := range slices.Chunk(writes, prefetch.GroupSize) {
		c.prefetchForWritesLocked(group, &hashes)
		for index := range group {
			c.lastChanges[hashes[index]%changeStripeCount] = commit
			c.applyWriteLocked(&group[index], hashes[index])
			c.maintainSegmentsLocked()
		}
	}
}

// prefetchForWritesLocked fills hashes. It prefetches the buckets, the newest versions, their directories, and then all that the writes store to.
// Each atomic store waits for the plain ones before it.
func (c *Cache) prefetchForWritesLocked(writes []Write, hashes *[prefetch.GroupSize]keyHash) {
	var batch prefetch.Batch
	addedBytes := 0
	for index := range writes {
		hashes[index] = hashKey(writes[index].Key)
		prefetch.AddObject(&batch, c.table.getBuckets(hashes[index])[0])
		prefetch.AddObject(&batch, c.admission.findGroup(hashes[index]))
		addedBytes += min(recordHeaderBytes+linkBytes+len(writes[index].Key)+len(writes[index].Value), maxPrefetchedRowBytes)
	}
	batch.Load()
	var newest [prefetch.GroupSize]*record
	for index := range writes {
		newest[index] = c.table.guessRow(hashes[index], &batch)
	}
	batch.Load()
	directories := make([]*directory, 0, prefetch.GroupSize)
	for _, r := range newest[:len(writes)] {
		if r != nil && r.getOlder().isDirectory() && c.memory.IsValid(r.getOlder().getAddress()) {
			directories = append(directories, getRecord(c.memory, r.getOlder().getAddress()).asDirectory())
			prefetch.AddObject(&batch, directories[len(directories)-1])
		}
	}
	batch.Load()
	if head := c.segments.heads[headWrites]; head != nil && head.usedBytes < c.segments.segmentBytes {
		prefetch.LoadBytes(c.memory.GetPointer(c.memory.GetStart(head.index)+arena.Address(head.usedBytes)), addedBytes)
	}
	for _, d := range directories {
		batch.AddBytes(unsafe.Pointer(&d.getEntries(d.length.Load())[d.length.Load()-1]), 2*entryBytes)
	}
	batch.Load()
}

// applyWriteLocked extends the key's row, if it has one. A key without a row gets one only while there is capacity, or if a read
// has just missed it: unread data should not evict data that is read.
func (c *Cache) applyWriteLocked(w *Write, hash keyHash) {
	c.newestWrite = max(c.newestWrite, w.Timestamp)
	isFenced := c.fences.containsKey(w.Key)
	if slot, address := c.table.findRow(hash, w.Key); slot != nil {
		if newest := getRecord(c.memory, address); w.Timestamp > newest.timestamp && !isFenced {
			if added := c.appendVersionLocked(headWrites, w.Key, w.Version, c.linkVersionLocked(headWrites, address, w.Timestamp)); added != 0 {
				if newest.getKind() != kindValue { // A run may omit a key that is deleted, or that expires.
					c.recordNewKeyLocked(w)
				}
				c.setRowLocked(slot, hash, added)
				return
			}
		}
		c.clearSlotLocked(slot) // a fill has loaded the write already, or there is no capacity
	}
	c.recordNewKeyLocked(w)
	c.vacancies.removeSpanOf(w.Key)
	if !isFenced && (c.hasCapacity.Load() || c.admission.hasMissed(hash)) {
		if added := c.appendVersionLocked(headWrites, w.Key, w.Version, linkUnknown); added != 0 {
			c.setRowLocked(c.table.findFreeSlot(hash), hash, added)
		}
	}
}

// setRowLocked makes the record at address the newest version of a row, in place of whatever slot holds.
func (c *Cache) setRowLocked(slot *slot, hash keyHash, address arena.Address) {
	c.segments.retireRecord(slot.getAddress())
	c.segments.activateRecord(address)
	slot.setRow(hash, address)
}

func (c *Cache) clearSlotLocked(slot *slot) {
	c.segments.retireRecord(slot.getAddress())
	slot.setRow(0, 0)
}

// recordNewKeyLocked limits what claims that the key is absent to the time before the write.
func (c *Cache) recordNewKeyLocked(w *Write) {
	if w.IsTombstone {
		return
	}
	for _, fill := range c.runFills {
		if fill.span.ContainsKey(w.Key) {
			fill.validUntil = min(fill.validUntil, w.Timestamp)
		}
	}
	if found, isFound := c.runs.findRun(c.runs.current, w.Key); isFound && w.Timestamp < found.getValidUntil() && !found.hasKey(w.Key) {
		found.setValidUntil(w.Timestamp)
	}
}

// removeRunsLocked removes the runs that overlap span, and discards their fills in progress.
func (c *Cache) removeRunsLocked(span meta.Span) {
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

func (c *Cache) removeRunLocked(address arena.Address) {
	c.runs.removeRun(address)
	c.segments.retireRecord(address)
}

// publishAndUnlock shows the changes of the run index to readers, and releases mutex.
func (c *Cache) publishAndUnlock() {
	c.runs.publishChanges()
	populate := c.memory.TakePopulationTask()
	startsExpansion := !c.hasExpansionTask && c.table.needsExpansion(c.segments.rowCount)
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
func (c *Cache) expandTable() {
	c.memory.PopulateWords(c.table.words)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var hashes [prefetch.GroupSize]keyHash
	for addresses := range slices.Chunk(c.table.expandBuckets(), len(hashes)) {
		var batch prefetch.Batch
		for _, address := range addresses {
			batch.AddBytes(c.memory.GetPointer(address), recordStartBytes)
		}
		batch.Load()
		for index, address := range addresses {
			hashes[index] = hashKey(getRecord(c.memory, address).getKey())
		}
		c.table.prefetchBuckets(hashes[:len(addresses)])
		for index, address := range addresses {
			slot := c.table.findFreeSlot(hashes[index])
			c.segments.retireRecord(slot.getAddress())
			slot.setRow(hashes[index], address)
		}
	}
}

// Stats describes a cache.
type Stats struct {
	// RowCount is the number of keys held, and LiveBytes the size of their newest versions and of the key lists.
	RowCount, LiveBytes int
	// ResidentBytes counts the whole hash table, and the segments that take memory.
	ResidentBytes int64
}

// GetStats returns the current sizes.
func (c *Cache) GetStats() Stats {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	residentBytes := c.table.getSizeBytes() + c.memory.GetResidentCount()*c.segments.segmentBytes
	return Stats{RowCount: c.segments.rowCount, LiveBytes: c.segments.liveBytes, ResidentBytes: int64(residentBytes)}
}
