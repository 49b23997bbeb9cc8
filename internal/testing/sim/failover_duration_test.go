package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The crashes cover the interval between two heartbeats.
func TestKnownIssueFailoverExceedsItsDocumentedTime(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.regionLatency = 73 * time.Millisecond
	var violation error
	for offset := time.Duration(0); offset < p.node.System.HeartbeatInterval; offset += p.node.System.HeartbeatInterval / 2 {
		runScenario(t, p, func(s *scenario) {
			s.runFor(offset)
			s.holder.crashProcess()
			start := s.now
			var writers []*writer
			for ; !slices.ContainsFunc(writers, func(w *writer) bool { return w.acknowledgedAt != 0 }); s.runFor(20 * time.Millisecond) {
				oracle.Require(s.now-start < availabilityTimeout, "no write is acknowledged")
				writers = append(writers, s.startPut(s.getLeaseholder(0), 0))
			}
			if elapsed := s.now - start; elapsed > nodeFailoverDuration {
				violation = errors.Join(violation, fmt.Errorf("writes resumed after %v", elapsed))
			}
		})
	}
	testkit.RequireKnownIssue(t, violation)
}
