package raftdriver

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// directAppend is what a follower without a Raft node has accepted since its last Ready.
//
// Nearly every message to a follower extends its log at the end, in its current term. Raft's answer to that depends
// only on the log and the hard state, so the follower gives it without a node, whose dozen objects would all be
// cache misses (journal/store.md). Any other message creates the node, which first gets what is waiting here.
type directAppend struct {
	// leader is zero if nothing is waiting.
	leader  meta.ReplicaID
	commit  meta.LogIndex
	entries []raftpb.Entry
	// isHeartbeat means that only a heartbeat is waiting.
	isHeartbeat bool
}

// tryDirectHeartbeat reports whether it has accepted message, a heartbeat that changes nothing.
// A busy leader sends one to each follower that it waits for, and creating their nodes would make those busier.
func (g *Group) tryDirectHeartbeat(message *raftpb.Message) bool {
	if g.node != nil || g.direct.leader != 0 || message.Type != raftpb.MsgHeartbeat || message.Term != g.hardState.Term || message.Commit > g.hardState.Commit {
		return false
	}
	g.direct = directAppend{leader: meta.ReplicaID(message.From), isHeartbeat: true}
	return true
}

// tryDirectAppend reports whether it has accepted message.
func (g *Group) tryDirectAppend(message *raftpb.Message) bool {
	direct, sender := &g.direct, meta.ReplicaID(message.From)
	isCompatible := direct.leader == 0 || direct.leader == sender && !direct.isHeartbeat
	if g.node != nil || message.Type != raftpb.MsgApp || message.Term != g.hardState.Term || !isCompatible {
		return false
	}
	last := g.Log.getLastEntryID()
	if count := len(direct.entries); count > 0 {
		last = replica.EntryID{Index: last.Index + meta.LogIndex(count), Term: meta.Term(direct.entries[count-1].Term)}
	}
	isConfigChange := func(entry raftpb.Entry) bool { return entry.Type != raftpb.EntryNormal }
	previous := replica.EntryID{Index: meta.LogIndex(message.Index), Term: meta.Term(message.LogTerm)}
	if previous != last || g.HasPendingConfigChange() || slices.ContainsFunc(message.Entries, isConfigChange) {
		return false
	}
	direct.leader = sender
	direct.commit = max(direct.commit, min(meta.LogIndex(message.Commit), last.Index+meta.LogIndex(len(message.Entries))))
	if len(direct.entries) == 0 {
		direct.entries = slices.Clip(message.Entries)
	} else {
		direct.entries = append(direct.entries, message.Entries...)
	}
	return true
}

// takeDirectReady returns the Ready that a Raft node would have for the waiting entries.
func (g *Group) takeDirectReady() Ready {
	direct := g.direct
	g.direct = directAppend{}
	reply := raftpb.Message{Type: raftpb.MsgHeartbeatResp, From: uint64(g.id), To: uint64(direct.leader), Term: g.hardState.Term}
	if direct.isHeartbeat {
		return Ready{Ready: raft.Ready{Messages: []raftpb.Message{reply}}}
	}
	g.deliveredIndex = max(direct.commit, meta.LogIndex(g.hardState.Commit))
	ready := Ready{CommitIndex: g.deliveredIndex, Ready: raft.Ready{Entries: direct.entries, MustSync: len(direct.entries) > 0}}
	if uint64(direct.commit) > g.hardState.Commit {
		ready.HardState = raftpb.HardState{Term: g.hardState.Term, Vote: g.hardState.Vote, Commit: uint64(direct.commit)}
	}
	reply.Type, reply.Index = raftpb.MsgAppResp, uint64(g.Log.GetLastIndex())+uint64(len(direct.entries))
	ready.Messages = []raftpb.Message{reply}
	return ready
}

// replayDirectAppend gives a new Raft node what is waiting, as one message.
func (g *Group) replayDirectAppend() {
	direct, last := g.direct, g.Log.getLastEntryID()
	g.direct = directAppend{}
	if direct.isHeartbeat {
		g.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat, From: uint64(direct.leader), Term: g.hardState.Term})
	} else if direct.leader != 0 {
		g.Step(&raftpb.Message{
			Type: raftpb.MsgApp, From: uint64(direct.leader), Term: g.hardState.Term,
			Index: uint64(last.Index), LogTerm: uint64(last.Term), Entries: direct.entries, Commit: uint64(direct.commit),
		})
	}
}
