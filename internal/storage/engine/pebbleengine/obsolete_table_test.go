package pebbleengine

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// openCountingFS counts the calls of Open for tables.
type openCountingFS struct {
	vfs.FS
	openCount *atomic.Int64
}

func (fs openCountingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		fs.openCount.Add(1)
	}
	return fs.FS.Open(name, options...)
}

func TestObsoleteTableKeepsItsDescriptorUntilItsLastReaderEnds(t *testing.T) {
	const rowCount = 200
	fs := openCountingFS{vfs.NewMem(), new(atomic.Int64)}
	e, _ := openEngine(t, fs)
	defer e.Close()
	lower, upper := []byte{engine.PrefixHistory}, []byte{engine.PrefixHistory + 1}
	ingestTables(t, e, func(w engine.TableWriter) {
		for index := range rowCount {
			w.Set(append([]byte{engine.PrefixHistory}, formatKey(index)...), make([]byte, 16<<10))
		}
	})
	iterator, err := e.NewIterator(lower, upper)
	testkit.RequireNoError(t, err)
	isValid := iterator.SeekGE(lower)
	testkit.RequireNoError(t, e.Excise(lower, upper))
	fs.openCount.Store(0)
	readCount := 0
	for ; isValid; isValid = iterator.Next() {
		readCount++
	}
	// Pebble may open the table once, for its statistics.
	if openCount := fs.openCount.Load(); readCount != rowCount || openCount > 1 {
		t.Errorf("the iterator reads %d rows with %d calls of Open, expected %d with at most 1", readCount, openCount, rowCount)
	}
	testkit.RequireNoError(t, iterator.Close())
	waitUntilAtMost(t, "the number of descriptors", 0, func() uint64 { return uint64(e.files.openCount.Load()) })
}

// Each read holds the file's mutex for reading, and on a busy table some read always does.
func TestConcurrentReadsKeepADescriptor(t *testing.T) {
	e, _ := openEngine(t, vfs.NewMem())
	defer e.Close()
	ingestBaseRows(t, e, 10)
	state := e.visibility.acquireState()
	defer func() { testkit.RequireNoError(t, state.releaseReference()) }()
	file := state.levels[0].tables[0].file
	file.mutex.RLock()
	defer file.mutex.RUnlock()
	testkit.RequireNoError(t, file.fillBuffer(new(blockBuffer), 0, 1))
	if count := e.files.openCount.Load(); count != 1 {
		t.Errorf("openCount is %d after a read beside another, expected 1", count)
	}
}
