// Package blockio lets a read of storage proceed without a thread that waits for the disk.
//
// An attempt of the read records the blocks that it lacks in a Set, and fails with ErrWouldBlock. A Queue loads the blocks
// of many sets with one system call. The read is then repeated from its start, and finds them in the set. So it holds
// no view or lock while it waits, and the set is only a cache of the bytes of immutable files.
// journal/asynchronous-reads.md has the measurements.
package blockio

import (
	"errors"
	"math/bits"
	"slices"
	"sync"
	"time"
	"unsafe"
)

const (
	// A set holds the blocks of a small read: of its keys, or of the layers of its scan.
	maxSetExtentCount, maxSetBytes = 128, 1 << 20
	// maxLoadCount bounds the work that a read repeats, and how often a compaction can make it start again.
	maxLoadCount = 4
	// The memory of an extent has minPooledBytes times a power of two, so that a block does not occupy that of a scan.
	// The blocks of large values exceed the last size class, and are not pooled.
	minPooledBytes, sizeClassCount = 8 << 10, 6
)

// ErrWouldBlock ends an attempt that may not wait. It is no failure of the storage.
var ErrWouldBlock = errors.New("the read has to wait for the disk")

// File is an immutable file. Its methods are safe for concurrent use, and never wait.
type File interface {
	// TryLockDescriptor returns a descriptor with O_DIRECT, which stays open until UnlockDescriptor.
	TryLockDescriptor() (descriptor int, isLocked bool)
	UnlockDescriptor()
}

// Location says where the bytes of a file are.
type Location uint8

// The locations.
const (
	LocationUnknown Location = iota
	// LocationRequested means that the bytes are being waited for.
	LocationRequested
	LocationSet
	// LocationPageCache means that an earlier attempt has made the kernel read the bytes.
	LocationPageCache
)

// extent is the part [start, end) of a file.
type extent struct {
	set        *Set
	file       File
	start, end uint64
	location   Location
	// sectors is the aligned destination within memory. It may extend beyond end, and beyond the file.
	memory, sectors []byte
}

var extentPools [sizeClassCount]sync.Pool

func getSizeClass(sizeBytes int) int { return bits.Len(uint(max(sizeBytes-1, 0) / minPooledBytes)) }

// acquireExtent returns an extent whose memory has at least sizeBytes. Its other fields are zero.
func acquireExtent(sizeBytes int) *extent {
	if class := getSizeClass(sizeBytes); class < sizeClassCount {
		if e, isPooled := extentPools[class].Get().(*extent); isPooled {
			return e
		}
		sizeBytes = minPooledBytes << class
	}
	return &extent{memory: make([]byte, sizeBytes)}
}

// Bookmark is a position within an immutable structure.
type Bookmark struct {
	Structure any
	Index     int
}

// Set holds the blocks of one read. Its zero value is empty. One goroutine uses it at a time, and none while a Queue loads it.
// A nil set belongs to a read that may wait.
type Set struct {
	// ExpectedRowCount is how many rows a scan will probably read.
	ExpectedRowCount int
	// SequenceNumber is free for the read's use, so that all its attempts make the same choices.
	SequenceNumber uint64
	// Bookmark is free for the read's use too, so that an attempt can skip what the previous one has searched.
	Bookmark Bookmark

	// extents[:submittedCount] are those of earlier attempts.
	extents        []*extent
	submittedCount int
	sizeBytes      int
	loadCount      int
	mayWait        bool

	// These belong to the queue.
	queue              *Queue
	waiter             Waiter
	chargedBytes       int
	pendingCount       int
	addedAt            time.Time
	isUrgent, isFailed bool
}

// MayWait reports whether the attempt may wait for the disk.
func (s *Set) MayWait() bool { return s == nil || s.mayWait }

// AllowWaiting precedes the last attempt, which runs on a thread of its own.
func (s *Set) AllowWaiting() { s.mayWait = true }

// IsFirstAttempt reports whether the set is as it was before the read.
func (s *Set) IsFirstAttempt() bool { return s == nil || len(s.extents) == 0 }

// isLoadable reports whether the last attempt has requested blocks that a Queue may load.
func (s *Set) isLoadable() bool {
	return len(s.extents) > s.submittedCount && !s.isFailed && s.loadCount < maxLoadCount
}

// FindBytes returns the location of the bytes [start, end) of file. For LocationSet it returns them too, valid until Release.
// The bytes up to extentEnd have the same location.
func (s *Set) FindBytes(file File, start, end uint64) (loaded []byte, location Location, extentEnd uint64) {
	if s == nil {
		return nil, LocationUnknown, 0
	}
	for _, e := range slices.Backward(s.extents) {
		if e.start <= start && end <= e.end && e.file == file {
			if e.location == LocationSet {
				return e.sectors[start-e.start : end-e.start], LocationSet, e.end
			}
			return nil, e.location, e.end
		}
	}
	return nil, LocationUnknown, 0
}

// RequestBytes asks for the bytes [start, end) of file, unless the set is full. sectorBytes is a power of two.
func (s *Set) RequestBytes(file File, start, end, sectorBytes uint64) {
	mask := sectorBytes - 1
	start &^= mask
	sizeBytes := int((end+mask)&^mask - start)
	if len(s.extents) == maxSetExtentCount || s.sizeBytes+sizeBytes > maxSetBytes {
		return
	}
	e := s.addExtent(file, start, end, LocationRequested, sizeBytes+int(mask))
	padding := int(-uint64(uintptr(unsafe.Pointer(unsafe.SliceData(e.memory)))) & mask)
	e.sectors, s.sizeBytes = e.memory[padding:padding+sizeBytes], s.sizeBytes+sizeBytes
}

// RecordPrefetch notes that the kernel has begun to read the bytes [start, end) of file into the page cache.
func (s *Set) RecordPrefetch(file File, start, end uint64) {
	if len(s.extents) < maxSetExtentCount {
		s.addExtent(file, start, end, LocationPageCache, 0)
	}
}

func (s *Set) addExtent(file File, start, end uint64, location Location, memoryBytes int) *extent {
	e := acquireExtent(memoryBytes)
	*e = extent{set: s, file: file, start: start, end: end, location: location, memory: e.memory}
	s.extents = append(s.extents, e)
	return e
}

// Release empties the set, after the read's last attempt.
func (s *Set) Release() {
	for _, e := range s.extents {
		if class := getSizeClass(len(e.memory)); class < sizeClassCount {
			*e = extent{memory: e.memory}
			extentPools[class].Put(e)
		}
	}
	if s.chargedBytes > 0 {
		s.queue.usedBytes.Add(-int64(s.chargedBytes))
	}
	*s = Set{}
}
