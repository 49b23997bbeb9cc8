package restartmodel

import "slices"

// rule is a rule of the certificates or of the answers, which a model can omit.
type rule string

const (
	ruleNone                     rule = ""
	ruleIssuerExcludes           rule = "issuer_excludes_subject"
	ruleExclusionSurvives        rule = "exclusion_survives_restart"
	ruleOneEpoch                 rule = "certificate_ends_with_a_new_epoch"
	ruleOneProcess               rule = "certificate_ends_with_its_process"
	ruleEarlierMessageDropped    rule = "messages_of_earlier_epochs_are_dropped"
	ruleStartupDrops             rule = "new_process_drops_them_too"
	ruleTermCounts               rule = "certified_term_counts"
	ruleLogCounts                rule = "certified_log_counts"
	ruleVersionKnown             rule = "subject_knows_certified_descriptor"
	ruleNoPendingChange          rule = "issuer_has_no_pending_change"
	ruleDirectQuorum             rule = "direct_reports_form_a_quorum"
	ruleIssuerChecked            rule = "issuer_has_no_check"
	ruleProvisionalAwaited       rule = "provisional_answer_does_not_count"
	ruleFinalAnswerKept          rule = "provisional_answer_replaces_no_final_one"
	ruleBoundsRelayed            rule = "answer_includes_the_verifiers_bounds"
	ruleReportersChecked         rule = "reporters_have_no_check"
	ruleFormerVotersCount        rule = "voters_of_earlier_configurations_count"
	ruleRemovalVoidsAnswers      rule = "removal_of_a_voter_voids_earlier_answers"
	ruleRemovalVoidsExclusions   rule = "removal_of_a_voter_voids_exclusions"
	ruleRemovalVoidsCertificates rule = "removal_of_a_voter_voids_certificates"
	ruleLearnerAwaitsChecks      rule = "verifier_with_a_check_may_have_promoted_the_learner"
	ruleLearnersAsked            rule = "quorum_with_checks_asks_the_learners"
	ruleLearnersCount            rule = "asked_learners_count_as_voters"
)

func (m *model) hasRule(r rule) bool { return m.omitted != r }

func (m *model) takeSnapshot(s *state, index, _ int) bool {
	n := &s.nodes[index]
	n.snapshot = n.disk
	return m.restored.hasNode(index) && spendBudget(&s.budget.snapshots)
}

// excludeNode ends the subject's epoch if that is live. The issuer records the exclusion and issues a certificate, if it may.
// An exclusion without those two would only remove executions.
func (m *model) excludeNode(s *state, issuer, subject int) bool {
	n := &s.nodes[issuer]
	if !m.issuers.hasNode(issuer) || !m.subjects.hasNode(subject) {
		return false
	}
	s.absent |= newNodeSet(subject)
	if m.hasRule(ruleIssuerExcludes) {
		n.ignored |= newNodeSet(subject)
	}
	if m.hasLoggedExclusions && n.check.phase == phaseEnded {
		n.excluded |= newNodeSet(subject)
	}
	r := n.buildReport()
	isChecked := n.check.phase == phaseEnded || !m.hasRule(ruleIssuerChecked)
	if isChecked && (r.loggedVersion == r.appliedVersion || !m.hasRule(ruleNoPendingChange)) {
		s.nodes[subject].certificates[issuer] = r
	}
	return spendBudget(&s.budget.exclusions)
}

// readmitNode starts an epoch of subject. All nodes learn that at once, which is the earliest that they can.
func (m *model) readmitNode(s *state, subject int) {
	if d := &s.delayed; int(d.from) == subject && s.nodes[d.to].ignored.hasNode(subject) && m.hasRule(ruleEarlierMessageDropped) {
		d.isRefused = d.term != 0
	}
	others := ^newNodeSet(subject)
	s.absent &= others
	for index := range m.nodeCount {
		n := &s.nodes[index]
		n.ignored, n.excluded, n.snapshot.excluded = n.ignored&others, n.excluded&others, n.snapshot.excluded&others
	}
}

// startEpoch is a heartbeat of a process whose epoch has ended, or a restart that the boot marker covers.
func (m *model) startEpoch(s *state, index, _ int) bool {
	if !s.absent.hasNode(index) {
		return false
	}
	if m.readmitNode(s, index); m.hasRule(ruleOneEpoch) {
		s.nodes[index].certificates = [maxNodeCount]report{}
	}
	return spendBudget(&s.budget.epochs)
}

// rebootNode includes the first epoch of the new process. A node that is down is one that takes no action.
func (m *model) rebootNode(s *state, index int) bool {
	m.readmitNode(s, index)
	n := &s.nodes[index]
	own := n.buildReport()
	n.stepDown()
	n.check = check{phase: phaseWaiting, term: own.term, appliedVersion: own.appliedVersion, loggedVersion: own.loggedVersion, certificates: n.certificates}
	if m.hasRule(ruleOneProcess) {
		n.certificates = [maxNodeCount]report{}
	}
	if n.ignored = 0; m.hasRule(ruleExclusionSurvives) {
		n.ignored = s.absent
	}
	m.addVersions(s, index, own)
	m.readDirectory(s, index, 0)
	m.answerFromLaggingNodes(s, index)
	if d := &s.delayed; int(d.to) == index {
		d.isRefused = d.isFromEarlierProcess && m.hasRule(ruleStartupDrops)
	} else if d.term != 0 && int(d.from) == index {
		d.isFromEarlierProcess = true
	}
	return spendBudget(&s.budget.reboots)
}

