package sim

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/raftlog/memlog"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// CounterKeptClosedTimestamp counts the replicas whose closed timestamp was checked after a restart.
const CounterKeptClosedTimestamp Counter = "closed timestamp kept by a restart"

// heartbeatSyncCount is how many syncs can start, once a heartbeat is due, up to the one that includes it.
// Two can belong to the previous heartbeat, and one can start before the request has reached the store's thread.
const heartbeatSyncCount = 4

type replicaIdentity struct {
	rangeID   meta.RangeID
	replicaID meta.ReplicaID
}

// closedSample holds the closed timestamps that a process showed its readers at one time. It is immutable.
type closedSample map[replicaIdentity]hlc.Timestamp

func (p *process) sampleClosedTimestamps() closedSample {
	sample := closedSample{}
	p.getStore().VisitReadableReplicas(func(info meta.RangeInfo, closed, _ hlc.Timestamp) {
		if member, isMember := info.Descriptor.FindNode(p.nodeID); isMember {
			sample[replicaIdentity{info.Descriptor.RangeID, member.ID}] = closed
		}
	})
	return sample
}

// closedSampler follows the syncs of one process's store log, and records on its disk the
// closed timestamps that a heartbeat must have saved. It does not look at what was written.
type closedSampler struct {
	owner *process
	// pending is nil, or waits for the heartbeat that is due at dueAt, since when syncCount syncs have started.
	pending   closedSample
	dueAt     hlc.Instant
	syncCount int
}

// watchClosedTimestamps checks what the process restores from its store log, before its first step, and then samples what it saves.
func (p *process) watchClosedTimestamps(log *memlog.Log) {
	p.scheduleTask(0, p.requireSavedClosedTimestamps)
	sampler, startSync := closedSampler{owner: p}, log.OnSync
	log.OnSync = func() {
		sampler.observeSyncStart()
		startSync()
	}
}

// observeSyncStart relies on the store starting a sync only after the previous one has completed.
func (c *closedSampler) observeSyncStart() {
	p := c.owner
	now := p.machine.clock.ReadMonotonic()
	if c.pending != nil && now >= c.dueAt {
		if c.syncCount++; c.syncCount > heartbeatSyncCount {
			p.machine.disk.savedClosed, c.pending = c.pending, nil
		}
	}
	if c.pending == nil && p.node != nil && p.node.IsLive() {
		c.pending, c.syncCount = p.sampleClosedTimestamps(), 0
		c.dueAt = now.Add(p.machine.simulation.parameters.node.System.HeartbeatInterval)
	}
}

// requireSavedClosedTimestamps checks a process that has just opened. The oracle checks that its closed timestamps are true.
func (p *process) requireSavedClosedTimestamps() {
	for identity, closed := range p.sampleClosedTimestamps() {
		saved := p.machine.disk.savedClosed[identity]
		if saved != 0 {
			p.machine.simulation.counts[CounterKeptClosedTimestamp]++
		}
		oracle.Require(closed >= saved, "node %d restarts with closed timestamp %d in range %d, below the %d that its heartbeat has saved",
			p.nodeID, closed, identity.rangeID, saved)
	}
}
