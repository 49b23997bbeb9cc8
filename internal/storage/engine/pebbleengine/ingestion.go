package pebbleengine

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/diskspace"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

const (
	// stagingName is the subdirectory that holds tables until they are ingested. Open empties it.
	stagingName = "staging"
	// Keys that differ only at their end take their whole length in the index. So a table with a key above
	// maxShortKeyBytes has blocks of at least minKeysPerBlock times its length, in the index too.
	maxShortKeyBytes = 256
	minKeysPerBlock  = 8
)

type ingestion struct {
	engine   *Engine
	category vfs.DiskWriteCategory
	purpose  engine.Purpose
	// getPriority is nil if the caller paces the writes.
	getPriority        func() priority
	hasFullCompression bool
	writers            []*tableWriter
	tableSet
	err error
}

// tableSet is the form of engine.Tables.
type tableSet struct {
	paths       []string
	fileWriters []*plainFileWriter
	// entryCount counts the entries that start in rewritableSpan.
	entryCount uint64
}

// NewIngestion implements engine.Engine.
func (e *Engine) NewIngestion() engine.Ingestion {
	return &ingestion{engine: e, category: vfs.WriteCategoryUnspecified, getPriority: func() priority { return priorityRequired }}
}

// NewOptionalIngestion implements engine.Engine.
func (e *Engine) NewOptionalIngestion() engine.Ingestion {
	return &ingestion{engine: e, category: diskspace.CategoryOptional, purpose: engine.PurposeMerge}
}

func (i *ingestion) SetDeferrable(isUrgent func() bool) {
	i.getPriority = func() priority { return selectPriority(isUrgent() || i.engine.hasPinnedTables.Load()) }
}

func (i *ingestion) SetPurpose(purpose engine.Purpose) { i.purpose = purpose }

func (i *ingestion) UseFullCompression() { i.hasFullCompression = true }

func (i *ingestion) NewTableWriter() engine.TableWriter {
	i.writers = append(i.writers, &tableWriter{ingestion: i})
	return i.writers[len(i.writers)-1]
}

// Err fails the engine, unless the ingestion is cancelled, or is optional and lacks space.
func (i *ingestion) Err() error {
	if errors.Is(i.err, errCheckpointCancelled) {
		return i.err
	}
	if i.category == diskspace.CategoryOptional && diskspace.IsNoSpace(i.err) {
		return engine.ErrNoSpace
	}
	return cmp.Or(i.engine.checkError(i.err), i.engine.getFailure())
}

func (i *ingestion) closeTables() error {
	for _, w := range i.writers {
		w.closeTable()
	}
	for _, w := range i.fileWriters {
		w.Close()
	}
	return i.Err()
}

func (i *ingestion) MakeRequired() error {
	err := i.closeTables()
	if err == nil {
		i.category = vfs.WriteCategoryUnspecified
	}
	return err
}

func (i *ingestion) TakeTables() engine.Tables {
	tables := i.tableSet
	i.tableSet = tableSet{}
	return tables
}

func (i *ingestion) AddTables(tables engine.Tables) {
	added := tables.(tableSet)
	i.paths, i.fileWriters = append(i.paths, added.paths...), append(i.fileWriters, added.fileWriters...)
	i.entryCount += added.entryCount
}

func (i *ingestion) Commit() error {
	if err := i.closeTables(); err != nil || len(i.paths)+len(i.fileWriters) == 0 {
		return err
	}
	e := i.engine
	files := map[engine.FileID]*plainFile{}
	for _, w := range i.fileWriters {
		files[w.id] = w.file
	}
	// A failed ingestion may be durable, so Discard must keep the files.
	if i.fileWriters = nil; len(files) > 0 {
		if err := e.checkError(e.syncDirectory()); err != nil {
			return err
		}
	}
	defer e.handleTableChange()
	e.commitMutex.RLock()
	defer e.commitMutex.RUnlock()
	err := e.applyChange(func() error {
		if len(files) > 0 {
			e.changePlainFiles(files, nil)
		}
		// Pebble links the tables into its directory, and removes these paths.
		return e.db.Ingest(context.Background(), i.paths)
	})
	if err != nil {
		return err
	}
	e.ingestedEntryCount.Add(i.entryCount)
	i.tableSet = tableSet{}
	return nil
}

func (i *ingestion) Discard() {
	_ = i.closeTables() // The engine keeps an error that matters.
	for _, path := range i.paths {
		_ = i.engine.options.FS.Remove(path) // The next Open removes what is left.
	}
	for _, w := range i.fileWriters {
		_ = i.engine.options.FS.Remove(w.file.path) // ListFiles has what is left, after the next Open.
	}
	i.tableSet = tableSet{}
}

// tableWriter starts a new table whenever one is full.
type tableWriter struct {
	ingestion *ingestion
	table     *sstable.Writer // nil between tables
	freeBytes int
	// limitKey is nil, or the lowest key that belongs in the next table.
	limitKey []byte
	// maxKeyBytes is the longest key that suits the blocks of the table. It never decreases.
	maxKeyBytes int
	// deletedEnd is the end of the last deleted range. A table cannot end before it.
	deletedEnd []byte
	// baseRows is nil until the table's first deletion in the base.
	baseRows engine.Iterator
	// vacancy is used only by a merge into the base.
	vacancy vacancyTracker
}

