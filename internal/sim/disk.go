package sim

import (
	"errors"
	"time"

	"github.com/tidemark-db/tidemark/internal/engine"
	"github.com/tidemark-db/tidemark/internal/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/raftlog/memlog"
	"github.com/tidemark-db/tidemark/internal/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/system"
)

var errInjectedSync = errors.New("injected sync failure")

// disk is a data directory.
type disk struct {
	// nodeID is zero until the node has joined.
	nodeID              meta.NodeID
	view                *system.View
	ages                []byte
	engine              *memengine.Engine
	storeLog, systemLog *memlog.Log
	generation          meta.ClusterGeneration
	// plan is an encoded recovery.NodePlan, or nil.
	plan []byte
	// savedClosed is not stored. It is what a process on this disk must restore.
	savedClosed closedSample
}

func newDisk() *disk {
	return &disk{engine: memengine.New(), storeLog: memlog.New(), systemLog: memlog.New()}
}

func (d *disk) cloneDisk() *disk {
	clone := *d
	clone.engine, clone.storeLog, clone.systemLog = d.engine.Clone(), d.storeLog.Clone(), d.systemLog.Clone()
	return &clone
}

// losePower keeps an independent prefix of what the engine and each log have not made durable.
func (d *disk) losePower(r random) {
	drawKeptCount := func(count int) int { return drawElement(r, 0, count, r.IntN(count+1)) }
	d.engine.Crash(drawKeptCount(d.engine.GetUnflushedCount()))
	d.storeLog.Crash(drawKeptCount(d.storeLog.GetUnsyncedCount()))
	d.systemLog.Crash(drawKeptCount(d.systemLog.GetUnsyncedCount()))
}

// attachLog makes the syncs of log complete after the disk's latency, and after any stall.
func (p *process) attachLog(log *memlog.Log, owner *thread) {
	m, s := p.machine, p.machine.simulation
	var completeSync func()
	completeSync = func() {
		if s.now < m.diskStalledUntil {
			p.scheduleTask(m.diskStalledUntil-s.now, completeSync)
			return
		}
		if p.failsNextSync {
			s.counts[CounterFailedSync]++
			p.failsNextSync, owner.hasFailedSync = false, true
			log.FailSyncs(errInjectedSync)
		}
		log.CompleteSync()
	}
	log.OnSync = func() {
		latency := s.parameters.syncLatency
		if s.now < m.diskSlowUntil {
			latency = 400 * time.Millisecond
		}
		p.scheduleTask(s.random.drawDuration(latency/4, latency), completeSync)
	}
	if owner == &p.storeThread {
		p.watchClosedTimestamps(log)
	}
}

// observedEngine shows the oracle every state in which a concurrent reader could find a process.
type observedEngine struct {
	engine.Engine
	owner *process
	// deletionCount counts the commits that have deleted versions.
	deletionCount int
	// onNextIterator, if set, is called once, with a function that opens the iterator.
	onNextIterator func(open func())
}

func (e *observedEngine) NewIterator(lower, upper []byte) (iterator engine.Iterator, err error) {
	hook := e.onNextIterator
	if hook == nil {
		return e.Engine.NewIterator(lower, upper)
	}
	e.onNextIterator = nil
	hook(func() { iterator, err = e.Engine.NewIterator(lower, upper) })
	return iterator, err
}

func (e *observedEngine) NewBatch() engine.Batch {
	return &observedBatch{Batch: e.Engine.NewBatch(), engine: e}
}

type observedBatch struct {
	engine.Batch
	engine           *observedEngine
	written, deleted oracle.KeySet
}

func (b *observedBatch) Set(key, value []byte) {
	b.engine.owner.checker.ObserveSet(key, value)
	b.written |= oracle.GetKeySet(key)
	b.Batch.Set(key, value)
}

func (b *observedBatch) Delete(key []byte) {
	b.deleted |= oracle.GetKeySet(key)
	b.Batch.Delete(key)
}

func (b *observedBatch) DeleteRange(lower, upper []byte) {
	b.deleted = oracle.AllKeys
	b.Batch.DeleteRange(lower, upper)
}

func (b *observedBatch) Commit() error {
	owner, changed := b.engine.owner, b.written|b.deleted
	if changed == 0 {
		return b.Batch.Commit()
	}
	if b.deleted != 0 {
		b.engine.deletionCount++
		owner.machine.simulation.counts[CounterDeletion]++
	}
	b.written, b.deleted = 0, 0
	owner.checkViews()
	err := b.Batch.Commit()
	owner.checker.ObserveCommit(changed)
	owner.checkViews()
	return err
}
