package pebbleengine

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/diskspace"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

type scratchFile struct {
	vfs.File
	fs   vfs.FS
	path string
	// startedBytes is the part of sizeBytes whose write to the disk has started.
	sizeBytes, startedBytes int64
}

// CreateScratchFile implements engine.Engine. Like a compaction, the file leaves the ballast alone.
func (e *Engine) CreateScratchFile() (engine.ScratchFile, error) {
	fs := e.config.FS
	path := fs.PathJoin(e.config.Directory, stagingName, fmt.Sprintf("%d.scratch", e.lastTableNumber.Add(1)))
	file, err := fs.Create(path, diskspace.CategoryCompaction)
	if err != nil {
		return nil, err
	}
	return &scratchFile{File: countedFile{file, &e.writtenBytes[engine.PurposeSnapshot]}, fs: fs, path: path}, nil
}

// Append hands the data to the disk in chunks, so that a sync of the log waits behind little of it.
func (f *scratchFile) Append(data []byte) error {
	count, err := f.Write(data)
	if f.sizeBytes += int64(count); err == nil && f.sizeBytes-f.startedBytes >= chunkBytes {
		f.startedBytes = f.sizeBytes
		_, err = f.SyncTo(f.sizeBytes)
	}
	return err
}

func (f *scratchFile) Remove() error { return errors.Join(f.Close(), f.fs.Remove(f.path)) }
