package store

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/catchup"
)

// maxVerifierDelay is how long a stream waits for an overdue restart check whose verifiers are live. A replica that waits drops appends.
const maxVerifierDelay = 5 * time.Second

// catchUpDestination implements catchup.Destination. Its appends take the path of any other, and so obey the same rules.
type catchUpDestination struct {
	*environment
	replicas   *replicaIndex
	peers      *peerSet
	storage    *storage
	log        *logWriter
	checks     *restartChecks
	dispatcher *dispatcher

	envelope envelope
}

func (cd *catchUpDestination) HasCapacity() bool {
	return !cd.storage.versions.IsOverloaded() && !cd.log.isNextSyncFull()
}

func (cd *catchUpDestination) DeliverAppend(from meta.NodeID, a *catchup.Append, hasPendingAppends bool) bool {
	r := cd.replicas.GetReplica(a.RangeID)
	if r == nil && hasPendingAppends || r != nil && cd.isAboutToPassCheck(r) {
		return false
	}
	// Raft ignores all of an append that starts below its commit index. Once the replica has applied those entries, they are cut off.
	if r != nil && meta.LogIndex(a.Entries[0].Index) <= r.group.GetLastIndex() && r.state.AppliedIndex < a.LastIndex && r.hasUnfinishedReady() {
		return false
	}
	entries, previousTerm := a.Entries, uint64(a.PreviousTerm)
	// An append that overlaps the log would need a Raft node. Applied entries are the same on all replicas.
	for r != nil && len(entries) > 1 && meta.LogIndex(entries[0].Index) <= r.state.AppliedIndex {
		previousTerm, entries = entries[0].Term, entries[1:]
	}
	cd.peers.GetOrCreate(from)
	cd.counts.CatchUpEntryCount += uint64(len(a.Entries))
	cd.envelope = envelope{
		kind: envelopeRaft, rangeID: a.RangeID, from: a.Leader.ID, to: a.To, applied: a.LastIndex, compactable: a.Leader.CompactableIndex,
		message: raftpb.Message{
			Type: raftpb.MsgApp, From: uint64(a.Leader.ID), To: uint64(a.To), Term: uint64(a.Leader.Term),
			Index: entries[0].Index - 1, LogTerm: previousTerm, Entries: entries, Commit: uint64(a.LastIndex),
		},
	}
	cd.dispatcher.routeEnvelope(from, &cd.envelope)
	cd.envelope = envelope{}
	return true
}

func (cd *catchUpDestination) isAboutToPassCheck(r *localReplica) bool {
	if !r.isAwaitingVerifiers() || cd.now > cd.checks.getOverdueTime(r.check).Add(maxVerifierDelay) {
		return false
	}
	return !cd.checks.isOverdue(r.check) || !slices.ContainsFunc(r.check.wait.awaited, func(nodeID meta.NodeID) bool { return !cd.peers.IsLive(nodeID) })
}

func (cd *catchUpDestination) GetProgress(batch catchup.Batch) catchup.Progress {
	switch r := cd.replicas.GetReplica(batch.RangeID); {
	case r == nil || r.group.GetID() != batch.To:
		return catchup.ProgressRefused
	case r.state.AppliedIndex >= batch.LastIndex:
		return catchup.ProgressApplied
	case r.hasUnfinishedReady():
		return catchup.ProgressPending
	}
	return catchup.ProgressRefused
}

func (r *localReplica) hasUnfinishedReady() bool {
	return r.isPersisting() || r.group.HasReady() || meta.LogIndex(r.group.GetHardState().Commit) > r.state.AppliedIndex
}

func (s *Store) handleCatchUpMessage(from meta.NodeID, payload []byte) error {
	m, err := catchup.DecodeMessage(payload)
	switch {
	case err != nil:
	case m.IsReply():
		s.queues.HandleReply(from, m)
	default:
		s.streams.HandleChunk(from, m)
	}
	return err
}
