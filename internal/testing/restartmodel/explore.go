package restartmodel

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
)

// scenario bounds a search. Node 0 leads at the start.
type scenario struct {
	name           string
	nodeCount      int
	configurations []configuration
	budget         budget
	// These are the nodes that may campaign, reboot on their current disk, reboot on a snapshot, exclude another, and be excluded.
	// Each node in restored starts with a snapshot of its initial disk.
	candidates, rebooted, restored, issuers, subjects nodeSet
	// lagging nodes receive no append, and do not reboot. They answer a check at once.
	lagging nodeSet
	// campaignsLast allows no campaign before the last reboot.
	campaignsLast bool
	// hasDirectory tells a rebooted node the last committed configuration. The real directory can lag.
	hasDirectory bool
	// hasLoggedExclusions lets a rebooted node skip the verifiers that its own disk excludes.
	hasLoggedExclusions bool
	// hasLearnerPass lets a replica that votes in no configuration of its check pass without all answers.
	hasLearnerPass bool
	// hasListedLearners lets a check ask every node that is no voter. It needs hasLearnerPass.
	// A promoted node then counts as a keeper only once it has applied its promotion, because it cannot be elected before.
	hasListedLearners bool
}

type model struct {
	scenario
	omitted rule
	actions []action
}

type actionKind struct {
	format string
	// execute returns false if the action is not possible. It may have modified the state by then.
	execute func(m *model, s *state, first, second int) bool
	isPair  bool
}

const certifiedPassFormat = "%d passes its check with certificates"

var actionKinds = []actionKind{
	{"%d campaigns", (*model).startCampaign, false},
	{"%d votes for %d", (*model).grantVote, true},
	{"%d proposes a write", (*model).proposeWrite, false},
	{"%d proposes a change", (*model).proposeChange, false},
	{"%d replicates to %d", (*model).replicateLog, true},
	{"%d sends a delayed append to %d", (*model).delayAppend, true},
	{"%d receives the delayed append", (*model).deliverAppend, false},
	{"%d takes a snapshot", (*model).takeSnapshot, false},
	{"%d excludes %d", (*model).excludeNode, true},
	{"%d starts an epoch", (*model).startEpoch, false},
	{"%d reboots", (*model).rebootOnCurrentDisk, false},
	{"%d reboots on its snapshot", (*model).restoreNode, false},
	{"%d answers %d", (*model).answerRequest, true},
	{"%d reads the directory", (*model).readDirectory, false},
	{"%d passes its check", (*model).passCheck, false},
	{certifiedPassFormat, (*model).passWithCertificates, false},
}

type action struct{ kind, first, second uint8 }

func (a action) String() string {
	if kind := actionKinds[a.kind]; kind.isPair {
		return fmt.Sprintf(kind.format+";", a.first, a.second)
	}
	return fmt.Sprintf(actionKinds[a.kind].format+";", a.first)
}

func spendBudget(remaining *uint8) bool {
	*remaining--
	return *remaining != 255
}

func newModel(sc scenario, omitted rule) *model {
	m := &model{scenario: sc, omitted: omitted}
	for index, kind := range actionKinds {
		for first := range sc.nodeCount {
			for second := range sc.nodeCount {
				if kind.isPair == (first != second) {
					m.actions = append(m.actions, action{uint8(index), uint8(first), uint8(second)})
				}
			}
		}
	}
	return m
}

func (m *model) newInitialState() state {
	s := state{budget: m.budget, oracle: oracle{commitTerm: initialTerm, lastLeaderTerm: initialTerm, leaderTerms: 1 << initialTerm}}
	for index := range m.nodeCount {
		n := &s.nodes[index]
		if n.term, n.hasVoted = initialTerm, true; m.restored.hasNode(index) {
			n.snapshot = n.disk
		}
	}
	s.nodes[0].role = roleLeader
	m.endReachedChecks(&s)
	return s
}

type result struct {
	stateCount, certifiedPassCount int
	violation                      violation
	trace                          []action
}

// executeAction sets next to the successor of s, and reports whether there is one.
func (m *model) executeAction(s, next *state, a action, r *result) bool {
	kind := &actionKinds[a.kind]
	if *next = *s; !kind.execute(m, next, int(a.first), int(a.second)) {
		return false
	}
	if kind.format == certifiedPassFormat {
		r.certifiedPassCount++
	}
	m.endReachedChecks(next)
	m.clearUnusedFields(next)
	r.violation = next.violation
	return true
}

// exploreAllStates is a depth-first search that identifies states by a 64-bit hash. It stops at the first violation, or after maxStateCount states.
func (m *model) exploreAllStates(maxStateCount int) (r result) {
	seed, visited := maphash.MakeSeed(), map[uint64]struct{}{}
	var visitState func(s *state)
	visitState = func(s *state) {
		next := new(state)
		for _, a := range m.actions {
			if len(visited) >= maxStateCount || !m.executeAction(s, next, a, &r) {
				continue
			}
			hash := maphash.Comparable(seed, *next)
			if _, isVisited := visited[hash]; !isVisited && r.violation == violationNone {
				visited[hash] = struct{}{}
				visitState(next)
			}
			if r.violation != violationNone {
				r.trace = slices.Insert(r.trace, 0, a)
				return
			}
		}
	}
	initial := m.newInitialState()
	visitState(&initial)
	r.stateCount, r.trace = len(visited), m.shortenTrace(r.trace)
	return r
}

// shortenTrace removes actions from the trace of a violation for as long as one remains.
func (m *model) shortenTrace(trace []action) []action {
	for removed := range trace {
		s, next, r := m.newInitialState(), new(state), result{}
		for index, a := range trace {
			if index != removed && m.executeAction(&s, next, a, &r) {
				if s, r.trace = *next, append(r.trace, a); r.violation != violationNone {
					return m.shortenTrace(r.trace)
				}
			}
		}
	}
	return trace
}

const attemptsPerWalk = 2000

// runRandomWalks draws a probability for each action in each walk, so that some links and nodes are nearly down.
func (m *model) runRandomWalks(walkCount int) (r result) {
	probabilities, next := make([]float64, len(m.actions)), new(state)
	for walk := 0; walk < walkCount && r.violation == violationNone; walk++ {
		random, s := rand.New(rand.NewPCG(uint64(walk), 0)), m.newInitialState()
		for index := range probabilities {
			probabilities[index] = 1 / float64(int(1)<<random.IntN(6))
		}
		r.trace = r.trace[:0]
		for attempt := 0; attempt < attemptsPerWalk && r.violation == violationNone; {
			index := random.IntN(len(m.actions))
			if random.Float64() >= probabilities[index] {
				continue
			}
			if attempt++; m.executeAction(&s, next, m.actions[index], &r) && *next != s {
				s, r.trace, r.stateCount = *next, append(r.trace, m.actions[index]), r.stateCount+1
			}
		}
	}
	r.trace = m.shortenTrace(r.trace)
	return r
}

// clearUnusedFields merges the states that differ only in what a reboot would read, once none is left.
func (m *model) clearUnusedFields(s *state) {
	if s.budget.reboots > 0 {
		return
	}
	s.budget.snapshots, s.budget.exclusions, s.budget.epochs, s.budget.delays = 0, 0, 0, 0
	s.oracle.logKeepers, s.oracle.termKeepers = 0, 0
	for index := range m.nodeCount {
		// Ending an exclusion only adds executions.
		n := &s.nodes[index]
		if n.snapshot, n.certificates, n.ignored = (disk{}), [maxNodeCount]report{}, 0; n.check.phase != phaseWaiting {
			n.excluded = 0
		}
	}
	s.absent = 0
}
