package history

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
)

// position locates a record of a write buffer: its chunk in the upper half, and its offset in the lower.
// Positions grow in the order of writing. Zero is below all of them.
type position uint64

const offsetBits = 32

func (p position) getChunk() int  { return int(p >> offsetBits) }
func (p position) getOffset() int { return int(uint32(p)) }

// A record is the position of the previous one in its hash bucket, the timestamp, the lengths of the value and the key, and then those.
// If the length of the value has expiryLengthFlag, ExpiresAt follows.
const (
	timestampOffset, valueLengthOffset, keyLengthOffset = 8, 16, 20
	recordHeaderBytes                                   = 22
	tombstoneLength                                     = math.MaxUint32
	expiryLengthFlag                                    = 1 << 31
)

// record is a chunk from the start of a record on.
type record []byte

func (r record) getPrevious() position { return position(binary.NativeEndian.Uint64(r)) }

func (r record) getTimestamp() hlc.Timestamp {
	return hlc.Timestamp(binary.NativeEndian.Uint64(r[timestampOffset:]))
}

func (r record) getKey() []byte {
	return r[recordHeaderBytes:][:binary.NativeEndian.Uint16(r[keyLengthOffset:])]
}

func (r record) getVersion() Version {
	length := binary.NativeEndian.Uint32(r[valueLengthOffset:])
	if length == tombstoneLength {
		return Version{Timestamp: r.getTimestamp(), IsTombstone: true}
	}
	rest := r[recordHeaderBytes+len(r.getKey()):]
	v := Version{Timestamp: r.getTimestamp(), Value: rest[:length&^expiryLengthFlag]}
	if length&expiryLengthFlag != 0 {
		v.ExpiresAt = hlc.Timestamp(binary.NativeEndian.Uint64(rest[len(v.Value):]))
	}
	return v
}

func (r record) getSize() int {
	sizeBytes, length := recordHeaderBytes+len(r.getKey()), binary.NativeEndian.Uint32(r[valueLengthOffset:])
	switch {
	case length == tombstoneLength:
		return sizeBytes
	case length&expiryLengthFlag != 0:
		sizeBytes += timestampBytes
	}
	return sizeBytes + int(length&^expiryLengthFlag)
}

func getRecordSize(key []byte, v *Version) int {
	if v.ExpiresAt != 0 {
		return recordHeaderBytes + len(key) + len(v.Value) + timestampBytes
	}
	return recordHeaderBytes + len(key) + len(v.Value)
}

// buffer holds records in the order of writing. A write costs one copy and one store to a hash table.
// Only the reads of spans need key order, so they pay for it; see buffer_order.go.
type buffer struct {
	pool *chunkPool
	// chunks starts with an unused element. All but the last are cut to their records.
	chunks atomic.Pointer[[][]byte]
	// buckets holds the newest committed record of each hash bucket. It is allocated by the first write.
	buckets   []atomic.Uint64
	committed atomic.Pointer[bufferCut]
	order     bufferOrder

	// The writer owns these.
	bucketCount int
	pending     bufferCut
	unlinked    []unlinkedRecord
	sizeBytes   int64
	// oldest and newest bound the timestamps. A fence counts as an ancient version, since space waits for its merge.
	oldest, newest hlc.Timestamp
}

// bufferCut is the content of a buffer at one commit.
type bufferCut struct {
	end        position
	fences     fenceSet
	tombstones *tombstoneTree
	expiries   expiryBounds
	// newestRecord is the highest timestamp of the records before end.
	newestRecord hlc.Timestamp
}

type unlinkedRecord struct {
	position position
	bucket   *atomic.Uint64
}

func newBuffer(pool *chunkPool, bucketCount int) *buffer {
	b := &buffer{pool: pool, bucketCount: bucketCount, oldest: hlc.MaxTimestamp}
	b.chunks.Store(&[][]byte{nil})
	b.committed.Store(&bufferCut{})
	return b
}

func (b *buffer) getRecord(at position) record {
	return (*b.chunks.Load())[at.getChunk()][at.getOffset():]
}

// getBucket may be called by a reader whose cut has a record.
func (b *buffer) getBucket(key []byte) *atomic.Uint64 {
	index, _ := bits.Mul64(xxhash.Sum64(key), uint64(len(b.buckets)))
	return &b.buckets[index]
}

