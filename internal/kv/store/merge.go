package store

import (
	"bytes"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

const (
	// freezeTimeout, plus the longest round trip, is how long a merge waits for all replicas of the right range to freeze.
	freezeTimeout = 500 * time.Millisecond
	// These limits bound the retry records and the votes of a right range, which one log entry carries.
	maxMergedRecordBytes = 256 << 10
	maxMergedVoteCount   = 256
)

// rangeMerger merges neighbors whose leases this node holds, and ends the attempts that have failed.
// Only the log of the left range decides an attempt. journal/range-merges.md has the reasons.
type rangeMerger struct {
	*environment
	replicas     *replicaIndex
	scheduler    *scheduler
	health       *health
	peers        *peerSet
	availability *availability
	outboxes     *outboxSet
	proposer     *proposer
	splitter     *splitter
}

// mergeAttempt is the state of the left range's leader that has begun a merge. Any other leader aborts it.
type mergeAttempt struct {
	id replica.MergeID
	// deadline ends the wait for all replicas to apply the last step: the begin at beginIndex, and then the freeze.
	deadline   hlc.Instant
	beginIndex meta.LogIndex
	// freezeIndex is zero until the freeze is proposed. leftIndex was then the last entry of the left range.
	freezeIndex, leftIndex meta.LogIndex
}

// mergeLeadership is the part of a leadership that concerns merges.
type mergeLeadership struct {
	attempt *mergeAttempt
	// abortedMerge is the last attempt whose left range has reported its abort.
	abortedMerge replica.MergeID
	// listedRightVersion is the directory's version of the range that follows this one.
	listedRightVersion meta.DescriptorVersion
	// abortNoticeAt is the earliest time of the next envelopeMergeAborted.
	abortNoticeAt hlc.Instant
}

func (l *leadership) getMerge() *mergeLeadership {
	if l.merge == nil {
		l.merge = &mergeLeadership{}
	}
	return l.merge
}

// StartMerge begins to merge the range of key with the next one, whatever their size and load, and reports whether it could.
func (s *Store) StartMerge(key []byte) bool {
	s.readClock()
	left := s.replicas.findReplica(0, key)
	return left != nil && s.merger.beginMerge(left)
}

// findRightNeighbor returns the local replica that starts where left ends, or nil.
func (ix *replicaIndex) findRightNeighbor(left *localReplica) *localReplica {
	end := left.state.Descriptor.Span.End
	if right := ix.findReplica(0, end); len(end) > 0 && right != nil && bytes.Equal(right.state.Descriptor.Span.Start, end) {
		return right
	}
	return nil
}

func (r *localReplica) getRangeVersion() meta.RangeVersion {
	return meta.RangeVersion{RangeID: r.getRangeID(), Version: r.state.Descriptor.Version}
}

func (rm *rangeMerger) beginMerge(left *localReplica) bool {
	right := rm.replicas.findRightNeighbor(left)
	if right == nil || !rm.availability.canProposeControl(left) || !rm.areFollowersReady(left) || !rm.canFreeze(left, right) {
		return false
	}
	id := replica.MergeID{Right: right.getRangeVersion(), MergedVersion: max(left.state.Descriptor.Version, right.state.Descriptor.Version) + 1}
	rm.proposeStep(left, &replica.Merge{Step: replica.MergeBegin, ID: id})
	// Half of the round trip leaves a margin for the freeze.
	deadline := rm.now.Add(freezeTimeout + rm.findLongestRoundTrip(left)/2)
	left.leader.getMerge().attempt = &mergeAttempt{id: id, deadline: deadline, beginIndex: left.leader.controlIndex}
	return true
}

func (rm *rangeMerger) canFreeze(left, right *localReplica) bool {
	machine := &right.machine
	if !rm.availability.canProposeControl(right) || !right.state.IsStartReleased || machine.Transactions.HasPrepared() || !rm.keepsRetainedHistory(left, right) {
		return false
	}
	// The records end with the range, and a removed replica may still have to learn of one.
	rm.splitter.pruneSplitRecords(right)
	hasUnconfirmedSplit := slices.ContainsFunc(right.state.UnconfirmedSplits, func(split replica.SplitRecord) bool { return split.RightID != 0 })
	return !hasUnconfirmedSplit && left.state.Descriptor.IsColocatedWith(right.state.Descriptor) &&
		rm.availability.isRedundantEnough(right) && rm.areFollowersReady(right) &&
		machine.Retries.GetSizeBytes() <= maxMergedRecordBytes && len(machine.Transactions.ListVotes()) <= maxMergedVoteCount
}

// keepsRetainedHistory reports whether both ranges may have the higher of their collection thresholds.
// That of a range which a recovery has emptied is at first within the retention period, and may be above a hold.
func (rm *rangeMerger) keepsRetainedHistory(left, right *localReplica) bool {
	leftThreshold, rightThreshold := left.state.CollectionThreshold, right.state.CollectionThreshold
	closed := min(left.getClosed(), right.getClosed())
	collectable := min(rm.getRetentionStart(), rm.deps.Cluster.GetHistoryHold(), closed.Add(-rm.getRetention()))
	return leftThreshold == rightThreshold || max(leftThreshold, rightThreshold) <= collectable
}

// areFollowersReady reports whether all followers of the leader r are likely to apply an entry without delay.
func (rm *rangeMerger) areFollowersReady(r *localReplica) bool {
	return !slices.ContainsFunc(r.leader.followers, func(follower raftdriver.Follower) bool {
		return !rm.peers.isCaughtUp(r, &follower) || !rm.peers.IsReplicaLive(follower.NodeID, r.getRangeID()) || follower.Applied < follower.WithheldIndex
	})
}

func (rm *rangeMerger) proposeStep(r *localReplica, merge *replica.Merge) {
	rm.proposer.proposeCommand(r, &replica.Command{Kind: replica.CommandMerge, Merge: merge}, len(merge.RightRecords), proposal{})
	if merge.Timestamp != 0 {
		r.leader.barrierIndex = r.leader.controlIndex
	}
}

// superviseMerge takes the next step for a serving leader. The steps after a failure need no settled lease.
func (rm *rangeMerger) superviseMerge(r *localReplica) {
	pending := r.state.Merge
	if pending == nil && r.leader.merge == nil || r.leader.controlIndex > r.state.AppliedIndex {
		return
	}
	switch own := r.leader.getMerge(); {
	case pending != nil && pending.Phase == replica.PhaseBegun:
		if attempt := own.attempt; attempt == nil || attempt.id != pending.MergeID || !rm.advanceAttempt(r, attempt) {
			own.attempt = nil
			rm.counts.AbortedRangeMergeCount++
			rm.proposeStep(r, &replica.Merge{Step: replica.MergeAbort, ID: pending.MergeID})
		}
	case pending != nil && pending.Phase == replica.PhaseAborted:
		rm.finishAbort(r, pending.MergeID)
	case own.abortedMerge.Right == r.getRangeVersion():
		rm.proposeStep(r, &replica.Merge{Step: replica.MergeUnfreeze, ID: own.abortedMerge})
	default:
		r.leader.merge = nil
	}
}

// advanceAttempt returns false if the attempt must be aborted.
func (rm *rangeMerger) advanceAttempt(left *localReplica, attempt *mergeAttempt) bool {
	right := rm.replicas.findRightNeighbor(left)
	if right == nil || right.leader == nil || right.getRangeVersion() != attempt.id.Right || !rm.availability.isWritable(left) {
		return false
	}
	rm.scheduler.wakeAfter(left, 0)
	if attempt.freezeIndex == 0 {
		// A replica that is late with the begin would be late with the freeze too, during which writes wait.
		if !left.haveFollowersApplied(attempt.beginIndex) {
			return rm.now < attempt.deadline
		}
		return rm.canFreeze(left, right) && rm.proposeFreeze(left, right, attempt)
	}
	if !attempt.canCommit(left, right) {
		isRejected := right.state.AppliedIndex >= attempt.freezeIndex && !right.state.IsFrozen()
		return !isRejected && rm.now < attempt.deadline
	}
	timestamp, isStamped := rm.clock.Next(max(left.state.GetWriteLowerBound(), right.state.LastWrite), rm.health.liveness.Expiration)
	if isStamped {
		rm.proposeStep(left, &replica.Merge{
			Step: replica.MergeCommit, ID: attempt.id, Timestamp: timestamp,
			RightEnd: right.state.Descriptor.Span.End, RightRecords: right.machine.AppendAllRecords(nil, rm.deps.Versions.GetRange().Min),
		})
	}
	return isStamped
}

func (rm *rangeMerger) proposeFreeze(left, right *localReplica, attempt *mergeAttempt) bool {
	timestamp, isStamped := rm.clock.Next(right.state.GetWriteLowerBound(), rm.health.liveness.Expiration)
	if !isStamped {
		return false
	}
	rm.proposeStep(right, &replica.Merge{Step: replica.MergeFreeze, ID: attempt.id, LeftID: left.getRangeID(), Timestamp: timestamp})
	attempt.deadline = rm.now.Add(freezeTimeout + rm.findLongestRoundTrip(right))
	attempt.freezeIndex, attempt.leftIndex = right.group.GetLastIndex(), left.group.GetLastIndex()
	return true
}

// findLongestRoundTrip returns that to the followers of the leader r, up to freezeTimeout.
func (rm *rangeMerger) findLongestRoundTrip(r *localReplica) time.Duration {
	var roundTrip time.Duration
	for _, follower := range r.leader.followers {
		roundTrip = max(roundTrip, rm.peers.GetPeer(follower.NodeID).GetRoundTrip())
	}
	return min(roundTrip, freezeTimeout)
}

// haveFollowersApplied reports whether all followers of the leader r have applied index.
func (r *localReplica) haveFollowersApplied(index meta.LogIndex) bool {
	return !slices.ContainsFunc(r.leader.followers, func(follower raftdriver.Follower) bool { return follower.Applied < index })
}

// canCommit reports whether every replica of right is frozen. The parts that left has prepared before the freeze must
// be decided too, because they would lower the closed timestamp of the right range's keys.
func (a *mergeAttempt) canCommit(left, right *localReplica) bool {
	frozenAt := right.state.LastWrite
	isLeftResolved := left.state.AppliedIndex >= a.leftIndex && left.machine.LimitToReadable(frozenAt) == frozenAt
	return isLeftResolved && right.state.IsInPhase(a.id, replica.PhaseFrozen) && right.haveFollowersApplied(a.freezeIndex)
}

// finishAbort tells the right range of the abort until that has a later version. Both have their replicas on the same nodes until then.
func (rm *rangeMerger) finishAbort(left *localReplica, id replica.MergeID) {
	own, descriptor := left.leader.merge, left.state.Descriptor
	right := rm.replicas.findRightNeighbor(left)
	if own.listedRightVersion > id.Right.Version || right != nil && right.state.Descriptor.Version > id.Right.Version {
		rm.proposeStep(left, &replica.Merge{Step: replica.MergeEnd, ID: id})
		return
	}
	if rm.now >= own.abortNoticeAt {
		if own.abortNoticeAt != 0 {
			rm.deps.Cluster.LookUpKey(descriptor.Span.End)
		}
		own.abortNoticeAt = rm.now.Add(retransmitTimeout / 4)
		rm.handleAbortNotice(id)
		for _, member := range descriptor.Replicas {
			rm.outboxes.sendToNode(left, member.NodeID, &envelope{kind: envelopeMergeAborted, mergeID: id})
		}
	}
	rm.scheduler.scheduleWake(left, own.abortNoticeAt)
}

func (rm *rangeMerger) handleAbortNotice(id replica.MergeID) {
	if right := rm.replicas.GetReplica(id.Right.RangeID); right != nil && right.leader != nil && right.getRangeVersion() == id.Right {
		right.leader.getMerge().abortedMerge = id
		rm.scheduler.requestReconcile(right)
	}
}

// handleListedRange takes the directory's descriptor for key, at which a range with an aborted merge may end.
func (rm *rangeMerger) handleListedRange(key []byte, listed *meta.Descriptor) {
	left := rm.replicas.FindBelow(key)
	if left != nil && left.leader != nil && left.state.Merge != nil && bytes.Equal(left.state.Descriptor.Span.End, key) {
		left.leader.getMerge().listedRightVersion = listed.Version
	}
}
