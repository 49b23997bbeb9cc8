package raftdriver

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestLostAppendIsRetransmittedOnce(t *testing.T) {
	const matchIndex, appendCount = 2, 100
	l := newElectedLeader(t, 3, 0, false)
	for range appendCount {
		l.group.Propose(&testCommand, testCommand.AppendTo(nil))
		l.drainReadies(t)
	}
	entryCount := 0
	l.handleMessage = func(message *raftpb.Message) { entryCount += len(message.Entries) }
	// The first append is lost, so the follower rejects all others.
	for index := uint64(matchIndex + 1); index < matchIndex+appendCount; index++ {
		l.group.AcknowledgeApplied(2, matchIndex)
		l.group.Step(&raftpb.Message{Type: raftpb.MsgAppResp, From: 2, Term: electedTerm, Index: index, Reject: true, RejectHint: matchIndex, LogTerm: electedTerm})
		l.drainReadies(t)
	}
	if entryCount != appendCount {
		t.Errorf("the leader retransmitted %d entries, expected %d", entryCount, appendCount)
	}
}

func TestKnownAppliedIndexResumesAPausedFollower(t *testing.T) {
	for _, isLibraryOnly := range []bool{false, true} {
		l := newElectedLeader(t, 3, 0, isLibraryOnly)
		l.group.PauseReplication(2)
		for range 3 {
			l.group.Propose(&testCommand, testCommand.AppendTo(nil))
			l.drainReadies(t)
		}
		l.group.AcknowledgeApplied(2, l.state.AppliedIndex)
		l.drainReadies(t)
		if expected := uint64(l.group.GetLastIndex()); l.sent[2] != expected {
			t.Errorf("isLibraryOnly %t: the follower was sent index %d, expected %d", isLibraryOnly, l.sent[2], expected)
		}
	}
}

func TestCampaignFindsTheAppliedEntriesOfAReadyInProgress(t *testing.T) {
	f := newTestFollower()
	previousIndex, term := uint64(f.state.AppliedIndex), uint64(f.state.AppliedTerm)
	index := f.state.AppliedIndex + 1
	_ = f.group.getNode().Step(raftpb.Message{
		Type: raftpb.MsgApp, From: 1, Term: term, Index: previousIndex, LogTerm: term, Commit: uint64(index),
		Entries: []raftpb.Entry{{Index: uint64(index), Term: term}},
	})
	if f.advanceReady(t); f.ready.CommitIndex != index {
		t.Fatalf("the Ready commits index %d, expected %d", f.ready.CommitIndex, index)
	}
	f.state.AppliedIndex = index
	f.group.CompactLog(index)
	f.group.Campaign() // Raft panics if the entry is gone.

	f.drainReadies(t)
	if f.group.CompactLog(index); f.group.Log.GetCompactedIndex() != index {
		t.Errorf("the log is compacted through index %d after the Ready, expected %d", f.group.Log.GetCompactedIndex(), index)
	}
}