func (w *tableWriter) Set(key, value []byte) {
	if w.prepareTable(key, len(value)) {
		w.ingestion.err = w.table.Set(key, value)
	}
}

func (w *tableWriter) Delete(key []byte) {
	switch {
	case !w.prepareTable(key, 0):
	case key[0] == engine.PrefixBase:
		w.ingestion.err = w.deleteRow(key)
	default:
		w.ingestion.err = w.table.Delete(key)
	}
}

// deleteRow records the size of the deleted value, which can be 10,000 times the mean. It affects only when space is freed.
func (w *tableWriter) deleteRow(key []byte) (err error) {
	if w.baseRows == nil {
		if w.baseRows, err = w.ingestion.engine.NewIterator([]byte{engine.PrefixBase}, []byte{engine.PrefixBase + 1}); err != nil {
			return err
		}
		w.baseRows.SetExpectsAbsence(true)
	}
	rowBytes := len(key)
	if w.baseRows.SeekPrefixGE(key) {
		rowBytes += len(w.baseRows.Value())
	}
	deletion := pebble.MakeInternalKey(key, 0, pebble.InternalKeyKindDeleteSized)
	return cmp.Or(w.baseRows.Err(), w.table.Raw().Add(deletion, binary.AppendUvarint(nil, uint64(rowBytes)), false))
}

func (w *tableWriter) DeleteRange(lower, upper []byte) {
	if w.prepareTable(lower, len(upper)) {
		w.deletedEnd = bytes.Clone(upper)
		w.ingestion.err = w.table.DeleteRange(bytes.Clone(lower), w.deletedEnd)
	}
}

// prepareTable reports whether table can take an entry for key.
func (w *tableWriter) prepareTable(key []byte, valueBytes int) bool {
	isFull := w.freeBytes <= 0 || w.limitKey != nil && bytes.Compare(key, w.limitKey) >= 0
	isFull = w.vacancy.endsTableBefore(key, w.ingestion.engine.maxTableBytes) || isFull
	if (isFull || len(key) > w.maxKeyBytes) && bytes.Compare(key, w.deletedEnd) >= 0 {
		w.closeTable()
	}
	if w.table == nil && w.ingestion.err == nil {
		w.maxKeyBytes = max(w.maxKeyBytes, maxShortKeyBytes, len(key)+len(key)/4)
		w.createTable(engine.HasVersions(key[0]))
		if key[0] == engine.PrefixBase && w.ingestion.purpose == engine.PurposeMerge {
			w.alignTable(key)
			w.ingestion.err = cmp.Or(w.ingestion.err, w.vacancy.startTable(w.ingestion.engine, key))
		}
	}
	w.freeBytes, w.vacancy.sizeBytes = w.freeBytes-len(key)-valueBytes, w.vacancy.sizeBytes+len(key)+valueBytes
	if key[0] >= rewritableSpan.Start[0] && key[0] < rewritableSpan.End[0] {
		w.ingestion.entryCount++
	}
	return w.ingestion.err == nil
}

// createOutput returns a file whose writes are counted and paced, or nil after an error.
func (i *ingestion) createOutput(path string) vfs.File {
	e := i.engine
	file, err := e.options.FS.Create(path, i.category)
	if i.err = err; err != nil {
		return nil
	}
	file = countedFile{file, &e.writtenBytes[i.purpose]}
	if i.purpose == engine.PurposeCheckpoint {
		file = cancellableFile{file, &e.areCheckpointsCancelled}
	}
	if i.getPriority != nil {
		file = e.pacer.paceTable(file, i.getPriority)
	}
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: e.options.BytesPerSync})
}

func (w *tableWriter) createTable(hasVersions bool) {
	i, e := w.ingestion, w.ingestion.engine
	path := e.options.FS.PathJoin(e.config.Directory, stagingName, fmt.Sprintf("%d.sst", e.lastTableNumber.Add(1)))
	file := i.createOutput(path)
	if file == nil {
		return
	}
	i.paths = append(i.paths, path)
	options := e.options.MakeWriterOptions(0, e.db.TableFormat())
	// Pebble would keep older versions in value blocks, each of which holds a 32 KiB buffer until its table is finished.
	options.DisableValueBlocks = true
	w.freeBytes, w.limitKey = e.getTableBytes(), nil
	if hasVersions && !i.hasFullCompression {
		options.Compression = newCompressionProfile(minSavedVersionPercent)
	}
	options.BlockSize = max(options.BlockSize, minKeysPerBlock*w.maxKeyBytes)
	options.IndexBlockSize = max(options.IndexBlockSize, 2*minKeysPerBlock*w.maxKeyBytes)
	w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
}

// closeTable syncs the file.
func (w *tableWriter) closeTable() {
	if w.table != nil {
		w.ingestion.err = cmp.Or(w.ingestion.err, w.table.Close())
		w.table = nil
	}
	if w.baseRows != nil {
		w.ingestion.err = cmp.Or(w.ingestion.err, w.baseRows.Close())
		w.baseRows = nil
	}
}
