package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// commitSplitOnTwoReplicas returns when follower has committed a split early, and holder has the entry without knowing that.
// otherFollower misses the entry, and has no disk space for a new replica, so the right half needs the copy in holder's log.
func (s *scenario) commitSplitOnTwoReplicas(key oracle.KeyIndex) {
	s.cutOneWay(s.holder, s.otherFollower, raftChannel, time.Second)
	s.otherFollower.getStore().SetDiskLow(true)
	s.otherFollower.disk.engine.SetFreeBytes(0)
	s.holder.startSplit(key)
	s.requireEvent(time.Second, "the commit of the split", func() bool { return s.model.GetRange(key).Descriptor.Version > 1 })
}

// requireSkippedSplit waits until the left half has failed over, and otherFollower has got it by snapshot.
func (s *scenario) requireSkippedSplit() {
	s.requireTakeover()
	s.runFor(2 * s.parameters.node.System.LivenessTTL)
	isSplit := s.otherFollower.getReplicaStatus(0).Range.Descriptor.Version > 1
	oracle.Require(isSplit && !s.otherFollower.hasReplica(oracle.KeyIndex(s.parameters.keyCount-1)), "%v has not skipped the split", s.otherFollower)
}

func TestSnapshotDoesNotEraseALoggedSplit(t *testing.T) {
	t.Parallel()
	runScenario(t, newCompactingParameters(), func(s *scenario) {
		s.commitSplitOnTwoReplicas(splitKey)
		s.holder.crashProcess()
		s.requireSkippedSplit()
		s.getLeaseholder(0).startSplit(splitKey / 2)
		s.runFor(time.Second)
		s.holder.startProcess()
		hasSplit := s.waitUntil(availabilityTimeout, func() bool { return s.holder.getReplicaStatus(0).Range.Descriptor.Version > 1 })
		oracle.Require(hasSplit && s.holder.hasReplica(splitKey), "%v has lost its copy of the right half", s.holder)
	})
}

func TestSnapshotDoesNotAcknowledgeAWriteToTheRightHalf(t *testing.T) {
	t.Parallel()
	runScenario(t, newCompactingParameters(), func(s *scenario) {
		// One follower commits the entries without applying them, and the other skips them.
		s.follower.getStore().SetFaults(store.Faults{ApplyDelay: time.Minute})
		s.cutOneWay(s.holder, s.otherFollower, raftChannel, 300*time.Millisecond)
		w := s.startPut(s.holder, splitKey)
		s.runFor(20 * time.Millisecond)
		s.holder.startSplit(splitKey)
		s.runFor(3 * time.Second)
		oracle.Require(s.otherFollower.getReplicaStatus(0).Range.Descriptor.Version > 1, "no snapshot has arrived")
		oracle.Require(w.acknowledgedAt == 0, "the write is acknowledged")
	})
}

func TestRemovalDoesNotEraseALoggedSplit(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		p := newParameters(4)
		p.node.Store.RetainedLogBytes = 0
		runScenario(t, p, func(s *scenario) {
			spare := s.findNonMember()
			s.commitSplitOnTwoReplicas(splitKey)
			s.isolateMachine(s.holder, storeChannels, 30*time.Second)
			if isRestarted {
				s.holder.restartAfter(0)
			}
			s.requireSkippedSplit()
			s.requireWithin(availabilityTimeout, func() error {
				if _, isMember := s.model.GetRange(0).Descriptor.FindNode(s.holder.disk.nodeID); !isMember {
					return nil
				}
				s.getLeaseholder(0).process.assignMove(0, s.follower.disk.nodeID, s.otherFollower.disk.nodeID, spare.disk.nodeID)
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
