package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The record of an ID from the wrong clocks is deleted before their correction, which raises MaxExpiredIssueTime above the time of day.
func TestKnownIssueClocksAheadForOverADayRejectNewUUIDs(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newRequestParameters(), func(s *scenario) {
		const clockError = 48 * time.Hour
		s.stepAllClocks(clockError)
		s.restartAllMachines(time.Second)
		s.requireAcknowledgement(s.newNamedWriter(0, s.holder.clock.ReadWall()))
		s.runFor(2 * testRequestRetention)
		s.stepAllClocks(-clockError)
		s.runFor(time.Minute)
		s.requireAcknowledgement(s.newNamedWriter(0, 0))
		w, counter := s.newNamedWriter(0, s.holder.clock.ReadWall()), getErrorCounter(meta.CodeRequestIDExpired)
		oracle.Require(s.counts[counter] == 0, "a request ID has expired during the setup")
		w.sendAttempt(s.getLeaseholder(0), 0, func() {})
		s.requireEvent(time.Second, "the reply", func() bool { return w.acknowledgedAt != 0 || s.counts[counter] > 0 })
		if w.acknowledgedAt == 0 {
			violation = fmt.Errorf("a new UUIDv7 from a correct clock gets %s", meta.CodeRequestIDExpired)
		}
	})
	testkit.RequireKnownIssue(t, violation)
}
