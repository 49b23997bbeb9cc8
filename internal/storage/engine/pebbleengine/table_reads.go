package pebbleengine

import (
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The page cache reads whole pages, which is twice the size of a block, and evicts as many. So while it answers less than one in
// hitWeight reads of a file, only one in probeInterval uses it. journal/uncached-reads.md has the measurements.
const (
	hitWeight, probeInterval     = 16, 8
	minBypassScore, maxMissScore = 2 * hitWeight, 6 * hitWeight
)

// readMode selects one of a file's descriptors.
type readMode uint8

const (
	modeBuffered readMode = iota
	// modeUnbuffered bypasses the page cache.
	modeUnbuffered
	modeCount
)

// descriptor is an open table file. The zero value is closed.
type descriptor struct {
	// file is nil if the engine makes the system calls itself, with number.
	file   vfs.File
	number int32
	isOpen bool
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
	// sectorBytes is the alignment that modeUnbuffered needs, or zero if that is not available.
	sectorBytes uint32
}

func (f *tableFile) openDescriptorLocked(mode readMode) (d descriptor, err error) {
	if f.access.isNative {
		d.number, err = openNative(f.path, mode)
	} else {
		d.file, err = f.owner.fs.Open(f.path, vfs.RandomReadsOption)
	}
	d.isOpen = err == nil
	return d, err
}

// keepDescriptor opens the descriptor of mode for later reads, unless too many are open.
func (f *tableFile) keepDescriptor(mode readMode) {
	if !f.mutex.TryLock() { // Lock would make all readers wait for those that wait for the disk.
		return
	}
	defer f.mutex.Unlock()
	if f.descriptors[mode].isOpen {
		return
	}
	if f.owner.openCount.Add(1) <= f.owner.maxOpenCount {
		f.descriptors[mode], _ = f.openDescriptorLocked(mode) // The read meets the error too.
	}
	if !f.descriptors[mode].isOpen {
		f.owner.openCount.Add(-1)
	}
}

func (f *tableFile) closeDescriptorsLocked() {
	for _, d := range f.descriptors {
		if d.isOpen {
			d.closeDescriptor()
			f.owner.openCount.Add(-1)
		}
	}
	clear(f.descriptors[:])
}

func (f *tableFile) fillBuffer(buffer *blockBuffer, start, end uint64) error {
	if f.missScore.Load() >= minBypassScore && f.bypassCount.Add(1)%probeInterval != 0 {
		if f.fillBufferIn(modeUnbuffered, buffer, start, end) == nil {
			return nil
		}
		f.missScore.Store(0)
	}
	return f.fillBufferIn(modeBuffered, buffer, start, end)
}

func (f *tableFile) fillBufferIn(mode readMode, buffer *blockBuffer, start, end uint64) (err error) {
	if f.mutex.RLock(); !f.descriptors[mode].isOpen && f.owner.openCount.Load() < f.owner.maxOpenCount {
		f.mutex.RUnlock()
		f.keepDescriptor(mode)
		f.mutex.RLock()
	}
	defer f.mutex.RUnlock()
	d := f.descriptors[mode]
	if !d.isOpen {
		if d, err = f.openDescriptorLocked(mode); err != nil {
			return err
		}
		defer d.closeDescriptor()
	}
	if d.file != nil {
		return d.fillBuffer(buffer, start, end)
	}
	if mode == modeUnbuffered {
		mask := uint64(f.access.sectorBytes - 1)
		start &^= mask
		sectors := buffer.prepareRead(start, (end+mask)&^mask, mask+1)
		buffer.stored = sectors[:end-start] // The file may end within the last sector.
		return readFromDisk(d.number, sectors, start, len(buffer.stored))
	}
	destination := buffer.prepareRead(start, end, 1)
	isCached, err := readBuffered(d.number, destination, start)
	if score := f.missScore.Load(); isCached && score > 0 {
		f.missScore.Store(score - min(score, hitWeight))
	} else if !isCached && f.access.sectorBytes > 0 {
		f.missScore.Store(min(score+1, maxMissScore))
	}
	return err
}
