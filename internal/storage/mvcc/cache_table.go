package mvcc

import (
	"bytes"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc/ring"
)

const (
	slotsPerBucket = 8 // one cache line
	bucketBytes    = int(unsafe.Sizeof(bucket{}))
	// A slot has tagBits of the hash. The other bits address 2^57 bytes: 45 years at 100 MB/s.
	tagBits = 10
	tagMask = 1<<tagBits - 1
	// A table of at least minStagedTableBytes uses only initialTableBytes until that is half full,
	// so that a node with few keys does not touch all of it.
	initialTableBytes   = 2 << 20
	minStagedTableBytes = 4 * initialTableBytes
	// prefetchCount is how many rows are requested from memory together.
	prefetchCount = prefetch.GroupSize
)

// slot holds the address of a row's newest version. It is empty if that is below the ring's tail.
type slot struct{ word atomic.Uint64 }

type bucket [slotsPerBucket]slot

func (s *slot) setRow(hash keyHash, address ring.Address) {
	s.word.Store(uint64(address)/ring.Alignment<<tagBits | uint64(hash)&tagMask)
}

func (s *slot) getAddress() ring.Address {
	return ring.Address(s.word.Load() >> tagBits * ring.Alignment)
}

// getMatch returns the address if the tag is that of hash, and otherwise zero.
func (s *slot) getMatch(hash keyHash) ring.Address {
	if word := s.word.Load(); (word^uint64(hash))&tagMask == 0 {
		return ring.Address(word >> tagBits * ring.Alignment)
	}
	return 0
}

// rowTable is a set-associative hash table: a key has one bucket, and a full bucket evicts its oldest row.
type rowTable struct {
	ring            *ring.Ring
	words           []uint64 // the memory of buckets
	buckets         []bucket
	usedBucketCount atomic.Uint64
}

func (t *rowTable) initializeTable(memory *ring.Ring, sizeBytes int) error {
	bucketCount := sizeBytes / bucketBytes
	words, err := ring.AllocateWords(memory, bucketCount*slotsPerBucket)
	if err != nil {
		return err
	}
	t.ring, t.words, t.buckets = memory, words, unsafe.Slice((*bucket)(unsafe.Pointer(&words[0])), bucketCount)
	if sizeBytes >= minStagedTableBytes {
		bucketCount = initialTableBytes / bucketBytes
	}
	t.usedBucketCount.Store(uint64(bucketCount))
	return nil
}

// needsExpansion reports whether the table should expand.
func (t *rowTable) needsExpansion(rowCount int) bool {
	bucketCount := int(t.usedBucketCount.Load())
	return bucketCount < len(t.buckets) && rowCount > bucketCount*slotsPerBucket/2
}

// expandBuckets starts using all buckets. It empties the table, and returns the addresses of its rows.
func (t *rowTable) expandBuckets() []ring.Address {
	usedBuckets, tail := t.buckets[:t.usedBucketCount.Load()], t.ring.GetTail()
	addresses := make([]ring.Address, 0, len(usedBuckets)*slotsPerBucket)
	for bucketIndex := range usedBuckets {
		for index := range slotsPerBucket {
			slot := &usedBuckets[bucketIndex][index]
			if address := slot.getAddress(); address >= tail {
				addresses = append(addresses, address)
			}
			slot.setRow(0, 0)
		}
	}
	t.usedBucketCount.Store(uint64(len(t.buckets)))
	return addresses
}

func (t *rowTable) getBucket(hash keyHash) *bucket {
	index, _ := bits.Mul64(uint64(hash), t.usedBucketCount.Load())
	return &t.buckets[index]
}

// findRow returns the slot and address of key's row, or a nil slot.
func (t *rowTable) findRow(hash keyHash, key []byte, tail ring.Address) (*slot, ring.Address) {
	bucket := t.getBucket(hash)
	for index := range bucket {
		if address := bucket[index].getMatch(hash); address >= tail && bytes.Equal(getRecord(t.ring, address).getKey(), key) {
			return &bucket[index], address
		}
	}
	return nil, 0
}

// findOldestSlot returns an empty slot for hash, or else the one whose row is closest to eviction.
func (t *rowTable) findOldestSlot(hash keyHash) *slot {
	bucket := t.getBucket(hash)
	oldest := &bucket[0]
	for index := range bucket {
		if bucket[index].getAddress() < oldest.getAddress() {
			oldest = &bucket[index]
		}
	}
	return oldest
}

func (t *rowTable) prefetchBuckets(hashes []keyHash) {
	for _, hash := range hashes {
		prefetch.LoadObject(t.getBucket(hash))
	}
}

// prefetchRows prefetches the buckets, and then the newest versions, of up to prefetchCount keys.
func (t *rowTable) prefetchRows(hashes []keyHash, tail ring.Address) {
	if len(hashes) < 2 {
		return
	}
	t.prefetchBuckets(hashes)
	var records [prefetchCount]*record
	for offset, hash := range hashes {
		bucket := t.getBucket(hash)
		for index := range bucket {
			if address := bucket[index].getMatch(hash); address >= tail {
				records[offset] = getRecord(t.ring, address)
				prefetch.LoadObject(records[offset])
				break
			}
		}
	}
	for _, r := range records[:len(hashes)] {
		r.prefetchBytes()
	}
}
