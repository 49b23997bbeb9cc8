package raftdriver

import (
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// testFollower drives a group as the store does.
type testFollower struct {
	state replica.State
	group Group
	// pending is the Ready that is taken and not finished.
	pending *Ready
	// acknowledged is the highest index that the follower has reported, by term.
	acknowledged        map[uint64]uint64
	heartbeatReplyCount int
}

func newTestFollower() *testFollower {
	f := &testFollower{state: newTestState(), acknowledged: map[uint64]uint64{}}
	f.group.Init(2, &f.state, new(int64))
	return f
}

// advanceReady finishes the pending Ready, or else takes one.
func (f *testFollower) advanceReady(t *rapid.T) {
	if ready := f.pending; ready != nil {
		f.pending, f.state.AppliedIndex = nil, max(f.state.AppliedIndex, ready.CommitIndex)
		for _, message := range ready.Messages {
			if message.Type == raftpb.MsgAppResp && !message.Reject {
				f.acknowledged[message.Term] = max(f.acknowledged[message.Term], message.Index)
			} else if message.Type == raftpb.MsgHeartbeatResp {
				f.heartbeatReplyCount++
			}
		}
		f.group.Advance()
		f.group.Log.Compact(f.state.AppliedIndex)
	} else if f.group.HasReady() {
		f.pending = new(f.group.TakeReady())
		if len(f.pending.Entries) > 0 && !f.pending.MustSync {
			t.Fatalf("entries %v need no sync", f.pending.Entries)
		}
		testkit.RequireNoError(t, f.group.Append(f.pending.HardState, f.pending.Entries))
	}
}

// testLeader sends any part of its log. A new term replaces some entries that are not committed.
type testLeader struct {
	term, commit uint64
	// terms holds the term of each entry, by index.
	terms []uint64
}

func (l *testLeader) drawAppend(t *rapid.T) raftpb.Message {
	if rapid.IntRange(0, 9).Draw(t, "newTerm") == 9 {
		l.term++
		l.terms = l.terms[:rapid.IntRange(int(l.commit)+1, len(l.terms)).Draw(t, "keptCount")]
	}
	previous := max(len(l.terms)-1-rapid.SampledFrom([]int{0, 0, 0, 1, 4}).Draw(t, "repeatedCount"), int(replica.InitialIndex))
	for range rapid.IntRange(0, 2).Draw(t, "newCount") {
		l.terms = append(l.terms, l.term)
	}
	l.commit = rapid.Uint64Range(l.commit, uint64(len(l.terms)-1)).Draw(t, "commit")
	message := raftpb.Message{Type: raftpb.MsgApp, From: 1, Term: l.term, Index: uint64(previous), LogTerm: l.terms[previous], Commit: l.commit}
	end := len(l.terms) - rapid.SampledFrom([]int{0, 0, 0, 0, 1}).Draw(t, "unsentCount")
	for index := previous + 1; index < end; index++ {
		message.Entries = append(message.Entries, raftpb.Entry{Index: uint64(index), Term: l.terms[index]})
	}
	return message
}

func TestAppendAfterAnEntryOfAnotherTermIsRejected(t *testing.T) {
	// After a restart, the follower has no Raft node, and an entry that the leader of its term never had.
	group := &newTestFollower().group
	testkit.RequireNoError(t, group.Append(raftpb.HardState{Term: 3, Commit: 1}, []raftpb.Entry{{Index: 2, Term: 2}}))
	group.Step(&raftpb.Message{Type: raftpb.MsgApp, From: 1, Term: 3, Index: 2, LogTerm: 3, Commit: 3, Entries: []raftpb.Entry{{Index: 3, Term: 3}}})
	if ready := group.TakeReady(); len(ready.Entries) > 0 || ready.CommitIndex != 0 || !ready.Messages[0].Reject {
		t.Errorf("the follower answers with %+v, expected only a rejection", ready)
	}
}

func TestDirectAppendCommitsNoFurtherThanItsEntries(t *testing.T) {
	group := &newTestFollower().group
	testkit.RequireNoError(t, group.Append(raftpb.HardState{Term: 3, Commit: 1}, []raftpb.Entry{{Index: 2, Term: 3}}))
	group.Step(&raftpb.Message{Type: raftpb.MsgApp, From: 1, Term: 3, Index: 2, LogTerm: 3, Commit: 5, Entries: []raftpb.Entry{{Index: 3, Term: 3}}})
	if ready := group.TakeReady(); group.node != nil || ready.Commit != 3 {
		t.Errorf("the follower answers with %+v, expected a direct append with commit index 3", ready)
	}
}

func TestDirectAppendsAgreeWithRaft(t *testing.T) {
	directCount := 0
	rapid.Check(t, func(t *rapid.T) {
		actual, expected := newTestFollower(), newTestFollower()
		leader := testLeader{term: uint64(replica.InitialTerm), commit: uint64(replica.InitialIndex), terms: []uint64{0, uint64(replica.InitialTerm)}}
		for range 30 {
			message := leader.drawAppend(t)
			if rapid.IntRange(0, 3).Draw(t, "isHeartbeat") == 3 {
				message = raftpb.Message{Type: raftpb.MsgHeartbeat, From: 1, Term: leader.term, Commit: min(leader.commit, expected.acknowledged[leader.term])}
			}
			expected.group.getNode()
			expected.group.Step(&message)
			if actual.group.Step(&message); actual.group.node == nil {
				directCount++
			}
			for range rapid.IntRange(0, 3).Draw(t, "advanceCount") {
				actual.advanceReady(t)
				expected.advanceReady(t)
			}
		}
		for range 6 {
			actual.advanceReady(t)
			expected.advanceReady(t)
		}
		getFinalState := func(f *testFollower) []any {
			return []any{f.state.AppliedIndex, f.group.GetHardState(), f.group.Log.GetEntriesAfter(0), f.acknowledged, f.heartbeatReplyCount}
		}
		if !reflect.DeepEqual(getFinalState(actual), getFinalState(expected)) {
			t.Fatalf("the follower ends with %v, and one that always uses Raft with %v", getFinalState(actual), getFinalState(expected))
		}
	})
	if directCount == 0 {
		t.Error("no append was direct")
	}
}

func newTestState() replica.State {
	return replica.NewState(meta.RangeInfo{Leaseholder: 1, LeaseSequence: 1, Descriptor: &meta.Descriptor{
		RangeID: 1, Generation: 1, NextReplicaID: 4,
		Replicas: []meta.Replica{{NodeID: 1, ID: 1}, {NodeID: 2, ID: 2}, {NodeID: 3, ID: 3}},
	}})
}
