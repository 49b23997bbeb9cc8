package transactionmodel

import "fmt"

type actionKind uint8

const (
	// Log entries whose operand is a part index. The first four get a new timestamp.
	actionCommitSingleRange actionKind = iota
	actionPrepare
	actionRecordFailure
	actionDeleteVote
	actionQuery
	actionDecideCommit
	actionDecideAbort

	actionClientRead // operand: request index
	actionConfirm    // operand: part index
	actionApply
	actionClose
	actionTakeOver // a lease transfer is actionTakeOver followed by actionSettle
	actionPredecessorClose
	actionSettle
	actionStallVoter
	actionSplit  // operand: keySet of the right half
	actionFreeze // operand: index of the left range
	actionCommitMerge
	actionAbortMerge
	actionUnfreeze
)

var actionNames = [...]string{
	"CommitSingleRange", "Prepare", "RecordFailure", "DeleteVote", "Query", "DecideCommit", "DecideAbort", "ClientRead", "Confirm", "Apply",
	"Close", "TakeOver", "PredecessorClose", "Settle", "StallVoter", "Split", "Freeze", "CommitMerge", "AbortMerge", "Unfreeze",
}

func (k actionKind) isStamped() bool { return k <= actionDeleteVote }

type action struct {
	kind                actionKind
	rangeIndex, operand uint8
	timestamp           timestamp
}

func (a action) String() string {
	return fmt.Sprintf("%s(range=%d operand=%d timestamp=%d)", actionNames[a.kind], a.rangeIndex, a.operand, a.timestamp)
}

// addActionFunc adds an action of the current range if isEnabled is true.
type addActionFunc func(isEnabled bool, kind actionKind, operand int, at timestamp)

// listActions returns the transitions that are enabled in s.
func (m *model) listActions(s *state) []action {
	actions, rangeIndex := make([]action, 0, 16), 0
	addAction := func(isEnabled bool, kind actionKind, operand int, at timestamp) {
		if isEnabled && at <= maxTimestamp {
			actions = append(actions, action{kind, uint8(rangeIndex), uint8(operand), at})
		}
	}
	for index := range m.requests {
		addAction(!s.clients[index].hasRead && (!m.requests[index].followsPrevious || m.canAcknowledge(s, index-1)), actionClientRead, index, 0)
	}
	for rangeIndex = range s.ranges {
		r := &s.ranges[rangeIndex]
		if r.keys == 0 {
			continue
		}
		addAction(r.pendingCount > 0, actionApply, 0, 0)
		addAction(s.budget.closes > 0, actionClose, 0, 0)
		addAction(s.budget.closes > 0 && !r.isSettled(), actionPredecessorClose, 0, 0)
		addAction(s.budget.takeovers > 0 && r.isSettled(), actionTakeOver, 0, 0)
		addAction(!r.isSettled(), actionSettle, 0, 0)
		addAction(s.budget.stalledVoters > 0 && r.survivor.keys == 0, actionStallVoter, 0, 0)
		if r.frozenAt != 0 {
			addAction(s.merge.isAborted && !r.isMerged || m.bug == bugUnfreezeOnTimeout, actionUnfreeze, 0, 0)
			continue
		}
		if r.pendingCount < maxPendingEntries {
			m.addEntryActions(s, r, addAction)
		}
		if r.pendingCount == 0 {
			m.addDescriptorActions(s, r, addAction)
		}
	}
	return actions
}