func (m *model) rebootOnCurrentDisk(s *state, index, _ int) bool {
	return m.rebooted.hasNode(index) && m.rebootNode(s, index)
}

// restoreNode is not possible if no keeper would remain, because no protocol survives that.
func (m *model) restoreNode(s *state, index, _ int) bool {
	n, o := &s.nodes[index], &s.oracle
	if n.snapshot.term == 0 {
		return false
	}
	n.disk = n.snapshot
	logHolders, termHolders := m.findHolders(s)
	o.logKeepers, o.termKeepers = o.logKeepers&logHolders, o.termKeepers&termHolders
	return o.logKeepers != 0 && o.termKeepers != 0 && m.rebootNode(s, index)
}

// answerFromLaggingNodes takes their earliest answers, which are the lowest, and so allow every execution that later ones do.
func (m *model) answerFromLaggingNodes(s *state, requester int) {
	for verifier := range m.nodeCount {
		if m.lagging.hasNode(verifier) {
			m.answerRequest(s, verifier, requester)
		}
	}
}

// readDirectory happens at each reboot, and may happen again.
func (m *model) readDirectory(s *state, index, _ int) bool {
	if !m.hasDirectory || s.nodes[index].check.phase != phaseWaiting {
		return false
	}
	m.addVersions(s, index, report{appliedVersion: s.oracle.committed.getVersion(s.oracle.committed.length)})
	return true
}

func (m *model) addVersions(s *state, index int, r report) {
	c := &s.nodes[index].check
	previous := m.findVoters(c)
	c.appliedVersion = max(c.appliedVersion, r.appliedVersion)
	c.loggedVersion = max(c.loggedVersion, r.loggedVersion, c.appliedVersion)
	if c.voters |= m.findVoters(c); !m.hasRule(ruleFormerVotersCount) {
		c.voters = m.findVoters(c)
	}
	if previous&^m.findVoters(c) != 0 {
		if c.removalVersion = c.appliedVersion; m.hasRule(ruleRemovalVoidsAnswers) {
			c.outdated = c.answered
		}
	}
}

// addBounds takes the end of the verifier's own log beside r, which may have a relayed one.
func (m *model) addBounds(n *node, verifier int, r report, own position) {
	c, last := &n.check, n.log.getLastPosition()
	if c.term, c.ends[verifier], c.ownEnds[verifier] = max(c.term, r.term), 0, 0; r.last > last {
		c.ends[verifier] = r.last
	}
	if own > last && m.nodeCount > 3 {
		c.ownEnds[verifier] = own
	}
}

func (m *model) listCheckedConfigurations(c *check) []configuration {
	return m.configurations[c.appliedVersion : c.loggedVersion+1]
}

func (m *model) findVoters(c *check) (voters nodeSet) {
	for _, checked := range m.listCheckedConfigurations(c) {
		voters |= checked.getVoters()
	}
	return voters
}

func (m *model) findAwaited(n *node, index int) nodeSet {
	c, excluded := &n.check, n.excluded
	if c.removalVersion != 0 && m.hasRule(ruleRemovalVoidsExclusions) {
		excluded = 0
	}
	return (m.findVoters(c) | m.findPromotionCandidates(c, index)) &^ (newNodeSet(index) | c.answered&^c.outdated | excluded)
}

func (m *model) findPromotionCandidates(c *check, index int) nodeSet {
	isOldQuorum := func(checked configuration) bool { return checked.hasQuorum(c.checking | newNodeSet(index)) }
	if !m.hasListedLearners || !m.hasRule(ruleLearnersAsked) || !slices.ContainsFunc(m.listCheckedConfigurations(c), isOldQuorum) {
		return 0
	}
	return (1<<m.nodeCount - 1) &^ m.findVoters(c)
}

// needsFinalAnswers reports whether a quorum can have a third member, beside the replica and its leader.
func (m *model) needsFinalAnswers(c *check) bool {
	return c.voters.countNodes() > 3 || c.hasPromotionCandidate
}

