package rowcache

import (
	"bytes"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache/arena"
)

const (
	// MaxLookupCount is how many lookups overlap their cache misses.
	MaxLookupCount = prefetch.GroupSize
	// maxStepCount bounds a search within a row. Beyond it, storage is faster.
	maxStepCount = 96
	// entryWindowLength entries of a directory are prefetched around the estimate.
	entryWindowLength = 12
)

// Reader is a read in progress, which must not wait for anything. What it returns is valid until Close.
// It sees at least the commits that precede each of its calls.
type Reader struct {
	cache *Cache
	pin   arena.Pin
}

// OpenReader starts a read.
func (c *Cache) OpenReader() Reader { return Reader{c, c.memory.Pin()} }

// Close ends the read.
func (r Reader) Close() { r.pin.Release() }

// Lookup is the search for the version of a key that is visible at a timestamp. The caller sets Key and At.
type Lookup struct {
	Key []byte
	At  hlc.Timestamp
	// IsCached is true if the cache knows the answer.
	IsCached bool

	// entryIndex is one more than the estimate within the directory at current, or zero.
	entryIndex int16
	// rowBytes is what to prefetch of the visible version. It assumes the size of the newest.
	rowBytes int16
	hash     keyHash
	// current is the record of the next step, and in the end the visible version or nil.
	current *record
}

// GetRow returns the answer of a lookup with IsCached. timestamp is zero if the key is absent.
// It returns no history.Version, whose copies would wait for the stores of the caller's previous reply.
func (l *Lookup) GetRow() (value []byte, timestamp, expiresAt hlc.Timestamp) {
	r := l.current
	if r == nil || r.isAbsentAt(l.At) {
		return nil, 0, 0
	}
	if r.getKind() == kindExpiringValue {
		return r.getValue()[expiryBytes:], r.timestamp, r.getExpiresAt()
	}
	return r.getValue(), r.timestamp, 0
}

// FindVersions completes up to MaxLookupCount lookups. All take each step together, so that their cache misses overlap.
func (r Reader) FindVersions(lookups []Lookup) {
	c := r.cache
	var batch prefetch.Batch
	for index := range lookups {
		lookups[index].hash = hashKey(lookups[index].Key)
		prefetch.AddObject(&batch, c.table.getBuckets(lookups[index].hash)[0])
	}
	batch.Load()
	var isFenced [MaxLookupCount]bool
	for index := range lookups {
		// The fence is checked first, because stale rows are removed before it is lifted.
		if isFenced[index] = c.fences.containsKey(lookups[index].Key); !isFenced[index] {
			lookups[index].current = c.table.guessRow(lookups[index].hash, &batch)
		}
	}
	batch.Load()
	var buffer [MaxLookupCount]uint8
	pending := buffer[:0]
	for index := range lookups {
		l := &lookups[index]
		if l.current == nil && !isFenced[index] || l.current != nil && !bytes.Equal(l.current.getKey(), l.Key) {
			l.current = c.table.findNewest(l.hash, l.Key)
		}
		if l.current != nil {
			l.rowBytes = int16(l.current.getPrefetchBytes())
			if l.current.markReferenced(); c.advanceLookup(l, &batch) {
				pending = append(pending, uint8(index))
			}
		}
	}
	batch.Load()
	c.finishLookups(lookups, pending, &batch)
	for index := range lookups {
		if l := &lookups[index]; !l.IsCached && !isFenced[index] {
			found, isCovered := r.findRun(l.Key)
			l.current, l.IsCached = nil, isCovered && found.isValidAt(l.At) && (l.At < found.firstWrite || !found.hasKey(l.Key))
		}
	}
}

// finishLookups advances the lookups at the indexes pending until they end. batch is empty.
func (c *Cache) finishLookups(lookups []Lookup, pending []uint8, batch *prefetch.Batch) {
	for stepCount := 0; len(pending) > 0 && stepCount < maxStepCount; stepCount++ {
		remaining := pending[:0]
		for _, index := range pending {
			if c.advanceLookup(&lookups[index], batch) {
				remaining = append(remaining, index)
			}
		}
		batch.Load()
		pending = remaining
	}
}

