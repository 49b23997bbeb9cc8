package raftdriver

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// entryOverheadBytes is the memory of an entry apart from its data.
const entryOverheadBytes = 64

// Log is the part of a range's Raft log that is still needed, all in memory: the entries that are not
// yet applied, and the applied ones that a follower may lack. The copy on disk is read only at start.
type Log struct {
	// compactedIndex and compactedTerm identify the entry before entries[0].
	compactedIndex meta.LogIndex
	compactedTerm  meta.Term
	// Elements are never overwritten, because Raft messages alias them.
	entries []raftpb.Entry
	// totalBytes is shared by all logs of a node.
	totalBytes *int64
}

// GetCompactedIndex returns the index of the last entry that has been dropped.
func (l *Log) GetCompactedIndex() meta.LogIndex { return l.compactedIndex }

// GetLastIndex returns the index of the last entry.
func (l *Log) GetLastIndex() meta.LogIndex { return l.compactedIndex + meta.LogIndex(len(l.entries)) }

func (l *Log) getLastEntryID() replica.EntryID {
	index := l.GetLastIndex()
	term, _ := l.getTerm(index) // The last index always has a term.
	return replica.EntryID{Index: index, Term: term}
}

// GetEntriesAfter returns the entries above index that the log holds.
func (l *Log) GetEntriesAfter(index meta.LogIndex) []raftpb.Entry {
	return l.entries[max(index, l.compactedIndex)-l.compactedIndex:]
}

// Reset empties the log, to continue after the given entry.
func (l *Log) Reset(index meta.LogIndex, term meta.Term) {
	l.adjustTotalBytes(l.entries, -1)
	l.compactedIndex, l.compactedTerm, l.entries = index, term, nil
}

// Append replaces the log from the first of entries on. It skips entries that have been compacted.
func (l *Log) Append(entries []raftpb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	firstIndex := meta.LogIndex(entries[0].Index)
	if firstIndex > l.GetLastIndex()+1 {
		return fmt.Errorf("entry %d does not follow the log's last entry, %d", firstIndex, l.GetLastIndex())
	}
	if firstIndex <= l.compactedIndex {
		entries = entries[min(int(l.compactedIndex-firstIndex)+1, len(entries)):]
		firstIndex = l.compactedIndex + 1
	}
	if keptCount := int(firstIndex - l.compactedIndex - 1); keptCount < len(l.entries) {
		l.adjustTotalBytes(l.entries[keptCount:], -1)
		l.entries = slices.Clip(l.entries[:keptCount])
	}
	l.adjustTotalBytes(entries, +1)
	l.entries = append(l.entries, entries...)
	return nil
}

// Compact drops the entries up to index, which must be applied.
func (l *Log) Compact(index meta.LogIndex) {
	if index <= l.compactedIndex {
		return
	}
	count := int(index - l.compactedIndex)
	l.adjustTotalBytes(l.entries[:count], -1)
	l.compactedIndex, l.compactedTerm = index, meta.Term(l.entries[count-1].Term)
	if l.entries = l.entries[count:]; len(l.entries) == 0 {
		l.entries = nil
	}
}

func (l *Log) adjustTotalBytes(entries []raftpb.Entry, sign int64) {
	for i := range entries {
		*l.totalBytes += sign * int64(entryOverheadBytes+len(entries[i].Data))
	}
}

func (l *Log) getTerm(index meta.LogIndex) (meta.Term, error) {
	switch {
	case index < l.compactedIndex:
		return 0, raft.ErrCompacted
	case index == l.compactedIndex:
		return l.compactedTerm, nil
	case index > l.GetLastIndex():
		return 0, raft.ErrUnavailable
	}
	return meta.Term(l.entries[index-l.compactedIndex-1].Term), nil
}

// getSlice returns the entries in [low, high), cut to maxBytes but not to less than one entry.
func (l *Log) getSlice(low, high meta.LogIndex, maxBytes uint64) ([]raftpb.Entry, error) {
	if low <= l.compactedIndex {
		return nil, raft.ErrCompacted
	}
	entries := l.GetEntriesAfter(low - 1)[:high-low]
	var size uint64
	for i := range entries {
		if size += uint64(entries[i].Size()); size > maxBytes && i > 0 {
			return slices.Clip(entries[:i]), nil
		}
	}
	return slices.Clip(entries), nil
}
