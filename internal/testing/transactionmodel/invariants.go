package transactionmodel

import "slices"

type violation uint8

const (
	violationNone violation = iota
	violationSnapshot
	violationCommitBelowRead
	violationStrongRead
	violationSerializability
	violationDuplicateCommit
	violationFalseFailure
	violationKeyOrder
	violationLogOrder
	violationLockRelease
	violationRecover
	violationClosedDecreases
	violationWriteBelowClosed
	violationOverflow
	violationRealTimeOrder
	violationEqualTimestamps
)

func (v violation) String() string {
	return [...]string{
		"none",
		"a replica serves a snapshot that differs from the committed history",
		"a commit timestamp is at or below a served read of its key",
		"a strong read timestamp is below an acknowledged commit",
		"a validated read differs from the history at the commit timestamp",
		"a request commits twice",
		"a committed request or attempt is reported as failed",
		"a version is not above the newest version of its key",
		"an entry's timestamp is not above lastWrite",
		"a lock remains after recovery without a settled lease",
		"recover keeps a partial transaction or drops a version that a kept transaction has read",
		"a replica's closed timestamp decreases",
		"a replica applies a commit at or below its closed timestamp",
		"a prepared addition overflows",
		"a put commits below one that was acknowledged before its call",
		"two requests commit one key at the same timestamp",
	}[v]
}

// oracle is the specification's state. The protocol never reads it.
type oracle struct {
	// history gets all versions of a transaction when its last vote applies, which is the earliest acknowledgement.
	history     [keyCount]versionSet
	commits     [maxRequests]timestamp
	highestRead [keyCount]timestamp
	violation   violation
}

func (o *oracle) checkInvariant(isTrue bool, v violation) {
	if !isTrue && o.violation == violationNone {
		o.violation = v
	}
}

func (m *model) recordCommit(s *state, request int, commit timestamp) {
	s.checkInvariant(s.commits[request] == 0, violationDuplicateCommit)
	s.commits[request] = commit
	for key := range keyCount {
		if m.requests[request].writes.containsKey(key) {
			s.checkInvariant(commit > s.highestRead[key], violationCommitBelowRead)
			s.checkInvariant(s.history[key]>>commit&1 == 0, violationEqualTimestamps)
			s.history[key] |= 1 << commit
		}
	}
}

// checkReads serves every key on every replica at the highest permitted timestamp.
func (m *model) checkReads(s *state) {
	for index := range s.ranges {
		for _, r := range [...]*machine{&s.ranges[index].machine, &s.ranges[index].predecessor} {
			for key := range keyCount {
				if r.keys.containsKey(key) {
					limit := m.getReadLimit(r)
					if m.bug == bugLeaseStartIsClosed && r.frozenAt != 0 {
						limit = max(limit, s.ranges[index].leaseStart)
					}
					s.checkInvariant(r.versions[key].selectThrough(limit) == s.history[key].selectThrough(limit), violationSnapshot)
					s.highestRead[key] = max(s.highestRead[key], limit)
				}
			}
		}
	}
}

// checkState checks the invariants that do not update the oracle.
func (m *model) checkState(s *state) {
	m.checkStrongReads(s)
	m.checkSerializability(s)
	m.checkRealTimeOrder(s)
	m.checkReportedFailures(s)
	m.checkLockRelease(s)
	if m.budget.stalledVoters > 0 {
		m.checkRecover(s)
	}
}

// checkStrongReads waits for all prepared parts of the range, and raises the read timestamp once to their highest commit.
func (m *model) checkStrongReads(s *state) {
	for key := range keyCount {
		r := s.findRange(key)
		readAt := r.getNextStamp()
		for index, p := range m.parts {
			if r.votes[index].state == votePrepared && m.bug != bugStrongReadKeepsTimestamp {
				readAt = max(readAt, m.computeDecision(&s.replies, p.attempt).commit)
			}
		}
		s.checkInvariant(readAt >= s.history[key].getNewestTimestamp(), violationStrongRead)
	}
}

// checkSerializability requires that commit timestamp order is a serial order.
func (m *model) checkSerializability(s *state) {
	for index, request := range m.requests {
		for key := range keyCount {
			if commit := s.commits[index]; commit != 0 && request.reads.containsKey(key) {
				version, _ := m.getVisibleVersion(s.history[key], key, commit)
				hasTie := !request.writes.containsKey(key) && s.history[key]>>commit&1 != 0
				s.checkInvariant(version == s.clients[index].readVersions[key] && !hasTie, violationSerializability)
			}
		}
	}
}

func (m *model) checkReportedFailures(s *state) {
	for _, p := range m.parts {
		if p.isHome {
			d := m.computeDecision(&s.replies, p.attempt)
			isFailed := s.findRange(p.anchor).results[p.request] == resultFailed || d.isConditionFailed && m.bug == bugFailureNotRecorded
			isFalseFailure := d.canReportAbort && d.commit != 0 || isFailed && s.commits[p.request] != 0
			s.checkInvariant(!isFalseFailure, violationFalseFailure)
		}
	}
}

// checkLockRelease runs recovery on a copy of s, without a coordinator, a new timestamp or a lease settlement.
func (m *model) checkLockRelease(s *state) {
	next := *s
	isRecoveryAction := func(a action) bool {
		return slices.Contains([]actionKind{actionApply, actionQuery, actionDecideCommit, actionDecideAbort, actionAbortMerge, actionUnfreeze}, a.kind)
	}
	for m.hasLocks(&next) {
		actions := m.listActions(&next)
		index := slices.IndexFunc(actions, isRecoveryAction)
		if s.checkInvariant(index >= 0, violationLockRelease); index < 0 {
			return
		}
		m.executeAction(&next, actions[index])
	}
}

func (m *model) hasLocks(s *state) bool {
	for index, p := range m.parts {
		if s.findRange(p.anchor).votes[index].state == votePrepared {
			return true
		}
	}
	return false
}
