package pebbleengine

import (
	"cmp"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// visibility makes Pebble's changes atomic for readers.
//
// Pebble installs the tables of an ingestion before it publishes their sequence number. An iterator that is opened in
// between skips the new entries, while an excise or a compaction may already have removed those that they replace.
// So during a change, new iterators are clones of one that was opened before it. No reader waits for the change's I/O.
type visibility struct {
	// changeMutex serializes the changes, so that previousState is never opened during one.
	changeMutex sync.Mutex

	stateMutex sync.RWMutex
	// previousState is nil between changes. It is never positioned, and Clone only reads it.
	previousState *pebble.Iterator
}

func (v *visibility) setPreviousState(state *pebble.Iterator) {
	v.stateMutex.Lock()
	defer v.stateMutex.Unlock()
	v.previousState = state
}

// applyChange calls change, unless the engine has failed. Every ingestion and excise must run in it.
func (e *Engine) applyChange(change func() error) error {
	e.visibility.changeMutex.Lock()
	defer e.visibility.changeMutex.Unlock()
	if err := e.getFailure(); err != nil {
		return err
	}
	previousState, err := e.db.NewIter(nil)
	if err != nil {
		return e.checkError(err)
	}
	e.visibility.setPreviousState(previousState)
	err = e.checkError(change())
	e.visibility.setPreviousState(nil)
	e.idleIterators.closeAll()
	return cmp.Or(err, e.checkError(previousState.Close()))
}

// openVisibleState returns an iterator that sees exactly the completed changes.
func (e *Engine) openVisibleState(options *pebble.IterOptions) (*pebble.Iterator, error) {
	e.visibility.stateMutex.RLock()
	defer e.visibility.stateMutex.RUnlock()
	if state := e.visibility.previousState; state != nil {
		return state.Clone(pebble.CloneOptions{IterOptions: options})
	}
	return e.db.NewIter(options)
}
