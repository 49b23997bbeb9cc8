// Package transactionmodel checks the transaction protocol by state space exploration. It shares no code with the store.
// It also covers range merges, which the store lacks. Unlike the store, it validates at apply, and its recover truncates.
//
// Raft is one log per range, clocks are unsynchronized counters, and every message can be delivered at any time, any
// number of times. machine.go is the replicated state machine, actions.go and cluster.go are the transitions,
// sharing.go adds shared write locks, invariants.go is the specification, and scenarios.go has the bounds and the planted bugs.
package transactionmodel

import "math/bits"

const (
	keyCount, maxRanges, maxRequests, maxParts = 3, 3, 4, 11

	maxTimestamp      timestamp = 55
	infiniteTimestamp timestamp = 63
	// absentVersion is the visible version of a key whose TTL has expired.
	absentVersion = infiniteTimestamp
)

type timestamp uint8

// keySet has one bit per key. A validated span is a keySet.
type keySet uint8

func (k keySet) containsKey(key int) bool { return k>>key&1 != 0 }
func (k keySet) getLowestKey() int        { return bits.TrailingZeros8(uint8(k)) }

// versionSet has one bit per version timestamp of a key. Bit 0 is the initial version.
type versionSet uint64

func (v versionSet) selectThrough(limit timestamp) versionSet { return v & (2<<limit - 1) }
func (v versionSet) getNewestTimestamp() timestamp            { return timestamp(bits.Len64(uint64(v)) - 1) }

type voteState uint8

const (
	voteNone voteState = iota
	// votePrepared is the only state that holds locks.
	votePrepared
	voteCommitted
	voteAborted
	voteRefused
	voteConditionFailed
)

// vote is the replicated record of one part. timestamp is the prepare timestamp, or the commit timestamp in voteCommitted.
type vote struct {
	state                 voteState
	timestamp, validUntil timestamp
}

type requestResult uint8

const (
	resultNone requestResult = iota
	resultCommitted
	resultFailed
)

// machine is one replica's applied state and closed timestamp.
type machine struct {
	versions                    [keyCount]versionSet
	votes                       [maxParts]vote
	results                     [maxRequests]requestResult
	keys                        keySet
	lastWrite, closed, frozenAt timestamp
	// counters has the values that additions change. restartedCounters have expired, and have had an addition since.
	counters          [keyCount]int8
	restartedCounters keySet
	// sharedParts has one bit per part whose lock the leaseholder may share. A new leaseholder shares none that it inherits.
	sharedParts uint16
}

// getPromise returns the timestamp through which every write is applied or prepared. Lease changes use it.
func (m *model) getPromise(r *machine) timestamp {
	closed := max(r.closed, r.lastWrite)
	if r.frozenAt != 0 && m.bug != bugFrozenRangeCloses {
		return min(closed, r.frozenAt)
	}
	return closed
}

// getReadLimit returns the closed timestamp that r publishes. It bounds the reads of all keys of the range.
func (m *model) getReadLimit(r *machine) timestamp {
	if m.bug == bugReadIgnoresLocks {
		return m.getPromise(r)
	}
	return m.getResolved(r)
}

// getResolved returns the promise, capped below the timestamp of every prepared part.
func (m *model) getResolved(r *machine) timestamp {
	if m.bug == bugResolvedIsLastWrite {
		return r.lastWrite
	}
	resolved := m.getPromise(r)
	for index, p := range m.parts {
		if v := r.votes[index]; v.state == votePrepared && (p.writes != 0 || m.bug != bugResolvedIgnoresReadLocks) {
			resolved = min(resolved, v.timestamp-1)
		}
	}
	return resolved
}

func (m *model) hasLockConflict(r *machine, reads, writes keySet) bool {
	for index, holder := range m.parts {
		if m.bug == bugNoReadLocks {
			holder.reads = 0
		}
		if r.votes[index].state == votePrepared && holder.writes&(reads|writes)|holder.reads&writes != 0 {
			return true
		}
	}
	return false
}

// getVisibleVersion returns the version that a transaction with commit timestamp at reads.
func (m *model) getVisibleVersion(versions versionSet, key int, at timestamp) (version, expiresAt timestamp) {
	version = versions.selectThrough(at - 1).getNewestTimestamp()
	switch expiresAt = m.initialExpiresAt[key]; {
	case version != 0 || expiresAt == 0:
		return version, infiniteTimestamp
	case expiresAt <= at:
		return absentVersion, infiniteTimestamp
	}
	return version, expiresAt
}

// validateReads compares the versions at stamp with those that the client has read.
func (m *model) validateReads(s *state, r *machine, p part, stamp timestamp) (validUntil timestamp, isValid bool) {
	validUntil = infiniteTimestamp
	for key := range keyCount {
		if !p.reads.containsKey(key) {
			continue
		}
		version, expiresAt := m.getVisibleVersion(r.versions[key], key, stamp)
		if version != s.clients[p.request].readVersions[key] {
			return 0, false
		}
		if m.bug != bugVoteIgnoresTTL {
			validUntil = min(validUntil, expiresAt)
		}
	}
	return validUntil, true
}

