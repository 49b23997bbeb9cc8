package pebbleengine

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/diskspace"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

const (
	// scratchName is the subdirectory of the scratch files.
	scratchName = "scratch"
	// minScratchFreeBytes exceeds what a start writes before the owner of the scratch files can remove them.
	minScratchFreeBytes = 256 << 20
)

type scratchFile struct {
	vfs.File
	fs   vfs.FS
	path string
	// startedBytes is the part of sizeBytes whose write to the disk has started.
	sizeBytes, startedBytes int64
}

func (e *Engine) getScratchPath(name string) string {
	return e.config.FS.PathJoin(e.config.Directory, scratchName, name)
}

// CreateScratchFile implements engine.Engine. Like a compaction, the file leaves the ballast alone.
func (e *Engine) CreateScratchFile(name string) (engine.ScratchFile, error) {
	fs, path := e.config.FS, e.getScratchPath(name)
	if err := fs.MkdirAll(fs.PathDir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := fs.Create(path, diskspace.CategoryCompaction)
	if err != nil {
		return nil, err
	}
	return &scratchFile{File: countedFile{file, &e.writtenBytes[engine.PurposeSnapshot]}, fs: fs, path: path}, nil
}

// OpenScratchFiles implements engine.Engine. After an error, it also returns the files that it could open.
func (e *Engine) OpenScratchFiles() (map[string]engine.ScratchFile, error) {
	fs, files := e.config.FS, map[string]engine.ScratchFile{}
	names, err := fs.List(e.getScratchPath(""))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		path := e.getScratchPath(name)
		info, err := fs.Stat(path)
		if err != nil {
			return files, err
		}
		file, err := fs.Open(path)
		if err != nil {
			return files, err
		}
		files[name] = &scratchFile{File: file, fs: fs, path: path, sizeBytes: info.Size()}
	}
	return files, err
}

// freeScratchSpace removes the scratch files if the disk is nearly full.
func (e *Engine) freeScratchSpace() error {
	if e.GetFreeBytes() >= minScratchFreeBytes {
		return nil
	}
	return e.config.FS.RemoveAll(e.getScratchPath(""))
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

func (f *scratchFile) GetSizeBytes() int64 { return f.sizeBytes }
