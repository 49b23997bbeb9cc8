package pebbleengine

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/syncmarker"
)

// This file detects the damage that Pebble would misread.

func newCorruptionError(path string, cause error) error {
	return fmt.Errorf("file %s is corrupt: %w", path, cause)
}

// checkManifest must precede pebble.Open, which takes any invalid record of the manifest for a torn write,
// and deletes the tables of the later ones.
func (e *Engine) checkManifest() (err error) {
	fs, directory := e.config.FS, e.config.Directory
	if e.manifestMarker, err = syncmarker.Load(fs, directory); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	database, err := pebble.Peek(directory, fs)
	if err == nil && e.config.MustExist {
		err = e.checkMetadataFiles(database)
	}
	if err != nil || !database.Exists {
		return err
	}
	file, err := fs.Open(database.ManifestFilename)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, file.Close()) }()
	intactBytes, readErr := measureIntactRecords(file)
	for _, synced := range e.manifestMarker.ListPositions() {
		if synced.FileName == fs.PathBase(database.ManifestFilename) && intactBytes < synced.SizeBytes {
			return newCorruptionError(database.ManifestFilename, fmt.Errorf("%d of %d synced bytes are intact: %w", intactBytes, synced.SizeBytes, readErr))
		}
	}
	// A killed process leaves its last edit readable, but not yet durable. Pebble deletes the tables that it has replaced.
	if err := file.Sync(); err != nil {
		return err
	}
	return e.manifestMarker.MoveTo(syncmarker.Position{FileName: fs.PathBase(database.ManifestFilename), SizeBytes: intactBytes})
}

// checkMetadataFiles names the files that Pebble's own errors do not.
func (e *Engine) checkMetadataFiles(database *pebble.DBDesc) error {
	switch {
	case !database.Exists:
		return errors.New("the file marker.manifest.* is missing")
	case database.FormatMajorVersion == pebble.FormatDefault:
		return errors.New("the file marker.format-version.* is missing")
	case database.OptionsFilename == "":
		return nil
	}
	file, err := e.config.FS.Open(database.OptionsFilename)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	if err := cmp.Or(err, file.Close(), e.options.CheckCompatibility(e.config.Directory, string(content))); err != nil {
		return newCorruptionError(database.OptionsFilename, err)
	}
	return nil
}

// measureIntactRecords returns the end of the last record before the first error, and that error, which is never nil.
func measureIntactRecords(manifest io.Reader) (intactBytes int64, err error) {
	for records := record.NewReader(manifest, 0); ; intactBytes = records.Offset() {
		content, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, content)
		}
		if err != nil {
			return intactBytes, err
		}
	}
}

// checkingFS moves the marker after each sync of a manifest, and checks the format of each table that is opened.
type checkingFS struct {
	vfs.FS
	engine *Engine
}

func (fs checkingFS) Unwrap() vfs.FS { return fs.FS }

func (fs checkingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasPrefix(fs.PathBase(name), "MANIFEST-") {
		return file, err
	}
	return &manifestFile{File: file, marker: fs.engine.manifestMarker, written: syncmarker.Position{FileName: fs.PathBase(name)}}, nil
}

func (fs checkingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	if err := checkTableFormat(file); err != nil {
		return nil, errors.Join(newCorruptionError(name, err), file.Close())
	}
	return file, nil
}

// checkTableFormat accepts the format that the engine writes, and that of the first release. The footer of the former
// has no checksum, and with another version Pebble would decode rows as columns, and panic.
func checkTableFormat(table vfs.File) error {
	info, err := table.Stat()
	if err != nil {
		return err
	}
	magic, rowVersion := sstable.TableFormatPebblev4.AsTuple()
	_, columnVersion := sstable.TableFormatPebblev6.AsTuple()
	var encoded [4]byte
	if _, err := table.ReadAt(encoded[:], max(info.Size()-int64(len(magic)+len(encoded)), 0)); err != nil {
		return err
	}
	if version := binary.LittleEndian.Uint32(encoded[:]); version != rowVersion && version != columnVersion {
		return fmt.Errorf("its footer has format version %d, expected %d or %d", version, rowVersion, columnVersion)
	}
	return nil
}

// manifestFile relies on Pebble writing one manifest at a time, and syncing only whole records.
type manifestFile struct {
	vfs.File
	marker  *syncmarker.Marker
	written syncmarker.Position
}

func (f *manifestFile) Write(data []byte) (int, error) {
	writtenBytes, err := f.File.Write(data)
	f.written.SizeBytes += int64(writtenBytes)
	return writtenBytes, err
}

func (f *manifestFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	return f.marker.MoveTo(f.written)
}
