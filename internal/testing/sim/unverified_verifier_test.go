package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// The only verifier of a write runs on a disk that the system group would refuse, and reaches no member.
func TestNodeAnswersAsAVerifierOnlyOnAnAcceptedDisk(t *testing.T) {
	t.Parallel()
	runScenario(t, newTwoRangeParameters(), func(s *scenario) {
		restored, verifier := s.follower, s.holder
		backup, otherDisk := restored.copyDisk(), verifier.copyDisk()
		s.runFor(2 * time.Second)
		s.writeWithout(verifier, s.otherFollower, 0)
		restored.restoreUndetectably(backup)
		s.isolateMachine(verifier, storeChannels, 3*time.Second)
		s.runFor(2 * time.Second)
		s.isolateMachine(verifier, systemChannels, verifierOutage)
		currentDisk := verifier.disk
		verifier.restoreDisk(otherDisk, 0)
		s.runFor(verifierOutage - time.Second)
		oracle.Require(slices.Contains(restored.getStore().GetStatus().AwaitedNodes, verifier.disk.nodeID), "%v no longer waits for %v", restored, verifier)
		verifier.restoreDisk(currentDisk, 0)
		s.requireProgress()
	})
}
