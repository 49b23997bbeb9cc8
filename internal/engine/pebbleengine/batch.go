package pebbleengine

import "github.com/cockroachdb/pebble/v2"

// batch ignores the errors of Pebble's mutation methods, which only an indexed batch can return.
type batch struct {
	engine *Engine
	inner  *pebble.Batch
}

func (b *batch) Set(key, value []byte)           { _ = b.inner.Set(key, value, nil) }
func (b *batch) Delete(key []byte)               { _ = b.inner.Delete(key, nil) }
func (b *batch) DeleteRange(lower, upper []byte) { _ = b.inner.DeleteRange(lower, upper, nil) }

func (b *batch) Commit() error {
	if b.inner.Empty() {
		return nil
	}
	defer b.inner.Reset()
	e := b.engine
	if err := e.getFailure(); err != nil {
		return err
	}
	sizeBytes := uint64(b.inner.Len())
	err := b.inner.Commit(pebble.NoSync)
	if e.uncheckedBytes.Add(sizeBytes) >= e.config.getMemTableBytes()/8 {
		e.uncheckedBytes.Store(0)
		e.requestLoadCheck()
	}
	return e.checkError(err)
}
