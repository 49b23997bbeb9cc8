package pebbleengine

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// listingPausePerTable is about 12 times what it takes to list a table. Pebble can only list all, which are 65,000 per terabyte.
const listingPausePerTable = 20 * time.Microsecond

// visibility makes Pebble's changes atomic for readers.
//
// Pebble installs the tables of an ingestion before it publishes their sequence number. An iterator that is opened in
// between skips the new entries, while an excise or a compaction may already have removed those that they replace.
// So readers use only a state that was opened between two changes. No reader waits for a change's I/O.
type visibility struct {
	// changeMutex serializes the changes and the replacements of current.
	changeMutex sync.Mutex
	current     atomic.Pointer[visibleState]
}

// visibleState is the engine's content between two changes, in two forms. A compaction can run between their creation,
// so root may not keep all files of levels from being deleted.
type visibleState struct {
	// root is never positioned, and Clone only reads it.
	root *pebble.Iterator
	// levels is ordered from the newest to the oldest.
	levels []level
	// sublevelCount of them form level 0.
	sublevelCount  int
	plainFiles     *plainFileSet
	referenceCount atomic.Int64
}

// acquireState returns the state that has exactly the completed changes. The caller releases it.
func (v *visibility) acquireState() *visibleState {
	for {
		state := v.current.Load()
		if count := state.referenceCount.Load(); count > 0 && state.referenceCount.CompareAndSwap(count, count+1) {
			return state
		}
	}
}

func (s *visibleState) releaseReference() error {
	if s == nil || s.referenceCount.Add(-1) > 0 {
		return nil
	}
	releaseLevels(s.levels)
	s.plainFiles.releaseSet()
	return s.root.Close()
}

// applyChange calls change, unless the engine has failed. Every ingestion and excise must run in it.
func (e *Engine) applyChange(change func() error) error {
	e.visibility.changeMutex.Lock()
	defer e.visibility.changeMutex.Unlock()
	if err := e.getFailure(); err != nil {
		return err
	}
	if err := change(); err != nil {
		return e.checkError(err)
	}
	return e.checkError(e.publishState())
}

// followCompactions replaces the state after each compaction, so that Pebble can delete its inputs.
func (e *Engine) followCompactions() {
	for e.pacer.sleepFor(e.getListingPause()) {
		select {
		case <-e.closing:
			return
		case <-e.compactionEnds:
		}
		// Pebble reports the end before it installs the result, under the mutex that Metrics waits for.
		_ = e.applyChange(func() error { e.db.Metrics(); return nil }) // The engine keeps the error.
	}
}

// getListingPause returns the pause between two listings of all tables by one background task.
func (e *Engine) getListingPause() (pause time.Duration) {
	for _, l := range e.visibility.current.Load().levels {
		pause += time.Duration(len(l.tables)) * listingPausePerTable
	}
	return pause
}

func (e *Engine) publishState() error {
	root, err := e.db.NewIter(nil)
	if err != nil {
		return err
	}
	tables, err := e.db.SSTables()
	if err != nil {
		return cmp.Or(err, root.Close())
	}
	state := &visibleState{root: root, levels: e.files.buildLevels(tables), plainFiles: e.plainFiles.current.acquireSet()}
	state.sublevelCount = len(state.levels)
	for _, level := range tables[1:] {
		state.sublevelCount -= min(len(level), 1)
	}
	state.referenceCount.Store(1)
	previous := e.visibility.current.Swap(state)
	e.files.closeObsoleteFiles()
	return previous.releaseReference()
}