// addEntryActions enables Query at all times, so every timeout value is covered.
func (m *model) addEntryActions(s *state, r *rangeState, addAction addActionFunc) {
	stamp, canStamp := r.getNextStamp(), r.isSettled() || m.bug == bugUnsettledLeasePrepares
	canDecide := r.isSettled() || m.bug != bugDecideNeedsSettledLease
	for index, p := range m.parts {
		if !s.clients[p.request].hasRead || !r.keys.containsKey(p.anchor) {
			continue
		}
		if p.isSingleRange {
			addAction(canStamp && m.canCommitSingleRange(&r.machine, p), actionCommitSingleRange, index, stamp)
			continue
		}
		v, d := r.votes[index], m.computeDecision(&s.replies, p.attempt)
		canWrite := canStamp && !m.hasLockConflict(&r.machine, p.reads, p.writes)
		aligned := m.alignStamp(p, stamp)
		addAction(canStamp && v.state == voteNone && aligned <= m.expiration && !m.isBlocked(&r.machine, p), actionPrepare, index, aligned)
		addAction(m.needsConfirmation(s, r, index), actionConfirm, index, s.commits[p.request])
		addAction(canWrite && p.isHome && d.isConditionFailed && r.results[p.request] == resultNone, actionRecordFailure, index, stamp)
		addAction(v.state == voteNone && r.lastWrite < m.expiration && !s.replies[index].isRefused, actionQuery, index, 0)
		addAction(canDecide && v.state == votePrepared && d.commit != 0 && !m.hasPredecessor(s, r, index, d.commit), actionDecideCommit, index, d.commit)
		addAction(canDecide && v.state == votePrepared && d.canAbort, actionDecideAbort, index, 0)
		deletionStamp := max(stamp, m.expiration)
		if m.bug == bugVoteDeletedBeforeExpiration {
			deletionStamp = stamp
		}
		addAction(m.hasVoteDeletion && canStamp && m.canDeleteVote(s, p, v), actionDeleteVote, index, deletionStamp)
	}
}

// canDeleteVote requires, for a committed vote, that every voter of every part has resolved the commit timestamp.
func (m *model) canDeleteVote(s *state, p part, v vote) bool {
	if v.state != voteCommitted || m.bug == bugVoteDeletedOnTimeout {
		return v.state > votePrepared
	}
	for _, other := range m.parts {
		if other.attempt != p.attempt {
			continue
		}
		r := s.findRange(other.anchor)
		hasStalledVoter := r.survivor.keys != 0 && m.bug != bugVoteDeletionIgnoresMinority
		if m.getResolved(&r.machine) < v.timestamp || hasStalledVoter && m.getResolved(&r.survivor) < v.timestamp {
			return false
		}
	}
	return true
}

func (m *model) addDescriptorActions(s *state, r *rangeState, addAction addActionFunc) {
	stamp := r.getNextStamp()
	if s.merge.isActive && r == &s.ranges[s.merge.left] {
		if m.bug != bugMergeStampBelowFreeze {
			stamp = max(stamp, s.ranges[s.merge.right].frozenAt+1)
		}
		addAction(!s.merge.isAborted && r.isSettled(), actionCommitMerge, 0, stamp)
		addAction(!s.merge.isAborted, actionAbortMerge, 0, 0)
		return
	}
	for key := r.keys.getLowestKey() + 1; r.keys.containsKey(key) && s.budget.splits > 0; key++ {
		rightKeys := r.keys >> key << key
		addAction(r.isSettled() && (!m.dividesPreparedPart(r, rightKeys) || m.bug == bugSplitDividesPart), actionSplit, int(rightKeys), stamp)
	}
	canFreeze := s.budget.merges > 0 && !s.merge.isActive && !m.hasLockConflict(&r.machine, 0, r.keys) &&
		(r.isSettled() || m.bug == bugUnsettledLeaseFreezes)
	for index := range s.ranges {
		addAction(canFreeze && !r.keys.containsKey(0) && s.findRange(r.keys.getLowestKey()-1) == &s.ranges[index], actionFreeze, index, stamp)
	}
}

func (m *model) dividesPreparedPart(r *rangeState, rightKeys keySet) bool {
	for index, p := range m.parts {
		if r.votes[index].state == votePrepared && p.keys&rightKeys != 0 && p.keys&^rightKeys != 0 {
			return true
		}
	}
	return false
}
