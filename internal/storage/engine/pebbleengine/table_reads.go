package pebbleengine

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
)

// readMode selects one of a file's descriptors.
type readMode uint8

const (
	modeBuffered readMode = iota
	// modeUnbuffered bypasses the page cache.
	modeUnbuffered
	modeCount
)

// descriptor is an open table file.
type descriptor struct {
	// file is nil if the engine makes the system calls itself, with number.
	file   vfs.File
	number int32
}

func (d descriptor) fillBuffer(buffer *blockBuffer, start, end uint64) error {
	_, err := d.file.ReadAt(buffer.prepareRead(start, end, 1), int64(start))
	return err
}

// closeDescriptor ignores errors, because nothing was written.
func (d descriptor) closeDescriptor() {
	if d.file != nil {
		_ = d.file.Close()
	} else {
		closeNative(d.number)
	}
}

// fileAccess says how a file can be read.
type fileAccess struct {
	// isNative is true for a file of the operating system that openNative supports.
	isNative bool
	// isInMemory is true on tmpfs, whose reads never wait for a disk.
	isInMemory bool
	// sectorBytes is the alignment that modeUnbuffered needs, or zero if that is not available.
	sectorBytes uint32
}

func (f *tableFile) openDescriptorLocked(mode readMode) (d *descriptor, err error) {
	d = new(descriptor)
	if f.access.isNative {
		d.number, err = openNative(f.path, mode)
	} else {
		d.file, err = f.owner.fs.Open(f.path, vfs.RandomReadsOption)
	}
	return d, err
}

// keepDescriptor reports whether d stays open for later reads. It does not if too many are open, or a concurrent read has kept its own.
// The caller holds mutex for reading: Lock would make all readers wait for those that wait for the disk.
func (f *tableFile) keepDescriptor(mode readMode, d *descriptor) bool {
	isKept := f.owner.openCount.Add(1) <= f.owner.maxOpenCount && f.descriptors[mode].CompareAndSwap(nil, d)
	if !isKept {
		f.owner.openCount.Add(-1)
	}
	return isKept
}

func (f *tableFile) closeDescriptorsLocked() {
	for mode := range modeCount {
		if d := f.descriptors[mode].Swap(nil); d != nil {
			d.closeDescriptor()
			f.owner.openCount.Add(-1)
		}
	}
}

// TryLockDescriptor implements blockio.File.
func (f *tableFile) TryLockDescriptor() (number int, isLocked bool) {
	if d := f.tryLockDescriptor(modeUnbuffered); d != nil {
		return int(d.number), true
	}
	return 0, false
}

// UnlockDescriptor implements blockio.File.
func (f *tableFile) UnlockDescriptor() { f.mutex.RUnlock() }

// tryLockDescriptor returns nil unless a native descriptor is open, and no writer holds or awaits mutex.
func (f *tableFile) tryLockDescriptor(mode readMode) *descriptor {
	if !f.mutex.TryRLock() {
		return nil
	}
	if d := f.descriptors[mode].Load(); d != nil && d.file == nil {
		return d
	}
	f.mutex.RUnlock()
	return nil
}

// fillBuffer continues up to buffer.readAheadEnd, but not beyond what an earlier attempt has asked for.
func (f *tableFile) fillBuffer(buffer *blockBuffer, start, end uint64) error {
	mayWait := buffer.blocks.MayWait()
	switch loaded, location, extentEnd := buffer.blocks.FindBytes(f, start, end); {
	case location == blockio.LocationSet:
		// A pooled cursor keeps its last block, and so outlives the set.
		copy(buffer.prepareRead(start, end, 1), loaded)
		return nil
	case location == blockio.LocationPageCache:
		return f.fillBufferIn(modeBuffered, buffer, start, min(max(end, buffer.readAheadEnd), extentEnd), true)
	case location == blockio.LocationRequested && !mayWait:
		return blockio.ErrWouldBlock
	}
	end = max(end, buffer.readAheadEnd)
	if f.missScore.shouldBypass(start) {
		if err := f.fillBufferIn(modeUnbuffered, buffer, start, end, false); err == nil || !mayWait {
			return err
		}
		f.missScore.Store(0)
	}
	return f.fillBufferIn(modeBuffered, buffer, start, end, false)
}

// fillBufferIn takes isPrefetched for bytes whose presence in the page cache says nothing about its hit rate.
func (f *tableFile) fillBufferIn(mode readMode, buffer *blockBuffer, start, end uint64, isPrefetched bool) (err error) {
	var d *descriptor
	mayWait := buffer.blocks.MayWait()
	if mayWait {
		f.mutex.RLock()
		d = f.descriptors[mode].Load()
	} else if d = f.tryLockDescriptor(mode); d == nil {
		return blockio.ErrWouldBlock
	}
	defer f.mutex.RUnlock()
	if d == nil {
		if d, err = f.openDescriptorLocked(mode); err != nil {
			return err
		}
		if !f.keepDescriptor(mode, d) {
			defer d.closeDescriptor()
		}
	}
	switch {
	case d.file != nil:
		return d.fillBuffer(buffer, start, end)
	case mode == modeBuffered:
		return f.readThroughPageCache(d, buffer, start, end, isPrefetched)
	case !mayWait:
		buffer.blocks.RequestBytes(f, start, end, uint64(f.access.sectorBytes))
		return blockio.ErrWouldBlock
	}
	mask := uint64(f.access.sectorBytes - 1)
	start &^= mask
	sectors := buffer.prepareRead(start, (end+mask)&^mask, mask+1)
	buffer.stored = sectors[:end-start] // The file may end within the last sector.
	return readFromDisk(d.number, sectors, start, len(buffer.stored))
}

func (f *tableFile) readThroughPageCache(d *descriptor, buffer *blockBuffer, start, end uint64, isPrefetched bool) error {
	destination, mayWait := buffer.prepareRead(start, end, 1), buffer.blocks.MayWait()
	isCached, isStarted := tryReadCached(d.number, destination, start, mayWait || f.access.isInMemory)
	if !isPrefetched && (isCached || isStarted) && f.access.sectorBytes > 0 {
		f.missScore.recordRead(start, isCached)
	}
	switch {
	case isCached:
		return nil
	case mayWait:
		return readFromDisk(d.number, destination, start, len(destination))
	case isStarted && !isPrefetched:
		buffer.blocks.RecordPrefetch(f, start, end)
	}
	return blockio.ErrWouldBlock
}
