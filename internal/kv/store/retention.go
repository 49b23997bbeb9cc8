package store

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// maxMaintenanceVisits bounds the replicas visited in one interval.
	maxMaintenanceVisits = 1024
	// idleTimeout is the time without a write after which a replica releases its log.
	idleTimeout = time.Minute
)

// retainer releases what is no longer needed: log entries and request records.
// It visits only replicas that have been written. Its decisions are local, so only an expiryScan wakes an idle range.
type retainer struct {
	// logBytes is the size of all entries in memory.
	logBytes int64
	// retaining lists the replicas that keep applied entries, by the time at which they began to.
	retaining []*localReplica
	// visits is in order of dueAt.
	visits      []maintenanceVisit
	expiryScans scanQueue
	// splitHalves lists the halves of recent splits, each until the time by which its copies of the retry records have expired.
	splitHalves []maintenanceVisit
}

type maintenanceVisit struct {
	replica *localReplica
	dueAt   hlc.Instant
}

// resumeMaintenance is scheduleMaintenance for state that came from disk or from a snapshot.
func (r *localReplica) resumeMaintenance() {
	if r.hasRecords() {
		r.scheduleMaintenance()
	}
}

// scheduleMaintenance follows each write.
func (r *localReplica) scheduleMaintenance() {
	if r.isMaintained {
		return
	}
	s := r.store
	r.isMaintained = true
	interval := min(s.config.RequestRetention/4, idleTimeout/2)
	s.retention.visits = append(s.retention.visits, maintenanceVisit{replica: r, dueAt: s.now.Add(max(interval, time.Millisecond))})
}

// watchSplitHalves releases the retry records of replicas as they expire. A split copies them all, and under
// ascending keys the left half gets no further write, so a copy per split would wait for the next visit.
func (s *Store) watchSplitHalves(halves ...*localReplica) {
	for _, r := range halves {
		s.retention.splitHalves = append(s.retention.splitHalves, maintenanceVisit{replica: r, dueAt: s.now.Add(meta.MaxNonceLifetime)})
	}
}

func (s *Store) runMaintenance() {
	retention := &s.retention
	retention.splitHalves = slices.DeleteFunc(retention.splitHalves, func(visit maintenanceVisit) bool {
		r := visit.replica
		if r.isDestroyed || !r.isInstalled() {
			return true
		}
		r.machine.Retries.ReleaseExpired(r.getClosed())
		return r.machine.Retries.IsEmpty() || s.now > visit.dueAt
	})
	for count := 0; count < maxMaintenanceVisits && len(retention.visits) > 0 && retention.visits[0].dueAt <= s.now; count++ {
		r := retention.visits[0].replica
		retention.visits[0], retention.visits = maintenanceVisit{}, retention.visits[1:]
		if !r.isDestroyed {
			r.runMaintenanceVisit()
		}
	}
}

func (r *localReplica) runMaintenanceVisit() {
	if r.isIdle() {
		// A node that is down would need a snapshot of the whole range instead of the few entries of a takeover.
		if r.store.peers.areAllLive(r.state.Descriptor) {
			r.group.Log.Compact(r.state.AppliedIndex)
		}
		r.requestReconcile()
	}
	r.machine.Retries.ReleaseExpired(r.getClosed())
	if r.machine.Retries.IsEmpty() && len(r.savedRequests.chunks) > 0 {
		r.markDirty()
	}
	r.expireRequests()
	if r.isMaintained = false; r.hasRecords() || !r.isIdle() {
		r.scheduleMaintenance()
	}
}

func (r *localReplica) isIdle() bool { return r.getClosed().Sub(r.state.LastWrite) > idleTimeout }

func (r *localReplica) hasRecords() bool {
	return !r.machine.Retries.IsEmpty() || r.machine.Requests.Oldest != 0
}
