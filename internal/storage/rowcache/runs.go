package rowcache

import (
	"bytes"
	"sort"
	"sync/atomic"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache/arena"
)

const (
	runHeaderBytes = int(unsafe.Sizeof(runHeader{}))
	runOffsetBytes = 4
	runHintBytes   = 8
	// ListedKeyBytes is what a key takes in a run besides its bytes.
	ListedKeyBytes = runOffsetBytes + runHintBytes
	// prefetchedListBytes holds the list of a full run of dense keys.
	prefetchedListBytes = 2 << 10
)

// run is a record that lists, in order, all keys of a span that may exist from the record's timestamp until getValidUntil.
// It omits keys that were deleted before or created after, so scans skip deleted spans, and reads of the past skip new keys.
type run struct {
	address arena.Address
	*runHeader
}

// runHeader is followed by the list: the offsets of its strings and of their end, and then their bytes. The strings are
// the span's start and end, and each key without the prefix. The record ends with a hint for each key.
type runHeader struct {
	record
	// validUntil is the timestamp of the first write to a key that is not listed, or hlc.MaxTimestamp.
	validUntil atomic.Int64
	// firstWrite is a timestamp below which no listed key has a version.
	firstWrite hlc.Timestamp
	keyCount   uint16
	// All listed keys begin with prefixLength bytes of the span's start.
	prefixLength uint16
	// meanRowBytes is the mean size of the rows when they were loaded. A scan prefetches by it.
	meanRowBytes uint32
}

// The indexes of a run's strings.
const (
	startStringIndex = iota
	endStringIndex
	firstKeyStringIndex
)

func getRun(memory *arena.Arena, address arena.Address) run {
	return run{address, (*runHeader)(memory.GetPointer(address))}
}

// appendRunLocked adds a run of keys, which are within span. It is not live. The result has a nil header if there is no capacity.
func (c *Cache) appendRunLocked(span meta.Span, keys [][]byte, validFrom, validUntil hlc.Timestamp) run {
	prefixLength := 0
	if len(keys) > 0 {
		for last := keys[len(keys)-1]; prefixLength < min(len(span.Start), len(last)) && span.Start[prefixLength] == last[prefixLength]; {
			prefixLength++
		}
	}
	offset := runHeaderBytes + (firstKeyStringIndex+len(keys)+1)*runOffsetBytes
	listEnd := offset + len(span.Start) + len(span.End)
	for _, key := range keys {
		listEnd += len(key) - prefixLength
	}
	valueLength := alignSize(listEnd+len(keys)*runHintBytes) - recordHeaderBytes
	address, r := c.allocateRecordLocked(headFills, kindRun, nil, valueLength, validFrom, linkUnknown)
	if r == nil {
		return run{}
	}
	added := getRun(c.memory, address)
	added.setValidUntil(validUntil)
	added.keyCount, added.prefixLength = uint16(len(keys)), uint16(prefixLength)
	data, offsets := r.getBytes(), added.getOffsets()[:0]
	appendString := func(text []byte) {
		offsets = append(offsets, uint32(offset))
		offset += copy(data[offset:], text)
	}
	appendString(span.Start)
	appendString(span.End)
	for _, key := range keys {
		appendString(key[prefixLength:])
	}
	appendString(nil)
	clear(data[offset:])
	return added
}

func (r run) getOffsets() []uint32 {
	return unsafe.Slice((*uint32)(unsafe.Add(unsafe.Pointer(r.runHeader), runHeaderBytes)), firstKeyStringIndex+r.getKeyCount()+1)
}

func (r run) getString(index int) []byte {
	offsets := r.getOffsets()
	return unsafe.Slice((*byte)(unsafe.Pointer(r.runHeader)), offsets[index+1])[offsets[index]:]
}

// getList returns the immutable part of the value, which precedes the hints.
func (r run) getList() []byte {
	return r.getValue()[:int(r.valueLength)-r.getKeyCount()*runHintBytes]
}

// prefetchList prefetches what a search reads, without reading the record.
func (r run) prefetchList() { prefetch.LoadBytes(unsafe.Pointer(r.runHeader), prefetchedListBytes) }

// getHints returns, for each key, the address at which a scan last found its row, or zero. Addresses never repeat,
// so a hinted record that is still live is the key's newest version. The run must have a key.
func (r run) getHints() []atomic.Uint64 {
	return unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&r.getValue()[len(r.getList())])), r.getKeyCount())
}

func (r run) getKeyCount() int  { return int(r.keyCount) }
func (r run) getStart() []byte  { return r.getString(startStringIndex) }
func (r run) getPrefix() []byte { return r.getStart()[:r.prefixLength] }

func (r run) getSpan() meta.Span {
	return meta.Span{Start: r.getStart(), End: r.getString(endStringIndex)}
}

// appendKey appends the listed key at index.
func (r run) appendKey(buffer []byte, index int) []byte {
	return append(append(buffer, r.getPrefix()...), r.getString(firstKeyStringIndex+index)...)
}

func (r run) getValidUntil() hlc.Timestamp { return hlc.Timestamp(r.validUntil.Load()) }

func (r run) setValidUntil(timestamp hlc.Timestamp) { r.validUntil.Store(int64(timestamp)) }

func (r run) isValidAt(at hlc.Timestamp) bool { return at >= r.timestamp && at < r.getValidUntil() }

// findKey returns the index of the first listed key at or after key, which is not below the span, and whether they are equal.
func (r run) findKey(key []byte) (int, bool) {
	suffix, hasPrefix := bytes.CutPrefix(key, r.getPrefix())
	if !hasPrefix {
		return r.getKeyCount(), false
	}
	return sort.Find(r.getKeyCount(), func(index int) int { return bytes.Compare(suffix, r.getString(firstKeyStringIndex+index)) })
}

func (r run) hasKey(key []byte) bool {
	_, isListed := r.findKey(key)
	return isListed
}