// applyEntry is the replicated state machine for the entries of transactions.
func (m *model) applyEntry(s *state, r *machine, entry action) {
	p, v := m.parts[entry.operand], &r.votes[entry.operand]
	published := m.getReadLimit(r)
	defer func() { s.checkInvariant(m.getReadLimit(r) >= published, violationClosedDecreases) }()
	if entry.kind.isStamped() {
		s.checkInvariant(entry.timestamp > r.lastWrite, violationLogOrder)
		r.lastWrite = entry.timestamp
	}
	switch entry.kind {
	case actionCommitSingleRange:
		m.applySingleRange(s, r, p, entry.timestamp)
	case actionPrepare:
		if v.state == voteNone {
			hasReserve := m.hasReserve(r, p)
			if *v = m.evaluatePrepare(s, r, p, entry.timestamp); v.state == votePrepared && m.hasSharedLocks && hasReserve {
				r.sharedParts |= 1 << entry.operand
			}
		}
	case actionQuery:
		if v.state == voteNone && r.lastWrite < m.expiration {
			if m.bug == bugRefusalNotLogged {
				s.replies[entry.operand].isRefused = true
			} else {
				v.state = voteRefused
			}
		}
	case actionDecideCommit:
		if v.state == votePrepared {
			*v = vote{state: voteCommitted, timestamp: entry.timestamp}
			s.checkInvariant(entry.timestamp > published, violationWriteBelowClosed)
			m.writeVersions(s, r, p, entry.timestamp)
			if m.raisesWriteFloor(p) {
				r.lastWrite = max(r.lastWrite, entry.timestamp)
			}
		}
	case actionDecideAbort:
		// A stale abort can reach a committed vote after another part has deleted its vote. It has no effect.
		if v.state == votePrepared {
			*v = vote{state: voteAborted}
		}
	case actionRecordFailure:
		if r.results[p.request] == resultNone && !m.hasLockConflict(r, 0, 1<<p.anchor) {
			r.results[p.request] = resultFailed
		}
	case actionDeleteVote:
		*v = vote{}
	}
}

func (m *model) raisesWriteFloor(p part) bool {
	return p.writes != 0 || m.bug != bugReadOnlyPartKeepsFloor
}

// evaluatePrepare returns voteNone on a lock conflict: the leaseholder queues the part and proposes it again.
func (m *model) evaluatePrepare(s *state, r *machine, p part, stamp timestamp) vote {
	isRepeat := p.isHome && r.results[p.request] != resultNone && m.bug != bugPrepareIgnoresRequestID
	if isRepeat || p.keys&^r.keys != 0 {
		return vote{state: voteRefused}
	}
	if m.isBlocked(r, p) {
		return vote{}
	}
	validUntil, isValid := m.validateReads(s, r, p, stamp)
	if !isValid || !m.canAdd(r, p, stamp) {
		return vote{state: voteConditionFailed}
	}
	return vote{votePrepared, stamp, validUntil}
}

// applySingleRange applies a plain write or a transaction with one part. It takes no lock.
func (m *model) applySingleRange(s *state, r *machine, p part, stamp timestamp) {
	if !m.canCommitSingleRange(r, p) {
		return
	}
	if _, isValid := m.validateReads(s, r, p, stamp); !isValid || !m.canAdd(r, p, stamp) {
		r.results[p.request] = resultFailed
		return
	}
	m.recordCommit(s, p.request, stamp)
	m.writeVersions(s, r, p, stamp)
}

func (m *model) canCommitSingleRange(r *machine, p part) bool {
	isLocked := m.hasLockConflict(r, p.reads, p.writes) && m.bug != bugPlainWriteIgnoresLocks
	return r.results[p.request] == resultNone && p.keys&^r.keys == 0 && !isLocked
}

func (m *model) writeVersions(s *state, r *machine, p part, commit timestamp) {
	if m.requests[p.request].delta != 0 {
		m.applyAdditions(s, r, p, commit)
	}
	for key := range keyCount {
		if p.writes.containsKey(key) {
			s.checkInvariant(commit > r.versions[key].getNewestTimestamp(), violationKeyOrder)
			r.versions[key] |= 1 << commit
		}
	}
	if p.isHome {
		r.results[p.request] = resultCommitted
	}
}

// copyKeys adds keys to target, with their versions and the votes and request results that are stored under them.
func (m *model) copyKeys(target, source *machine, keys keySet) {
	target.keys |= keys
	target.restartedCounters |= source.restartedCounters & keys
	for key := range keyCount {
		if keys.containsKey(key) {
			target.versions[key], target.counters[key] = source.versions[key], source.counters[key]
		}
	}
	for index, p := range m.parts {
		if keys.containsKey(p.anchor) {
			target.votes[index] = source.votes[index]
		}
		if p.isHome && keys.containsKey(p.anchor) {
			target.results[p.request] = source.results[p.request]
		}
	}
}
