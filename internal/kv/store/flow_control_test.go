package store

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// fillWindow makes this node the leader of a range with one entry as large as the window. Node 3 has not applied it, and the other follower has.
func fillWindow(s *Store, rangeID meta.RangeID) *leadership {
	r := s.replicas.getReplica(rangeID)
	r.leader = &leadership{followers: raftdriver.Followers(nil).Update(r.state.Descriptor, r.group.GetID())}
	r.leader.followers[0].Applied = r.group.GetLastIndex()
	s.flow.recordInflightEntry(r, s.config.MinWindowBytes)
	return r.leader
}

func TestWindowWaitsForASlowFollowerOnlyUnderOverload(t *testing.T) {
	for _, test := range []struct {
		name                    string
		isOverloaded, isLearner bool
		failedFor               time.Duration
		isExpectedFull          bool
	}{
		{name: "no overload"},
		{name: "overload", isOverloaded: true, isExpectedFull: true},
		{name: "learner", isOverloaded: true, isLearner: true},
		{name: "recent failure", isOverloaded: true, failedFor: time.Second, isExpectedFull: true},
		{name: "lasting failure", isOverloaded: true, failedFor: failureGracePeriod},
	} {
		s := openFollowerStore(t)
		s.now = s.now.Add(time.Hour)
		fillWindow(s, 1).followers[1].IsLearner = test.isLearner
		slow := s.peers.getPeer(3)
		if slow.isLive = test.failedFor == 0; !slow.isLive {
			slow.failedAt = s.now.Add(-test.failedFor)
		}
		if test.isOverloaded {
			s.admission.limitedUntil = s.now.Add(limitHoldTime)
		}
		if s.pipeline.resumeWrites(); s.flow.isWindowFull() != test.isExpectedFull {
			t.Errorf("%s: the window is full: %t, expected %t", test.name, s.flow.isWindowFull(), test.isExpectedFull)
		}
	}
}

func TestStuckEntryKeepsNoLaterEntryInTheWindow(t *testing.T) {
	s := openFollowerStore(t)
	s.now = s.now.Add(time.Hour)
	fillWindow(s, 1).proposals = []proposal{{index: replica.InitialIndex}}
	fillWindow(s, 2)
	if s.pipeline.resumeWrites(); len(s.flow.inflight) != 1 || s.flow.inflight[0].replica.getRangeID() != 1 {
		t.Errorf("the window holds %d entries, expected only that of range 1", len(s.flow.inflight))
	}
}
