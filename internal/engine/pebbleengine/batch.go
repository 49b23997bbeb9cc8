package pebbleengine

import "github.com/cockroachdb/pebble/v2"

// minBackgroundCount is the number of mutations whose insertion takes longer than waking another thread.
const minBackgroundCount = 32

// batch ignores the errors of Pebble's mutation methods, which only an indexed batch can return.
type batch struct {
	engine *Engine
	inner  *pebble.Batch
	// spare is the batch of the last background commit, which is empty again when that has ended.
	spare *pebble.Batch
}

func (b *batch) Set(key, value []byte)           { _ = b.inner.Set(key, value, nil) }
func (b *batch) Delete(key []byte)               { _ = b.inner.Delete(key, nil) }
func (b *batch) DeleteRange(lower, upper []byte) { _ = b.inner.DeleteRange(lower, upper, nil) }

// Commit leaves a large batch to another goroutine, because inserting into the memtable is a chain of cache
// misses that the caller need not wait for (journal/storage-engine.md). Whatever uses the engine next waits instead,
// and gets the error if there is one.
func (b *batch) Commit() error {
	if b.inner.Empty() {
		return nil
	}
	e := b.engine
	if err := e.awaitCommits(); err != nil {
		b.inner.Reset()
		return err
	}
	if b.inner.Count() < minBackgroundCount {
		return e.commitBatch(b.inner)
	}
	full, done := b.inner, make(chan struct{})
	b.inner, b.spare = b.spare, full
	previous := e.lastCommit.Swap(&done)
	go func() {
		defer close(done)
		<-*previous // another batch may have begun its commit meanwhile
		_ = e.commitBatch(full)
	}()
	return nil
}

// awaitCommits returns once every earlier call of Commit has taken effect, or with the engine's failure.
func (e *Engine) awaitCommits() error {
	<-*e.lastCommit.Load()
	return e.getFailure()
}

func (e *Engine) commitBatch(batch *pebble.Batch) error {
	defer batch.Reset()
	sizeBytes := uint64(batch.Len())
	err := batch.Commit(pebble.NoSync)
	if e.uncheckedBytes.Add(sizeBytes) >= e.config.getMemTableBytes()/8 {
		e.uncheckedBytes.Store(0)
		e.requestLoadCheck()
	}
	return e.checkError(err)
}
