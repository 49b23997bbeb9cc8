package mvcc

import (
	"math"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc/ring"
)

type recordKind uint8

const (
	kindValue recordKind = iota
	kindTombstone
	kindRun
)

const (
	// flagLive marks a record that the hash table or the run index points to.
	flagLive uint32 = 1 << iota
	// flagReferenced marks a live record that was read since it was written or relocated.
	flagReferenced
)

const (
	recordHeaderBytes = int(unsafe.Sizeof(record{}))
	// maxJumpAge bounds the time that one jump covers. Building longer jumps would cost the write of
	// a rarely written key a cache miss, and most reads are a few seconds old.
	maxJumpAge = 8 * time.Second
	// maxHopCount bounds a search within a row. Beyond it, the engine is faster.
	maxHopCount = 96
)

// record is the header of an allocation in the ring. The key and the value follow it.
type record struct {
	flags       atomic.Uint32
	valueLength uint32
	keyLength   uint16
	kind        recordKind
	// jumpLevel n means that jump is 2^(n+1) - 1 versions older. Jumps form a skew-binary list,
	// in which adding a version takes constant time and finding one takes logarithmic time.
	jumpLevel uint8
	// timestamp is zero in the tombstone that stands for "no older version".
	timestamp hlc.Timestamp
	// previous is the next older version. Below the ring's tail, it means that older versions are unknown.
	previous, jump ring.Address
	jumpTimestamp  hlc.Timestamp
}

func getRecord(memory *ring.Ring, address ring.Address) *record {
	return (*record)(memory.GetPointer(address))
}

func getRecordBytes(keyLength, valueLength int) int {
	return (recordHeaderBytes + keyLength + valueLength + ring.Alignment - 1) &^ (ring.Alignment - 1)
}

func (r *record) getSize() int { return getRecordBytes(int(r.keyLength), int(r.valueLength)) }

func (r *record) getBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(r)), recordHeaderBytes+int(r.keyLength)+int(r.valueLength))
}

// prefetchBytes prefetches the key and the start of the value. r may be nil.
func (r *record) prefetchBytes() {
	if r != nil {
		prefetch.LoadSlice(r.getBytes())
	}
}

func (r *record) getKey() []byte   { return r.getBytes()[recordHeaderBytes:][:r.keyLength] }
func (r *record) getValue() []byte { return r.getBytes()[recordHeaderBytes+int(r.keyLength):] }

func (r *record) getVersion() history.Version {
	return history.Version{Timestamp: r.timestamp, Value: r.getValue(), IsTombstone: r.kind == kindTombstone}
}

func (r *record) isLive() bool { return r.flags.Load()&flagLive != 0 }

// markReferenced writes only the first time, so that readers of a hot key share its cache line.
func (r *record) markReferenced() {
	if r.flags.Load()&flagReferenced == 0 {
		r.flags.Or(flagReferenced)
	}
}

// findVisible returns the newest version at or below at in the row that starts at r, or nil if the row
// does not reach that far back.
func (r *record) findVisible(memory *ring.Ring, at hlc.Timestamp, tail ring.Address) *record {
	for hopCount := 0; r.timestamp > at; hopCount++ {
		next := r.previous
		if r.jumpTimestamp >= at && r.jump >= tail {
			next = r.jump
		}
		if next < tail || hopCount == maxHopCount {
			return nil
		}
		r = getRecord(memory, next)
	}
	return r
}

// appendRecordLocked adds a record without links that is not live. It returns zero and nil if there is no room.
func (c *cache) appendRecordLocked(kind recordKind, key, value []byte, timestamp hlc.Timestamp) (ring.Address, *record) {
	address, r := c.allocateRecordLocked(kind, key, len(value), timestamp)
	if r != nil {
		copy(r.getValue(), value)
	}
	return address, r
}

// allocateRecordLocked is appendRecordLocked for a caller that writes the value itself.
func (c *cache) allocateRecordLocked(kind recordKind, key []byte, valueLength int, timestamp hlc.Timestamp) (ring.Address, *record) {
	sizeBytes := getRecordBytes(len(key), valueLength)
	if sizeBytes > c.maxRecordBytes || len(key) > math.MaxUint16 {
		return 0, nil
	}
	address, isAllocated := c.ring.Allocate(sizeBytes)
	if !isAllocated {
		return 0, nil
	}
	r := getRecord(c.ring, address)
	*r = record{kind: kind, keyLength: uint16(len(key)), valueLength: uint32(valueLength), timestamp: timestamp}
	copy(r.getKey(), key)
	return address, r
}

// appendVersionLocked adds a version above the one at previous, which may be zero.
func (c *cache) appendVersionLocked(key []byte, v history.Version, previous ring.Address) (ring.Address, bool) {
	kind := kindValue
	if v.IsTombstone {
		kind = kindTombstone
	}
	address, r := c.appendRecordLocked(kind, key, v.Value, v.Timestamp)
	if r == nil || previous == 0 {
		return address, r != nil
	}
	parent := getRecord(c.ring, previous)
	r.previous, r.jump, r.jumpTimestamp = previous, previous, parent.timestamp
	if parent.jump >= c.ring.GetTail() && v.Timestamp.Sub(parent.jumpTimestamp) < maxJumpAge {
		if target := getRecord(c.ring, parent.jump); target.jumpLevel == parent.jumpLevel && target.jump != 0 {
			r.jump, r.jumpTimestamp, r.jumpLevel = target.jump, target.jumpTimestamp, parent.jumpLevel+1
		}
	}
	return address, true
}

// activateRecordLocked counts the record at address as live.
func (c *cache) activateRecordLocked(address ring.Address) {
	r := getRecord(c.ring, address)
	r.flags.Store(flagLive)
	c.liveBytes += r.getSize()
	if r.kind != kindRun {
		c.rowCount++
	}
}

// retireRecordLocked undoes activateRecordLocked. It ignores an address that is zero or freed.
func (c *cache) retireRecordLocked(address ring.Address) {
	if address < c.ring.GetTail() {
		return
	}
	r := getRecord(c.ring, address)
	r.flags.Store(0)
	c.liveBytes -= r.getSize()
	if r.kind != kindRun {
		c.rowCount--
	}
}
