package pebbleengine

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// NewIterator implements engine.Engine.
func (e *Engine) NewIterator(lower, upper []byte) (engine.Iterator, error) {
	if err := e.getFailure(); err != nil {
		return nil, err
	}
	return e.newIterator(e.visibility.acquireState(), lower, upper), nil
}

// newIterator takes over a reference to state.
func (e *Engine) newIterator(state *visibleState, lower, upper []byte) *iterator {
	return &iterator{engine: e, state: state, lower: bytes.Clone(lower), upper: bytes.Clone(upper)}
}

// iterator tries each seek with a directReader, and continues with Pebble's iterator where that gives up.
// It keeps its first error, which a Pebble iterator forgets at the next seek.
type iterator struct {
	engine       *Engine
	state        *visibleState
	lower, upper []byte
	blocks       *blockio.Set
	// direct and inner are nil until they are needed. isDirect says which one made the last move.
	direct                             *directReader
	inner                              *pebble.Iterator
	isDirect, isPrefix, expectsAbsence bool
	// key is empty unless the last move has found one.
	key, value []byte
	err        error
}

func (i *iterator) SeekGE(key []byte) bool { return i.seekKey(key, false) }

func (i *iterator) SeekPrefixGE(key []byte) bool { return i.seekKey(key, true) }

func (i *iterator) SetExpectsAbsence(expectsAbsence bool) { i.expectsAbsence = expectsAbsence }

func (i *iterator) SetBlocks(blocks *blockio.Set) { i.blocks = blocks }

func (i *iterator) seekKey(key []byte, isPrefix bool) bool {
	if i.key, i.isPrefix = nil, isPrefix; bytes.Compare(key, i.lower) < 0 {
		if isPrefix && !bytes.Equal(comparer.Split.Prefix(key), comparer.Split.Prefix(i.lower)) {
			return false
		}
		key = i.lower
	}
	if i.err != nil || bytes.Compare(key, i.upper) >= 0 {
		return false
	}
	if i.direct == nil {
		i.direct = acquireDirectReader(i.state.levels, i.blocks)
	}
	key = i.direct.saveOrigin(key)
	var err error
	if isPrefix {
		err = i.direct.seekPrefix(key, i.expectsAbsence)
	} else {
		err = i.direct.seekKey(key, i.upper)
	}
	if err != nil {
		return i.seekInner(key)
	}
	return i.finishDirectMove()
}

func (i *iterator) Next() bool {
	if len(i.key) == 0 {
		return false
	}
	if i.isDirect {
		previous := i.direct.saveOrigin(i.key)
		if i.direct.moveToNextKey() == nil {
			return i.finishDirectMove()
		}
		if !i.seekInner(previous) {
			return false
		}
	}
	return i.finishInnerMove(i.inner.Next())
}

func (i *iterator) finishDirectMove() bool {
	if i.key, i.value, i.isDirect = i.direct.key, i.direct.value, true; bytes.Compare(i.key, i.upper) >= 0 {
		i.key = nil
	}
	return len(i.key) > 0
}

func (i *iterator) SeekLT(key []byte) bool {
	return i.switchToInner() && i.finishInnerMove(i.inner.SeekLT(key))
}

func (i *iterator) Prev() bool { return len(i.key) > 0 && i.finishInnerMove(i.inner.Prev()) }

// switchToInner precedes a seek of Pebble's iterator. It returns false after an error.
func (i *iterator) switchToInner() bool {
	if !i.blocks.MayWait() {
		i.key, i.err = nil, blockio.ErrWouldBlock
		return false
	}
	i.engine.indirectSeekCount.Add(1)
	if i.key, i.isDirect = nil, false; i.inner == nil && i.err == nil {
		var err error
		options := &pebble.IterOptions{LowerBound: i.lower, UpperBound: i.upper, UseL6Filters: i.expectsAbsence}
		i.inner, err = i.state.root.Clone(pebble.CloneOptions{IterOptions: options})
		i.err = i.engine.checkError(err)
	}
	return i.err == nil
}

func (i *iterator) seekInner(key []byte) bool {
	if !i.switchToInner() {
		return false
	}
	if len(key) == 0 {
		return i.finishInnerMove(i.inner.First())
	}
	if i.isPrefix {
		return i.finishInnerMove(i.inner.SeekPrefixGE(key))
	}
	return i.finishInnerMove(i.inner.SeekGE(key))
}

// finishInnerMove loads the value at once, so that an unreadable value ends the iteration before it is used.
func (i *iterator) finishInnerMove(isValid bool) bool {
	var err error
	if i.key = nil; !isValid {
		err = i.inner.Error()
	} else if i.value, err = i.inner.ValueAndErr(); err == nil {
		i.key = i.inner.Key()
	}
	i.err = i.engine.checkError(err)
	return isValid && err == nil
}

func (i *iterator) Clone(lower, upper []byte) (engine.Iterator, error) {
	i.state.referenceCount.Add(1)
	clone := i.engine.newIterator(i.state, lower, upper)
	clone.blocks = i.blocks
	return clone, nil
}

func (i *iterator) Key() []byte   { return i.key }
func (i *iterator) Value() []byte { return i.value }
func (i *iterator) Err() error    { return i.err }

func (i *iterator) Close() (err error) {
	if i.direct != nil {
		i.direct.releaseReader()
	}
	if i.inner != nil {
		err = i.inner.Close()
	}
	err = cmp.Or(err, i.state.releaseReference())
	i.direct, i.inner, i.state = nil, nil, nil
	return cmp.Or(i.engine.checkError(err), i.err)
}

// GetIndirectSeekCount returns how often Pebble's iterator has taken over since Open: for a long scan, or a table without a resident index.
func (e *Engine) GetIndirectSeekCount() uint64 { return e.indirectSeekCount.Load() }

// GetIndexBytes returns the size of the resident indexes and filters.
func (e *Engine) GetIndexBytes() int64 { return e.files.usedBytes.Load() }
