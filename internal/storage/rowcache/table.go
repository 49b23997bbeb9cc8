package rowcache

import (
	"bytes"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache/arena"
)

const (
	slotsPerBucket = 16 // two cache lines
	bucketBytes    = int(unsafe.Sizeof(bucket{}))
	pairBytes      = 2 * bucketBytes
	// A slot has tagBits of the hash. The other bits hold an aligned address.
	tagBits = 64 - arena.AddressBits + 3
	tagMask = 1<<tagBits - 1
	// A table of at least minStagedTableBytes uses only initialTableBytes until that is a quarter full,
	// so that a node with few keys does not touch all of it.
	initialTableBytes   = 2 << 20
	minStagedTableBytes = 4 * initialTableBytes
)

// slot holds the address of a row's newest version. It is empty if that is not valid.
type slot struct{ word atomic.Uint64 }

type bucket [slotsPerBucket]slot

func (s *slot) setRow(hash keyHash, address arena.Address) {
	s.word.Store(uint64(address)/arena.Alignment<<tagBits | uint64(hash)&tagMask)
}

func (s *slot) getAddress() arena.Address {
	return arena.Address(s.word.Load() >> tagBits * arena.Alignment)
}

// getMatch returns the address if the tag is that of hash, and otherwise zero.
func (s *slot) getMatch(hash keyHash) arena.Address {
	if word := s.word.Load(); (word^uint64(hash))&tagMask == 0 {
		return arena.Address(word >> tagBits * arena.Alignment)
	}
	return 0
}

// rowTable is a set-associative hash table. A key has one bucket, which overflows into the other bucket of its pair.
// A full pair evicts a row.
type rowTable struct {
	memory          *arena.Arena
	words           []uint64 // the memory of buckets
	buckets         []bucket
	usedBucketCount atomic.Uint64
}

func (t *rowTable) initializeTable(memory *arena.Arena, sizeBytes int) error {
	bucketCount := sizeBytes / bucketBytes
	words, err := arena.AllocateWords(memory, bucketCount*slotsPerBucket)
	if err != nil {
		return err
	}
	t.memory, t.words, t.buckets = memory, words, unsafe.Slice((*bucket)(unsafe.Pointer(&words[0])), bucketCount)
	if sizeBytes >= minStagedTableBytes {
		bucketCount = initialTableBytes / bucketBytes
	}
	t.usedBucketCount.Store(uint64(bucketCount))
	return nil
}

// needsExpansion reports whether the table should expand.
func (t *rowTable) needsExpansion(rowCount int) bool {
	bucketCount := int(t.usedBucketCount.Load())
	return bucketCount < len(t.buckets) && rowCount > bucketCount*slotsPerBucket/4
}

// expandBuckets starts using all buckets. It empties the table, and returns the addresses of its rows.
func (t *rowTable) expandBuckets() []arena.Address {
	usedBuckets := t.buckets[:t.usedBucketCount.Load()]
	addresses := make([]arena.Address, 0, len(usedBuckets)*slotsPerBucket)
	for bucketIndex := range usedBuckets {
		for index := range slotsPerBucket {
			slot := &usedBuckets[bucketIndex][index]
			if address := slot.getAddress(); t.memory.IsValid(address) {
				addresses = append(addresses, address)
			}
			slot.setRow(0, 0)
		}
	}
	t.usedBucketCount.Store(uint64(len(t.buckets)))
	return addresses
}

// getBuckets returns the bucket of hash, and then that of its overflow.
func (t *rowTable) getBuckets(hash keyHash) [2]*bucket {
	index, _ := bits.Mul64(uint64(hash), t.usedBucketCount.Load())
	return [2]*bucket{&t.buckets[index], &t.buckets[index^1]}
}

func (t *rowTable) getSizeBytes() int { return len(t.buckets) * bucketBytes }

// findRow returns the slot and address of key's row, or nil and zero.
func (t *rowTable) findRow(hash keyHash, key []byte) (*slot, arena.Address) {
	for _, bucket := range t.getBuckets(hash) {
		for index := range bucket {
			if address := bucket[index].getMatch(hash); address != 0 && t.memory.IsValid(address) && bytes.Equal(getRecord(t.memory, address).getKey(), key) {
				return &bucket[index], address
			}
		}
	}
	return nil, 0
}

// findNewest returns the newest version of key, or nil.
func (t *rowTable) findNewest(hash keyHash, key []byte) *record {
	if slot, address := t.findRow(hash, key); slot != nil {
		return getRecord(t.memory, address)
	}
	return nil
}

// findFreeSlot returns an empty slot for hash, or else preferably one whose row has not been read.
func (t *rowTable) findFreeSlot(hash keyHash) *slot {
	buckets := t.getBuckets(hash)
	for _, bucket := range buckets {
		for index := range bucket {
			if !t.memory.IsValid(bucket[index].getAddress()) {
				return &bucket[index]
			}
		}
	}
	const probeCount = 4 // Each costs a cache miss.
	bucket, index := buckets[0], hash>>tagBits%slotsPerBucket
	for count := 1; count < probeCount && getRecord(t.memory, bucket[index].getAddress()).isReferenced(); count++ {
		index = (index + 1) % slotsPerBucket
	}
	return &bucket[index]
}

// prefetchBuckets takes up to prefetch.GroupSize hashes.
func (t *rowTable) prefetchBuckets(hashes []keyHash) {
	var batch prefetch.Batch
	for _, hash := range hashes {
		prefetch.AddObject(&batch, t.getBuckets(hash)[0])
	}
	batch.Load()
}

// guessRow returns the first row in the bucket that may have hash, and adds its start to batch.
// If there is none, it returns nil and adds the overflow.
func (t *rowTable) guessRow(hash keyHash, batch *prefetch.Batch) *record {
	buckets := t.getBuckets(hash)
	for index := range buckets[0] {
		if address := buckets[0][index].getMatch(hash); address != 0 && t.memory.IsValid(address) {
			batch.AddBytes(t.memory.GetPointer(address), recordStartBytes)
			return getRecord(t.memory, address)
		}
	}
	prefetch.AddObject(batch, buckets[1])
	return nil
}

// prefetchKeys hashes up to prefetch.GroupSize keys, and prefetches their buckets.
func (t *rowTable) prefetchKeys(keys [][]byte, hashes *[prefetch.GroupSize]keyHash) {
	for index, key := range keys {
		hashes[index] = hashKey(key)
	}
	t.prefetchBuckets(hashes[:len(keys)])
}

// prefetchRows is prefetchKeys, and then prefetches the keys' rows.
func (t *rowTable) prefetchRows(keys [][]byte, hashes *[prefetch.GroupSize]keyHash) {
	t.prefetchKeys(keys, hashes)
	var batch prefetch.Batch
	for _, hash := range hashes[:len(keys)] {
		t.guessRow(hash, &batch)
	}
	batch.Load()
}
