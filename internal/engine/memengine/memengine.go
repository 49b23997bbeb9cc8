// Package memengine is a deterministic in-memory engine for tests and the simulation.
package memengine

import (
	"bytes"
	"slices"
	"sync"

	"github.com/google/btree"

	"github.com/tidemark-db/tidemark/internal/engine"
)

// treeDegree is small because the first mutation after each view copies one path of nodes.
const treeDegree = 4

// entry is immutable once it is in a tree.
type entry struct{ key, value []byte }

type tree = btree.BTreeG[*entry]

// Engine implements engine.Engine on a copy-on-write B-tree.
type Engine struct {
	mutex   sync.Mutex
	current *tree // durable with all of unflushed applied
	view    *tree // an immutable clone of current; nil if none was taken since the last commit
	durable *tree // immutable
	// unflushed holds the commits since the last Flush, oldest first.
	unflushed    [][]mutation
	isOverloaded bool
}

// New returns an empty engine.
func New() *Engine {
	empty := btree.NewG(treeDegree, func(a, b *entry) bool { return bytes.Compare(a.key, b.key) < 0 })
	return &Engine{current: empty.Clone(), durable: empty}
}

// NewBatch implements engine.Engine.
func (e *Engine) NewBatch() engine.Batch { return &batch{engine: e} }

// NewIterator implements engine.Engine.
func (e *Engine) NewIterator(lower, upper []byte) (engine.Iterator, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.view == nil {
		e.view = e.current.Clone()
	}
	return &iterator{view: e.view, lower: bytes.Clone(lower), upper: bytes.Clone(upper)}, nil
}

// Flush implements engine.Engine.
func (e *Engine) Flush() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.durable, e.unflushed = e.current.Clone(), nil
	return nil
}

// IsOverloaded returns the value last passed to SetOverloaded.
func (e *Engine) IsOverloaded() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.isOverloaded
}

// SetOverloaded sets the result of IsOverloaded.
func (e *Engine) SetOverloaded(isOverloaded bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isOverloaded = isOverloaded
}

// Close does nothing: the engine stays usable, like a directory that is opened again.
func (e *Engine) Close() error { return nil }

// GetUnflushedCount returns the number of commits since the last Flush.
func (e *Engine) GetUnflushedCount() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return len(e.unflushed)
}

// Crash makes the first keepCount commits since the last Flush durable and discards the others.
// keepCount may exceed GetUnflushedCount.
func (e *Engine) Crash(keepCount int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.current = e.durable.Clone()
	for _, commit := range e.unflushed[:min(keepCount, len(e.unflushed))] {
		applyMutations(e.current, commit)
	}
	e.durable, e.view, e.unflushed = e.current.Clone(), nil, nil
}

// Clone returns an independent copy, unflushed commits included.
func (e *Engine) Clone() *Engine {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return &Engine{current: e.current.Clone(), durable: e.durable.Clone(), unflushed: slices.Clone(e.unflushed)}
}
