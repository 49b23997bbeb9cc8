package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func TestSplitDoesNotRecreateADestroyedReplica(t *testing.T) {
	t.Parallel()
	runScenario(t, newManualMoveParameters(), func(s *scenario) {
		spare := s.findNonMember()
		hasRightHalf := func() bool { return spare.hasReplica(splitKey) }

		// The new learner's snapshot, taken before the split, is delayed by less than the transfer's timeout.
		s.holdOneWay(s.holder, spare, snapshotChannel, 4500*time.Millisecond)
		s.startReplicaMove()
		s.runFor(time.Second)
		s.holder.startSplit(splitKey)
		s.runFor(500 * time.Millisecond)

		// Another leaseholder creates the learner's replica of the right half, and removes it.
		s.holder.process.transferLease(splitKey, s.follower.disk.nodeID)
		s.requireEvent(availabilityTimeout, "the right half's snapshot", hasRightHalf)
		s.follower.process.assignMove(splitKey, s.holder.disk.nodeID, s.follower.disk.nodeID, s.otherFollower.disk.nodeID)
		s.requireEvent(availabilityTimeout, "the right half's removal", func() bool { return !hasRightHalf() })
		oracle.Require(!spare.hasReplica(0), "the delayed snapshot has reached %v before the removal", spare)

		s.requireEvent(availabilityTimeout, "the delayed snapshot", hasRightHalf)
		s.requireEvent(availabilityTimeout, "the learner's split", func() bool { return !spare.getReplicaStatus(0).Range.Descriptor.Span.ContainsKey(splitKey.GetKey()) })
		oracle.Require(!hasRightHalf(), "%v has created its destroyed replica again", spare)

		spare.restartAfter(0)
		s.runFor(time.Second)
		oracle.Require(!hasRightHalf(), "%v has created its destroyed replica during recovery", spare)
		s.requireWritable(availabilityTimeout, s.listRanges())
	})
}

func TestSnapshotDoesNotRecreateADestroyedReplica(t *testing.T) {
	t.Parallel()
	p := newManualMoveParameters()
	// The sender's updates end with the removal. If it counted as failed before its chunk arrives, the transfer would be abandoned.
	p.node.Store.PeerTimeout = 4 * time.Second
	runScenario(t, p, func(s *scenario) {
		spare := s.findNonMember()
		hasReplica := func() bool { return spare.hasReplica(0) }

		// The new learner accepts the offer of a snapshot, whose only chunk is delayed by less than the transfer's timeout.
		s.holdOneWay(spare, s.holder, snapshotChannel, 1600*time.Millisecond)
		s.startReplicaMove()
		s.runFor(1500 * time.Millisecond)
		s.holdOneWay(s.holder, spare, snapshotChannel, 3500*time.Millisecond)
		s.runFor(300 * time.Millisecond)

		// Another leaseholder creates the learner's replica, and removes it.
		s.holder.process.transferLease(0, s.follower.disk.nodeID)
		oracle.Require(s.waitUntil(2*time.Second, hasReplica), "%v gets no snapshot from the new leaseholder", spare)
		s.follower.process.assignMove(0, s.holder.disk.nodeID, s.follower.disk.nodeID, s.otherFollower.disk.nodeID)
		oracle.Require(s.waitUntil(time.Second, func() bool { return !hasReplica() }), "%v keeps its removed replica", spare)

		oracle.Require(!s.waitUntil(10*time.Second, hasReplica), "%v has created its destroyed replica again", spare)
	})
}
