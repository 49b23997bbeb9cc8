package pebbleengine

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// closeHookFS calls onClose before it closes an ingested table that was open for reading.
type closeHookFS struct {
	vfs.FS
	onClose func()
}

type closeHookFile struct {
	vfs.File
	onClose func()
}

func (fs closeHookFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") || strings.Contains(name, stagingName) {
		return file, err
	}
	return closeHookFile{file, fs.onClose}, nil
}

func (f closeHookFile) Close() error {
	f.onClose()
	return f.File.Close()
}

func ingestBaseRows(t *testing.T, e *Engine, rowCount int) {
	t.Helper()
	ingestTables(t, e, func(w engine.TableWriter) {
		for index := range rowCount {
			w.Set(makeBaseKey(index), makeValue(index))
		}
	})
}

func checkBaseRowCount(t *testing.T, e *Engine, expectedCount int) {
	t.Helper()
	iterator, err := e.NewIterator([]byte{engine.PrefixBase}, []byte{engine.PrefixBase + 1})
	if err != nil {
		t.Error(err)
		return
	}
	rowCount := 0
	for isValid := iterator.SeekGE(nil); isValid; isValid = iterator.Next() {
		rowCount++
	}
	if err := iterator.Close(); rowCount != expectedCount || err != nil {
		t.Errorf("an iterator returned %d rows and the error %v, expected %d rows", rowCount, err, expectedCount)
	}
}

// Pebble closes the tables that an excise has removed before it publishes the ingested ones.
func TestRowsStayVisibleDuringRewrite(t *testing.T) {
	const rowCount = 100
	var rewritingEngine atomic.Pointer[Engine]
	var checkCount atomic.Int32
	e, _ := openEngine(t, &closeHookFS{vfs.NewMem(), func() {
		if e := rewritingEngine.Swap(nil); e != nil {
			checkBaseRowCount(t, e, rowCount)
			checkCount.Add(1)
		}
	}})
	defer e.Close()
	ingestBaseRows(t, e, rowCount)
	checkBaseRowCount(t, e, rowCount)
	rewritingEngine.Store(e)
	testkit.RequireNoError(t, e.rewriteSlice(pebble.KeyRange{Start: makeBaseKey(0), End: makeBaseKey(rowCount)}))
	testkit.WaitUntil(t, testTimeout, "the replaced table is closed", func() bool { return checkCount.Load() > 0 })
}

func TestChangeIsInvisibleUntilItCompletes(t *testing.T) {
	const rowCount = 100
	e, _ := openEngine(t, vfs.NewMem())
	defer e.Close()
	ingestBaseRows(t, e, rowCount)
	testkit.RequireNoError(t, e.applyChange(func() error {
		defer checkBaseRowCount(t, e, rowCount)
		return e.db.Excise(context.Background(), pebble.KeyRange{Start: makeBaseKey(1), End: makeBaseKey(rowCount)})
	}))
	checkBaseRowCount(t, e, 1)
}

func TestFailedEngineExcisesNothing(t *testing.T) {
	fs := vfs.NewMem()
	e, _ := openEngine(t, fs)
	testkit.RequireNoError(t, writeKeys(e, 0, 10))
	failure := errors.New("injected failure")
	e.recordFailure(failure)
	if err := e.Excise([]byte(formatKey(0)), []byte(formatKey(10))); !errors.Is(err, failure) {
		t.Errorf("Excise returned %v, expected %v", err, failure)
	}
	testkit.RequireNoError(t, e.Close())
	checkKeyCount(t, fs, 10)
}
