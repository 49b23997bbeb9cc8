package raftdriver

import (
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/prefetch"
)

// maxPrefetchedEntries is what a range with 50 writes a second has in flight to a distant follower.
const maxPrefetchedEntries = 7

// PrefetchLastEntries prefetches the end of the log, including the slot of the next entry.
func (g *Group) PrefetchLastEntries() {
	if entries := g.Log.entries; cap(entries) > len(g.Log.inline) {
		prefetch.LoadSlice(entries[max(len(entries)-maxPrefetchedEntries, 0):min(len(entries)+1, cap(entries))])
	}
}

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
