package store

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// fillWindow makes this node the leader of a range with one entry as large as the window. Node 3 has not applied it, and the other follower has.
func fillWindow(s *Store, rangeID meta.RangeID) *leadership {
	r := s.replicas.GetReplica(rangeID)
	r.leader = &leadership{followers: raftdriver.Followers(nil).Update(r.state.Descriptor, r.group.GetID())}
	index := r.group.GetLastIndex() + 1
	r.leader.followers[0].Applied, r.leader.followers[1].Applied = index, index-1
	s.flow.window.AddEntry(inflightEntry{replica: r, index: index}, s.config.MinWindowBytes, s.now)
	return r.leader
}

func TestWindowWaitsForASlowFollowerOnlyUnderOverload(t *testing.T) {
	for _, test := range []struct {
		name                    string
		isOverloaded, isLearner bool
		needsSnapshot           bool
		failedFor               time.Duration
		isExpectedFull          bool
	}{
		{name: "no overload"},
		{name: "overload", isOverloaded: true, isExpectedFull: true},
		{name: "learner", isOverloaded: true, isLearner: true},
		{name: "missing replica", isOverloaded: true, needsSnapshot: true},
		{name: "recent failure", isOverloaded: true, failedFor: time.Second, isExpectedFull: true},
		{name: "lasting failure", isOverloaded: true, failedFor: peerhealth.FailureGracePeriod},
	} {
		s := openFollowerStore(t)
		s.now = s.now.Add(time.Hour)
		follower := &fillWindow(s, 1).followers[1]
		if follower.Role = meta.RoleVoter; test.isLearner {
			follower.Role = meta.RoleLearner
		}
		if test.needsSnapshot {
			follower.Applied = 0
		}
		slow := s.peers.GetPeer(3)
		if slow.SetState(peerhealth.StateLive, s.now); test.failedFor > 0 {
			slow.SetState(peerhealth.StateFailed, s.now.Add(-test.failedFor))
		}
		if test.isOverloaded {
			for range 2 {
				s.admission.RecordAcknowledgement(meta.MaxRequestBytes, time.Second)
				s.admission.UpdateLimits(s.now, s.config.PendingBytes, 0)
			}
		}
		if s.pipeline.resumeWrites(); s.flow.window.IsFull() != test.isExpectedFull {
			t.Errorf("%s: the window is full: %t, expected %t", test.name, s.flow.window.IsFull(), test.isExpectedFull)
		}
	}
}

func TestEntryStaysInTheWindowUntilAMajorityHasAppliedIt(t *testing.T) {
	s := openFollowerStore(t)
	s.now = s.now.Add(time.Hour)
	leader := fillWindow(s, 1)
	fillWindow(s, 2)
	for _, proposals := range [][]proposal{{{index: replica.InitialIndex}}, nil} {
		leader.proposals.Reset(nil)
		leader.proposals.Append(proposals...)
		s.now = s.now.Add(tickInterval)
		if s.pipeline.resumeWrites(); s.flow.window.IsFull() != (proposals != nil) {
			t.Errorf("with %d unanswered proposals, IsFull is %t", len(proposals), s.flow.window.IsFull())
		}
	}
}

func TestRepeatedWritesHavePriorityAtAnOverloadedNode(t *testing.T) {
	const limitCount = 4
	for _, valueBytes := range []int{100, meta.MaxValueBytes} {
		s := openFollowerStore(t)
		s.deps.Executor = stoppedExecutor{}
		s.admission.SetLimit(int64(limitCount * (valueBytes + flowcontrol.RequestOverheadBytes)))
		countAdmitted := func(isRetry bool) int {
			admittedCount := 3 * limitCount
			for range admittedCount {
				write := meta.Write{Value: make([]byte, valueBytes), IsRetry: isRetry}
				s.StartWrites([]meta.WriteCall{{RangeID: 1, Write: write, Callback: meta.NewWriteCallback(func(meta.WriteResult) { admittedCount-- })}})
			}
			return admittedCount
		}
		if firstCount, repeatCount := countAdmitted(false), countAdmitted(true); firstCount != limitCount || repeatCount != limitCount {
			t.Errorf("with values of %d bytes, %d first attempts and then %d repeats are admitted, expected %d of each", valueBytes, firstCount, repeatCount, limitCount)
		}
	}
}

func TestRangesWithoutAFastMajorityGetOnlyHalfOfTheLimit(t *testing.T) {
	for _, test := range []struct {
		name           string
		slowNodeIDs    []meta.NodeID
		pendingPercent int64
		isExpectedShed bool
	}{
		{"two slow followers", []meta.NodeID{2, 3}, 51, true},
		{"below half of the limit", []meta.NodeID{2, 3}, 49, false},
		{"one slow follower", []meta.NodeID{3, 4}, 99, false},
		{"no fast peer", []meta.NodeID{2, 3, 4}, 99, false},
	} {
		s := openFollowerStore(t)
		fillWindow(s, 1)
		s.peers.GetOrCreate(4).SharedRanges = s.peers.GetPeer(3).SharedRanges
		for nodeID := meta.NodeID(2); nodeID <= 4; nodeID++ {
			p := s.peers.GetPeer(nodeID)
			if p.SetState(peerhealth.StateLive, s.now); slices.Contains(test.slowNodeIDs, nodeID) {
				p.Status.Service[peerhealth.CauseApply] = slowFollowerDelay
			}
		}
		s.flow.surveyPeers()
		_ = s.admission.Admit(flowcontrol.Request{SizeBytes: s.config.PendingBytes * test.pendingPercent / 100, IsExempt: true})
		r := s.replicas.GetReplica(1)
		if isShed := s.flow.mustShed(r, flowcontrol.ClassWrite); isShed != test.isExpectedShed || s.flow.mustShed(r, flowcontrol.ClassLeaseRead) {
			t.Errorf("%s: writes are refused: %t, expected %t; reads: %t, expected false", test.name, isShed, test.isExpectedShed, s.flow.mustShed(r, flowcontrol.ClassLeaseRead))
		}
	}
}
