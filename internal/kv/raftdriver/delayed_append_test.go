package raftdriver

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const delayedEntryCount = 3

// newDelayedAppend returns a leader whose last delayedEntryCount entries are synced, and have not been sent to replica 2.
func newDelayedAppend(t *testing.T) (*electedLeader, *DelayedAppend) {
	t.Helper()
	l, delayed := newElectedLeader(t, 3, 0, false), &DelayedAppend{}
	l.handleMessage = func(message *raftpb.Message) {
		if message.To == 2 {
			delayed.AddMessage(message)
		}
	}
	for range delayedEntryCount {
		l.group.Propose(&testCommand, testCommand.AppendTo(nil))
		l.drainReadies(t)
	}
	return l, delayed
}

func TestDelayedAppendOmitsEntriesThatAreNotSynced(t *testing.T) {
	l, delayed := newDelayedAppend(t)
	l.group.Propose(&testCommand, testCommand.AppendTo(nil))
	var ready Ready
	l.group.TakeReady(&ready)
	if err := l.group.AppendReady(&ready); err != nil {
		t.Fatal(err)
	}
	var message raftpb.Message
	if !l.group.TakeDelayedAppend(delayed, maxMessageBytes, &message) || len(message.Entries) != delayedEntryCount || !delayed.IsEmpty() {
		t.Errorf("the append has %d entries, expected the %d synced ones", len(message.Entries), delayedEntryCount)
	}
}

func TestDelayedAppendIsDividedWithoutGapsOrEarlyCommit(t *testing.T) {
	l, delayed := newDelayedAppend(t)
	previousIndex := uint64(l.group.GetLastIndex()) - delayedEntryCount
	for index := previousIndex; index < previousIndex+delayedEntryCount; index++ {
		var message raftpb.Message
		if !l.group.TakeDelayedAppend(delayed, 0, &message) || len(message.Entries) != 1 || message.Entries[0].Index != index+1 {
			t.Fatalf("the append has the entries %v, expected only index %d", message.Entries, index+1)
		}
		if message.Index != index || message.LogTerm != electedTerm || message.Commit != previousIndex {
			t.Errorf("the append follows index %d of term %d and commits %d, expected %d, %d and %d",
				message.Index, message.LogTerm, message.Commit, index, electedTerm, previousIndex)
		}
	}
	if !delayed.IsEmpty() {
		t.Error("entries remain after the last append")
	}
}

// A later leader may have replaced those entries.
func TestDelayedAppendEndsWithItsLeadership(t *testing.T) {
	l, delayed := newDelayedAppend(t)
	l.group.StepDown()
	if l.group.TakeDelayedAppend(delayed, maxMessageBytes, &raftpb.Message{}) || !delayed.IsEmpty() {
		t.Error("a former leader sends its delayed entries")
	}
}

func TestDelayedAppendOfCompactedEntriesIsLost(t *testing.T) {
	l, delayed := newDelayedAppend(t)
	lastIndex := l.group.GetLastIndex()
	l.group.Step(&raftpb.Message{Type: raftpb.MsgAppResp, From: 3, Term: electedTerm, Index: uint64(lastIndex)})
	l.drainReadies(t)
	l.group.CompactLog(lastIndex - meta.LogIndex(1))
	if l.group.TakeDelayedAppend(delayed, maxMessageBytes, &raftpb.Message{}) || !delayed.IsEmpty() {
		t.Error("the leader sends an append that starts before its log")
	}
}
