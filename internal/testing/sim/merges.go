package sim

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// Counters of range merges.
const (
	CounterMerge        Counter = "range merge"
	CounterAbortedMerge Counter = "range merge aborted"
)

const (
	// A requested merge takes up to mergeStepCount steps, one per mergeStepInterval.
	mergeStepCount    = 16
	mergeStepInterval = 200 * time.Millisecond
)

// requestMergeOrSplit keeps the number of ranges changing in both directions.
func (s *simulation) requestMergeOrSplit() {
	if key := s.drawKey(); s.random.drawChance(35) {
		requestSplit(s, key)
	} else {
		s.requestMerge(key, mergeStepCount)
	}
}

// requestMerge does the work of the operator and the planner for the range of key and the next one, whatever their size and load.
func (s *simulation) requestMerge(key oracle.KeyIndex, stepCount int) {
	_, rightKey := s.model.ListKeys(s.model.GetRange(key).Descriptor.Span)
	if int(rightKey) == s.parameters.keyCount || stepCount == 0 || !s.isInjectingFaults {
		return
	}
	if !s.advanceMerge(key, rightKey) {
		s.scheduleEvent(mergeStepInterval, func() { s.requestMerge(key, stepCount-1) })
		return
	}
	// The steps of a merge last one round trip each, which faults at random times seldom hit.
	delay := s.random.drawDuration(0, 8*(s.parameters.regionLatency+2*s.parameters.syncLatency)+100*time.Millisecond)
	if s.random.drawChance(s.parameters.changeFaultPercent) {
		s.scheduleEvent(delay, func() { s.injectRandomFault(s.drawRoute(key).getRunningProcess()) })
	}
	if s.random.drawChance(30) {
		s.scheduleEvent(2*delay, func() { requestSplit(s, rightKey) })
	}
}

// advanceMerge takes the next step toward a merge of the ranges of two keys, and reports whether it has begun.
func (s *simulation) advanceMerge(leftKey, rightKey oracle.KeyIndex) bool {
	left, right := s.model.GetRange(leftKey), s.model.GetRange(rightKey)
	p := s.getLeaseholder(rightKey).getRunningProcess()
	if p == nil {
		return false
	}
	p.storeThread.Post(func() {})
	if p.getStore().StartMerge(leftKey.GetKey()) {
		s.tracef("%v: begins to merge %s with the next range", p.machine, describeRange(left.Descriptor))
		return true
	}
	if !p.machine.getReplicaStatus(rightKey).IsStartReleased {
		p.getStore().Unsplit(right.Descriptor.Span.Start, func(*meta.Error) {})
	}
	// A swap lists one voter too many. With four or five, that can give a region the majority.
	isColocated := left.Leaseholder == right.Leaseholder && left.Descriptor.IsColocatedWith(right.Descriptor)
	if !isColocated && (!left.Descriptor.IsJoint() || left.Descriptor.CountOldVoters() <= oracle.VoterCount) {
		p.getStore().HandleAssignment(meta.Assignment{
			RangeID: right.Descriptor.RangeID, Leaseholder: left.Leaseholder,
			Replicas: left.Descriptor.GetVoterSet().ListNodes(), NonVoters: left.Descriptor.ListNonVoters(),
		})
	}
	return false
}
