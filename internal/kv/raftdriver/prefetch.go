package raftdriver

import "github.com/tidemark-db/tidemark/internal/base/prefetch"

// PrefetchLastEntries prefetches the end of the log, including the slot of the next entry.
func (g *Group) PrefetchLastEntries() {
	entries := g.Log.entries
	prefetch.LoadSlice(entries[max(len(entries)-2, 0):min(len(entries)+1, cap(entries))])
}

// GetNextEntryData returns the data of the first entry that is not applied, or nil.
func (g *Group) GetNextEntryData() []byte {
	if entries := g.Log.GetEntriesAfter(min(g.state.AppliedIndex, g.Log.GetLastIndex())); len(entries) > 0 {
		return entries[0].Data
	}
	return nil
}
