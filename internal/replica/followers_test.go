package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/meta"
)

func TestEarlyCommitConditions(t *testing.T) {
	entry := raftpb.Entry{Index: 2, Term: 3}
	tests := map[string]struct {
		synced         []raftpb.Entry
		change         func(*meta.Descriptor)
		messageTerm    uint64
		expectedCommit uint64
	}{
		"three voters":                 {synced: []raftpb.Entry{entry}, messageTerm: 3, expectedCommit: 2},
		"entry of an earlier term":     {synced: []raftpb.Entry{entry}, messageTerm: 4, expectedCommit: 1},
		"entry not synced":             {messageTerm: 3, expectedCommit: 1},
		"entry replaced before a sync": {synced: []raftpb.Entry{{Index: 2, Term: 4}}, messageTerm: 3, expectedCommit: 1},
		"pending replica change": {
			synced: []raftpb.Entry{entry, {Index: 3, Term: 3, Type: raftpb.EntryConfChange}}, messageTerm: 3, expectedCommit: 1,
		},
		"four voters": {
			synced: []raftpb.Entry{entry}, messageTerm: 3, expectedCommit: 1,
			change: func(d *meta.Descriptor) { d.Replicas = append(d.Replicas, meta.Replica{NodeID: 4, ID: 4}) },
		},
		"learner beside three voters": {
			synced: []raftpb.Entry{entry}, messageTerm: 3, expectedCommit: 1,
			change: func(d *meta.Descriptor) {
				d.Replicas[1].IsLearner = true
				d.Replicas = append(d.Replicas, meta.Replica{NodeID: 4, ID: 4})
			},
		},
	}
	for name, test := range tests {
		state := newTestState()
		if test.change != nil {
			test.change(state.Descriptor)
		}
		var group Group
		group.Init(1, &state, new(int64))
		if err := group.Append(raftpb.HardState{}, test.synced); err != nil {
			t.Fatal(err)
		}
		follower := Followers(nil).Update(state.Descriptor, 1).Find(2)
		message := raftpb.Message{Type: raftpb.MsgApp, Term: test.messageTerm, Index: 1, Commit: 1, Entries: []raftpb.Entry{entry}}
		if !group.PrepareAppend(&message, follower) || message.Commit != test.expectedCommit {
			t.Errorf("%s: commit index %d, expected %d", name, message.Commit, test.expectedCommit)
		}
		broadcast := raftpb.Message{Type: raftpb.MsgApp, Term: test.messageTerm, Index: 2, Commit: 2}
		if isSent := group.PrepareAppend(&broadcast, follower); isSent != (test.expectedCommit < 2) {
			t.Errorf("%s: commit broadcast sent: %t", name, isSent)
		}
	}
}

func TestMajorityAppliedCountsOnlyVoters(t *testing.T) {
	voter := func(applied meta.LogIndex) Follower { return Follower{Applied: applied} }
	learner := Follower{Replica: meta.Replica{IsLearner: true}, Applied: 10}
	for _, test := range []struct {
		followers Followers
		expected  meta.LogIndex
	}{
		{nil, 10},
		{Followers{voter(4)}, 4},
		{Followers{voter(4), voter(7)}, 7},
		{Followers{voter(4), voter(5), learner}, 5},
		{Followers{voter(4), voter(6), voter(9)}, 6},
		{Followers{voter(12), voter(12)}, 10},
	} {
		if applied := test.followers.GetMajorityApplied(10); applied != test.expected {
			t.Errorf("%+v: got %d, expected %d", test.followers, applied, test.expected)
		}
	}
}
