package store

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// handleMissingReplica creates a member's replica. Applied state is committed, so any replica may
// send it: a candidate must, if it needs the missing member's vote.
func (r *localReplica) handleMissingReplica(missing meta.Replica) {
	member, isMember := r.state.Descriptor.FindReplica(missing.ID)
	if !isMember || r.leader == nil && !r.search.HasRetried() {
		return
	}
	// A member that lacks the right half of a fresh split has usually just not applied the split yet.
	if r.isSplitOff && r.leader != nil && !member.IsLearner {
		r.isSplitOff = false
		return
	}
	r.store.requestSnapshot(r, member)
}

func (s *Store) requestSnapshot(r *localReplica, target meta.Replica) {
	request := snapshot.Request{RangeID: r.getRangeID(), From: r.group.GetID(), Target: target}
	s.outgoing.AddRequest(request, r.state.SizeBytes+int64(r.machine.Retries.GetSizeBytes()))
}

// snapshotSource implements snapshot.Source.
type snapshotSource struct {
	store         *Store
	transferCount uint32
}

// findReplica returns nil if the replica has been destroyed.
func (o *snapshotSource) findReplica(request snapshot.Request) *localReplica {
	if r := o.store.replicas.getReplica(request.RangeID); r != nil && r.group.GetID() == request.From {
		return r
	}
	return nil
}

// OpenSnapshot fixes the snapshot's content: the applied state, and a view of storage that matches it.
func (o *snapshotSource) OpenSnapshot(request snapshot.Request) (snapshot.Offer, *snapshot.Exporter) {
	s, r := o.store, o.findReplica(request)
	if r == nil || r.isRemoved || r.isAdopting || s.err != nil || !s.peers.isLive(request.Target.NodeID) {
		return snapshot.Offer{}, nil
	}
	if _, isMember := r.state.Descriptor.FindReplica(request.Target.ID); !isMember {
		return snapshot.Offer{}, nil
	}
	r.pruneSplitRecords()
	offer := snapshot.Offer{From: request.From, To: request.Target.ID, State: *r.state, Closed: r.getClosed()}
	exporter, err := snapshot.NewExporter(&r.machine, s.data, s.requests)
	if s.recordFatalError(err); r.leader != nil {
		offer.LeaderTerm = r.leader.term
		r.abandonSplitOffWrites()
	}
	return offer, exporter
}

func (o *snapshotSource) RecordProgress(request snapshot.Request) {
	if p := o.store.peers.getPeer(request.Target.NodeID); p != nil && !request.Target.IsLearner {
		p.extendCatchUp(o.store.now)
	}
}

// FinishRequest leaves the rest to the leader's heartbeats, which find out what the target has.
func (o *snapshotSource) FinishRequest(request snapshot.Request, err error) {
	o.store.recordFatalError(err)
	if r := o.findReplica(request); r != nil && r.leader != nil {
		if follower := r.findFollower(request.Target.ID); follower != nil {
			follower.CatchUpIndex = r.state.AppliedIndex
		}
		r.group.FinishSnapshot(request.Target.ID)
		r.wakeAfter(0)
	}
}

func (o *snapshotSource) NewTransferID() snapshot.TransferID {
	o.transferCount++
	return snapshot.TransferID(o.store.health.liveness.Epoch)<<32 | snapshot.TransferID(o.transferCount)
}

func (o *snapshotSource) IsLive(nodeID meta.NodeID) bool { return o.store.peers.isLive(nodeID) }
