package raftdriver

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestLeaderReturnsToTheDirectModeWhileAFollowerNeedsASnapshot(t *testing.T) {
	l := newElectedLeader(t, 3, 0, false)
	l.group.PauseReplication(3)
	index, _ := l.group.Propose(&testCommand, testCommand.AppendTo(nil))
	l.drainReadies(t)
	l.group.Step(&raftpb.Message{Type: raftpb.MsgAppResp, From: 2, Term: electedTerm, Index: uint64(index)})
	l.drainReadies(t)
	l.group.CompactLog(index)
	if !l.group.IsPaused(3) || !l.group.LacksCompactedEntries(3, index-1) || l.group.LacksCompactedEntries(3, index) || l.group.LacksCompactedEntries(2, 0) {
		t.Fatalf("expected that only follower 3 is paused, and lacks compacted entries below index %d", index)
	}
	snapshotCount := 0
	l.handleMessage = func(message *raftpb.Message) {
		if message.Type == raftpb.MsgSnap {
			snapshotCount++
			l.group.PauseReplication(3)
		}
	}
	l.group.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp, From: 3, Term: electedTerm})
	l.drainReadies(t)
	if snapshotCount != 1 || l.group.mode != modeDirectLeader {
		t.Errorf("the mode is %v after %d snapshot messages, expected a direct leader and 1", l.group.mode, snapshotCount)
	}
}
