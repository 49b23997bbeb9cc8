package pebbleengine

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// NewIterator implements engine.Engine.
func (e *Engine) NewIterator(lower, upper []byte) (engine.Iterator, error) {
	if err := e.getFailure(); err != nil {
		return nil, err
	}
	if lower != nil {
		return e.wrapIterator(e.db.NewIter(newIteratorOptions(lower, upper)))
	}
	idle, generation := e.idleIterators.takeIterator(upper)
	if idle != nil {
		return idle, nil
	}
	inner, err := e.db.NewIter(newIteratorOptions(nil, upper))
	if err != nil {
		return nil, e.checkError(err)
	}
	return &iterator{engine: e, inner: inner, isReusable: true, upper: bytes.Clone(upper), generation: generation}, nil
}

// newIteratorOptions uses the filters of the last level only for versions. In the base, a key that is looked up usually exists.
func newIteratorOptions(lower, upper []byte) *pebble.IterOptions {
	if bytes.Compare(lower, upper) > 0 {
		upper = lower
	}
	return &pebble.IterOptions{LowerBound: lower, UpperBound: upper, UseL6Filters: len(lower) > 0 && engine.HasVersions(lower[0])}
}

func (e *Engine) wrapIterator(inner *pebble.Iterator, err error) (engine.Iterator, error) {
	if err != nil {
		return nil, e.checkError(err)
	}
	return &iterator{engine: e, inner: inner}, nil
}

// iterator keeps its first error, which a Pebble iterator forgets at the next seek.
type iterator struct {
	engine *Engine
	inner  *pebble.Iterator
	value  []byte
	err    error
	// upper and generation are set if isReusable is.
	isReusable bool
	upper      []byte
	generation uint64
}

func (i *iterator) SeekGE(key []byte) bool { return i.err == nil && i.finishMove(i.inner.SeekGE(key)) }

func (i *iterator) SeekPrefixGE(key []byte) bool {
	return i.err == nil && i.finishMove(i.inner.SeekPrefixGE(key))
}

func (i *iterator) Next() bool { return i.err == nil && i.finishMove(i.inner.Next()) }

func (i *iterator) Clone(lower, upper []byte) (engine.Iterator, error) {
	return i.engine.wrapIterator(i.inner.Clone(pebble.CloneOptions{IterOptions: newIteratorOptions(lower, upper)}))
}

// finishMove loads the value at once, so that an unreadable value ends the iteration before it is used.
func (i *iterator) finishMove(isValid bool) bool {
	var err error
	if isValid {
		i.value, err = i.inner.ValueAndErr()
	} else {
		err = i.inner.Error()
	}
	i.err = i.engine.checkError(err)
	return isValid && err == nil
}

func (i *iterator) Key() []byte   { return i.inner.Key() }
func (i *iterator) Value() []byte { return i.value }
func (i *iterator) Err() error    { return i.err }

func (i *iterator) Close() error {
	if i.isReusable && i.err == nil && i.engine.idleIterators.tryKeep(i) {
		return nil
	}
	if err := i.inner.Close(); i.err == nil {
		i.err = i.engine.checkError(err)
	}
	return i.err
}
