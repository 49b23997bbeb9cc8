package store

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
)

// compactLog drops the entries that every replica has applied.
func (r *localReplica) compactLog() {
	if r.leader != nil {
		r.compactableIndex = r.leader.followers.GetAllApplied(r.state.AppliedIndex)
	}
	r.group.Log.Compact(min(r.compactableIndex, r.state.AppliedIndex))
	if !r.isRetaining && r.group.Log.GetCompactedIndex() < r.state.AppliedIndex {
		r.isRetaining = true
		r.store.retention.retaining = append(r.store.retention.retaining, r)
	}
}

// limitRetainedLog drops applied entries while they exceed their budget. A follower that lacks them gets a snapshot.
func (s *Store) limitRetainedLog() {
	retention := &s.retention
	for count := len(retention.retaining); count > 0 && retention.logBytes > s.config.RetainedLogBytes; count-- {
		r := retention.retaining[0]
		retention.retaining[0], retention.retaining = nil, retention.retaining[1:]
		// Dropping the entries after a snapshot would only call for another, which costs the range's data and its
		// retry records. In a small range that is written often, the records are most of it.
		snapshotBytes := min(r.state.SizeBytes, s.config.SplitBytes) + int64(r.machine.Retries.GetSizeBytes())
		maxLogBytes := 2*s.config.RetainedLogBytes + snapshotBytes
		if retention.logBytes < maxLogBytes && r.hasFollowerRestoringSnapshot() {
			retention.retaining = append(retention.retaining, r)
			continue
		}
		r.isRetaining = false
		r.group.Log.Compact(r.state.AppliedIndex)
	}
}

// hasFollowerRestoringSnapshot reports whether a live follower is receiving a snapshot,
// or has yet to apply the entries that committed during the transfer.
func (r *localReplica) hasFollowerRestoringSnapshot() bool {
	s := r.store
	return s.outgoing.IsSending(r.getRangeID()) || r.leader != nil && slices.ContainsFunc(r.leader.followers, func(follower raftdriver.Follower) bool {
		return follower.Applied < follower.CatchUpIndex && s.peers.isLive(follower.NodeID)
	})
}
