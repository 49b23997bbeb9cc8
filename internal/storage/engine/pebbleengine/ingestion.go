package pebbleengine

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

const (
	// stagingName is the subdirectory that holds tables until they are ingested. Open empties it.
	stagingName = "staging"
	// A table of versions is never compacted, so it can be large.
	maxTableBytes, maxVersionTableBytes = 16 << 20, 64 << 20
	// versionBlockBytes is four times Pebble's default, because most versions are written and never read.
	versionBlockBytes = 16 << 10
)

type ingestion struct {
	engine  *Engine
	writers []*tableWriter
	paths   []string
	err     error
}

// NewIngestion implements engine.Engine.
func (e *Engine) NewIngestion() engine.Ingestion { return &ingestion{engine: e} }

func (i *ingestion) NewTableWriter() engine.TableWriter {
	i.writers = append(i.writers, &tableWriter{ingestion: i})
	return i.writers[len(i.writers)-1]
}

func (i *ingestion) Commit() error {
	for _, w := range i.writers {
		w.closeTable()
	}
	if i.err = cmp.Or(i.err, i.engine.getFailure()); i.err == nil && len(i.paths) > 0 {
		// Pebble links the files into its directory, and removes these paths.
		if i.err = i.engine.db.Ingest(context.Background(), i.paths); i.err == nil {
			i.paths = nil
		}
		i.engine.requestLoadCheck()
	}
	return i.engine.checkError(i.err)
}

func (i *ingestion) Discard() {
	for _, w := range i.writers {
		w.closeTable()
	}
	for _, path := range i.paths {
		_ = i.engine.options.FS.Remove(path) // The next Open removes what is left.
	}
	i.paths = nil
}

// tableWriter starts a new table whenever one is full.
type tableWriter struct {
	ingestion *ingestion
	table     *sstable.Writer // nil between tables
	freeBytes int
	// deletedEnd is the end of the last deleted range. A table cannot end before it.
	deletedEnd []byte
}

func (w *tableWriter) Set(key, value []byte) {
	if w.prepareTable(key, len(value)) {
		w.ingestion.err = w.table.Set(key, value)
	}
}

func (w *tableWriter) Delete(key []byte) {
	if w.prepareTable(key, 0) {
		w.ingestion.err = w.table.Delete(key)
	}
}

func (w *tableWriter) DeleteRange(lower, upper []byte) {
	if w.prepareTable(lower, len(upper)) {
		w.deletedEnd = bytes.Clone(upper)
		w.ingestion.err = w.table.DeleteRange(bytes.Clone(lower), w.deletedEnd)
	}
}

// prepareTable reports whether table can take an entry for key.
func (w *tableWriter) prepareTable(key []byte, valueBytes int) bool {
	if w.freeBytes <= 0 && bytes.Compare(key, w.deletedEnd) >= 0 {
		w.closeTable()
	}
	if w.table == nil && w.ingestion.err == nil {
		w.createTable(engine.HasVersions(key[0]))
	}
	w.freeBytes -= len(key) + valueBytes
	return w.ingestion.err == nil
}

func (w *tableWriter) createTable(hasVersions bool) {
	i, e := w.ingestion, w.ingestion.engine
	fs := e.options.FS
	path := fs.PathJoin(e.config.Directory, stagingName, fmt.Sprintf("%d.sst", e.lastTableNumber.Add(1)))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if i.err = err; err != nil {
		return
	}
	i.paths = append(i.paths, path)
	options := e.options.MakeWriterOptions(0, e.db.TableFormat())
	// Pebble would keep older versions in value blocks, each of which holds a 32 KiB buffer until its table is finished.
	options.DisableValueBlocks = true
	if w.freeBytes = maxTableBytes; hasVersions {
		w.freeBytes, options.BlockSize = maxVersionTableBytes, versionBlockBytes
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: e.options.BytesPerSync})
	w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
}

// closeTable syncs the file.
func (w *tableWriter) closeTable() {
	if w.table != nil {
		w.ingestion.err = cmp.Or(w.ingestion.err, w.table.Close())
		w.table = nil
	}
}
