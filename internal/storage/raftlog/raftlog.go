// Package raftlog is the append-only record log that all replicas of a node share.
//
// One goroutine writes. Everything that was appended while the previous sync ran goes into one checksummed
// block, with one synced write. A replay distinguishes damage to the last block from a torn write.
// A crash keeps a prefix of the records that includes all synced ones.
package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/storage/syncmarker"
)

// The buffer of a group is always reused up to minBufferBytes, and never above maxBufferBytes.
const minBufferBytes, maxBufferBytes = 256 << 10, 8 << 20

var errNotWritable = errors.New("the Raft log is closed or has not been replayed")

// Log implements nodelog.Log in one directory, which the caller has locked. It is safe for concurrent use.
type Log struct {
	// OnSync, unless it is nil, gets the duration of each group commit on the writer's goroutine. Set it before the first Sync.
	OnSync func(time.Duration)

	fs             vfs.FS
	directory      string
	segmentsAtOpen []uint64
	spare          spareSegment

	// The writer goroutine owns writer once Replay has returned.
	writer     segmentWriter
	writerDone sync.WaitGroup

	mutex         sync.Mutex
	hasWork       sync.Cond // signalled by Sync and Close
	pending       group
	appendSegment uint64           // receives the next record
	segmentEnd    uint64           // one above the newest segment on disk
	counter       meta.DiskCounter // of the last completed sync
	isWritable    bool
	isClosed      bool
}

// group is the work of one group commit. Its size is bounded by the caller's limit on pending requests.
type group struct {
	// blocks is never empty. Each Rotate adds one, which starts a segment.
	blocks    []block
	callbacks []func(meta.DiskCounter, error)
}

func newGroup() group { return group{blocks: []block{newBlock(nil, 0)}} }

func (g *group) getLastBlock() *block { return &g.blocks[len(g.blocks)-1] }

// Open opens the log in directory, which it creates if needed. No file is created before the first Sync.
func Open(fs vfs.FS, directory string) (*Log, error) {
	l := &Log{fs: fs, directory: directory, spare: spareSegment{fs: fs, directory: directory}, pending: newGroup()}
	l.writer = segmentWriter{fs: fs, directory: directory, spare: &l.spare}
	l.hasWork.L = &l.mutex
	err := cmp.Or(fs.MkdirAll(directory, 0o700), syncDirectory(fs, fs.PathDir(directory)))
	if err == nil {
		l.segmentsAtOpen, err = l.listSegments()
	}
	if err == nil {
		l.writer.syncMarker, err = syncmarker.Load(fs, directory)
	}
	if err != nil {
		return nil, fmt.Errorf("open Raft log in %s: %w", directory, err)
	}
	l.writerDone.Go(l.runWriter)
	return l, nil
}

// GetCounter returns the counter of the last synced write.
func (l *Log) GetCounter() meta.DiskCounter {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.counter
}

// GetWrittenBytes returns the bytes that were written to segments since Open, including padding.
func (l *Log) GetWrittenBytes() uint64 { return l.writer.writtenBytes.Load() }

// Append buffers a copy of record. It does no I/O and wakes no goroutine.
func (l *Log) Append(record []byte) { l.AppendEncoded(wire.Encoded(record)) }

// AppendEncoded is Append for a record that encodes itself into the buffer of the next write. It returns the record's size.
func (l *Log) AppendEncoded(record wire.Appender) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.pending.getLastBlock().appendRecord(record)
}

// Rotate directs later records to a new segment, and returns its number. The next Sync creates the segment.
func (l *Log) Rotate() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pending.blocks = append(l.pending.blocks, newBlock(nil, 0))
	l.appendSegment++
	return l.appendSegment
}

// Sync starts making all appended records durable, with a write even if there are none. It calls done on the
// writer goroutine, in the order of the calls; done must not block. After one error, every later call fails.
func (l *Log) Sync(done func(counter meta.DiskCounter, err error)) {
	l.mutex.Lock()
	isWritable := l.isWritable && !l.isClosed
	if isWritable {
		l.pending.callbacks = append(l.pending.callbacks, done)
	}
	l.mutex.Unlock()
	if !isWritable {
		done(0, errNotWritable)
		return
	}
	l.hasWork.Signal()
}

// Close completes the pending syncs and releases the file. Records that no Sync followed may be lost.
func (l *Log) Close() error {
	l.mutex.Lock()
	l.isClosed = true
	l.mutex.Unlock()
	l.hasWork.Signal()
	l.writerDone.Wait()
	return l.writer.closeSegment()
}

func (l *Log) runWriter() {
	work, peakBytes := newGroup(), 0
	var failure error // final: a retried fdatasync can report success for pages that the kernel has dropped
	for l.swapGroup(&work) {
		if failure == nil {
			startedAt := time.Now()
			if err := l.writeGroup(&work); err != nil {
				failure = fmt.Errorf("write Raft log in %s: %w", l.directory, err)
			} else if l.OnSync != nil {
				l.OnSync(time.Since(startedAt))
			}
		}
		counter := l.GetCounter()
		for _, done := range work.callbacks {
			done(counter, failure)
		}
		clear(work.callbacks)
		clear(work.blocks[1:])
		// Large and small blocks alternate under load, so the buffer follows a slowly decaying peak.
		first := &work.blocks[0]
		if peakBytes = max(peakBytes-peakBytes/32, len(first.pages)); cap(first.pages) > min(4*peakBytes+minBufferBytes, maxBufferBytes) {
			first.pages = nil
		}
		work = group{work.blocks[:1], work.callbacks[:0]}
	}
}

// swapGroup waits for a Sync and exchanges the pending group with the empty one. It returns false after Close.
func (l *Log) swapGroup(empty *group) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.pending.callbacks) == 0 && !l.isClosed {
		l.hasWork.Wait()
	}
	empty.blocks[0] = newBlock(empty.blocks[0].pages, l.pending.getLastBlock().getNextHeaderOffset())
	l.pending, *empty = *empty, l.pending
	return len(empty.callbacks) > 0
}

func (l *Log) writeGroup(work *group) error {
	counterBefore, segmentEnd := l.writer.counter, l.segmentEnd
	for index := range work.blocks {
		if index > 0 || l.writer.file == nil {
			if err := l.writer.createSegment(segmentEnd); err != nil {
				return err
			}
			segmentEnd++
		}
		if block := &work.blocks[index]; len(block.getPayload()) > 0 {
			if err := l.writer.writeBlock(block); err != nil {
				return err
			}
		}
	}
	// In space that was not formatted, only a slot distinguishes a damaged block from a torn one.
	if l.writer.counter == counterBefore || l.writer.end > l.writer.formattedEnd {
		l.writer.counter = max(l.writer.counter, counterBefore+1)
		if err := l.writer.writeSlot(); err != nil {
			return err
		}
	}
	// This does I/O only after a write that has created or extended a segment.
	if err := l.writer.syncMarker.MoveTo(syncmarker.Position{FileName: l.writer.fileName, SizeBytes: l.writer.fileBytes}); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.counter, l.segmentEnd = l.writer.counter, segmentEnd
	return nil
}
