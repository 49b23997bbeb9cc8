package raftlog

import (
	"cmp"
	"math/rand/v2"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// A sync that overwrites allocated space costs half as much as one that extends the file. So a write
	// that extends it adds zeros: as many as the file has bytes, within these bounds.
	minZeroFillBytes = 32 << 10
	maxZeroFillBytes = 1 << 20
	// maxZeroFilledBlockBytes is the block size above which writing everything twice costs more than it saves.
	maxZeroFilledBlockBytes = 128 << 10
	// maxWriteBytes bounds the staging buffer. A larger block takes several writes.
	maxWriteBytes = 2 << 20
)

// syncGate is a file system that stalls syncs for fault injection. AIO bypasses its files, so it is asked directly.
type syncGate interface {
	WaitUntilResumed()
}

// segmentWriter appends to the newest segment. It writes only whole aligned pages, as direct I/O requires,
// so it rewrites the synced bytes of the last partial page with the same content.
type segmentWriter struct {
	fs        vfs.FS
	directory string

	counter meta.DiskCounter // of the last synced write
	end     int64            // of the newest segment's blocks

	file      vfs.File     // nil until createSegment
	async     *asyncWriter // nil where every write needs an fdatasync
	marker    uint64
	fileBytes int64
	nextSlot  int64
	tail      []byte // the bytes between the last page boundary and end
	staging   []byte // page-aligned
}

// createSegment durably adds an empty segment, and directs later writes to it.
func (w *segmentWriter) createSegment(number uint64) error {
	if err := w.closeSegment(); err != nil {
		return err
	}
	header := segmentHeader{number: number, marker: rand.Uint64() | 1, counter: w.counter, previousEnd: w.end}
	temporaryPath := w.fs.PathJoin(w.directory, temporaryName)
	file, err := w.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if enableDirectIO(file) {
		w.async = newAsyncWriter(temporaryPath)
	}
	w.file, w.marker, w.end, w.fileBytes, w.tail = file, header.marker, firstBlockStart, 0, w.tail[:0]
	if err := w.writeSynced(0, firstBlockStart, header.encodeHeader()); err != nil {
		return err
	}
	if err := w.fs.Rename(temporaryPath, w.fs.PathJoin(w.directory, formatSegmentName(number))); err != nil {
		return err
	}
	return syncDirectory(w.fs, w.directory)
}

func (w *segmentWriter) closeSegment() error {
	file := w.file
	if file == nil {
		return nil
	}
	var err error
	if w.async != nil {
		err = w.async.closeContext()
	}
	w.file, w.async = nil, nil
	return cmp.Or(file.Close(), err)
}

// writeSlot makes the next counter durable without growing the segment.
func (w *segmentWriter) writeSlot() error {
	w.counter++
	w.nextSlot = (w.nextSlot + 1) % slotCount
	offset := firstSlotOffset + w.nextSlot*pageBytes
	return w.writeSynced(offset, offset+pageBytes, blockHeader{counter: w.counter, end: w.end}.encodeHeader(w.marker))
}

// writeBlock makes payload and the next counter durable.
func (w *segmentWriter) writeBlock(payload []byte) error {
	w.counter++
	start := w.end - int64(len(w.tail))
	w.end += int64(blockHeaderBytes + len(payload))
	writeEnd := roundUpToPage(w.end)
	if writeEnd > w.fileBytes && len(payload) <= maxZeroFilledBlockBytes {
		writeEnd += min(max(w.fileBytes, minZeroFillBytes), maxZeroFillBytes)
	}

	header := blockHeader{counter: w.counter, end: w.end, payloadChecksum: computeChecksum(payload)}
	w.tail = append(w.tail, header.encodeHeader(w.marker)...)
	err := w.writeSynced(start, writeEnd, w.tail, payload)

	tailLength := int(w.end % pageBytes)
	w.tail = append(w.tail, payload[max(0, len(payload)-tailLength):]...)
	w.tail = append(w.tail[:0], w.tail[len(w.tail)-tailLength:]...)
	return err
}

// writeSynced fills the pages in [start, end) with parts and then zeros, and syncs them.
func (w *segmentWriter) writeSynced(start, end int64, parts ...[]byte) error {
	// Extending the file would block in the kernel even with AIO.
	isAsync := w.async != nil && end <= w.fileBytes && end-start <= maxWriteBytes
	w.fileBytes = max(w.fileBytes, end)
	for start < end {
		pages := w.getStaging(int(min(end-start, maxWriteBytes)))
		unfilled := pages
		for index, part := range parts {
			count := copy(unfilled, part)
			parts[index], unfilled = part[count:], unfilled[count:]
		}
		clear(unfilled)
		if isAsync {
			if gate, isGated := w.fs.(syncGate); isGated {
				gate.WaitUntilResumed()
			}
			return w.async.writeSynced(pages, start)
		}
		if _, err := w.file.WriteAt(pages, start); err != nil {
			return err
		}
		start += int64(len(pages))
	}
	return w.file.SyncData()
}

func (w *segmentWriter) getStaging(sizeBytes int) []byte {
	if len(w.staging) < sizeBytes {
		buffer := make([]byte, min(2*sizeBytes, maxWriteBytes)+pageBytes)
		w.staging = buffer[-uintptr(unsafe.Pointer(&buffer[0]))%pageBytes:]
	}
	return w.staging[:sizeBytes]
}

func roundUpToPage(offset int64) int64 { return (offset + pageBytes - 1) / pageBytes * pageBytes }

func syncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return cmp.Or(file.Sync(), file.Close())
}
