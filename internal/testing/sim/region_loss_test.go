package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// Neither follower accepts the lease, so the holder must promote its replacement.
func TestLeaseholderWithoutASuccessorSwapsItselfOut(t *testing.T) {
	t.Parallel()
	runScenario(t, newManualMoveParameters(), func(s *scenario) {
		spare := s.findNonMember()
		s.follower.getStore().SetDraining(true)
		s.otherFollower.getStore().SetDraining(true)
		s.runFor(time.Second)
		s.holder.process.assignMove(0, spare.disk.nodeID, s.follower.disk.nodeID, s.otherFollower.disk.nodeID)
		s.requireEvent(availabilityTimeout, "the move", func() bool {
			descriptor := s.model.GetRange(0).Descriptor
			oracle.Require(descriptor.IsJoint() || descriptor.CountVoters() == oracle.VoterCount, "the replicas are %v", descriptor.Replicas)
			_, hasHolder := descriptor.FindNode(s.holder.disk.nodeID)
			return !hasHolder
		})
		s.requirePut(spare)
	})
}
