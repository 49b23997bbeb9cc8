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
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	d := f.descriptors[mode].Load()
	if d == nil {
		if d, err = f.openDescriptorLocked(mode); err != nil {
			return err
		}
		if !f.keepDescriptor(mode, d) {
			defer d.closeDescriptor()
		}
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
