package store

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/catchup"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// maxDroppedLogBytes bounds how far below their budget the logs are cut, and so the work of one pass.
const maxDroppedLogBytes = 16 << 20

// logCompactor bounds the log entries that replicas keep in memory.
type logCompactor struct {
	*environment
	health   *health
	peers    *peerSet
	outgoing *snapshot.Sender
	queues   *catchup.Sender
	// pauseDelayedFollowers is that of appendQueues.
	pauseDelayedFollowers func(*localReplica)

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

// recordSplit follows the split that r has just applied. In a catch-up queue, it must precede the entries of the right half.
func (lc *logCompactor) recordSplit(r, right *localReplica) {
	lc.queueEntries(r, r.state.AppliedIndex)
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
			for _, member := range lc.listQueuedMembers(oldest) {
				lc.queues.RemoveRange(oldest.replica.getRangeID(), member)
			}
		} else if log.GetCompactedIndex() < oldest.index || len(lc.listQueuedMembers(oldest)) > 0 {
			return
		}
		lc.copiedBytes -= oldest.copiedBytes
	}
}

// listQueuedMembers returns the members that may get split from their catch-up queue.
func (lc *logCompactor) listQueuedMembers(split retainedSplit) (members []meta.Replica) {
	for _, member := range split.replica.state.Descriptor.Replicas {
		if follower := split.replica.findFollower(member.ID); lc.isQueued(split.replica, member) && (follower == nil || follower.Applied < split.index) {
			members = append(members, member)
		}
	}
	return members
}

// compactLog drops the entries that every replica has applied.
func (lc *logCompactor) compactLog(r *localReplica) {
	if r.leader != nil {
		r.compactableIndex = r.findCompactableIndex()
	}
	r.compactEntries(min(r.compactableIndex, r.state.AppliedIndex))
	r.hasLaggingMember = r.hasLaggingMember && r.compactableIndex < r.group.Log.GetCompactedIndex()
	if !r.isRetaining && r.group.Log.GetCompactedIndex() < r.state.AppliedIndex {
		r.isRetaining = true
		lc.retaining = append(lc.retaining, r)
	}
}

// dropEntries removes the applied entries through index from memory, whether the followers have them or not.
func (lc *logCompactor) dropEntries(r *localReplica, index meta.LogIndex) {
	lc.queueEntries(r, index)
	r.compactEntries(index)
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
func (r *localReplica) findCompactableIndex() meta.LogIndex {
	index := r.state.AppliedIndex
	for i := range r.leader.followers {
		index = min(index, r.leader.followers[i].Applied)
	}
	return index
}

// limitRetainedLog drops applied entries once they exceed their budget. A follower that lacks them gets them from its catch-up queue, or gets a snapshot.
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
	if lc.shrinkLogs(logs, targetBytes, (*localReplica).findReplicatedIndex); lc.logBytes > lc.config.RetainedLogBytes {
		lc.shrinkLogs(logs, targetBytes, func(r *localReplica) meta.LogIndex { return r.state.AppliedIndex })
	}
	lc.retaining = slices.DeleteFunc(lc.retaining, func(r *localReplica) bool {
		r.isRetaining = r.group.Log.GetCompactedIndex() < r.state.AppliedIndex && !r.hasPartialReady()
		return !r.isRetaining
	})
}

// shrinkLogs drops the entries through findIndex from logs in order, until all logs have at most maxBytes.
func (lc *logCompactor) shrinkLogs(logs []retainedLog, maxBytes int64, findIndex func(*localReplica) meta.LogIndex) {
	for ; len(logs) > 0 && lc.logBytes > maxBytes; logs = logs[1:] {
		if r := logs[0].replica; !lc.mustKeepLog(r) {
			lc.pauseDelayedFollowers(r)
			lc.dropEntries(r, findIndex(r))
		}
	}
}

// findReplicatedIndex returns the highest index that r and its unpaused followers have applied.
// The entries above it are in flight. No catch-up queue takes them, so their loss would cost a snapshot.
func (r *localReplica) findReplicatedIndex() meta.LogIndex {
	index := r.state.AppliedIndex
	if r.leader != nil {
		for i := range r.leader.followers {
			if follower := &r.leader.followers[i]; !r.group.IsPaused(follower.ID) {
				index = min(index, follower.Applied)
			}
		}
	}
	return index
}

// mustKeepLog reports whether r may exceed the budget. Dropping the entries after a snapshot would only call for another,
// which costs the range's data and its retry records. In a small range that is written often, the records are most of it.
func (lc *logCompactor) mustKeepLog(r *localReplica) bool {
	snapshotBytes := min(r.state.SizeBytes, lc.config.SplitBytes) + int64(r.machine.Retries.GetSizeBytes())
	maxLogBytes := 2*lc.config.RetainedLogBytes + snapshotBytes
	return lc.logBytes < maxLogBytes && lc.hasFollowerFinishingCatchUp(r)
}

// hasFollowerFinishingCatchUp reports whether a live follower is receiving a snapshot or the end of its catch-up queue,
// or has yet to apply the entries that committed during the transfer.
func (lc *logCompactor) hasFollowerFinishingCatchUp(r *localReplica) bool {
	return lc.outgoing.IsSending(r.getRangeID()) || r.leader != nil && slices.ContainsFunc(r.leader.followers, func(follower raftdriver.Follower) bool {
		return follower.Applied < follower.CatchUpIndex && lc.peers.IsLive(follower.NodeID) || lc.isFinishingStream(r, &follower)
	})
}
