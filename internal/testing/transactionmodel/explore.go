package transactionmodel

import (
	"cmp"
	"hash/maphash"
	"math/rand/v2"
	"slices"
)

// part is the share of one attempt that the coordinator sends to one range.
type part struct {
	request, attempt    int
	keys, reads, writes keySet
	// anchor is the key that stores the vote: the lowest written key, or else the lowest key.
	anchor int
	// isHome is true if anchor is the request's lowest written key, which also stores the request result.
	isHome, isSingleRange bool
}

type model struct {
	scenario
	bug   bug
	parts []part
}

func newModel(sc scenario, b bug) *model {
	m, attempt := &model{scenario: sc, bug: b}, 0
	for index, r := range sc.requests {
		for _, partition := range r.attempts {
			for _, keys := range partition {
				p := part{request: index, attempt: attempt, keys: keys & (r.reads | r.writes), reads: keys & r.reads, writes: keys & r.writes}
				p.anchor = cmp.Or(p.writes, p.keys).getLowestKey()
				p.isHome, p.isSingleRange = p.anchor == r.writes.getLowestKey(), len(partition) == 1
				m.parts = append(m.parts, p)
			}
			attempt++
		}
	}
	return m
}

func (m *model) newInitialState() state {
	initial := machine{versions: [keyCount]versionSet{1, 1, 1}, counters: m.initialCounters}
	s := state{budget: m.budget, oracle: oracle{history: initial.versions}}
	for index, keys := range m.initialRanges {
		m.copyKeys(&s.ranges[index].machine, &initial, keys)
	}
	for index, r := range m.requests {
		s.clients[index].hasRead = r.reads == 0 && !r.followsPrevious
	}
	return s
}

type result struct {
	stateCount, transitionCount int
	actionCounts                [len(actionNames)]int
	violation                   violation
	trace                       []action
}

func (m *model) runTransition(s *state, a action, r *result) {
	m.executeAction(s, a)
	m.checkReads(s)
	r.transitionCount++
	r.actionCounts[a.kind]++
}

// exploreAllStates is a depth-first search that identifies states by a 64-bit hash. It stops at the first violation.
func (m *model) exploreAllStates() (r result) {
	seed, visited := maphash.MakeSeed(), map[uint64]struct{}{}
	var visitState func(s state)
	visitState = func(s state) {
		hash := maphash.Comparable(seed, s)
		if _, isVisited := visited[hash]; isVisited {
			return
		}
		visited[hash] = struct{}{}
		if m.checkState(&s); s.violation != violationNone {
			r.violation = s.violation
			return
		}
		for _, a := range m.listActions(&s) {
			next := s
			m.runTransition(&next, a, &r)
			if visitState(next); r.violation != violationNone {
				r.trace = slices.Insert(r.trace, 0, a)
				return
			}
		}
	}
	visitState(m.newInitialState())
	r.stateCount = len(visited)
	return r
}

const maxWalkLength = 150

// runRandomWalks draws new weights for the action kinds in each walk, so that aborts do not dominate.
func (m *model) runRandomWalks(walkCount int) (r result) {
	for walk := 0; walk < walkCount && r.violation == violationNone; walk++ {
		random, s := rand.New(rand.NewPCG(uint64(walk), 0)), m.newInitialState()
		var weights [len(actionNames)]float64
		for kind := range weights {
			weights[kind] = float64(int(1) << random.IntN(7))
		}
		weights[actionQuery] /= 32
		for r.trace = nil; len(r.trace) < maxWalkLength && r.violation == violationNone; r.violation = s.violation {
			selected, highestScore := action{}, 0.0
			for _, a := range m.listActions(&s) {
				if score := weights[a.kind] / random.ExpFloat64(); score > highestScore {
					selected, highestScore = a, score
				}
			}
			if highestScore == 0 {
				break
			}
			r.trace = append(r.trace, selected)
			m.runTransition(&s, selected, &r)
			m.checkState(&s)
		}
	}
	return r
}
