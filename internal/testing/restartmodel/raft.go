package restartmodel

func (m *model) getConfiguration(n *node) configuration {
	return m.configurations[n.log.getVersion(n.applied)]
}

func (s *state) canExchange(a, b int) bool {
	first, second := &s.nodes[a], &s.nodes[b]
	return first.check.phase != phaseWaiting && second.check.phase != phaseWaiting && !first.ignored.hasNode(b) && !second.ignored.hasNode(a)
}

func (n *node) stepDown() { n.role, n.votes, n.matches = roleFollower, 0, [maxNodeCount]uint8{} }

func (n *node) enterTerm(term uint8) {
	if term > n.term {
		n.term, n.hasVoted = term, false
		n.stepDown()
	}
}

func (n *node) appendEntry(isChange bool) bool {
	if n.log.length == maxLogLength {
		return false
	}
	n.log.entries[n.log.length] = entry{term: n.term, isChange: isChange}
	n.log.length++
	return true
}

func (m *model) startCampaign(s *state, candidate, _ int) bool {
	n := &s.nodes[candidate]
	if !m.candidates.hasNode(candidate) || n.role == roleLeader || n.check.phase == phaseWaiting ||
		!m.getConfiguration(n).getVoters().hasNode(candidate) || m.isBehindVerifier(n, n.log.getLastPosition()) {
		return false
	}
	if m.campaignsLast && s.budget.reboots > 0 {
		return false
	}
	n.enterTerm(n.term + 1)
	n.role, n.hasVoted, n.votes = roleCandidate, true, newNodeSet(candidate)
	return spendBudget(&s.budget.campaigns)
}

// grantVote does not ask whether the voter knows that it is one, as in etcd/raft.
func (m *model) grantVote(s *state, voter, candidate int) bool {
	v, c := &s.nodes[voter], &s.nodes[candidate]
	last := c.log.getLastPosition()
	if c.role != roleCandidate || !s.canExchange(voter, candidate) || !m.getConfiguration(c).getVoters().hasNode(voter) ||
		c.term < v.term || c.term == v.term && v.hasVoted || last < v.log.getLastPosition() ||
		c.term <= v.check.term || m.isBehindVerifier(v, last) {
		return false
	}
	v.enterTerm(c.term)
	v.hasVoted, c.votes = true, c.votes|newNodeSet(voter)
	if !m.getConfiguration(c).hasQuorum(c.votes) {
		return true
	}
	c.role, c.votes = roleLeader, 0
	m.recordElection(s, c)
	return c.appendEntry(false)
}

func (m *model) proposeWrite(s *state, leader, _ int) bool {
	n := &s.nodes[leader]
	return n.role == roleLeader && spendBudget(&s.budget.writes) && n.appendEntry(false)
}

func (m *model) proposeChange(s *state, leader, _ int) bool {
	n := &s.nodes[leader]
	return n.role == roleLeader && n.applied == n.log.length && int(n.log.getVersion(n.applied))+1 < len(m.configurations) && n.appendEntry(true)
}

// acceptAppend gives follower the whole log of the leader of term.
func (m *model) acceptAppend(s *state, follower int, term uint8, log raftLog) bool {
	f := &s.nodes[follower]
	if term < f.term {
		return false
	}
	f.enterTerm(term)
	if f.stepDown(); !f.log.hasPrefix(log) {
		if !log.hasPrefix(f.log.getPrefix(f.applied)) {
			s.violation, f.applied = violationLostEntry, 0
		}
		f.log = log
	}
	return true
}

