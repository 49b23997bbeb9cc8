package raftdriver

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/fifo"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// entryOverheadBytes is the memory of an entry apart from its data.
const entryOverheadBytes = 64

// Log is the part of a group's Raft log that is still needed, all in memory: the entries that are not
// yet applied, and the applied ones that a follower may lack. The copy on disk is read only at start.
type Log struct {
	// compactedIndex and compactedTerm identify the entry before entries[0].
	compactedIndex meta.LogIndex
	compactedTerm  meta.Term
	// The last stagedCount entries wait for the Ready of a direct mode. Exported methods do not show them.
	entries     fifo.Queue[raftpb.Entry]
	stagedCount int
	// sizeBytes is the memory of entries. totalBytes is the sum for all logs of a node.
	sizeBytes  int64
	totalBytes *int64
	// inline is the array of entries until the log outgrows it, and again once it is empty.
	inline [2]raftpb.Entry
}

// GetCompactedIndex returns the index of the last entry that has been dropped.
func (l *Log) GetCompactedIndex() meta.LogIndex { return l.compactedIndex }

// GetSizeBytes returns the memory of the entries.
func (l *Log) GetSizeBytes() int64 { return l.sizeBytes }

// GetLastIndex returns the index of the last entry.
func (l *Log) GetLastIndex() meta.LogIndex {
	return l.compactedIndex + meta.LogIndex(l.entries.GetLength()-l.stagedCount)
}

// GetEntriesAfter returns the entries above index that the log holds. The slice is valid until the log changes.
func (l *Log) GetEntriesAfter(index meta.LogIndex) []raftpb.Entry {
	return l.entries.GetAll()[max(index, l.compactedIndex)-l.compactedIndex : l.entries.GetLength()-l.stagedCount]
}

// Reset empties the log, to continue after the given entry.
func (l *Log) Reset(index meta.LogIndex, term meta.Term) {
	l.adjustSize(l.entries.GetAll(), -1)
	*l = Log{compactedIndex: index, compactedTerm: term, totalBytes: l.totalBytes}
	l.entries.Reset(l.inline[:])
}

// Append replaces the log from the first of entries on. It skips entries that have been compacted. No entry may be staged.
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
	keptCount := int(firstIndex - l.compactedIndex - 1)
	l.adjustSize(l.entries.GetAll()[keptCount:], -1)
	l.adjustSize(entries, +1)
	l.entries.Truncate(keptCount)
	l.entries.Append(entries...)
	return nil
}

// Compact drops the entries up to index, which must be applied.
func (l *Log) Compact(index meta.LogIndex) {
	if index <= l.compactedIndex {
		return
	}
	dropped := l.entries.GetAll()[:index-l.compactedIndex]
	l.adjustSize(dropped, -1)
	l.compactedIndex, l.compactedTerm = index, meta.Term(dropped[len(dropped)-1].Term)
	l.entries.RemoveFirst(len(dropped))
}

func (l *Log) stageEntry(entry *raftpb.Entry) {
	l.entries.Append(*entry)
	l.stagedCount++
	l.adjustSize(l.entries.GetAll()[l.entries.GetLength()-1:], +1)
}

func (l *Log) getStagedEntries() []raftpb.Entry {
	return l.entries.GetAll()[l.entries.GetLength()-l.stagedCount:]
}

// getLastStagedID identifies the last entry, whether it is staged or not.
func (l *Log) getLastStagedID() replica.EntryID {
	index := l.compactedIndex + meta.LogIndex(l.entries.GetLength())
	term, _ := l.getStagedTerm(index) // The last index always has a term.
	return replica.EntryID{Index: index, Term: term}
}

func (l *Log) adjustSize(entries []raftpb.Entry, sign int64) {
	var sizeBytes int64
	for i := range entries {
		sizeBytes += int64(entryOverheadBytes + len(entries[i].Data))
	}
	l.sizeBytes += sign * sizeBytes
	*l.totalBytes += sign * sizeBytes
}

func (l *Log) getTerm(index meta.LogIndex) (meta.Term, error) {
	if index > l.GetLastIndex() {
		return 0, raft.ErrUnavailable
	}
	return l.getStagedTerm(index)
}

// getStagedTerm is getTerm for a log that includes the staged entries.
func (l *Log) getStagedTerm(index meta.LogIndex) (meta.Term, error) {
	switch {
	case index < l.compactedIndex:
		return 0, raft.ErrCompacted
	case index == l.compactedIndex:
		return l.compactedTerm, nil
	case index > l.compactedIndex+meta.LogIndex(l.entries.GetLength()):
		return 0, raft.ErrUnavailable
	}
	return meta.Term(l.entries.GetAll()[index-l.compactedIndex-1].Term), nil
}

// getSlice returns a copy of the entries in [low, high), staged or not, cut to maxBytes but not to less than one entry.
func (l *Log) getSlice(low, high meta.LogIndex, maxBytes uint64) ([]raftpb.Entry, error) {
	if low <= l.compactedIndex {
		return nil, raft.ErrCompacted
	}
	entries := l.entries.GetAll()[low-l.compactedIndex-1 : high-l.compactedIndex-1]
	var size uint64
	for i := range entries {
		if size += uint64(entries[i].Size()); size > maxBytes && i > 0 {
			return slices.Clone(entries[:i]), nil
		}
	}
	return slices.Clone(entries), nil
}

// PrecedesTerm reports whether the entry at index has a lower term than term. It is false for an index outside the log.
func (l *Log) PrecedesTerm(index meta.LogIndex, term meta.Term) bool {
	entryTerm, err := l.getTerm(index)
	return err == nil && entryTerm < term
}
