package rowcache

import (
	"encoding/binary"
	"math"
	"sync/atomic"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache/arena"
)

type recordKind uint8

const (
	kindValue recordKind = iota
	// kindExpiringValue has ExpiresAt in the first expiryBytes of the record's value.
	kindExpiringValue
	kindTombstone
	kindDirectory
	kindRun
)

const (
	// flagLive marks a record that the hash table or the run index points to.
	flagLive uint32 = 1 << iota
	// flagReferenced marks a live record that was read since it was written or relocated.
	flagReferenced
	// flagOldest stands for linkNone in a record without flagLinked.
	flagOldest
	// flagLinked marks a record whose header is followed by a link. It equals the size of that.
	flagLinked
)

const (
	kindShift, keyLengthShift = 8, 16
	recordHeaderBytes         = int(unsafe.Sizeof(record{}))
	linkBytes                 = int(flagLinked)
	expiryBytes               = 8
	// recordStartBytes hold the header, the link and a short key.
	recordStartBytes = 48
	// From maxPrefetchedRowBytes on, the processor prefetches a row by itself.
	maxPrefetchedRowBytes = 384
)

// record is the header of an allocation in the arena. A link, if it has one that is no constant, the key and the value follow it.
type record struct {
	// state holds the flags, of which flagLive and flagReferenced change, and above them the kind and the key's length.
	state       atomic.Uint32
	valueLength uint32
	timestamp   hlc.Timestamp
}

// link leads to the versions of a key before some timestamp: it is the address of a version, that of a directory
// plus directoryBit, or one of the constants. One whose address has been freed means the same as linkUnknown.
type link uint64

const (
	linkUnknown link = iota
	// linkNone means that the key has no older version.
	linkNone
	directoryBit
)

func (l link) isDirectory() bool         { return l&directoryBit != 0 }
func (l link) getAddress() arena.Address { return arena.Address(l &^ (arena.Alignment - 1)) }

func getRecord(memory *arena.Arena, address arena.Address) *record {
	return (*record)(memory.GetPointer(address))
}

func alignSize(sizeBytes int) int { return (sizeBytes + arena.Alignment - 1) &^ (arena.Alignment - 1) }

func getKeyOffset(state uint32) int   { return recordHeaderBytes + int(state&flagLinked) }
func getValueOffset(state uint32) int { return getKeyOffset(state) + int(state>>keyLengthShift) }

func (r *record) getKind() recordKind { return recordKind(r.state.Load() >> kindShift) }
func (r *record) getSize() int        { return alignSize(len(r.getBytes())) }
func (r *record) isLive() bool        { return r.state.Load()&flagLive != 0 }
func (r *record) isReferenced() bool  { return r.state.Load()&flagReferenced != 0 }

func (r *record) getLinkPointer() *link {
	return (*link)(unsafe.Add(unsafe.Pointer(r), recordHeaderBytes))
}

func (r *record) getOlder() link {
	switch state := r.state.Load(); {
	case state&flagLinked != 0:
		return *r.getLinkPointer()
	case state&flagOldest != 0:
		return linkNone
	}
	return linkUnknown
}

func (r *record) getBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(r)), getValueOffset(r.state.Load())+int(r.valueLength))
}

func (r *record) getKeyAndValue() (key, value []byte) {
	state := r.state.Load()
	data := unsafe.Slice((*byte)(unsafe.Pointer(r)), getValueOffset(state)+int(r.valueLength))
	return data[getKeyOffset(state):getValueOffset(state)], data[getValueOffset(state):]
}

func (r *record) getKey() []byte {
	state := r.state.Load()
	return unsafe.Slice((*byte)(unsafe.Pointer(r)), getValueOffset(state))[getKeyOffset(state):]
}

func (r *record) getValue() []byte { return r.getBytes()[getValueOffset(r.state.Load()):] }

func (r *record) getVersion() history.Version {
	v := history.Version{Timestamp: r.timestamp, Value: r.getValue(), IsTombstone: r.getKind() == kindTombstone}
	if r.getKind() == kindExpiringValue {
		v.ExpiresAt, v.Value = r.getExpiresAt(), v.Value[expiryBytes:]
	}
	return v
}

// getExpiresAt requires kindExpiringValue.
func (r *record) getExpiresAt() hlc.Timestamp {
	return hlc.Timestamp(binary.NativeEndian.Uint64(r.getValue()))
}

// isAbsentAt is that of history.Version.
func (r *record) isAbsentAt(at hlc.Timestamp) bool {
	kind := r.getKind()
	return kind == kindTombstone || kind == kindExpiringValue && r.getExpiresAt() <= at
}

// addToPrefetch adds the key and the start of the value to batch.
func (r *record) addToPrefetch(batch *prefetch.Batch) {
	batch.AddBytes(unsafe.Pointer(r), r.getPrefetchBytes())
}

func (r *record) getPrefetchBytes() int {
	return min(getValueOffset(r.state.Load())+int(r.valueLength), maxPrefetchedRowBytes)
}

// markReferenced writes only the first time, so that readers of a hot key share its cache line.
func (r *record) markReferenced() {
	if !r.isReferenced() {
		r.state.Or(flagReferenced)
	}
}

// addFlagsUnshared stores to a header that no reader can see yet. An atomic store would wait for the cache line.
func (r *record) addFlagsUnshared(flags uint32) { r.setStateUnshared(r.state.Load() | flags) }

func (r *record) setStateUnshared(state uint32) { *(*uint32)(unsafe.Pointer(&r.state)) = state }

// allocateRecordLocked adds a record that is not live, and whose value the caller writes. It returns zero and nil if there is no capacity.
func (c *Cache) allocateRecordLocked(head headIndex, kind recordKind, key []byte, valueLength int, timestamp hlc.Timestamp, older link) (arena.Address, *record) {
	if len(key) > math.MaxUint16 {
		return 0, nil
	}
	state := uint32(len(key))<<keyLengthShift | uint32(kind)<<kindShift
	if kind == kindDirectory || c.memory.IsValid(older.getAddress()) {
		state |= flagLinked
	} else if older == linkNone {
		state |= flagOldest
	}
	address := c.segments.allocateBytes(head, alignSize(getValueOffset(state)+valueLength), c.newestWrite)
	if address == 0 {
		return 0, nil
	}
	r := getRecord(c.memory, address)
	if r.setStateUnshared(state); state&flagLinked != 0 {
		*r.getLinkPointer() = older
	}
	r.valueLength, r.timestamp = uint32(valueLength), timestamp
	copy(r.getKey(), key)
	return address, r
}

// appendVersionLocked adds a version that is not live. It returns zero if there is no capacity.
func (c *Cache) appendVersionLocked(head headIndex, key []byte, v history.Version, older link) arena.Address {
	kind, valueOffset := kindValue, 0
	if v.IsTombstone {
		kind = kindTombstone
	} else if v.ExpiresAt != 0 {
		kind, valueOffset = kindExpiringValue, expiryBytes
	}
	address, r := c.allocateRecordLocked(head, kind, key, valueOffset+len(v.Value), v.Timestamp, older)
	if r == nil {
		return 0
	}
	if copy(r.getValue()[valueOffset:], v.Value); kind == kindExpiringValue {
		binary.NativeEndian.PutUint64(r.getValue(), uint64(v.ExpiresAt))
	}
	return address
}
