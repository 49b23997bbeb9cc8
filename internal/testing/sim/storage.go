package sim

import (
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// observedStorage shows the oracle every state in which a concurrent reader could find a process.
// It is the process's engine, and its history.Observer.
type observedStorage struct {
	engine.Engine
	owner *process
	// changed holds the keys of the next change, and hasRemoval whether that can remove versions.
	changed    oracle.KeySet
	hasRemoval bool
	// deletionCount counts the changes that can have removed versions.
	deletionCount int
	// lacksOptionalSpace makes all optional ingestions fail.
	lacksOptionalSpace bool
	// lacksScratchSpace makes all catch-up queues fail, so that followers get snapshots.
	lacksScratchSpace bool
	// onNextIterator, if set, is called once, with a function that opens the iterator.
	onNextIterator func(open func())
}

func (o *observedStorage) ObserveVersion(key []byte, v history.Version) {
	o.changed |= o.owner.checker.ObserveVersion(key, v)
}

func (o *observedStorage) ObserveRangeTombstone(t history.RangeTombstone) {
	o.changed |= o.owner.checker.ObserveRangeTombstone(t)
}

func (o *observedStorage) ObserveRemoval() { o.changed, o.hasRemoval = oracle.AllKeys, true }

func (o *observedStorage) ObserveChange(apply func()) {
	changed := o.changed
	if changed == 0 {
		apply()
		return
	}
	if o.hasRemoval {
		o.deletionCount++
		o.owner.machine.simulation.counts[CounterDeletion]++
	}
	o.changed, o.hasRemoval = 0, false
	o.owner.checkViews()
	apply()
	o.owner.checker.ObserveCommit(changed)
	o.owner.checkViews()
}

func (o *observedStorage) NewIterator(lower, upper []byte) (iterator engine.Iterator, err error) {
	hook := o.onNextIterator
	if hook == nil {
		return o.Engine.NewIterator(lower, upper)
	}
	o.onNextIterator = nil
	hook(func() { iterator, err = o.Engine.NewIterator(lower, upper) })
	return iterator, err
}

func (o *observedStorage) NewIngestion() engine.Ingestion {
	return observedIngestion{o.Engine.NewIngestion(), o}
}

// isDiskFull is drawn anew for each use, so that merges and staged snapshots meet a full disk at any step.
func (o *observedStorage) isDiskFull() bool {
	s := o.owner.machine.simulation
	return s.isInjectingFaults && s.random.drawChance(4*s.parameters.storageCrashPercent)
}

func (o *observedStorage) GetFreeBytes() int64 {
	if o.isDiskFull() {
		return 0
	}
	return o.Engine.GetFreeBytes()
}

func (o *observedStorage) NewOptionalIngestion() engine.Ingestion {
	if o.lacksOptionalSpace || o.isDiskFull() {
		return failedIngestion{o.Engine.NewIngestion()}
	}
	return o.NewIngestion()
}

func (o *observedStorage) CreateScratchFile(name string) (engine.ScratchFile, error) {
	if o.lacksScratchSpace || o.isDiskFull() {
		return nil, engine.ErrNoSpace
	}
	return o.Engine.CreateScratchFile(name)
}

// failedIngestion has found no space.
type failedIngestion struct{ engine.Ingestion }

func (failedIngestion) Err() error          { return engine.ErrNoSpace }
func (failedIngestion) MakeRequired() error { return engine.ErrNoSpace }
func (failedIngestion) Commit() error       { return engine.ErrNoSpace }

func (o *observedStorage) Excise(lower, upper []byte) error {
	o.owner.machine.simulation.counts[CounterExcision]++
	return o.changeEngine(func() error { return o.Engine.Excise(lower, upper) })
}

func (o *observedStorage) RemoveFiles(ids []engine.FileID) error {
	o.owner.machine.simulation.counts[CounterExcision]++
	return o.changeEngine(func() error { return o.Engine.RemoveFiles(ids) })
}

// changeEngine aims a fault at the states between the steps of a checkpoint or a merge.
func (o *observedStorage) changeEngine(change func() error) (err error) {
	o.ObserveRemoval()
	o.ObserveChange(func() { err = change() })
	if p, s := o.owner, o.owner.machine.simulation; s.isInjectingFaults && p.node != nil && s.random.drawChance(s.parameters.storageCrashPercent) {
		p.scheduleTask(s.random.drawSkewedDuration(s.parameters.backgroundLatency, 20), func() {
			if s.isInjectingFaults {
				p.machine.restartAfter(0)
			}
		})
	}
	return err
}

type observedIngestion struct {
	engine.Ingestion
	storage *observedStorage
}

func (i observedIngestion) Commit() error { return i.storage.changeEngine(i.Ingestion.Commit) }
