package raftdriver

import (
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/prefetch"
)

// PrefetchLogEnds prefetches the slots of the log that an append and a compaction touch.
func (g *Group) PrefetchLogEnds() { g.Log.entries.PrefetchEnds() }

// GetNextEntryData returns the data of the first entry that is not applied, or nil.
func (g *Group) GetNextEntryData() []byte {
	if entries := g.Log.GetEntriesAfter(min(g.state.AppliedIndex, g.Log.GetLastIndex())); len(entries) > 0 {
		return entries[0].Data
	}
	return nil
}

// PrefetchState prefetches all of the group that a follower uses.
func (g *Group) PrefetchState() {
	prefetch.LoadBytes(unsafe.Pointer(g), int(unsafe.Offsetof(g.leader)))
}

// PrefetchLeader prefetches the last index, and the progress of two followers.
func (g *Group) PrefetchLeader() {
	prefetch.LoadObject(&g.lastIndex)
	prefetch.LoadBytes(unsafe.Pointer(&g.leader), int(unsafe.Offsetof(g.leader.followers)+2*unsafe.Sizeof(directProgress{})))
}
