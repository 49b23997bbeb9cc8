package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/store"
)

func TestSnapshotDoesNotEraseALoggedSplit(t *testing.T) {
	runScenario(t, newCompactingParameters(), func(s *scenario) {
		s.holder.startSplit(splitKey)
		// The followers commit early. The leader has the entry, and never learns that it is committed.
		s.requireEvent(time.Second, "the commit of the split", func() bool { return s.model.GetRange(splitKey).Descriptor.Generation > 1 })
		s.holder.crashProcess()
		s.requireFailover()
		s.getLeaseholder(0).startSplit(splitKey / 2)
		s.runFor(time.Second)
		s.holder.startProcess()
		hasSplit := s.waitUntil(availabilityTimeout, func() bool { return s.holder.getReplicaStatus(0).Range.Descriptor.Generation > 1 })
		oracle.Require(hasSplit && s.holder.hasReplica(splitKey), "%v has lost its copy of the right half", s.holder)
	})
}

func TestSnapshotDoesNotAcknowledgeAWriteToTheRightHalf(t *testing.T) {
	runScenario(t, newCompactingParameters(), func(s *scenario) {
		// One follower commits the entries without applying them, and the other skips them.
		s.follower.process.node.Store.SetFaults(store.Faults{ApplyDelay: time.Minute})
		s.cutOneWay(s.holder, s.otherFollower, raftChannel, 300*time.Millisecond)
		w := s.startPut(s.holder, splitKey)
		s.runFor(20 * time.Millisecond)
		s.holder.startSplit(splitKey)
		s.runFor(3 * time.Second)
		oracle.Require(s.otherFollower.getReplicaStatus(0).Range.Descriptor.Generation > 1, "no snapshot has arrived")
		oracle.Require(w.acknowledgedAt == 0, "the write is acknowledged")
	})
}

func TestRemovalDoesNotEraseALoggedSplit(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runScenario(t, newParameters(4), func(s *scenario) {
			spare := s.findNonMember()
			s.holder.startSplit(splitKey)
			// The followers commit early. The leader has the entry, and never learns that it is committed.
			s.requireEvent(time.Second, "the commit of the split", func() bool { return s.model.GetRange(splitKey).Descriptor.Generation > 1 })
			s.isolateMachine(s.holder, storeChannels, 30*time.Second)
			if isRestarted {
				s.holder.restartAfter(0)
			}
			s.requireFailover()
			s.requireWithin(availabilityTimeout, func() error {
				if _, isMember := s.model.GetRange(0).Descriptor.FindNode(s.holder.disk.nodeID); !isMember {
					return nil
				}
				s.getLeaseholder(0).process.orderMove(0, s.follower.disk.nodeID, s.otherFollower.disk.nodeID, spare.disk.nodeID)
				return errors.New("the left half has not moved")
			})
			// No snapshot can give it the right half again.
			s.isolateMachine(s.holder, snapshotChannel, lastingFaultDuration)
			hasLeft := s.waitUntil(progressTimeout, func() bool { return !s.holder.hasReplica(0) })
			oracle.Require(hasLeft, "%v keeps its removed replica", s.holder)
			oracle.Require(s.holder.hasReplica(splitKey), "%v has lost its copy of the right half", s.holder)
		})
	}
}
