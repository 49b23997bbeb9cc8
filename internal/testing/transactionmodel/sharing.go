package transactionmodel

// This file models the locks that blind puts share with blind puts, and additions with additions.

const (
	// residueCount is the modulus of the prepare timestamps in a scenario with hasSharedLocks.
	residueCount = 3
	// maxCounter bounds a counter in both directions.
	maxCounter = 4
)

func (p part) getResidue() timestamp { return timestamp(p.attempt % residueCount) }

// alignStamp returns the first timestamp from stamp on that has the residue of p. The commit timestamp then has it too.
func (m *model) alignStamp(p part, stamp timestamp) timestamp {
	for m.hasSharedLocks && m.bug != bugPrepareNotAligned && stamp%residueCount != p.getResidue() {
		stamp++
	}
	return stamp
}

// canShare reports whether p may be prepared beside the prepared part with holderIndex, although both write a key.
func (m *model) canShare(r *machine, p part, holderIndex int) bool {
	holder := m.parts[holderIndex]
	isSameCall := p.isHome && holder.isHome && p.request == holder.request && m.bug != bugRepeatSharesHomeKey
	hasSameResidue := p.getResidue() == holder.getResidue() && m.bug != bugEqualResiduesShare
	hasSameMode := (m.requests[p.request].delta == 0) == (m.requests[holder.request].delta == 0)
	return m.hasSharedLocks && r.sharedParts>>holderIndex&1 != 0 && hasSameMode && !isSameCall && !hasSameResidue && m.hasReserve(r, p)
}

// hasReserve reports whether no subset of the prepared additions and of those of p can overflow, with or without an expiry.
func (m *model) hasReserve(r *machine, p part) bool {
	for key := range keyCount {
		if m.requests[p.request].delta == 0 || !p.writes.containsKey(key) {
			continue
		}
		highest, lowest := max(r.counters[key], 0), min(r.counters[key], 0)
		if m.bug == bugReserveIgnoresExpiry {
			highest, lowest = r.counters[key], r.counters[key]
		}
		for index, other := range m.parts {
			if other == p || r.votes[index].state == votePrepared && other.writes.containsKey(key) {
				delta := m.requests[other.request].delta
				highest, lowest = highest+max(delta, 0), lowest+min(delta, 0)
			}
		}
		if highest > maxCounter && m.bug != bugNoUpperReserve || lowest < -maxCounter && m.bug != bugNoLowerReserve {
			return false
		}
	}
	return true
}

// isBlocked reports whether p must wait for a lock before it is prepared.
func (m *model) isBlocked(r *machine, p part) bool {
	unshared := *r
	for index, holder := range m.parts {
		if holder.writes&p.reads|holder.reads&p.writes == 0 && m.canShare(r, p, index) {
			unshared.votes[index] = vote{}
		}
	}
	return m.hasLockConflict(&unshared, p.reads, p.writes)
}

// computeSum returns the value of key after an addition at the given timestamp, and whether the row keeps its expiry.
func (m *model) computeSum(r *machine, p part, key int, at timestamp) (sum int8, keepsExpiry bool) {
	sum = m.requests[p.request].delta
	if expiresAt := m.counterExpiresAt; expiresAt != 0 && expiresAt <= at && !r.restartedCounters.containsKey(key) {
		return sum, false
	}
	return sum + r.counters[key], true
}

// canAdd reports whether the additions of p fit if they follow the applied state at once.
func (m *model) canAdd(r *machine, p part, at timestamp) bool {
	for key := range keyCount {
		if sum, _ := m.computeSum(r, p, key, at); p.writes.containsKey(key) && (sum > maxCounter || sum < -maxCounter) {
			return false
		}
	}
	return true
}

func (m *model) applyAdditions(s *state, r *machine, p part, commit timestamp) {
	s.checkInvariant(m.canAdd(r, p, commit), violationOverflow)
	for key := range keyCount {
		if sum, keepsExpiry := m.computeSum(r, p, key, commit); p.writes.containsKey(key) {
			if r.counters[key] = sum; !keepsExpiry {
				r.restartedCounters |= 1 << key
			}
		}
	}
}

// hasPredecessor reports whether another part of r may commit below commit in a key that the part with index writes.
// The leaseholder may know any decision that the replies permit.
func (m *model) hasPredecessor(s *state, r *rangeState, index int, commit timestamp) bool {
	for otherIndex, other := range m.parts {
		if otherIndex == index || other.writes&m.parts[index].writes == 0 || m.bug == bugDecisionsInArrivalOrder {
			continue
		}
		if v := r.votes[otherIndex]; v.state == votePrepared && max(v.timestamp, m.computeDecision(&s.replies, other.attempt).commit) < commit {
			return true
		}
		for _, entry := range r.pending[:r.pendingCount] {
			if entry.kind == actionPrepare && int(entry.operand) == otherIndex && entry.timestamp < commit {
				return true
			}
		}
	}
	return false
}

// needsConfirmation reports whether r could still prepare a put that shares a key with the part with index, below its commit.
func (m *model) needsConfirmation(s *state, r *rangeState, index int) bool {
	request := m.parts[index].request
	return m.requests[request].delta == 0 && r.votes[index].state == votePrepared && r.sharedParts>>index&1 != 0 && r.clock < s.commits[request]
}

// canAcknowledge reports whether the caller of request can have its commit timestamp.
func (m *model) canAcknowledge(s *state, request int) bool {
	for index, p := range m.parts {
		isConfirmed := s.confirmedParts>>index&1 != 0 || m.bug == bugCommitNotConfirmed
		if p.request == request && !isConfirmed && m.needsConfirmation(s, s.findRange(p.anchor), index) {
			return false
		}
	}
	return s.commits[request] != 0
}

// checkRealTimeOrder requires that a put commits above the put of the same key that was acknowledged before its call.
func (m *model) checkRealTimeOrder(s *state) {
	for index, r := range m.requests {
		if r.followsPrevious && s.commits[index] != 0 {
			s.checkInvariant(s.commits[index] > s.commits[index-1], violationRealTimeOrder)
		}
	}
}
