package store

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// logCompactor bounds the log entries that replicas keep in memory.
type logCompactor struct {
	*environment
	peers    *peerSet
	outgoing *snapshot.Sender

	// logBytes is the size of all entries in memory.
	logBytes int64
	// retaining lists the replicas that keep applied entries, by the time at which they began to.
	retaining []*localReplica
	// splits lists the last splits that have copied retry records, oldest first, and copiedBytes is their sum.
	splits      []retainedSplit
	copiedBytes int64
}

type retainedSplit struct {
	replica     *localReplica
	index       meta.LogIndex
	copiedBytes int64
}

// recordSplit follows the split that r has just applied.
func (lc *logCompactor) recordSplit(r, right *localReplica) {
	if copiedBytes := int64(min(r.machine.Retries.GetSizeBytes(), right.machine.Retries.GetSizeBytes())); copiedBytes > 0 {
		lc.splits, lc.copiedBytes = append(lc.splits, retainedSplit{r, r.state.AppliedIndex, copiedBytes}), lc.copiedBytes+copiedBytes
	}
}

// limitRetainedSplits drops the oldest splits from the logs, except the last, while their copies exceed Config.CopiedRecordBytes.
// A follower that catches up would make all those copies before it can release any. It gets snapshots instead.
func (lc *logCompactor) limitRetainedSplits() {
	for ; len(lc.splits) > 0; lc.splits[0], lc.splits = (retainedSplit{}), lc.splits[1:] {
		oldest := lc.splits[0]
		if log := &oldest.replica.group.Log; lc.copiedBytes > lc.config.CopiedRecordBytes && len(lc.splits) > 1 {
			if oldest.replica.hasPartialReady() && !oldest.replica.isDestroyed() {
				return
			}
			oldest.replica.group.CompactLog(min(oldest.index, oldest.replica.state.AppliedIndex))
		} else if log.GetCompactedIndex() < oldest.index {
			return
		}
		lc.copiedBytes -= oldest.copiedBytes
	}
}

// compactLog drops the entries that every replica has applied.
func (lc *logCompactor) compactLog(r *localReplica) {
	if r.leader != nil {
		r.compactableIndex = lc.findCompactableIndex(r)
	}
	r.compactEntries(min(r.compactableIndex, r.state.AppliedIndex))
	if !r.isRetaining && r.group.Log.GetCompactedIndex() < r.state.AppliedIndex {
		r.isRetaining = true
		lc.retaining = append(lc.retaining, r)
	}
}

// hasPartialReady reports whether r may have applied entries that Raft does not count as applied yet, and reads before a campaign.
func (r *localReplica) hasPartialReady() bool { return r.hasPartialApply && r.isPersisting() }

// compactEntries drops the entries through index, unless Raft may not count them as applied yet.
func (r *localReplica) compactEntries(index meta.LogIndex) {
	if !r.hasPartialReady() {
		r.group.CompactLog(index)
	}
}

// findCompactableIndex returns the highest index that the leader r and its followers have applied.
// Non-voters that have fallen behind get only half of the budget, which leaves the rest to the voters.
func (lc *logCompactor) findCompactableIndex(r *localReplica) meta.LogIndex {
	index := r.state.AppliedIndex
	for i := range r.leader.followers {
		follower := &r.leader.followers[i]
		isOverBudget := follower.IsNonVoter() && lc.logBytes > lc.config.RetainedLogBytes/2
		if !isOverBudget || lc.peers.isCaughtUp(r, follower) || lc.hasFollowerRestoringSnapshot(r) {
			index = min(index, follower.Applied)
		}
	}
	return index
}

// limitRetainedLog drops applied entries while they exceed their budget. A follower that lacks them gets a snapshot.
func (lc *logCompactor) limitRetainedLog() {
	lc.limitRetainedSplits()
	for count := len(lc.retaining); count > 0 && lc.logBytes > lc.config.RetainedLogBytes; count-- {
		r := lc.retaining[0]
		lc.retaining[0], lc.retaining = nil, lc.retaining[1:]
		// Dropping the entries after a snapshot would only call for another, which costs the range's data and its
		// retry records. In a small range that is written often, the records are most of it.
		snapshotBytes := min(r.state.SizeBytes, lc.config.SplitBytes) + int64(r.machine.Retries.GetSizeBytes())
		maxLogBytes := 2*lc.config.RetainedLogBytes + snapshotBytes
		if lc.logBytes < maxLogBytes && lc.hasFollowerRestoringSnapshot(r) {
			lc.retaining = append(lc.retaining, r)
			continue
		}
		r.isRetaining = false
		r.compactEntries(r.state.AppliedIndex)
	}
}

// hasFollowerRestoringSnapshot reports whether a live follower is receiving a snapshot,
// or has yet to apply the entries that committed during the transfer.
func (lc *logCompactor) hasFollowerRestoringSnapshot(r *localReplica) bool {
	return lc.outgoing.IsSending(r.getRangeID()) || r.leader != nil && slices.ContainsFunc(r.leader.followers, func(follower raftdriver.Follower) bool {
		return follower.Applied < follower.CatchUpIndex && lc.peers.IsLive(follower.NodeID)
	})
}
