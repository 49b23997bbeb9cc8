package raftdriver

import (
	"unsafe"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
)

// CommonFieldBytes is the prefix of a Group that a follower uses too.
const CommonFieldBytes = int(unsafe.Offsetof(Group{}.leader))

// PrefetchLogEnds prefetches the slots of the log that an append and a compaction touch.
func (g *Group) PrefetchLogEnds(batch *prefetch.Batch) { g.Log.entries.PrefetchEnds(batch) }

// FindEntryToApply returns the first entry that is committed and not applied, or nil. It does not read the entry.
func (g *Group) FindEntryToApply() *raftpb.Entry {
	applied := g.state.AppliedIndex
	if commit := max(g.directCommit, meta.LogIndex(g.hardState.Commit)); applied >= min(commit, g.Log.GetLastIndex()) {
		return nil
	}
	if entries := g.Log.GetEntriesAfter(applied); len(entries) > 0 {
		return &entries[0]
	}
	return nil
}

// FindDataToSend returns the data of the last entry that has been in a Ready, or nil.
func (g *Group) FindDataToSend() []byte {
	if entries := g.Log.GetEntriesAfter(0); len(entries) > 0 {
		return entries[len(entries)-1].Data
	}
	return nil
}

// PrefetchLeader prefetches the last index, and the progress of two followers.
func (g *Group) PrefetchLeader(batch *prefetch.Batch) {
	prefetch.AddObject(batch, &g.lastIndex)
	batch.AddBytes(unsafe.Pointer(&g.leader), int(unsafe.Offsetof(g.leader.followers)+2*unsafe.Sizeof(directProgress{})))
}
