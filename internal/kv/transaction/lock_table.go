package transaction

import (
	"iter"
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// LockTable finds the conflicts of a lock among a set of others, which may conflict with each other. The zero value is empty.
type LockTable[Owner any] struct {
	// All lists are in ascending order of Priority. The modes are separate, so that a reader of a key never visits its other readers.
	written        [writeModeCount]keyIndex[Owner]
	shared         keyIndex[Owner]
	all, unindexed []tableEntry[Owner]
}

type tableEntry[Owner any] struct {
	lock     *Lock[Owner]
	priority hlc.Timestamp
}

func insertEntry[Owner any](entries []tableEntry[Owner], lock *Lock[Owner]) []tableEntry[Owner] {
	index := sort.Search(len(entries), func(i int) bool { return entries[i].priority > lock.Priority })
	return slices.Insert(entries, index, tableEntry[Owner]{lock, lock.Priority})
}

func removeEntry[Owner any](entries []tableEntry[Owner], lock *Lock[Owner]) []tableEntry[Owner] {
	index := sort.Search(len(entries), func(i int) bool { return entries[i].priority >= lock.Priority })
	for entries[index].lock != lock {
		index++
	}
	// Locks end in about the order of their priority, so the older ones are the fewer to move.
	copy(entries[1:], entries[:index])
	entries[0] = tableEntry[Owner]{}
	return entries[1:]
}

// keyIndex has the holders of each key in one mode.
type keyIndex[Owner any] map[string][]tableEntry[Owner]

func (index *keyIndex[Owner]) addKeys(keys []string, lock *Lock[Owner]) {
	if *index == nil && len(keys) > 0 {
		*index = keyIndex[Owner]{}
	}
	for _, key := range keys {
		(*index)[key] = insertEntry((*index)[key], lock)
	}
}

func (index keyIndex[Owner]) removeKeys(keys []string, lock *Lock[Owner]) {
	for _, key := range keys {
		if entries := index[key]; len(entries) == 1 {
			delete(index, key)
		} else {
			index[key] = removeEntry(entries, lock)
		}
	}
}

// visitHolders returns false once yield has.
func (index keyIndex[Owner]) visitHolders(keys []string, priorityLimit hlc.Timestamp, yield func(*Lock[Owner]) bool) bool {
	for i := 0; i < len(keys) && len(index) > 0; i++ {
		for entries := index[keys[i]]; len(entries) > 0 && entries[0].priority < priorityLimit; entries = entries[1:] {
			if !yield(entries[0].lock) {
				return false
			}
		}
	}
	return true
}

// AddLock adds a lock that is not in the table.
func (t *LockTable[Owner]) AddLock(lock *Lock[Owner]) {
	for mode := range writeModeCount {
		t.written[mode].addKeys(lock.getIndexedKeys(mode), lock)
	}
	t.shared.addKeys(lock.sharedKeys, lock)
	if t.all = insertEntry(t.all, lock); !lock.isIndexed() {
		t.unindexed = insertEntry(t.unindexed, lock)
	}
}

// RemoveLock removes a lock that is in the table.
func (t *LockTable[Owner]) RemoveLock(lock *Lock[Owner]) {
	for mode := range writeModeCount {
		t.written[mode].removeKeys(lock.getIndexedKeys(mode), lock)
	}
	t.shared.removeKeys(lock.sharedKeys, lock)
	if t.all = removeEntry(t.all, lock); !lock.isIndexed() {
		t.unindexed = removeEntry(t.unindexed, lock)
	}
}

// IsEmpty reports whether the table has no lock.
func (t *LockTable[Owner]) IsEmpty() bool { return len(t.all) == 0 }

// CountLocks returns the number of locks in the table.
func (t *LockTable[Owner]) CountLocks() int { return len(t.all) }

// CoversWrite reports whether any lock has a key that write changes.
func (t *LockTable[Owner]) CoversWrite(write *meta.Write) bool {
	candidates := t.unindexed
	if write.IsRangeDelete {
		candidates = t.all
	}
	hasKey := func(index keyIndex[Owner]) bool { return len(index[string(write.Key)]) > 0 }
	return slices.ContainsFunc(t.written[:], hasKey) || hasKey(t.shared) ||
		slices.ContainsFunc(candidates, func(entry tableEntry[Owner]) bool { return entry.lock.CoversWrite(write) })
}

// VisitConflicts yields the locks that conflict with lock and whose Priority is below priorityLimit. A lock may repeat.
func (t *LockTable[Owner]) VisitConflicts(lock *Lock[Owner], priorityLimit hlc.Timestamp) iter.Seq[*Lock[Owner]] {
	return func(yield func(*Lock[Owner]) bool) {
		for heldMode, index := range t.written {
			for mode, keys := range lock.keysByMode {
				if (mode != heldMode || writeMode(mode) == modeExclusive) && !index.visitHolders(keys, priorityLimit, yield) {
					return
				}
			}
		}
		if !t.shared.visitHolders(lock.writtenKeys, priorityLimit, yield) {
			return
		}
		for _, index := range t.written {
			if !index.visitHolders(lock.sharedKeys, priorityLimit, yield) {
				return
			}
		}
		candidates := t.unindexed
		if len(lock.spans) > 0 {
			candidates = t.all
		}
		for i := 0; i < len(candidates) && candidates[i].priority < priorityLimit; i++ {
			other := candidates[i].lock
			if (lock.hasConflictInSpans(other) || other.hasConflictInSpans(lock) || lock.conflictsWithUnindexedKeys(other)) && !yield(other) {
				return
			}
		}
	}
}

// VisitWriters yields the locks that write a key that lock writes, in any mode, including lock itself. A lock may repeat.
// It omits insertions, which never share a key.
func (t *LockTable[Owner]) VisitWriters(lock *Lock[Owner]) iter.Seq[*Lock[Owner]] {
	return func(yield func(*Lock[Owner]) bool) {
		for _, index := range t.written {
			if lock.isInsertion || !index.visitHolders(lock.writtenKeys, hlc.MaxTimestamp, yield) {
				return
			}
		}
	}
}
