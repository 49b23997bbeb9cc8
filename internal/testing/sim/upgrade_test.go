package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// The log has only heartbeats of the previous release when the first request arrives.
func TestFinalizationJustAfterAFullRestartActivatesTheNewVersion(t *testing.T) {
	t.Parallel()
	for _, machineCount := range []int{1, 3} {
		runScenario(t, newParameters(machineCount), func(s *scenario) {
			s.upgrade.requestedAt = s.now
			for _, m := range s.machines {
				m.hasNextBinary = true
				m.restartAfter(time.Second)
			}
			isFinalized := false
			for deadline := s.now + availabilityTimeout; !isFinalized; s.runFor(time.Millisecond) {
				oracle.Require(s.now < deadline, "no finalization succeeded within %v", availabilityTimeout)
				for _, p := range s.listProcesses() {
					p.node.Member.FinalizeUpgrade(0, func(active clusterversion.Version, err error) {
						oracle.Require(err != nil || active == s.getNextVersion(), "a finalization succeeded with version %d, expected %d", active, s.getNextVersion())
						isFinalized = isFinalized || err == nil
					})
				}
			}
		})
	}
}
