package raftdriver

import "github.com/tidemark-db/tidemark/internal/base/prefetch"

// TraceFootprint records where a leader's Raft node has its objects, unless that is known. It suits a range that takes writes.
func (g *Group) TraceFootprint() {
	if g.footprint == nil {
		g.footprint = prefetch.TraceFootprint(g.node)
	}
}

// DropFootprint forgets the footprint, which a new term or a grown buffer outdates.
func (g *Group) DropFootprint() { g.footprint = nil }

// PrefetchReferences prefetches what PrefetchNode and GetNextEntryData read.
func (g *Group) PrefetchReferences() {
	prefetch.LoadSlice(g.footprint)
	prefetch.LoadSlice(g.Log.entries[max(len(g.Log.entries)-2, 0):])
}

// PrefetchNode prefetches the Raft node.
func (g *Group) PrefetchNode() { g.footprint.LoadLines() }

// GetNextEntryData returns the data of the first entry that is not applied, or nil.
func (g *Group) GetNextEntryData() []byte {
	if entries := g.Log.GetEntriesAfter(min(g.state.AppliedIndex, g.Log.GetLastIndex())); len(entries) > 0 {
		return entries[0].Data
	}
	return nil
}
