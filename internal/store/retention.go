package store

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/mvcc"
)

const (
	// maxMaintenanceVisits bounds the replicas visited in one interval.
	maxMaintenanceVisits = 1024
	// maxCollectedVersions bounds one garbage collection batch.
	maxCollectedVersions = 8192
	// idleTimeout is the time without a write after which a replica releases its log and its Raft node.
	idleTimeout = time.Minute
)

// retainer releases what is no longer needed: log entries, request records and old versions.
// It visits only replicas that have been written. Its decisions are local, so only an expiryScan wakes an idle range.
type retainer struct {
	// logBytes is the size of all entries in memory.
	logBytes int64
	// retaining lists the replicas that keep applied entries, by the time at which they began to.
	retaining []*localReplica
	// visits is in order of dueAt.
	visits                   []maintenanceVisit
	collections, expiryScans scanQueue
}

type maintenanceVisit struct {
	replica *localReplica
	dueAt   hlc.Instant
}

// recordWrite schedules maintenance for the old version and the request record of a write.
func (r *localReplica) recordWrite(timestamp hlc.Timestamp) {
	if r.firstUncollected == 0 {
		r.firstUncollected = timestamp
	}
	if !r.isMaintained {
		r.scheduleMaintenance()
	}
}

// resumeMaintenance is recordWrite for state that came from disk or from a snapshot.
func (r *localReplica) resumeMaintenance() {
	if r.state.LastWrite > r.state.CollectionThreshold {
		r.firstUncollected = 0
		r.recordWrite(r.state.CollectionThreshold + 1)
	} else if !r.isMaintained && r.hasRecords() {
		r.scheduleMaintenance()
	}
}

func (r *localReplica) scheduleMaintenance() {
	s := r.store
	r.isMaintained = true
	interval := min(s.config.Retention/4, s.config.RequestRetention/4, idleTimeout/2)
	s.retention.visits = append(s.retention.visits, maintenanceVisit{replica: r, dueAt: s.now.Add(max(interval, time.Millisecond))})
}

func (s *Store) runMaintenance() {
	retention := &s.retention
	for count := 0; count < maxMaintenanceVisits && len(retention.visits) > 0 && retention.visits[0].dueAt <= s.now; count++ {
		r := retention.visits[0].replica
		retention.visits[0], retention.visits = maintenanceVisit{}, retention.visits[1:]
		if !r.isDestroyed {
			r.runMaintenanceVisit()
		}
	}
	s.commitBatch()
}

func (r *localReplica) runMaintenanceVisit() {
	r.group.DropFootprint()
	if r.isIdle() {
		// A node that is down would need a snapshot of the whole range instead of the few entries of a takeover.
		if r.store.peers.areAllLive(r.state.Descriptor) {
			r.group.Log.Compact(r.state.AppliedIndex)
		}
		r.requestReconcile()
	}
	r.machine.Retries.ReleaseExpired(r.getClosed())
	if r.machine.Retries.IsEmpty() && len(r.savedRequests.chunks) > 0 {
		r.saveState()
	}
	r.expireRequests()
	// One scan per half retention period keeps the cost per write constant.
	threshold := r.getCollectableThreshold()
	isDue := threshold >= r.state.LastWrite || threshold.Sub(r.firstUncollected) >= r.store.config.Retention/2
	if r.firstUncollected != 0 && isDue {
		r.collectGarbage(threshold)
	} else {
		r.finishMaintenance()
	}
}

func (r *localReplica) isIdle() bool { return r.getClosed().Sub(r.state.LastWrite) > idleTimeout }

func (r *localReplica) hasRecords() bool {
	return !r.machine.Retries.IsEmpty() || r.machine.Requests.Oldest != 0
}

func (r *localReplica) finishMaintenance() {
	r.isMaintained = false
	if r.firstUncollected != 0 || r.hasRecords() || !r.isIdle() {
		r.scheduleMaintenance()
	}
}

// getCollectableThreshold counts retention both in elapsed time, so that a step of the cluster time expires nothing,
// and back from the closed timestamp, so that a lagging replica keeps something to read.
// It collects nothing while the node may have missed a history hold, or without a majority of the range: other
// ranges have then stopped closing timestamps, and the survivors can export only a snapshot that all of them still hold.
func (r *localReplica) getCollectableThreshold() hlc.Timestamp {
	s := r.store
	if s.now >= s.health.liveness.ValidUntil || !s.hasLiveQuorum(r.state.Descriptor) {
		return 0
	}
	retention, cluster := s.config.Retention, s.deps.Cluster
	return min(r.getClosed().Add(-retention), cluster.GetAgedTimestamp(retention), cluster.GetHistoryHold())
}

func (r *localReplica) collectGarbage(threshold hlc.Timestamp) {
	data, span := r.store.data, r.state.Descriptor.Span
	r.runCollectionStep(threshold, func() (*mvcc.Garbage, error) { return data.FindGarbage(span, threshold, maxCollectedVersions) })
}

func (r *localReplica) runCollectionStep(threshold hlc.Timestamp, findGarbage func() (*mvcc.Garbage, error)) {
	s, descriptor := r.store, r.state.Descriptor
	s.retention.collections.addJob(s, func() func() {
		garbage, err := findGarbage()
		return func() {
			if s.recordFatalError(err); err != nil || r.isDestroyed {
				return
			}
			isCurrent := r.state.Descriptor == descriptor && threshold <= r.getCollectableThreshold()
			if isCurrent && r.deleteGarbage(garbage, threshold) && garbage.IsPartial {
				r.runCollectionStep(threshold, func() (*mvcc.Garbage, error) { return s.data.FindMoreGarbage(garbage) })
			} else {
				r.finishMaintenance()
			}
		}
	})
}

// deleteGarbage saves the state with the deletions, so that replay never meets a collected version.
func (r *localReplica) deleteGarbage(garbage *mvcc.Garbage, threshold hlc.Timestamp) bool {
	s := r.store
	if !s.pipeline.batch.Collect(garbage) {
		return false
	}
	r.state.CollectionThreshold = max(r.state.CollectionThreshold, threshold)
	r.state.SizeBytes = max(r.state.SizeBytes-garbage.Bytes, 0)
	if !garbage.IsPartial {
		r.firstUncollected = 0
		if r.state.LastWrite > threshold {
			r.firstUncollected = threshold + 1
		}
	}
	r.restrictView(r.state.Descriptor, r.state.CollectionThreshold)
	r.saveState()
	s.commitBatch()
	return true
}
