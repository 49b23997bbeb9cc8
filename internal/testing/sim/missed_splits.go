package sim

import (
	"math"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

const (
	// missedSplitsKeyCount allows a run of splits that is longer than any list of recent ones would be.
	missedSplitsKeyCount = 60
	// missedSplitsStepTimeout bounds each step of injectMissedSplits, which other faults may prevent.
	missedSplitsStepTimeout = 30 * time.Second
	faultRenewalInterval    = 100 * time.Millisecond
)

// injectMissedSplits leaves the right half of a split with two copies, one of them an unapplied entry on a cut-off leader.
// The left half then splits up to splitCount times, the former leader returns, and the other copy's disk is lost.
// Independent faults practically never form this sequence. It returns the number of splits that the leader has missed.
func (s *simulation) injectMissedSplits(splitCount int) (missedCount int) {
	initial := s.model.GetRange(0).Descriptor
	_, endKey := s.model.ListKeys(initial.Span)
	leader := s.getLeaseholder(0)
	var followers []*machine
	for _, index := range s.random.Perm(len(initial.Replicas)) {
		if m := s.machinesByNode[initial.Replicas[index].NodeID]; m != leader && m != nil {
			followers = append(followers, m)
		}
	}
	if len(followers) != 2 || endKey < 2 || leader.process == nil || !s.canLoseNode {
		return 0
	}
	applier, skipper := followers[0], followers[1]
	s.canLoseNode = false
	setDiskLow := func(isLow bool) {
		if p := skipper.process; p != nil {
			p.storeThread.Post(func() { p.getStore().SetDiskLow(isLow) })
		}
	}
	defer setDiskLow(false)
	skipper.disk.engine.SetFreeBytes(0)
	defer skipper.disk.engine.SetFreeBytes(math.MaxInt64)
	// runStep keeps the links from leader to peers cut, and repeats request, until isDone.
	runStep := func(peers []*machine, request func(holder *process), isDone func() bool) bool {
		for deadline := s.now + missedSplitsStepTimeout; !isDone() && s.now < deadline; s.waitUntil(faultRenewalInterval, isDone) {
			for _, peer := range peers {
				s.cutBothWays(leader, peer, storeChannels, 2*faultRenewalInterval)
			}
			setDiskLow(true)
			if holder := s.getLeaseholder(0).getRunningProcess(); holder != nil {
				request(holder)
			}
		}
		return isDone()
	}
	splitAt := func(key oracle.KeyIndex, peers ...*machine) bool {
		return runStep(peers, func(holder *process) { holder.getStore().Split(key.GetKey(), func(*meta.Error) {}) },
			func() bool { return !s.model.GetRange(0).Descriptor.Span.ContainsKey(key.GetKey()) })
	}

	// The applier commits early, and its acknowledgement never arrives.
	s.cutOneWay(applier, leader, raftChannel, time.Second)
	key := endKey - 1
	for isSplit := splitAt(key, skipper); isSplit && missedCount < splitCount && key > 1; missedCount++ {
		key--
		isSplit = splitAt(key, applier, skipper)
	}
	// The skipper has no right half to offer, so only its snapshot of the left half can tell the leader of the split.
	runStep(followers, func(holder *process) { holder.transferLease(0, skipper.disk.nodeID) }, func() bool { return s.getLeaseholder(0) == skipper })
	runStep([]*machine{applier}, func(*process) {}, func() bool {
		return leader.process != nil && leader.getReplicaStatus(0).AppliedIndex > 0 && !leader.getReplicaStatus(0).Range.Descriptor.Span.ContainsKey(key.GetKey())
	})
	if applier.process != nil {
		s.loseDisk(applier, s.drawFaultDuration())
	}
	s.counts[CounterMissedSplit] += uint64(missedCount)
	return missedCount
}
