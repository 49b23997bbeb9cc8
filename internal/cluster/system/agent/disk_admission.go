package agent

import (
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
)

// A starting agent first sends disk queries: heartbeats with a zero Counter, which follow no sync. So restarts do not
// raise the counter of a disk that is behind the node's record.
//
// The answer names the epoch that the process may start. So the delayed first heartbeat of an earlier process cannot end
// the epoch of a later one, whose counter is lower if its disk was rolled back by less than a heartbeat.

// maxStoredIncarnationCount covers the earlier processes that a deposed leader or a delayed heartbeat can still name.
const maxStoredIncarnationCount = 16

// handleDiskOutcome takes OutcomeDiskAccepted, OutcomeStaleDisk or OutcomeForeignDisk.
func (a *Agent) handleDiskOutcome(r *protocol.Reply) {
	switch {
	case r.Outcome == protocol.OutcomeStaleDisk:
		a.err = fmt.Errorf("%w: node %d has run since its disk counter was %d", system.ErrStaleDisk, a.config.NodeID, a.store.GetBootCounter())
	case r.Outcome == protocol.OutcomeForeignDisk:
		a.err = fmt.Errorf("%w: node %d has joined as another store; this one's data is intact; "+
			"to add this machine to the cluster, start it on an empty data directory", system.ErrDuplicateNode, a.config.NodeID)
	case a.firstEpoch == 0 && a.isUnknownIncarnation(r.Record.Incarnation):
		a.err = fmt.Errorf("%w: the last process of node %d has not run on this disk, so either this disk or those of the other nodes "+
			"were restored from a snapshot, and this one may have writes that they lack", system.ErrStaleDisk, a.config.NodeID)
	case r.Record.GetNextEpoch() > a.firstEpoch:
		a.saveIncarnations(r.Record.Incarnation)
		a.firstEpoch, a.nextHeartbeat = r.Record.GetNextEpoch(), 0
	}
}

// isUnknownIncarnation reports whether the process of the node's last heartbeat has run on another disk.
// Disk counters cannot show that, because both disks count on from the same snapshot.
func (a *Agent) isUnknownIncarnation(recorded liveness.Incarnation) bool {
	stored := a.store.GetIncarnations()
	return recorded != 0 && len(stored) > 0 && !slices.Contains(stored, uint64(recorded))
}

// saveIncarnations stores the recorded incarnation, which may be zero, and that of this process. The sync of the next heartbeat makes them durable.
func (a *Agent) saveIncarnations(recorded liveness.Incarnation) {
	stored, added := a.store.GetIncarnations(), slices.Compact([]uint64{uint64(recorded), uint64(a.incarnation)})
	if slices.Contains(stored, uint64(recorded)) && slices.Contains(stored, uint64(a.incarnation)) {
		return
	}
	older := slices.DeleteFunc(slices.Clone(stored), func(incarnation uint64) bool { return slices.Contains(added, incarnation) })
	all := slices.Concat(older, added)
	a.store.SaveIncarnations(all[max(len(all)-maxStoredIncarnationCount, 0):])
}
