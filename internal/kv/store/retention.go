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

// retainer releases what is no longer needed: the logs of idle replicas, and request records.
// It visits only replicas that have been written. Its decisions are local, so only an expiryScan wakes an idle range.
type retainer struct {
	*environment
	scheduler    *scheduler
	peers        *peerSet
	availability *availability
	storage      *storage
	log          *logWriter
	compactor    *logCompactor
	proposer     *proposer
	waiting      *requestQueue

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
func (re *retainer) resumeMaintenance(r *localReplica) {
	if r.hasRecords() {
		re.scheduleMaintenance(r)
	}
}

// scheduleMaintenance follows each write.
func (re *retainer) scheduleMaintenance(r *localReplica) {
	if r.isMaintained {
		return
	}
	r.isMaintained = true
	interval := min(re.config.RequestRetention/4, idleTimeout/2)
	re.visits = append(re.visits, maintenanceVisit{replica: r, dueAt: re.now.Add(max(interval, time.Millisecond))})
}

// watchSplitHalves releases the retry records of replicas as they expire. Under ascending keys
// the left half gets no further write, so the records of many splits would wait for the next visit.
func (re *retainer) watchSplitHalves(halves ...*localReplica) {
	for _, r := range halves {
		re.splitHalves = append(re.splitHalves, maintenanceVisit{replica: r, dueAt: re.now.Add(meta.MaxNonceLifetime)})
	}
}

// measureCopiedRecords returns the size of the retry records in the halves of recent splits, unless those were by size.
func (re *retainer) measureCopiedRecords() (sizeBytes int64) {
	isCounted := map[*localReplica]bool{}
	for _, visit := range re.splitHalves {
		if r := visit.replica; re.now < r.copiesExpireAt && !isCounted[r] && !r.isDestroyed() && r.isInstalled() {
			isCounted[r] = true
			sizeBytes += int64(r.machine.Retries.GetSizeBytes())
		}
	}
	return sizeBytes
}

// releaseSplitHalves takes the source of closed timestamps, which in a replay is the log.
func (re *retainer) releaseSplitHalves(getClosed func(*localReplica) hlc.Timestamp) {
	re.splitHalves = slices.DeleteFunc(re.splitHalves, func(visit maintenanceVisit) bool {
		r := visit.replica
		if r.isDestroyed() || !r.isInstalled() {
			return true
		}
		r.machine.Retries.ReleaseExpired(getClosed(r))
		return r.machine.Retries.IsEmpty() || re.now > visit.dueAt
	})
}

func (re *retainer) runMaintenance() {
	re.releaseSplitHalves((*localReplica).getClosed)
	for count := 0; count < maxMaintenanceVisits && len(re.visits) > 0 && re.visits[0].dueAt <= re.now; count++ {
		r := re.visits[0].replica
		re.visits[0], re.visits = maintenanceVisit{}, re.visits[1:]
		if !r.isDestroyed() {
			re.runMaintenanceVisit(r)
		}
	}
}

func (re *retainer) runMaintenanceVisit(r *localReplica) {
	if r.isIdle() {
		// A node that is down would need a snapshot of the whole range instead of the few entries of a takeover.
		if re.peers.AreAllLive(r.state.Descriptor) {
			re.compactor.dropEntries(r, r.state.AppliedIndex)
		}
		re.scheduler.requestReconcile(r)
	}
	r.machine.Retries.ReleaseExpired(r.getClosed())
	if r.machine.Retries.IsEmpty() && r.savedRequests.HasChunks() {
		re.log.markDirty(r)
	}
	re.expireRequests(r)
	if r.isMaintained = false; r.hasRecords() || !r.isIdle() {
		re.scheduleMaintenance(r)
	}
}

func (r *localReplica) isIdle() bool { return r.getClosed().Sub(r.state.LastWrite) > idleTimeout }

func (r *localReplica) hasRecords() bool {
	return !r.machine.Retries.IsEmpty() || r.machine.Requests.Oldest != 0
}
