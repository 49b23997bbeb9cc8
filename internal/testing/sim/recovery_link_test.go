package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// Only members of the system group relay heartbeats, and the first survivor is the only one.
func TestKnownIssueFailedLinkStopsAllWritesAfterARecovery(t *testing.T) {
	t.Parallel()
	const outage = time.Minute
	runScenario(t, newParameters(5), func(s *scenario) {
		survivors := append(s.listSpareMachines(), s.holder)
		slices.SortFunc(survivors, func(a, b *machine) int { return int(a.disk.nodeID) - int(b.disk.nodeID) })
		s.recoverFromTheHolder()
		s.cutBothWays(survivors[0], survivors[1+slices.IndexFunc(survivors[1:], func(m *machine) bool { return m != s.holder })], allChannels, outage)
		s.runFor(outage / 2)
		w := s.startPut(s.holder, 0)
		var violation error
		if !s.waitUntil(outage/4, func() bool { return w.acknowledgedAt != 0 }) {
			violation = errors.New("two connected survivors have acknowledged no write")
		}
		s.runFor(outage / 2)
		s.requireWritable(progressTimeout, s.listRanges())
		testkit.RequireKnownIssue(t, violation)
	})
}
