package rowcache

import (
	"bytes"
	"encoding/binary"
	"sort"
	"sync/atomic"
	"unsafe"

	"github.com/google/btree"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache/arena"
)

const (
	runOffsetBytes  = 4
	runHintBytes    = 8
	runIndexDegree  = 16
	firstWriteBytes = 8
	// ListedKeyBytes is what a key takes in a run besides its bytes.
	ListedKeyBytes = runOffsetBytes + runHintBytes
)

// run is a record that lists, in order, all keys of a span that may exist from the record's timestamp until getValidUntil.
// It omits keys that were deleted before or created after, so scans skip deleted spans, and reads of the past skip new keys.
//
// The record's key is the span's start. Its value holds getFirstWrite, and then the keys and the span's end: first the
// offset of each and of their end, then their bytes. An aligned hint for each key follows.
type run struct {
	address arena.Address
	*record
}

func encodeRun(buffer []byte, firstWrite hlc.Timestamp, keys [][]byte, end []byte) []byte {
	buffer = binary.NativeEndian.AppendUint64(buffer, uint64(firstWrite))
	offset := firstWriteBytes + (len(keys)+2)*runOffsetBytes
	for _, key := range keys {
		buffer = binary.NativeEndian.AppendUint32(buffer, uint32(offset))
		offset += len(key)
	}
	buffer = binary.NativeEndian.AppendUint32(buffer, uint32(offset))
	buffer = binary.NativeEndian.AppendUint32(buffer, uint32(offset+len(end)))
	for _, key := range keys {
		buffer = append(buffer, key...)
	}
	return append(append(buffer, end...), make([]byte, (len(keys)+1)*runHintBytes)...)
}

// getList returns the immutable part of the value, which precedes the hints.
func (r run) getList() []byte {
	value := r.getValue()
	return value[:len(value)-(r.getKeyCount()+1)*runHintBytes]
}

// getHints returns, for each key, the address at which a scan last found its row, or zero. Addresses never repeat,
// so a hinted record that is still live is the key's newest version.
func (r run) getHints() []atomic.Uint64 {
	padded := unsafe.Pointer(&r.getValue()[len(r.getList())])
	return unsafe.Slice((*atomic.Uint64)(unsafe.Add(padded, -uintptr(padded)%runHintBytes)), r.getKeyCount())
}

func (r run) getKeyCount() int {
	return (int(binary.NativeEndian.Uint32(r.getValue()[firstWriteBytes:]))-firstWriteBytes)/runOffsetBytes - 2
}

func (r run) getListedKey(index int) []byte {
	value := r.getValue()
	offsets := value[firstWriteBytes+index*runOffsetBytes:]
	return value[binary.NativeEndian.Uint32(offsets):binary.NativeEndian.Uint32(offsets[runOffsetBytes:])]
}

func (r run) getStart() []byte { return r.getKey() }

func (r run) getSpan() meta.Span {
	return meta.Span{Start: r.getStart(), End: r.getListedKey(r.getKeyCount())}
}

// getFirstWrite returns a timestamp below which no listed key has a version.
func (r run) getFirstWrite() hlc.Timestamp {
	return hlc.Timestamp(binary.NativeEndian.Uint64(r.getValue()))
}

// getValidUntil returns the timestamp of the first write to a key that is not listed, or hlc.MaxTimestamp.
func (r run) getValidUntil() hlc.Timestamp { return hlc.Timestamp(r.older.Load()) }

func (r run) setValidUntil(timestamp hlc.Timestamp) { r.older.Store(uint64(timestamp)) }

func (r run) isValidAt(at hlc.Timestamp) bool { return at >= r.timestamp && at < r.getValidUntil() }

// findKey returns the index of the first listed key at or after key, and whether they are equal.
func (r run) findKey(key []byte) (int, bool) {
	return sort.Find(r.getKeyCount(), func(index int) int { return bytes.Compare(key, r.getListedKey(index)) })
}

func (r run) hasKey(key []byte) bool {
	_, isListed := r.findKey(key)
	return isListed
}

// runItem is the address of a run, or with a zero address the key of a search.
// The items of a tree thus point to nothing that the Go collector has to mark.
type runItem struct {
	// keyWords is the start of the key, padded with zeros. It decides most comparisons without a cache miss.
	keyWords  [3]uint64
	address   arena.Address
	searchKey []byte
}

func newSearchItem(key []byte) runItem {
	item := runItem{searchKey: key}
	var padded [8 * len(item.keyWords)]byte
	copy(padded[:], key)
	for index := range item.keyWords {
		item.keyWords[index] = binary.BigEndian.Uint64(padded[8*index:])
	}
	return item
}

func (x *runIndex) newStoredItem(address arena.Address) runItem {
	return runItem{keyWords: newSearchItem(getRecord(x.memory, address).getKey()).keyWords, address: address}
}

type runTree = btree.BTreeG[runItem]

// runIndex orders the live runs, which do not overlap, by their start.
type runIndex struct {
	memory *arena.Arena
	// published is a copy-on-write clone of current, for readers. The rest belongs to the cache's writer.
	published  atomic.Pointer[runTree]
	current    *runTree
	hasChanged bool
}

func (x *runIndex) initializeIndex(memory *arena.Arena) {
	getItemKey := func(item runItem) []byte {
		if item.address == 0 {
			return item.searchKey
		}
		return getRecord(memory, item.address).getKey()
	}
	x.memory = memory
	x.current = btree.NewG(runIndexDegree, func(a, b runItem) bool {
		for index := range a.keyWords {
			if a.keyWords[index] != b.keyWords[index] {
				return a.keyWords[index] < b.keyWords[index]
			}
		}
		return bytes.Compare(getItemKey(a), getItemKey(b)) < 0
	})
	x.published.Store(x.current.Clone())
}

func (x *runIndex) publishChanges() {
	if x.hasChanged {
		x.published.Store(x.current.Clone())
		x.hasChanged = false
	}
}

// addRun replaces the run with the same start, if there is one.
func (x *runIndex) addRun(address arena.Address) {
	x.current.ReplaceOrInsert(x.newStoredItem(address))
	x.hasChanged = true
}

func (x *runIndex) removeRun(address arena.Address) {
	x.current.Delete(x.newStoredItem(address))
	x.hasChanged = true
}

// findRun returns the run in tree whose span contains key.
func (x *runIndex) findRun(tree *runTree, key []byte) (found run, isFound bool) {
	tree.DescendLessOrEqual(newSearchItem(key), func(item runItem) bool {
		found = run{item.address, getRecord(x.memory, item.address)}
		return false
	})
	return found, found.record != nil && found.getSpan().EndsAfter(key)
}

// findNextRun returns the first current run that starts at or after key.
func (x *runIndex) findNextRun(key []byte) (found run, isFound bool) {
	x.current.AscendGreaterOrEqual(newSearchItem(key), func(item runItem) bool {
		found = run{item.address, getRecord(x.memory, item.address)}
		return false
	})
	return found, found.record != nil
}
