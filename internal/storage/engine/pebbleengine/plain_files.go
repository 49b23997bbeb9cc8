package pebbleengine

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/processors"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// The files of engine.FileID lie beside Pebble's, which ignores them.

const plainFileSuffix = ".run"

// plainFile shares the descriptors and the memory accounting of tables.
type plainFile struct {
	tableFile
	sizeBytes int64
	// isRemoved makes the release of the last plainFileSet that has the file delete it.
	isRemoved atomic.Bool
	// hasAccess is true once access is set.
	hasAccess atomic.Bool
}

// plainFileSet is an immutable set of files. The referenceCount of each counts the sets that have it.
type plainFileSet struct {
	owner *plainFiles
	files map[engine.FileID]*plainFile
	// referenceCount counts the visible states that have the set, and owner.current.
	referenceCount atomic.Int64
}

// plainFiles tracks the files from their commit to their deletion.
type plainFiles struct {
	// current belongs to the holder of visibility.changeMutex.
	current    *plainFileSet
	lastID     atomic.Uint64
	totalBytes atomic.Int64

	// obsolete has the removed files that no reader sees any more. Each addition signals deletionRequests.
	obsoleteMutex    sync.Mutex
	obsolete         []*plainFile
	deletionRequests chan struct{}
	// deletionMutex makes RemoveFiles wait for the deletions that its change has started.
	deletionMutex sync.Mutex
}

func (e *Engine) newPlainFile(id engine.FileID) *plainFile {
	path := e.config.FS.PathJoin(e.config.Directory, fmt.Sprintf("%06d%s", id, plainFileSuffix))
	return &plainFile{tableFile: tableFile{owner: e.files, path: path}}
}

// loadPlainFiles also finds those that a crash has left incomplete.
func (e *Engine) loadPlainFiles() error {
	names, err := e.config.FS.List(e.config.Directory)
	if err != nil {
		return err
	}
	files := map[engine.FileID]*plainFile{}
	for _, name := range names {
		digits, hasSuffix := strings.CutSuffix(name, plainFileSuffix)
		number, err := strconv.ParseUint(digits, 10, 64)
		if !hasSuffix || err != nil {
			continue
		}
		f := e.newPlainFile(engine.FileID(number))
		info, err := e.config.FS.Stat(f.path)
		if err != nil {
			return err
		}
		files[engine.FileID(number)], f.sizeBytes = f, info.Size()
		e.plainFiles.lastID.Store(max(e.plainFiles.lastID.Load(), number))
	}
	e.changePlainFiles(files, nil)
	return nil
}

// changePlainFiles takes effect with the next publishState.
func (e *Engine) changePlainFiles(added map[engine.FileID]*plainFile, removed []engine.FileID) {
	p := &e.plainFiles
	previous, next := p.current, &plainFileSet{owner: p, files: map[engine.FileID]*plainFile{}}
	if previous != nil {
		maps.Copy(next.files, previous.files)
	}
	for id, f := range added {
		next.files[id] = f
		p.totalBytes.Add(f.sizeBytes)
	}
	for _, id := range removed {
		if f := next.files[id]; f != nil {
			f.isRemoved.Store(true)
			delete(next.files, id)
		}
	}
	for _, f := range next.files {
		f.referenceCount.Add(1)
	}
	e.files.setPlainFiles(next.files)
	p.current = next.acquireSet()
	if previous != nil {
		previous.releaseSet()
	}
}

func (s *plainFileSet) acquireSet() *plainFileSet {
	s.referenceCount.Add(1)
	return s
}

// releaseSet leaves the deletions to another goroutine, because its caller may be a read.
func (s *plainFileSet) releaseSet() {
	if s.referenceCount.Add(-1) > 0 {
		return
	}
	for _, f := range s.files {
		if f.referenceCount.Add(-1) > 0 {
			continue
		}
		if f.unloadFile(true); f.isRemoved.Load() {
			s.owner.obsoleteMutex.Lock()
			s.owner.obsolete = append(s.owner.obsolete, f)
			s.owner.obsoleteMutex.Unlock()
			sendSignal(s.owner.deletionRequests)
		}
	}
}

// ListFiles implements engine.Engine.
func (e *Engine) ListFiles() []engine.FileID {
	state := e.visibility.acquireState()
	ids := slices.Sorted(maps.Keys(state.plainFiles.files))
	_ = e.checkError(state.releaseReference()) // The engine keeps the error.
	return ids
}

// RemoveFiles implements engine.Engine.
func (e *Engine) RemoveFiles(ids []engine.FileID) error {
	err := e.applyChange(func() error {
		e.changePlainFiles(nil, ids)
		return nil
	})
	e.deleteObsoleteFiles()
	return err
}

func (e *Engine) runDeletions() {
	for {
		select {
		case <-e.closing:
			return
		case <-e.plainFiles.deletionRequests:
			e.deleteObsoleteFiles()
		}
	}
}

func (e *Engine) deleteObsoleteFiles() {
	p := &e.plainFiles
	p.deletionMutex.Lock()
	defer p.deletionMutex.Unlock()
	p.obsoleteMutex.Lock()
	obsolete := p.obsolete
	p.obsolete = nil
	p.obsoleteMutex.Unlock()
	for _, f := range obsolete {
		if err := processors.RunLongTask(func() error { return e.config.FS.Remove(f.path) }); err != nil {
			e.config.Logger.Error("cannot delete an obsolete file; the next start repeats that", "error", err)
		}
		p.totalBytes.Add(-f.sizeBytes)
	}
}

// plainFileWriter implements engine.FileWriter.
type plainFileWriter struct {
	ingestion *ingestion
	id        engine.FileID
	file      *plainFile
	// output is nil after Close, or if the file could not be created.
	output vfs.File
}

func (i *ingestion) CreateFile() engine.FileWriter {
	e := i.engine
	w := &plainFileWriter{ingestion: i, id: engine.FileID(e.plainFiles.lastID.Add(1))}
	if w.file = e.newPlainFile(w.id); i.err == nil {
		w.output = i.createOutput(w.file.path)
	}
	i.fileWriters = append(i.fileWriters, w)
	return w
}

func (w *plainFileWriter) GetID() engine.FileID { return w.id }

func (w *plainFileWriter) GetTargetBytes() int64 { return int64(w.ingestion.engine.getTableBytes()) }

func (w *plainFileWriter) Append(data []byte) {
	if w.ingestion.err == nil {
		_, w.ingestion.err = w.output.Write(data)
		w.file.sizeBytes += int64(len(data))
	}
}

func (w *plainFileWriter) Close() {
	if w.output != nil {
		w.ingestion.err = cmp.Or(w.ingestion.err, w.output.Sync(), w.output.Close())
		w.output = nil
	}
}

// syncDirectory makes the names of new files durable.
func (e *Engine) syncDirectory() error {
	directory, err := e.config.FS.OpenDir(e.config.Directory)
	if err != nil {
		return err
	}
	return cmp.Or(directory.Sync(), directory.Close())
}
