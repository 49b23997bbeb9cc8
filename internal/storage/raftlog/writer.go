package raftlog

import (
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/diskspace"
	"github.com/tidemark-db/tidemark/internal/storage/syncmarker"
)

const (
	// A sync that overwrites allocated space costs half as much as one that extends the file. So a write
	// that extends it adds unused sectors: as many bytes as the file has, within these bounds.
	minFillBytes = 32 << 10
	maxFillBytes = 1 << 20
	// maxFilledBlockBytes is the block size above which writing everything twice costs more than it saves.
	maxFilledBlockBytes = 128 << 10
	// For slowWriteMemory after a block has taken slowWriteDuration, a sync fills at most slowFillBytes.
	// On a disk that is so slow or busy, maxFillBytes can delay a heartbeat by a second.
	slowWriteDuration, slowWriteMemory = 150 * time.Millisecond, 5 * time.Second
	slowFillBytes                      = 128 << 10
)

// syncGate is a file system that delays syncs for fault injection. AIO bypasses its files, so it is asked directly.
type syncGate interface {
	WaitForSync(byteCount int64)
}

// segmentWriter appends to the newest segment. It writes only whole aligned pages, as direct I/O requires,
// so it rewrites the synced bytes of the last partial page with the same content.
type segmentWriter struct {
	fs         vfs.FS
	directory  string
	spare      *spareSegment
	syncMarker *syncmarker.Marker

	// writtenBytes may be loaded by any goroutine.
	writtenBytes atomic.Uint64

	counter meta.DiskCounter // of the last synced write
	end     int64            // of the newest segment's blocks
	slowAt  time.Time        // the end of the last slow write

	file         vfs.File     // nil until createSegment
	async        *asyncWriter // nil where every write needs an fdatasync
	marker       uint64
	fileName     string
	fileBytes    int64
	nextSlot     int64
	tail         []byte // the bytes between the last page boundary and end
	slotPage     []byte // the buffer of writeSlot
	formattedEnd int64  // of the last slot
}

// createSegment durably adds an empty segment, and directs later writes to it.
func (w *segmentWriter) createSegment(number uint64) error {
	if err := w.closeSegment(); err != nil {
		return err
	}
	header := segmentHeader{number: number, marker: rand.Uint64() | 1, counter: w.counter, previousEnd: w.end}
	temporaryPath := w.fs.PathJoin(w.directory, temporaryName)
	file, fileBytes, err := w.spare.createFile(temporaryPath, w.end)
	if err != nil {
		return err
	}
	if enableDirectIO(file) {
		w.async = newAsyncWriter(temporaryPath)
	}
	w.file, w.marker, w.end, w.fileBytes, w.tail = file, header.marker, firstBlockStart, fileBytes, w.tail[:0]
	pages := allocatePages(firstBlockStart)
	copy(pages, header.encodeHeader())
	w.slotPage, w.nextSlot = pages[firstSlotOffset:][:pageBytes], 0
	w.encodeSlot()
	if err := w.writeSynced(pages, 0, 0); err != nil {
		return err
	}
	w.fileName = formatSegmentName(number)
	if err := w.fs.Rename(temporaryPath, w.fs.PathJoin(w.directory, w.fileName)); err != nil {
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

// writeSlot makes counter, end and the file's size durable without growing the segment. The whole file must be synced.
func (w *segmentWriter) writeSlot() error {
	w.nextSlot = (w.nextSlot + 1) % slotCount
	w.encodeSlot()
	return w.writeSynced(w.slotPage, firstSlotOffset+w.nextSlot*pageBytes, 0)
}

func (w *segmentWriter) encodeSlot() {
	w.formattedEnd = max(w.fileBytes, firstBlockStart)
	slot{counter: w.counter, end: w.end, formattedEnd: w.formattedEnd}.appendTo(w.slotPage[:0], w.marker)
}

// writeBlock makes the block's payload and the next counter durable.
func (w *segmentWriter) writeBlock(b *block) error {
	w.counter++
	start, payload, encodedEnd := w.end-int64(b.headerOffset), b.getPayload(), b.getEncodedEnd()
	w.end = start + int64(encodedEnd)
	var fillBytes int64
	if w.end > w.fileBytes && len(payload) <= maxFilledBlockBytes {
		if fillBytes = min(max(w.fileBytes, minFillBytes), maxFillBytes); time.Since(w.slowAt) < slowWriteMemory {
			fillBytes = min(fillBytes, slowFillBytes)
		}
	}
	header := blockHeader{counter: w.counter, end: start + int64(len(b.pages)), payloadChecksum: computeChecksum(payload)}
	header.appendTo(append(b.pages[:0], w.tail...), w.marker)
	b.encodePages(uint32(w.marker))
	w.tail = append(w.tail[:0], b.pages[encodedEnd-encodedEnd%pageBytes:encodedEnd]...)
	startedAt := time.Now()
	err := w.writeSynced(b.pages, start, fillBytes)
	if now := time.Now(); now.Sub(startedAt) >= slowWriteDuration {
		w.slowAt = now
	}
	return err
}

// writeSynced writes aligned pages at offset, then fillBytes of unused sectors, and syncs them.
func (w *segmentWriter) writeSynced(pages []byte, offset, fillBytes int64) error {
	end := offset + int64(len(pages))
	w.writtenBytes.Add(uint64(int64(len(pages)) + fillBytes))
	// Extending the file would block in the kernel even with AIO.
	if w.async != nil && end <= w.fileBytes {
		if gate, isGated := w.fs.(syncGate); isGated {
			gate.WaitForSync(int64(len(pages)))
		}
		// An overwrite needs space if a reflink copy shares the extents. The file's own write waits for that space.
		if err := w.async.writeSynced(pages, offset); !diskspace.IsNoSpace(err) && !errors.Is(err, io.ErrShortWrite) {
			return err
		}
	}
	w.fileBytes = max(w.fileBytes, end+fillBytes)
	_, err := w.file.WriteAt(pages, offset)
	if err == nil && fillBytes > 0 {
		_, err = w.file.WriteAt(getUnusedSectors()[:fillBytes], end)
	}
	if err != nil {
		return err
	}
	return w.file.SyncData()
}

func syncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return cmp.Or(file.Sync(), file.Close())
}