// advanceLookup reads memory that the last step has prefetched, and adds that of the next step to batch. It reports whether there is one.
func (c *Cache) advanceLookup(l *Lookup, batch *prefetch.Batch) bool {
	r := l.current
	next := r.getOlder()
	switch {
	case r.timestamp > l.At:
	case r.getKind() != kindDirectory:
		r.addToPrefetch(batch)
		l.IsCached = true
		return false
	case l.entryIndex == 0 && r.asDirectory().length.Load() > minDirectoryLength:
		index := r.asDirectory().estimateIndex(l.At)
		l.entryIndex = int16(index + 1)
		window := unsafe.Add(unsafe.Pointer(r), directoryBytes+max(index-entryWindowLength/2, 0)*entryBytes)
		batch.AddBytes(window, entryWindowLength*entryBytes)
		return true
	default:
		// The entry has the version's timestamp, so no further step has to read it.
		address := r.asDirectory().findVersion(l.At, max(int(l.entryIndex)-1, 0))
		if l.current, l.IsCached = nil, c.memory.IsValid(address); l.IsCached {
			l.current = getRecord(c.memory, address)
			batch.AddBytes(unsafe.Pointer(l.current), int(l.rowBytes))
		}
		return false
	}
	if !c.memory.IsValid(next.getAddress()) {
		l.current, l.IsCached = nil, next == linkNone
		return false
	}
	l.current = getRecord(c.memory, next.getAddress())
	batch.AddBytes(unsafe.Pointer(l.current), minDirectoryBytes)
	return true
}

// findVisible is one lookup in the row that starts at newest, which may be nil.
func (c *Cache) findVisible(newest *record, at hlc.Timestamp) Lookup {
	lookups := [1]Lookup{{At: at, current: newest}}
	if newest != nil {
		c.finishLookups(lookups[:], []uint8{0}, new(prefetch.Batch))
	}
	return lookups[0]
}

func (r Reader) findRun(key []byte) (run, bool) {
	found, isFound := r.cache.runs.findRun(r.cache.runs.published.Load(), key)
	if isFound {
		found.markReferenced()
	}
	return found, isFound
}

// HasVersion reports whether the row of key reaches back to the timestamp at.
func (c *Cache) HasVersion(key []byte, at hlc.Timestamp) bool {
	defer c.memory.Pin().Release()
	return c.findVisible(c.table.findNewest(hashKey(key), key), at).IsCached
}

// HasRun reports whether the cache holds a list of keys around key that is not outdated at the timestamp at.
func (c *Cache) HasRun(key []byte, at hlc.Timestamp) bool {
	defer c.memory.Pin().Release()
	_, isFound := c.findValidRun(key, at)
	return isFound
}

// findValidRun returns the run that HasRun describes. The caller has pinned the memory.
func (c *Cache) findValidRun(key []byte, at hlc.Timestamp) (found run, isFound bool) {
	found, isFound = c.runs.findRun(c.runs.published.Load(), key)
	return found, isFound && at < found.getValidUntil()
}

// FindRunEnd returns the end of the run that HasRun finds. It is empty for the end of the key space.
func (c *Cache) FindRunEnd(key []byte, at hlc.Timestamp) (end []byte, isFound bool) {
	defer c.memory.Pin().Release()
	found, isFound := c.findValidRun(key, at)
	if !isFound {
		return nil, false
	}
	return append([]byte{}, found.getSpan().End...), true
}

// FindGap returns the first key from key on that HasRun denies, or nil if there is none within maxRunCount runs.
func (c *Cache) FindGap(key []byte, at hlc.Timestamp, maxRunCount int) []byte {
	defer c.memory.Pin().Release()
	for range maxRunCount {
		found, isFound := c.findValidRun(key, at)
		if !isFound {
			return append([]byte{}, key...)
		}
		if key = found.getSpan().End; len(key) == 0 {
			break
		}
	}
	return nil
}