// addVersion returns the copies of key and v.Value.
func (b *buffer) addVersion(key []byte, v *Version) (storedKey, storedValue []byte) {
	sizeBytes := getRecordSize(key, v)
	r := b.getRecord(b.pending.end)
	if len(r) < sizeBytes {
		r = b.addChunk(sizeBytes)
	}
	valueLength := uint32(len(v.Value))
	if v.IsTombstone {
		valueLength = tombstoneLength
	} else if v.ExpiresAt != 0 {
		valueLength |= expiryLengthFlag
		binary.NativeEndian.PutUint64(r[sizeBytes-timestampBytes:], uint64(v.ExpiresAt))
		b.pending.expiries.addExpiry(v.ExpiresAt)
	}
	binary.NativeEndian.PutUint64(r[timestampOffset:], uint64(v.Timestamp))
	binary.NativeEndian.PutUint32(r[valueLengthOffset:], valueLength)
	binary.NativeEndian.PutUint16(r[keyLengthOffset:], uint16(len(key)))
	storedKey = r[recordHeaderBytes:][:len(key)]
	storedValue = r[recordHeaderBytes+len(key):][:len(v.Value)]
	copy(storedKey, key)
	copy(storedValue, v.Value)

	prefetch.LoadSpare(r[:sizeBytes])
	b.unlinked = append(b.unlinked, unlinkedRecord{b.pending.end, b.getBucket(key)})
	b.pending.end += position(sizeBytes)
	b.pending.newestRecord = max(b.pending.newestRecord, v.Timestamp)
	b.sizeBytes += int64(sizeBytes)
	b.oldest, b.newest = min(b.oldest, v.Timestamp), max(b.newest, v.Timestamp)
	return storedKey, storedValue
}

func (b *buffer) addChunk(minBytes int) []byte {
	if b.buckets == nil {
		b.buckets = make([]atomic.Uint64, b.bucketCount)
	}
	old, chunk := *b.chunks.Load(), b.pool.takeChunk(minBytes)
	last := old[len(old)-1]
	b.sizeBytes += int64(len(last) - b.pending.end.getOffset())
	chunks := slices.Concat(old[:len(old)-1], [][]byte{last[:b.pending.end.getOffset()], chunk})
	b.chunks.Store(&chunks)
	b.pending.end = position(len(old)) << offsetBits
	return chunk
}

func (b *buffer) addFence(span meta.Span) {
	b.pending.fences = b.pending.fences.withFence(fence{span, b.pending.end})
	b.pending.tombstones = b.pending.tombstones.withoutSpan(span)
	b.oldest = storedTimestamp
	b.sizeBytes += int64(recordHeaderBytes + len(span.Start) + len(span.End))
}

func (b *buffer) addRangeTombstone(t RangeTombstone) {
	b.pending.tombstones = b.pending.tombstones.withTombstone(t)
	b.oldest, b.newest = min(b.oldest, t.Timestamp), max(b.newest, t.Timestamp)
	b.sizeBytes += t.GetSizeBytes()
}

// commitChanges shows the pending records, range tombstones and fences to the readers that start later.
func (b *buffer) commitChanges() {
	if b.pending == *b.committed.Load() {
		return
	}
	var buckets prefetch.Batch
	for _, added := range b.unlinked {
		prefetch.AddObject(&buckets, added.bucket)
	}
	buckets.Load()
	for _, added := range b.unlinked {
		binary.NativeEndian.PutUint64(b.getRecord(added.position), added.bucket.Load())
		added.bucket.Store(uint64(added.position))
	}
	b.unlinked = b.unlinked[:0]
	b.committed.Store(new(b.pending))
}

// releaseChunks must follow the buffer's last use.
func (b *buffer) releaseChunks() { b.pool.returnChunks(*b.chunks.Swap(nil)) }

// chunkPool recycles the memory of write buffers, which would otherwise be most of the collector's work. It is safe for concurrent use.
type chunkPool struct {
	chunkBytes   int
	mutex        sync.Mutex
	free         [][]byte
	maxFreeCount int
}

// limitFreeChunks drops the free chunks, and keeps at most maxFreeCount from now on.
func (p *chunkPool) limitFreeChunks(maxFreeCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.free, p.maxFreeCount = nil, maxFreeCount
}

// takeChunk returns uninitialized memory. A large record gets a chunk of its own size.
func (p *chunkPool) takeChunk(minBytes int) []byte {
	if minBytes > p.chunkBytes/4 {
		return make([]byte, minBytes)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.free) == 0 {
		return make([]byte, p.chunkBytes)
	}
	last := len(p.free) - 1
	chunk := p.free[last]
	p.free[last], p.free = nil, p.free[:last]
	return chunk
}

// returnChunks also drops the free chunks beyond as many as it is given, so that the pool shrinks with the load.
func (p *chunkPool) returnChunks(chunks [][]byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	free := make([][]byte, 0, min(len(chunks), p.maxFreeCount))
	for _, chunk := range chunks {
		if cap(chunk) == p.chunkBytes && len(free) < cap(free) {
			free = append(free, chunk[:p.chunkBytes])
		}
	}
	p.free = free
}
