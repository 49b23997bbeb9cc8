package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/watch"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// runUndecidedCommitScenario runs script while the commit of firstKey and secondKey waits for the majority of firstKey.
// All replicas of secondKey run, and the first of them holds the lease.
func runUndecidedCommitScenario(t *testing.T, script func(s *scenario, replicas []*machine)) {
	t.Helper()
	runScenario(t, newTransactionParameters(6), func(s *scenario) {
		s.placeRange(firstKey, 0, 1, 2)
		s.placeRange(secondKey, 3, 4, 5)
		crashed := s.machines[:2]
		for _, m := range crashed {
			m.crashProcess()
		}
		s.newPutTransactor(firstKey, secondKey).sendOnlyPrepares(2)
		s.runFor(15 * time.Second)
		s.writeKeys(secondKey + 1)
		s.runFor(2 * followerReadAge)
		s.requirePreparedCount(0, 3)
		script(s, s.machines[3:])
		for _, m := range crashed {
			m.startProcess()
		}
		s.requireProgress()
	})
}

// listReadsOf returns a get and a scan of the keys from start to end, at the age of a follower read.
func (s *scenario) listReadsOf(mode meta.ReadMode, start, end oracle.KeyIndex) []meta.Read {
	get := meta.Read{Mode: mode, Timestamp: s.readClusterTime().Add(-followerReadAge)}
	scan := get
	scan.IsScan, scan.Span, scan.RowLimit = true, meta.Span{Start: start.GetKey(), End: end.GetKey()}, 10
	for key := start; key < end; key++ {
		get.Keys = append(get.Keys, key.GetKey())
	}
	return []meta.Read{get, scan}
}

func TestUndecidedCommitStopsOnlyRecentReadsOfItsKeys(t *testing.T) {
	t.Parallel()
	runUndecidedCommitScenario(t, func(s *scenario, replicas []*machine) {
		for _, m := range replicas {
			for _, mode := range []meta.ReadMode{meta.ReadExact, meta.ReadBounded} {
				for _, read := range s.listReadsOf(mode, secondKey+1, secondKey+2) {
					requestErr := m.process.serveRead(s.model.BeginRead(read), read)
					oracle.Require(requestErr == nil, "%v refuses %+v, outside the commit: %v", m, read, requestErr)
				}
				for _, read := range s.listReadsOf(mode, secondKey, secondKey+2) {
					requestErr := m.process.serveRead(s.model.BeginRead(read), read)
					oracle.Require(requestErr != nil && requestErr.Code == meta.CodeNotClosed, "%v answers %+v with error %v, expected not_closed", m, read, requestErr)
				}
			}
		}
	})
}

func TestUndecidedCommitStopsOnlyLeaseholderReadsOfItsKeys(t *testing.T) {
	t.Parallel()
	runUndecidedCommitScenario(t, func(s *scenario, replicas []*machine) {
		for _, mode := range []meta.ReadMode{meta.ReadStrong, meta.ReadExact} {
			for _, start := range []oracle.KeyIndex{secondKey, secondKey + 1} {
				for _, read := range s.listReadsOf(mode, start, secondKey+2) {
					read.Timestamp = s.readClusterTime()
					var isDone, isServed bool
					replicas[0].process.startLeaseholderRead(read, func(requestErr *meta.Error) { isDone, isServed = true, requestErr == nil })
					s.requireEvent(5*time.Second, "the end of the read", func() bool { return isDone })
					oracle.Require(isServed == (start != secondKey), "whether %+v is served is %t", read, isServed)
				}
			}
		}
	})
}

// A watch follows the closed timestamp of the whole range.
func TestKnownIssueUndecidedCommitStopsWatchesOfOtherKeys(t *testing.T) {
	t.Parallel()
	var violation error
	runUndecidedCommitScenario(t, func(s *scenario, _ []*machine) {
		span, after := meta.Span{Start: (secondKey + 1).GetKey(), End: (secondKey + 2).GetKey()}, s.readClusterTime()
		w := &watcher{session: watch.NewSession(span, after), checker: s.model.BeginWatch(span, after)}
		s.stopWatches()
		s.watchers.all[0] = w
		s.runFor(10 * time.Second)
		if oracle.Require(s.watchers.all[0] == w, "the watch has failed"); w.session.GetResolved() <= after {
			violation = errors.New("a watch of a key outside the commit has resolved nothing for 10 s")
		}
	})
	testkit.RequireKnownIssue(t, violation)
}
