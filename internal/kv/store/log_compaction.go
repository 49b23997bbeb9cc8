package store

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// maxDroppedLogBytes bounds how far below their budget the logs are cut, and so the work of one pass.
const maxDroppedLogBytes = 16 << 20

// logCompactor bounds the log entries that replicas keep in memory.
type logCompactor struct {
	*environment
	peers    *peerSet
	outgoing *snapshot.Sender

	// logBytes is the size of all entries in memory.
	logBytes int64
	// retaining lists the replicas that keep applied entries.
	retaining []*localReplica
	// splits lists the last splits that have copied retry records, oldest first, and copiedBytes is their sum.
	splits      []retainedSplit
	copiedBytes int64
}

type retainedLog struct {
	replica   *localReplica
	sizeBytes int64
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

// limitRetainedLog drops applied entries once they exceed their budget. A follower that lacks them gets a snapshot.
// The largest logs go first, so that a few busy ranges do not cost all idle ones the entries of a takeover.
func (lc *logCompactor) limitRetainedLog() {
	lc.limitRetainedSplits()
	if lc.logBytes <= lc.config.RetainedLogBytes {
		return
	}
	logs := make([]retainedLog, len(lc.retaining))
	for i, r := range lc.retaining {
		logs[i] = retainedLog{replica: r, sizeBytes: r.group.Log.GetSizeBytes()}
	}
	slices.SortFunc(logs, func(a, b retainedLog) int { return cmp.Compare(b.sizeBytes, a.sizeBytes) })
	targetBytes := lc.config.RetainedLogBytes - min(lc.config.RetainedLogBytes/4, maxDroppedLogBytes)
	clear(lc.retaining)
	lc.retaining = lc.retaining[:0]
	for _, log := range logs {
		if r := log.replica; log.sizeBytes > 0 && (lc.logBytes <= targetBytes || lc.mustKeepLog(r)) {
			lc.retaining = append(lc.retaining, r)
		} else {
			r.isRetaining = false
			r.compactEntries(r.state.AppliedIndex)
		}
	}
}

// mustKeepLog reports whether r may exceed the budget. Dropping the entries after a snapshot would only call for another,
// which costs the range's data and its retry records. In a small range that is written often, the records are most of it.
func (lc *logCompactor) mustKeepLog(r *localReplica) bool {
	snapshotBytes := min(r.state.SizeBytes, lc.config.SplitBytes) + int64(r.machine.Retries.GetSizeBytes())
	maxLogBytes := 2*lc.config.RetainedLogBytes + snapshotBytes
	return lc.logBytes < maxLogBytes && lc.hasFollowerRestoringSnapshot(r)
}

// hasFollowerRestoringSnapshot reports whether a live follower is receiving a snapshot,
// or has yet to apply the entries that committed during the transfer.
func (lc *logCompactor) hasFollowerRestoringSnapshot(r *localReplica) bool {
	return lc.outgoing.IsSending(r.getRangeID()) || r.leader != nil && slices.ContainsFunc(r.leader.followers, func(follower raftdriver.Follower) bool {
		return follower.Applied < follower.CatchUpIndex && lc.peers.IsLive(follower.NodeID)
	})
}
