package rowcache

import (
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache/arena"
)

const (
	// recentAge is how far back most reads go. A version that lasts longer is linked without a directory.
	recentAge = 4 * time.Second
	// A key's next directory has directoryGrowth times the entries that its last one got within recentAge.
	minDirectoryLength, maxDirectoryLength, directoryGrowth = 8, 4096, 4

	entryBytes        = int(unsafe.Sizeof(directoryEntry{}))
	directoryBytes    = int(unsafe.Sizeof(directory{}))
	minDirectoryBytes = directoryBytes + minDirectoryLength*entryBytes
)

// directory is a record that lists consecutive superseded versions of a key, oldest first. The writer appends to it.
// Its timestamp is that of the first entry, and its link leads to the versions before that. The entries follow it.
type directory struct {
	record
	_      link
	length atomic.Int64
	// lastTimestamp may be ahead of length.
	lastTimestamp atomic.Int64
}

type directoryEntry struct {
	timestamp hlc.Timestamp
	address   arena.Address
}

func (r *record) asDirectory() *directory { return (*directory)(unsafe.Pointer(r)) }

func (d *directory) getCapacity() int {
	return (recordHeaderBytes + linkBytes + int(d.valueLength) - directoryBytes) / entryBytes
}

func (d *directory) getEntries(length int64) []directoryEntry {
	return unsafe.Slice((*directoryEntry)(unsafe.Add(unsafe.Pointer(d), directoryBytes)), length)
}

func (d *directory) appendEntry(entry directoryEntry) {
	length := d.length.Load()
	d.getEntries(length + 1)[length] = entry
	d.lastTimestamp.Store(int64(entry.timestamp))
	d.length.Store(length + 1)
}

// estimateIndex interpolates the index of the last entry at or below at, which is not below the first.
func (d *directory) estimateIndex(at hlc.Timestamp) int {
	lastIndex, last := int(d.length.Load())-1, hlc.Timestamp(d.lastTimestamp.Load())
	if at >= last {
		return lastIndex
	}
	return int(float64(at-d.timestamp) / float64(last-d.timestamp) * float64(lastIndex))
}

// findVersion returns the last version at or below at, which is not below the first. It searches from index on.
func (d *directory) findVersion(at hlc.Timestamp, index int) arena.Address {
	entries := d.getEntries(d.length.Load())
	for entries[index].timestamp > at {
		index--
	}
	for index+1 < len(entries) && entries[index+1].timestamp <= at {
		index++
	}
	return entries[index].address
}

// linkVersionLocked returns the link of the version that supersedes, at the timestamp now, the one at address.
func (c *Cache) linkVersionLocked(head headIndex, address arena.Address, now hlc.Timestamp) link {
	previous := getRecord(c.memory, address)
	if now.Sub(previous.timestamp) > recentAge {
		return link(address)
	}
	older, entry, capacity := previous.getOlder(), directoryEntry{previous.timestamp, address}, minDirectoryLength
	// A directory that is about to be freed would take the new entries with it.
	if older.isDirectory() && c.segments.isActive(older.getAddress()) {
		last := getRecord(c.memory, older.getAddress()).asDirectory()
		length := int(last.length.Load())
		if length < last.getCapacity() {
			last.appendEntry(entry)
			return older
		}
		ageFactor := max(int(now.Sub(last.timestamp)/recentAge), 1)
		capacity = max(min(length*directoryGrowth/ageFactor, maxDirectoryLength, c.segments.segmentBytes/entryBytes/4), capacity)
	}
	added, r := c.allocateRecordLocked(head, kindDirectory, nil, directoryBytes-recordHeaderBytes-linkBytes+capacity*entryBytes, entry.timestamp, older)
	if r == nil {
		return link(address)
	}
	r.asDirectory().length.Store(0)
	r.asDirectory().appendEntry(entry)
	return link(added) | directoryBit
}
