// Package memengine is a deterministic in-memory engine for tests and the simulation.
package memengine

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// treeDegree is small because each change copies one path of nodes.
const treeDegree = 4

// entry is immutable once it is in a tree.
type entry struct{ key, value []byte }

type tree = btree.BTreeG[*entry]

// Engine implements engine.Engine on a copy-on-write B-tree.
type Engine struct {
	usedBytes  atomic.Int64
	lastFileID atomic.Uint64
	// current is immutable. mutex orders its replacements, and the calls of its Clone.
	current      atomic.Pointer[tree]
	mutex        sync.Mutex
	isOverloaded atomic.Bool
	// scratchFiles maps names to *scratchFile.
	scratchFiles sync.Map
}

// New returns an empty engine.
func New() *Engine {
	e := &Engine{}
	e.current.Store(btree.NewG(treeDegree, func(a, b *entry) bool { return bytes.Compare(a.key, b.key) < 0 }))
	return e
}

// NewIterator implements engine.Engine.
func (e *Engine) NewIterator(lower, upper []byte) (engine.Iterator, error) {
	return (&iterator{view: e.current.Load()}).Clone(lower, upper)
}

// NewIngestion implements engine.Engine.
func (e *Engine) NewIngestion() engine.Ingestion { return &ingestion{engine: e} }

// NewOptionalIngestion implements engine.Engine.
func (e *Engine) NewOptionalIngestion() engine.Ingestion { return e.NewIngestion() }

// EstimateTableBytes implements engine.Engine. There are no tables, so it adds up the keys and values.
func (e *Engine) EstimateTableBytes(first, last []byte) (sizeBytes int64, _ error) {
	iterator, err := e.NewIterator(first, slices.Concat(last, []byte{0}))
	if err != nil {
		return 0, err
	}
	for isValid := iterator.SeekGE(first); isValid; isValid = iterator.Next() {
		sizeBytes += int64(len(iterator.Key()) + len(iterator.Value()))
	}
	return sizeBytes, iterator.Close()
}

// GetFreeBytes implements engine.Engine.
func (e *Engine) GetFreeBytes() int64 { return math.MaxInt64 - e.usedBytes.Load() }

// SetFreeBytes sets the result of GetFreeBytes. Ingestions still succeed.
func (e *Engine) SetFreeBytes(freeBytes int64) { e.usedBytes.Store(math.MaxInt64 - freeBytes) }

// Excise implements engine.Engine.
func (e *Engine) Excise(lower, upper []byte) error {
	e.changeTree(func(next *tree) { deleteRange(next, lower, upper) })
	return nil
}

func (e *Engine) changeTree(change func(next *tree)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	next := e.current.Load().Clone()
	change(next)
	e.current.Store(next)
}

func deleteRange(from *tree, lower, upper []byte) {
	from.Clone().AscendRange(&entry{key: lower}, &entry{key: upper}, func(found *entry) bool {
		from.Delete(found)
		return true
	})
}

// IsOverloaded returns the value last passed to SetOverloaded.
func (e *Engine) IsOverloaded() bool { return e.isOverloaded.Load() }

// SetOverloaded sets the result of IsOverloaded.
func (e *Engine) SetOverloaded(isOverloaded bool) { e.isOverloaded.Store(isOverloaded) }

// Close does nothing: the engine stays usable, like a directory that is opened again.
func (e *Engine) Close() error { return nil }

// Clone returns an independent copy.
func (e *Engine) Clone() *Engine {
	clone := &Engine{}
	e.copyScratchFiles(clone)
	e.changeTree(func(next *tree) { clone.current.Store(next.Clone()) })
	clone.lastFileID.Store(e.lastFileID.Load())
	return clone
}