// answerRequest can repeat an answer, which then replaces the ends of the previous one.
func (m *model) answerRequest(s *state, verifier, requester int) bool {
	v, n := &s.nodes[verifier], &s.nodes[requester]
	c, r, sender := &n.check, v.buildReport(), newNodeSet(verifier)
	isFirst := c.phase == phaseWaiting && (m.findAwaited(n, requester)|c.provisional)&sender != 0
	isProvisional := m.nodeCount > 3 && v.check.phase == phaseWaiting && m.findAwaited(v, verifier) != 0
	own := r.last
	if isFirst {
		m.addVersions(s, requester, r)
		isCounted := (m.configurations[c.appliedVersion].getVoters() &^ n.excluded).hasNode(verifier)
		if c.outdated &^= sender; isCounted && r.appliedVersion >= c.removalVersion {
			c.removalVersion, c.outdated = 0, 0
		}
	}
	if isFirst {
		if c.checking &^= sender; m.hasLearnerPass && v.check.phase != phaseEnded && m.hasRule(ruleLearnerAwaitsChecks) {
			c.checking |= sender
		}
		c.hasPromotionCandidate = c.hasPromotionCandidate || m.findPromotionCandidates(c, requester) != 0 && m.hasRule(ruleLearnersCount)
	}
	if !isProvisional && m.needsFinalAnswers(c) && m.hasRule(ruleBoundsRelayed) {
		r.term, r.last = max(r.term, v.check.term), max(r.last, slices.Max(v.check.ownEnds[:]))
	}
	if !isFirst {
		// A later answer that raises an end only removes executions.
		if r.last >= c.ends[verifier] || isProvisional && m.needsFinalAnswers(c) && m.hasRule(ruleFinalAnswerKept) {
			return false
		}
		r.term = 0
	}
	if m.addBounds(n, verifier, r, own); !isFirst {
		return true
	}
	if c.provisional &^= sender; isProvisional {
		c.provisional |= sender
	}
	if c.answered, c.certificates[verifier] = c.answered|sender, (report{}); v.check.phase != phaseEnded && m.hasRule(ruleReportersChecked) {
		c.certificates = [maxNodeCount]report{}
	}
	if d := &s.delayed; d.isFromEarlierProcess && int(d.from) == requester && int(d.to) == verifier {
		d.isRefused = true // The request names the new process.
	}
	return true
}

func (m *model) passCheck(s *state, index, _ int) bool {
	n := &s.nodes[index]
	awaited := m.findAwaited(n, index)
	if m.needsFinalAnswers(&n.check) && m.hasRule(ruleProvisionalAwaited) {
		awaited |= n.check.provisional & n.check.voters
	}
	mayHaveVoted := !m.hasLearnerPass || slices.ContainsFunc(m.listCheckedConfigurations(&n.check), func(c configuration) bool {
		return c.getVoters().hasNode(index) || c.hasQuorum(awaited|n.check.checking)
	})
	if n.check.phase != phaseWaiting || awaited != 0 && mayHaveVoted {
		return false
	}
	n.check.checking, n.check.removalVersion, n.check.outdated = 0, 0, 0
	n.enterTerm(n.check.term)
	n.check.phase, n.check.answered, n.check.provisional, n.check.certificates = phasePassed, 0, 0, [maxNodeCount]report{}
	return true
}

// passWithCertificates takes a certificate for each verifier that has not answered.
func (m *model) passWithCertificates(s *state, index, _ int) bool {
	n := &s.nodes[index]
	c := &n.check
	if c.phase != phaseWaiting || c.removalVersion != 0 && m.hasRule(ruleRemovalVoidsCertificates) {
		return false
	}
	for _, checked := range m.listCheckedConfigurations(c) {
		if !checked.hasQuorum(c.answered|newNodeSet(index)) && m.hasRule(ruleDirectQuorum) {
			return false
		}
	}
	awaited := m.findAwaited(n, index)
	for issuer, r := range c.certificates {
		if !awaited.hasNode(issuer) {
			continue
		}
		if r.term == 0 || r.appliedVersion > c.appliedVersion && m.hasRule(ruleVersionKnown) {
			return false
		}
		if !m.hasRule(ruleTermCounts) {
			r.term = 0
		}
		if !m.hasRule(ruleLogCounts) {
			r.last = 0
		}
		m.addBounds(n, issuer, r, r.last)
	}
	c.answered, c.provisional, c.outdated = c.answered|awaited, 0, 0
	return awaited != 0 && m.passCheck(s, index, 0)
}

// isBehindVerifier ignores the logs of nodes that do not vote, as restartcheck.Check.RestrictReports does.
func (m *model) isBehindVerifier(n *node, last position) bool {
	voters := m.configurations[max(n.check.appliedVersion, n.log.getVersion(n.applied))].getVoters()
	for verifier, end := range n.check.ends {
		if last < end && voters.hasNode(verifier) {
			return true
		}
	}
	return false
}

// endReachedChecks follows each action. Once no check is left, every holder counts as a keeper again.
func (m *model) endReachedChecks(s *state) {
	hasCheck := false
	for index := range m.nodeCount {
		n := &s.nodes[index]
		if n.check.phase == phasePassed && n.log.getTerm(n.applied) >= n.check.term && !m.isBehindVerifier(n, n.log.getPosition(n.applied)) {
			n.check = check{}
		}
		hasCheck = hasCheck || n.check.phase != phaseEnded
	}
	if !hasCheck {
		s.oracle.logKeepers, s.oracle.termKeepers = m.findHolders(s)
	}
}
