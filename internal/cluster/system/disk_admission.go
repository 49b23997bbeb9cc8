package system

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
)

// A starting agent first sends disk queries: heartbeats with a zero Counter, which follow no sync. So restarts do not
// raise the counter of a disk that is behind the node's record.
//
// The answer names the epoch that the process may start. So the delayed first heartbeat of an earlier process cannot end
// the epoch of a later one, whose counter is lower if its disk was rolled back by less than a heartbeat.

// maxStoredIncarnationCount covers the earlier processes that a deposed leader or a delayed heartbeat can still name.
const maxStoredIncarnationCount = 16

// errEpochTaken refuses a first heartbeat whose epoch has begun or ended since the disk query.
var errEpochTaken = errors.New("the epoch of the disk query is no longer the next")

// lacksHeartbeat reports whether the sender of r knows a heartbeat to have committed that the state lacks.
func (s *state) lacksHeartbeat(r *request) bool {
	if node := s.getNode(r.origin); node != nil {
		return r.acknowledgedCounter > node.liveness.Counter
	}
	return r.acknowledgedCounter > 0
}

// admitHeartbeat requires that the acknowledged disk counter <= the recorded one <= that of a new process at its start.
// Otherwise the leader's or the sender's disk was rolled back, and that process stops with ErrStaleDisk.
func (l *leader) admitHeartbeat(from meta.NodeID, r *request) bool {
	node, heartbeat := l.state.getNode(r.origin), r.heartbeat.heartbeat
	switch {
	case node != nil && node.isGone():
		return true // The heartbeat is refused when it applies.
	case l.state.lacksHeartbeat(r):
		// A deposed leader lacks heartbeats too, but cannot commit the empty command.
		l.proposals.enqueueCommand(updateDirectoryCommand{}, func(err error) {
			if err == nil && l.state.lacksHeartbeat(r) {
				l.recordFatalError(fmt.Errorf("%w: it lacks the committed heartbeat of node %d at disk counter %d",
					ErrStaleDisk, r.origin, r.acknowledgedCounter))
			}
		})
	case node == nil:
	case heartbeat.Incarnation == node.liveness.Incarnation || !node.isRevoked() && heartbeat.BootCounter >= node.liveness.Counter:
		return true
	case r.origin == l.config.NodeID && l.state.getView().IsSoleNode(r.origin):
		l.recordFatalError(fmt.Errorf("%w: it ends at disk counter %d, and %d was synced", ErrLogEndLost, heartbeat.BootCounter, node.liveness.Counter))
	default:
		l.refuseDisk(from, r, outcomeStaleDisk)
	}
	return false
}

// refuseDisk stops the process that has sent r through from.
func (h *host) refuseDisk(from meta.NodeID, r *request, outcome heartbeatOutcome) {
	refusal := reply{destination: r.origin, outcome: outcome, incarnation: r.heartbeat.heartbeat.Incarnation}
	refusal.leader = meta.NodeID(h.publishedLeader.Load())
	h.Network.Send(from, meta.ChannelSystemReply, refusal.encodeReply())
}

// isForeignStore reports whether nodeID belongs to another store, as after an override that has discarded a join.
func (m *Member) isForeignStore(nodeID meta.NodeID, storeID StoreID) bool {
	if !m.hasState() || storeID == (StoreID{}) {
		return false
	}
	// A recovery keeps no store ID of a lost node.
	node := m.replica.state.getNode(nodeID)
	return node != nil && node.identity.StoreID != StoreID{} && node.identity.StoreID != storeID
}

// isOutdatedCopy reports whether the applied state shows that the node has run at another address since the disk of a process was written.
// The current disk may then return, so that process is no verifier. This needs no leader, because the process could help to elect one.
func (m *Member) isOutdatedCopy(nodeID meta.NodeID, address string, bootCounter meta.DiskCounter) bool {
	if !m.hasState() {
		return false
	}
	node := m.replica.state.getNode(nodeID)
	return node != nil && address != "" && address != node.identity.Address && bootCounter < node.liveness.Counter &&
		!node.getRecord().IsRevocationEffective()
}

// IsMoveUncommitted reports whether the member must not vote, because the other nodes have yet to record its address.
// Block-level copies of a majority would otherwise run as a second cluster. It is safe for concurrent use.
func (h *host) IsMoveUncommitted() bool {
	view := h.GetView()
	record, _ := view.GetNode(h.config.NodeID)
	return record.Address != h.config.Address && !view.IsSoleNode(h.config.NodeID)
}

// handleDiskOutcome takes outcomeDiskAccepted, outcomeStaleDisk or outcomeForeignDisk.
func (a *Agent) handleDiskOutcome(r *reply) {
	switch {
	case r.outcome == outcomeStaleDisk:
		a.err = fmt.Errorf("%w: node %d has run since its disk counter was %d", ErrStaleDisk, a.config.NodeID, a.store.GetBootCounter())
	case r.outcome == outcomeForeignDisk:
		a.err = fmt.Errorf("%w: node %d has joined as another store; this one's data is intact; "+
			"to add this machine to the cluster, start it on an empty data directory", ErrDuplicateNode, a.config.NodeID)
	case a.firstEpoch == 0 && a.isUnknownIncarnation(r.record.Incarnation):
		a.err = fmt.Errorf("%w: the last process of node %d has not run on this disk, so either this disk or those of the other nodes "+
			"were restored from a snapshot, and this one may have writes that they lack", ErrStaleDisk, a.config.NodeID)
	case r.record.GetNextEpoch() > a.firstEpoch:
		a.saveIncarnations(r.record.Incarnation)
		a.firstEpoch, a.nextHeartbeat = r.record.GetNextEpoch(), 0
	}
}

// isUnknownIncarnation reports whether the process of the node's last heartbeat has run on another disk.
// Disk counters cannot show that, because both disks count on from the same snapshot.
func (a *Agent) isUnknownIncarnation(recorded liveness.Incarnation) bool {
	stored := a.store.GetIncarnations()
	return recorded != 0 && len(stored) > 0 && !slices.Contains(stored, uint64(recorded))
}

// saveIncarnations stores the recorded incarnation, which may be zero, and that of this process. The sync of the next heartbeat makes them durable.
// It waits for the cluster version, because a process of an earlier release would not add its own.
func (a *Agent) saveIncarnations(recorded liveness.Incarnation) {
	stored, added := a.store.GetIncarnations(), slices.Compact([]uint64{uint64(recorded), uint64(a.incarnation)})
	isSaved := slices.Contains(stored, uint64(recorded)) && slices.Contains(stored, uint64(a.incarnation))
	if isSaved || !a.config.Versions.IsActive(clusterversion.StoredIncarnations) {
		return
	}
	older := slices.DeleteFunc(slices.Clone(stored), func(incarnation uint64) bool { return slices.Contains(added, incarnation) })
	all := slices.Concat(older, added)
	a.store.SaveIncarnations(all[max(len(all)-maxStoredIncarnationCount, 0):])
}
