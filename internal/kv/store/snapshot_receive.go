package store

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// snapshotDestination implements snapshot.Destination.
type snapshotDestination struct{ store *Store }

func (d snapshotDestination) ReviewOffer(header *snapshot.Offer) (after hlc.Timestamp, isNeeded bool) {
	s := d.store
	if !s.needsSnapshot(header) {
		s.applySplitOf(header.State.Descriptor, header.From)
		return 0, false
	}
	return s.replicas.getReplica(header.State.Descriptor.RangeID).getIncrementStart(&header.State), true
}

// getIncrementStart returns the last write of r, which may be nil, if the versions above it lead to state. Otherwise it returns zero.
// Timestamps follow the log, so r has all others. But a sender that has collected above it may have forgotten a deletion.
func (r *localReplica) getIncrementStart(state *replica.State) hlc.Timestamp {
	if r == nil || state.CollectionThreshold > r.state.LastWrite || !state.Descriptor.Span.ContainsSpan(r.state.Descriptor.Span) {
		return 0
	}
	return r.state.LastWrite
}

// needsSnapshot refuses a snapshot that overlaps another local replica: that one has yet to apply
// a split, which will create the range, or to learn of its removal.
func (s *Store) needsSnapshot(header *snapshot.Offer) bool {
	descriptor := header.State.Descriptor
	member, isMember := descriptor.FindReplica(header.To)
	if !isMember || member.NodeID != s.config.NodeID {
		return false
	}
	r := s.replicas.getReplica(descriptor.RangeID)
	if r == nil {
		return !s.health.isDiskLow && !s.replicas.overlapsOther(descriptor) && !s.wasDestroyed(descriptor.RangeID, header.To)
	}
	return r.group.GetID() == header.To && r.isInstalled() && !r.isRemoved && !r.isAdopting && !r.isAwaitingWitnesses() &&
		header.LeaderTerm != 0 && header.State.AppliedIndex > r.state.AppliedIndex
}

// AcceptSnapshot hands a complete snapshot to Raft, or creates the replica from it.
// It waits until the replica has no other work, so that the next Ready is Raft's answer, and nothing applies before the snapshot.
func (d snapshotDestination) AcceptSnapshot(from meta.NodeID, header *snapshot.Offer, sn *snapshot.Snapshot) snapshot.Verdict {
	s := d.store
	if !s.needsSnapshot(header) {
		return snapshot.VerdictRefused
	}
	r := s.replicas.getReplica(sn.State.Descriptor.RangeID)
	if r != nil && (r.isPersisting || r.group.HasReady()) {
		return snapshot.VerdictPostponed
	} else if r != nil {
		r.applyAllCommitted()
	}
	if !s.needsSnapshot(header) || sn.After != 0 && sn.After != r.getIncrementStart(&sn.State) {
		return snapshot.VerdictRefused
	}
	sender := meta.Replica{NodeID: from, ID: header.From}
	var ready *raftdriver.Ready
	if r == nil {
		r = s.addReplica(header.To, &replica.Machine{State: sn.State})
		r.history.Raise(header.Closed)
		r.checkCreatedReplica()
	} else if ready = r.offerToRaft(sender, header); ready == nil {
		return snapshot.VerdictRefused
	}
	r.search.RecordLeader(sender, s.now)
	if r.isPersisting = true; sn.IsStaged {
		s.checkpoints.addAdoption(adoption{replica: r, snapshot: sn, ready: ready})
	} else {
		r.startInstallation(sn, ready)
	}
	return snapshot.VerdictAccepted
}

// offerToRaft returns the Ready in which Raft restores the snapshot, or nil if it does not.
func (r *localReplica) offerToRaft(sender meta.Replica, header *snapshot.Offer) *raftdriver.Ready {
	r.recordSender(sender)
	if r.applyLoggedSplit(header.State.ListSplitEntries(), header.From) {
		return nil
	}
	r.stepMessage(&raftpb.Message{
		Type: raftpb.MsgSnap, From: uint64(header.From), To: uint64(header.To), Term: uint64(header.LeaderTerm),
		Snapshot: &raftpb.Snapshot{Metadata: raftdriver.DescribeSnapshot(&header.State), Data: []byte{0}},
	})
	if !r.group.HasReady() {
		return nil
	}
	ready := &raftdriver.Ready{}
	if r.group.TakeReady(ready); ready.Snapshot == nil {
		r.persistReady(ready, nil)
		return nil
	}
	return ready
}

// startInstallation enters the pipeline. ready is nil if the snapshot creates the replica.
func (r *localReplica) startInstallation(sn *snapshot.Snapshot, ready *raftdriver.Ready) {
	if r.persistSnapshot(sn); ready != nil {
		r.persistReady(ready, sn)
	} else {
		r.store.pipeline.open.readies = append(r.store.pipeline.open.readies, pendingReady{replica: r, snapshot: sn})
	}
}

func (d snapshotDestination) AfterInstallation(done func()) { d.store.afterInstallation(done) }

func (s *Store) afterInstallation(done func()) {
	s.afterSync(func() {
		// A new replica may replace the old one before the next heartbeat. Any sync that promotes it includes this record.
		s.logWatermarks(false)
		done()
	})
}
