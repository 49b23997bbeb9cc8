package pebbleengine

import "github.com/cockroachdb/pebble/v2"

// iterator keeps its first error, which a Pebble iterator forgets at the next seek.
type iterator struct {
	engine *Engine
	inner  *pebble.Iterator
	value  []byte
	err    error
}

func (i *iterator) SeekGE(key []byte) bool { return i.err == nil && i.finishMove(i.inner.SeekGE(key)) }

func (i *iterator) SeekPrefixGE(key []byte) bool {
	return i.err == nil && i.finishMove(i.inner.SeekPrefixGE(key))
}

func (i *iterator) Next() bool { return i.err == nil && i.finishMove(i.inner.Next()) }

func (i *iterator) NextPrefix() bool { return i.err == nil && i.finishMove(i.inner.NextPrefix()) }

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
	if err := i.inner.Close(); i.err == nil {
		i.err = i.engine.checkError(err)
	}
	return i.err
}
