package raftdriver

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// DelayedAppend stands for the appends of one term to one follower that the leader has not sent yet. It holds no entry.
// To Raft, they are delayed in the network, and then arrive combined.
type DelayedAppend struct {
	To   meta.ReplicaID
	Term meta.Term
	// The appends cover (previousIndex, lastIndex]. Those entries are synced, unlike the rest of the log.
	previousIndex, lastIndex meta.LogIndex
	// commitIndex is Raft's own, without early commit.
	commitIndex meta.LogIndex
}

// AddMessage takes an append of a synced Ready, before PrepareAppend. It replaces those of another term or replica.
func (d *DelayedAppend) AddMessage(message *raftpb.Message) {
	previousIndex := meta.LogIndex(message.Index)
	if to, term := meta.ReplicaID(message.To), meta.Term(message.Term); d.To != to || d.Term != term {
		*d = DelayedAppend{To: to, Term: term, previousIndex: previousIndex}
	}
	d.previousIndex = min(d.previousIndex, previousIndex)
	d.lastIndex = max(d.lastIndex, previousIndex+meta.LogIndex(len(message.Entries)))
	d.commitIndex = max(d.commitIndex, meta.LogIndex(message.Commit))
}

// IsEmpty reports whether TakeDelayedAppend has taken all entries.
func (d *DelayedAppend) IsEmpty() bool { return d.previousIndex >= d.lastIndex }

// TakeDelayedAppend builds the next message of d, with about maxBytes of entries but at least one. They are valid until the log changes.
// It returns false, and empties d, if the leadership has ended or the entries are compacted. That is a lost message.
func (g *Group) TakeDelayedAppend(d *DelayedAppend, maxBytes int64, message *raftpb.Message) bool {
	previousTerm, err := g.Log.getTerm(d.previousIndex)
	if term, isLeader := g.GetRole(); err != nil || !isLeader || term != d.Term {
		d.previousIndex = d.lastIndex
		return false
	}
	entries := g.Log.GetEntriesAfter(d.previousIndex)[:d.lastIndex-d.previousIndex]
	count := 0
	for remainingBytes := max(min(maxBytes, maxMessageBytes), 1); count < len(entries) && remainingBytes > 0; count++ {
		remainingBytes -= int64(GetCreditBytes(entries[count : count+1]))
	}
	*message = raftpb.Message{
		Type: raftpb.MsgApp, From: uint64(g.id), To: uint64(d.To), Term: uint64(d.Term),
		Index: uint64(d.previousIndex), LogTerm: uint64(previousTerm), Entries: entries[:count], Commit: uint64(d.commitIndex),
	}
	d.previousIndex += meta.LogIndex(count)
	return true
}

// GetCreditBytes returns what entries cost of a peer's credit, which is at most the size of their encoding.
func GetCreditBytes(entries []raftpb.Entry) (sizeBytes int) {
	const entryHeaderBytes = 3
	for i := range entries {
		sizeBytes += entryHeaderBytes + len(entries[i].Data)
	}
	return sizeBytes
}
