package pebbleengine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

var plainFileReaders = sync.Pool{New: func() any { return new(plainFileReader) }}

// plainFileReader implements engine.FileReader.
type plainFileReader struct {
	iterator *iterator
	// file is nil, or the one at id, of which buffer holds a part.
	file   *plainFile
	id     engine.FileID
	buffer blockBuffer
}

func (i *iterator) NewFileReader() engine.FileReader {
	r := plainFileReaders.Get().(*plainFileReader)
	r.iterator, r.buffer.blocks = i, i.blocks
	return r
}

func (r *plainFileReader) Close() {
	if r.iterator, r.file, r.buffer.blocks = nil, nil, nil; cap(r.buffer.memory) <= maxPooledBlockBytes {
		plainFileReaders.Put(r)
	}
}

func (r *plainFileReader) selectFile(id engine.FileID) error {
	if r.file != nil && r.id == id {
		return nil
	}
	if r.file, r.id, r.buffer.stored = r.iterator.state.plainFiles.files[id], id, nil; r.file == nil {
		return r.ReportCorruption(id, errors.New("it is missing"))
	}
	return nil
}

func (r *plainFileReader) ReadBytes(extent engine.Extent, readAheadEnd uint64) ([]byte, error) {
	if err := r.selectFile(extent.File); err != nil {
		return nil, err
	}
	r.buffer.readAheadEnd = readAheadEnd
	stored, err := r.buffer.readBytes(r.file, extent.Start, extent.End)
	return stored, r.checkReadError(err)
}

func (r *plainFileReader) checkReadError(err error) error {
	switch {
	case err == nil || errors.Is(err, blockio.ErrWouldBlock):
		return err
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return r.ReportCorruption(r.id, fmt.Errorf("it is truncated: %w", err))
	}
	return r.iterator.engine.checkError(fmt.Errorf("read %s: %w", r.file.path, err))
}

func (r *plainFileReader) ReadIndex(extent engine.Extent, verify func(engine.Extent, []byte) error) ([]byte, error) {
	if err := r.selectFile(extent.File); err != nil {
		return nil, err
	}
	f := r.file
	f.markUsed()
	if stored := f.plainIndex.Load(); stored != nil {
		return *stored, nil
	}
	if !r.buffer.blocks.MayWait() {
		return nil, blockio.ErrWouldBlock
	}
	if err := f.detectAccess(); err != nil {
		return nil, r.checkReadError(err)
	}
	stored, err := new(blockBuffer).readBytes(f, extent.Start, extent.End)
	if err != nil {
		return nil, r.checkReadError(err)
	}
	if err := verify(extent, stored); err != nil {
		return nil, r.ReportCorruption(extent.File, err)
	}
	if s := f.owner; s.hasFreeMemory() || s.usedBytes.Load() < s.maxBytes.Load() {
		f.keepIndex(bytes.Clone(stored))
	}
	return stored, nil
}

func (r *plainFileReader) ReportCorruption(file engine.FileID, cause error) error {
	e := r.iterator.engine
	return e.checkError(newCorruptionError(e.newPlainFile(file).path, cause))
}

// detectAccess precedes the first read.
func (f *plainFile) detectAccess() error {
	if f.hasAccess.Load() {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.hasAccess.Load() {
		return nil
	}
	file, err := f.owner.fs.Open(f.path, vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	f.setAccessLocked(file)
	f.hasAccess.Store(true)
	return file.Close()
}

func (f *plainFile) keepIndex(stored []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.plainIndex.CompareAndSwap(nil, &stored) {
		f.chargeMemory(int64(cap(stored)))
	}
}
