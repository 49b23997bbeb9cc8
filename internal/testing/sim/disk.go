package sim

import (
	"errors"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/storage/raftlog/memlog"
)

var errInjectedSync = errors.New("injected sync failure")

// disk is a data directory.
type disk struct {
	// nodeID is zero until the node has joined.
	nodeID              meta.NodeID
	view                *system.View
	version             clusterversion.Version
	ages                []byte
	engine              *memengine.Engine
	storeLog, systemLog *memlog.Log
	generation          meta.ClusterGeneration
	// isCopy means that the directory does not match its seal. A rollback in place leaves it false.
	isCopy bool
	// plan is an encoded recovery.NodePlan, or nil.
	plan []byte
	// outcome is an encoded recovery.Outcome, or nil.
	outcome []byte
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

// losePower keeps an independent prefix of what each log has not made durable.
func (d *disk) losePower(r random) {
	d.storeLog.Crash(drawKeptCount(r, d.storeLog))
	d.systemLog.Crash(drawKeptCount(r, d.systemLog))
}

func drawKeptCount(r random, log *memlog.Log) int {
	unsyncedCount := log.GetUnsyncedCount()
	return drawElement(r, 0, unsyncedCount, r.IntN(unsyncedCount+1))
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
		if disk := &m.slowDisk; s.now < disk.until {
			if latency = disk.syncLatency; disk.isSerial {
				disk.idleAt = max(disk.idleAt, s.now) + latency
				p.scheduleTask(disk.idleAt-s.now, completeSync)
				return
			}
		}
		p.scheduleTask(s.random.drawDuration(latency/4, latency), completeSync)
	}
	if owner == &p.storeThread {
		p.watchClosedTimestamps(log)
	}
}
