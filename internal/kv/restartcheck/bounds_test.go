package restartcheck

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// testLog has the term of entry i+1 at index i, and has applied its first entry.
type testLog []meta.Term

func (l testLog) GetLastPosition() Position    { return l.GetPosition(meta.LogIndex(len(l))) }
func (l testLog) GetAppliedPosition() Position { return l.GetPosition(1) }
func (testLog) GetHardState() raftpb.HardState { return raftpb.HardState{Commit: 1} }

func (l testLog) GetPosition(index meta.LogIndex) Position {
	if index == 0 || int(index) > len(l) {
		return Position{Index: index}
	}
	return Position{Term: l[index-1], Index: index}
}

func TestLostAcknowledgementRaisesTheTerm(t *testing.T) {
	for name, test := range map[string]struct {
		log          testLog
		acknowledged Position
		expectedTerm meta.Term
	}{
		"held":                     {testLog{1, 5, 5}, Position{Term: 5, Index: 2}, 5},
		"beyond the log":           {testLog{1, 5}, Position{Term: 5, Index: 3}, 6},
		"another term's entry":     {testLog{1, 4, 4}, Position{Term: 5, Index: 2}, 6},
		"compacted and applied":    {testLog{1}, Position{Index: 1}, 5},
		"compacted and held":       {testLog{1, 5, 5}, Position{Index: 2}, 5},
		"compacted, in older term": {testLog{1, 4, 4}, Position{Index: 2}, 6},
	} {
		bounds := NewBounds(4)
		if bounds.AddReport(2, Report{Term: 5, Acknowledged: test.acknowledged}, test.log); bounds.GetTerm() != test.expectedTerm {
			t.Errorf("%s: the term is %d, expected %d", name, bounds.GetTerm(), test.expectedTerm)
		}
	}
}

func TestForbiddenVotes(t *testing.T) {
	log, bounds := testLog{1, 2}, NewBounds(2)
	bounds.AddReport(2, Report{Term: 3, Last: Position{Term: 2, Index: 4}}, log)
	for name, test := range map[string]struct {
		message     raftpb.Message
		isForbidden bool
	}{
		"the verifier's log":       {raftpb.Message{Type: raftpb.MsgVote, Term: 4, LogTerm: 2, Index: 4}, false},
		"a shorter log":            {raftpb.Message{Type: raftpb.MsgVote, Term: 4, LogTerm: 2, Index: 3}, true},
		"a shorter log's pre-vote": {raftpb.Message{Type: raftpb.MsgPreVote, Term: 4, LogTerm: 2, Index: 3}, true},
		"the verifier's term":      {raftpb.Message{Type: raftpb.MsgVote, Term: 3, LogTerm: 2, Index: 4}, true},
		"a log that Raft rejects":  {raftpb.Message{Type: raftpb.MsgVote, Term: 4, LogTerm: 1, Index: 1}, false},
		"an append":                {raftpb.Message{Type: raftpb.MsgApp, Term: 3, LogTerm: 2, Index: 2}, false},
	} {
		if isForbidden := bounds.IsForbiddenVote(&test.message, log); isForbidden != test.isForbidden {
			t.Errorf("%s: IsForbiddenVote is %t, expected %t", name, isForbidden, test.isForbidden)
		}
	}
}

func TestHeartbeatCommitsOnlyALogThatEndsInItsTerm(t *testing.T) {
	for name, test := range map[string]struct {
		log         testLog
		commitIndex uint64
		isLost      bool
	}{
		"matching":          {testLog{1, 3, 4}, 2, false},
		"too short":         {testLog{1, 4}, 3, true},
		"overwritten":       {testLog{1, 3, 3}, 2, true},
		"committed already": {testLog{1, 3}, 1, false},
	} {
		heartbeat := raftpb.Message{Type: raftpb.MsgHeartbeat, Term: 4, Commit: test.commitIndex}
		if isLost := RevealsLostEntries(&heartbeat, test.log); isLost != test.isLost {
			t.Errorf("%s: RevealsLostEntries is %t, expected %t", name, isLost, test.isLost)
		}
	}
}