// replicateLog is an append and its acknowledgement. The follower learns of a resulting commit from the next one.
func (m *model) replicateLog(s *state, leader, follower int) bool {
	l, f := &s.nodes[leader], &s.nodes[follower]
	if l.role != roleLeader || m.lagging.hasNode(follower) || !s.canExchange(leader, follower) || !m.acceptAppend(s, follower, l.term, l.log) {
		return false
	}
	f.applied, l.matches[follower] = max(f.applied, l.applied), l.log.length
	for index := l.log.length; index > l.applied && l.log.getTerm(index) == l.term; index-- {
		holders := newNodeSet(leader)
		for other, match := range l.matches {
			if match >= index {
				holders |= newNodeSet(other)
			}
		}
		if m.getConfiguration(l).hasQuorum(holders) {
			m.commitLog(s, l, index)
		}
	}
	if l.applied == l.log.length {
		l.matches = [maxNodeCount]uint8{} // They have no further effect, and would multiply the states.
	}
	if !m.getConfiguration(l).getVoters().hasNode(leader) {
		l.stepDown()
	}
	return true
}

func (m *model) delayAppend(s *state, leader, follower int) bool {
	l := &s.nodes[leader]
	if l.role != roleLeader || l.ignored.hasNode(follower) || l.applied == l.log.length || s.delayed.term != 0 {
		return false
	}
	s.delayed = delayedAppend{log: l.log, term: l.term, applied: l.applied, from: uint8(leader), to: uint8(follower)}
	return spendBudget(&s.budget.delays)
}

// deliverAppend commits early if the range has three voters: the follower relies on the leader's sync.
func (m *model) deliverAppend(s *state, follower, _ int) bool {
	message, f := s.delayed, &s.nodes[follower]
	if message.term == 0 || message.isRefused || int(message.to) != follower || f.check.phase == phaseWaiting || f.ignored.hasNode(int(message.from)) ||
		!m.acceptAppend(s, follower, message.term, message.log) {
		return false
	}
	s.delayed, f.applied = delayedAppend{}, max(f.applied, message.applied)
	if len(m.configurations) == 1 && m.configurations[0].incoming.countNodes() == 3 && message.log.length > f.applied {
		m.commitLog(s, f, message.log.length)
	}
	return true
}

func (m *model) commitLog(s *state, n *node, index uint8) {
	o, prefix := &s.oracle, n.log.getPrefix(index)
	switch n.applied = index; {
	case o.committed.hasPrefix(prefix):
	case !prefix.hasPrefix(o.committed):
		s.violation = violationLostEntry
	default:
		o.committed, o.commitTerm = prefix, n.term
		o.logKeepers, _ = m.findHolders(s)
	}
	// A leader of a later term may have been elected before this commit.
	for other := range m.nodeCount {
		m.checkLeader(s, &s.nodes[other])
	}
}

func (m *model) checkLeader(s *state, n *node) {
	if n.role == roleLeader && n.term > s.oracle.commitTerm && !n.log.hasPrefix(s.oracle.committed) {
		s.violation = violationLostEntry
	}
}

func (m *model) recordElection(s *state, leader *node) {
	o := &s.oracle
	if m.checkLeader(s, leader); o.leaderTerms&(1<<leader.term) != 0 {
		s.violation = violationTwoLeaders
	}
	if o.leaderTerms |= 1 << leader.term; leader.term > o.lastLeaderTerm {
		o.lastLeaderTerm = leader.term
		_, o.termKeepers = m.findHolders(s)
	}
}

// findHolders returns the voters of the last committed configuration that have the committed log and the last leader's term.
func (m *model) findHolders(s *state) (logHolders, termHolders nodeSet) {
	committed := &s.oracle.committed
	voters := m.configurations[committed.getVersion(committed.length)].getVoters()
	for index := range m.nodeCount {
		if m.hasListedLearners && !m.getConfiguration(&s.nodes[index]).getVoters().hasNode(index) {
			continue
		}
		if s.nodes[index].log.hasPrefix(*committed) {
			logHolders |= newNodeSet(index)
		}
		if s.nodes[index].term >= s.oracle.lastLeaderTerm {
			termHolders |= newNodeSet(index)
		}
	}
	return logHolders & voters, termHolders & voters
}
