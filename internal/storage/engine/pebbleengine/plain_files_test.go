package pebbleengine

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// writePlainFile adds a file of makeValue(0), and the first key of writeKeys, to ingestion.
func writePlainFile(ingestion engine.Ingestion) engine.Extent {
	w := ingestion.CreateFile()
	w.Append(makeValue(0))
	w.Close()
	ingestion.NewTableWriter().Set([]byte(formatKey(0)), makeValue(0))
	return engine.Extent{File: w.GetID(), End: uint64(len(makeValue(0)))}
}

func readPlainFile(view engine.Iterator, extent engine.Extent) error {
	reader := view.NewFileReader()
	defer reader.Close()
	_, err := reader.ReadIndex(extent, func(_ engine.Extent, stored []byte) error {
		if !bytes.Equal(stored, makeValue(0)) {
			return errors.New("the content differs")
		}
		return nil
	})
	return err
}

func openView(t *testing.T, e *Engine) engine.Iterator {
	t.Helper()
	view, err := e.NewIterator(nil, nil)
	testkit.RequireNoError(t, err)
	return view
}

func TestPowerLossKeepsTheFileOfEachDurableKey(t *testing.T) {
	fs := vfs.NewCrashableMem()
	var states []*vfs.MemFS
	var isRecording atomic.Bool
	var mutex sync.Mutex
	recordState := func() {
		mutex.Lock()
		defer mutex.Unlock()
		states = append(states, fs.CrashClone(vfs.CrashCloneCfg{}))
	}
	e, _ := openEngine(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isRecording.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			recordState()
		}
		return nil
	})))
	isRecording.Store(true)
	ingestion := e.NewIngestion()
	extent := writePlainFile(ingestion)
	testkit.RequireNoError(t, ingestion.Commit())
	isRecording.Store(false)
	recordState()
	testkit.RequireNoError(t, e.Close())
	for index, state := range states {
		e, _ := openEngine(t, state)
		keyCount, err := countKeys(t, e)
		testkit.RequireNoError(t, err)
		if view := openView(t, e); keyCount > 0 || index == len(states)-1 {
			testkit.RequireNoError(t, errors.Join(readPlainFile(view, extent), view.Close()))
		} else {
			testkit.RequireNoError(t, view.Close())
		}
		next := e.NewIngestion()
		if id := next.CreateFile().GetID(); slices.Contains(e.ListFiles(), id) {
			t.Errorf("a new file has the ID %d of an existing one", id)
		}
		next.Discard()
		testkit.RequireNoError(t, e.Close())
	}
}

func TestRemovedFileStaysUntilItsLastViewIsClosed(t *testing.T) {
	fs := vfs.NewMem()
	e, _ := openEngine(t, fs)
	countFiles := func() int { return len(listEngineFiles(t, fs, "", plainFileSuffix)) }
	discarded, committed := e.NewIngestion(), e.NewIngestion()
	writePlainFile(discarded)
	extent := writePlainFile(committed)
	discarded.Discard()
	testkit.RequireNoError(t, committed.Commit())
	committed.Discard()
	view := openView(t, e)
	testkit.RequireNoError(t, e.RemoveFiles([]engine.FileID{extent.File}))
	testkit.RequireNoError(t, readPlainFile(view, extent))
	if countFiles() != 1 || len(e.ListFiles()) != 0 || e.GetIndexBytes() == 0 {
		t.Errorf("%d files exist and %v are listed, with %d index bytes; expected one unlisted file", countFiles(), e.ListFiles(), e.GetIndexBytes())
	}
	testkit.RequireNoError(t, view.Close())
	testkit.WaitUntil(t, testTimeout, "the file is deleted", func() bool { return countFiles() == 0 && e.plainFiles.totalBytes.Load() == 0 })
	if testkit.RequireNoError(t, e.Close()); e.GetIndexBytes() != 0 || e.files.openCount.Load() != 0 {
		t.Errorf("Close leaves %d index bytes and %d descriptors", e.GetIndexBytes(), e.files.openCount.Load())
	}
}

func TestIndexOfANewFileStaysLoadedWhenTablesHaveFilledTheirLimit(t *testing.T) {
	const limitBytes, tableIndexBytes = 1 << 20, 1 << 10
	e, _ := openEngine(t, vfs.NewMem())
	e.LimitIndexes(limitBytes)
	for e.files.hasFreeMemory() {
		e.files.usedBytes.Add(tableIndexBytes)
	}
	ingestion := e.NewIngestion()
	extent := writePlainFile(ingestion)
	testkit.RequireNoError(t, ingestion.Commit())
	view, tableBytes := openView(t, e), e.GetIndexBytes()
	testkit.RequireNoError(t, readPlainFile(view, extent))
	if indexBytes := e.GetIndexBytes(); indexBytes <= tableBytes || indexBytes > limitBytes {
		t.Errorf("the indexes have %d bytes, expected more than the tables' %d and at most %d", indexBytes, tableBytes, limitBytes)
	}
	testkit.RequireNoError(t, errors.Join(view.Close(), e.Close()))
}

func TestTruncatedOrDamagedFileFailsTheEngineWithItsName(t *testing.T) {
	for _, content := range [][]byte{makeValue(0)[:10], makeValue(1)} {
		fs := vfs.NewMem()
		e, fatalErrors := openEngine(t, fs)
		ingestion := e.NewIngestion()
		extent := writePlainFile(ingestion)
		testkit.RequireNoError(t, ingestion.Commit())
		file, err := fs.Create(e.newPlainFile(extent.File).path, vfs.WriteCategoryUnspecified)
		testkit.RequireNoError(t, err)
		_, err = file.Write(content)
		testkit.RequireNoError(t, errors.Join(err, file.Close()))
		view := openView(t, e)
		if err := readPlainFile(view, extent); err == nil || !strings.Contains(err.Error(), "000001.run is corrupt") || !errors.Is(<-fatalErrors, err) {
			t.Errorf("the read returned %v, expected the engine's failure with the file's name", err)
		}
		_, _ = view.Close(), e.Close()
	}
}
