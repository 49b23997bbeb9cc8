package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// The only witness of a write runs on a disk that the system group would refuse, and reaches no member.
func TestNodeAnswersAsAWitnessOnlyOnAnAcceptedDisk(t *testing.T) {
	t.Parallel()
	runScenario(t, newTwoRangeParameters(), func(s *scenario) {
		restored, witness := s.follower, s.holder
		backup, otherDisk := restored.copyDisk(), witness.copyDisk()
		s.runFor(2 * time.Second)
		s.writeWithout(witness, s.otherFollower, 0)
		restored.restoreUndetectably(backup)
		s.isolateMachine(witness, storeChannels, 3*time.Second)
		s.runFor(2 * time.Second)
		s.isolateMachine(witness, systemChannels, witnessOutage)
		currentDisk := witness.disk
		witness.restoreDisk(otherDisk, 0)
		s.runFor(witnessOutage - time.Second)
		oracle.Require(slices.Contains(restored.process.node.Store.GetStatus().AwaitedNodes, witness.disk.nodeID), "%v no longer waits for %v", restored, witness)
		witness.restoreDisk(currentDisk, 0)
		s.requireProgress()
	})
}
