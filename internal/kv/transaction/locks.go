package transaction

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// typicalKeyBytes bounds the estimate of a part's keys from its first.
const typicalKeyBytes = 64

// Lock is a set of keys and spans, each of them shared or exclusive. It owns their memory.
type Lock[Owner any] struct {
	Owner Owner
	// Priority is that of meta.Step. It must not change while the lock is in a LockTable.
	Priority hlc.Timestamp
	// keys is sorted, and has each key once.
	keys  []keyLock
	spans []spanLock
	// isInsertion is true if keys are several, and those of a meta.Transaction.IsInsertion. A LockTable searches them, and does not index them.
	isInsertion bool
}

type keyLock struct {
	key         string
	isExclusive bool
}

// spanLock has no upper bound if end is empty.
type spanLock struct {
	start, end  string
	isExclusive bool
}

func (s *spanLock) endsAfter(key string) bool { return s.end == "" || key < s.end }

// SetPart makes the lock exclusive on the writes of part, and shared on all that it validates.
func (l *Lock[Owner]) SetPart(part *meta.Transaction) {
	l.isInsertion = len(part.Writes) > 1 && part.IsInsertion()
	l.keys = make([]keyLock, 0, part.CountItems()-len(part.ReadSpans))
	var copies strings.Builder
	isAscending := true
	for key := range part.VisitKeys {
		if len(l.keys) == 0 {
			copies.Grow(cap(l.keys) * min(len(key), typicalKeyBytes))
		} else {
			isAscending = isAscending && l.keys[len(l.keys)-1].key < string(key)
		}
		copies.Write(key)
		l.keys = append(l.keys, keyLock{copies.String()[copies.Len()-len(key):], len(l.keys) < len(part.Writes)})
	}
	if !isAscending {
		slices.SortStableFunc(l.keys, func(a, b keyLock) int { return cmp.Compare(a.key, b.key) })
		l.keys = slices.CompactFunc(l.keys, func(a, b keyLock) bool { return a.key == b.key })
	}
	for _, span := range part.ReadSpans {
		l.spans = append(l.spans, spanLock{start: string(span.Start), end: string(span.End)})
	}
}

// getIndexedKeys returns the keys that a LockTable has in byKey.
func (l *Lock[Owner]) getIndexedKeys() []keyLock {
	if l.isInsertion {
		return nil
	}
	return l.keys
}

// isIndexed reports whether getIndexedKeys returns all that the lock covers.
func (l *Lock[Owner]) isIndexed() bool { return len(l.spans) == 0 && !l.isInsertion }

// SetWrite makes the lock exclusive on what a write outside a transaction changes.
func (l *Lock[Owner]) SetWrite(write *meta.Write) {
	if write.IsRangeDelete {
		l.spans = []spanLock{newDeletionLock(write)}
	} else {
		l.keys = []keyLock{{key: string(write.Key), isExclusive: true}}
	}
}

func newDeletionLock(write *meta.Write) spanLock {
	return spanLock{start: string(write.Key), end: string(write.EndKey), isExclusive: true}
}

// CoversWrite reports whether the lock, in either mode, has a key that write changes.
func (l *Lock[Owner]) CoversWrite(write *meta.Write) bool {
	return l.CoversKey(write.Key) || write.IsRangeDelete && l.conflictsWithSpan(newDeletionLock(write))
}

// CoversWritesOf reports whether the lock, in either mode, has a key that part writes.
func (l *Lock[Owner]) CoversWritesOf(part *meta.Transaction) bool {
	if part.IsInsertion() {
		first, last := part.GetInsertedBounds()
		if !l.conflictsWithSpan(spanLock{start: string(first), end: string(last) + "\x00", isExclusive: true}) {
			return false
		}
	}
	return slices.ContainsFunc(part.Writes, func(write meta.Mutation) bool { return l.CoversKey(write.Key) })
}

// CoversKey reports whether the lock has key, in either mode.
func (l *Lock[Owner]) CoversKey(key []byte) bool {
	index := sort.Search(len(l.keys), func(i int) bool { return l.keys[i].key >= string(key) })
	return index < len(l.keys) && l.keys[index].key == string(key) ||
		slices.ContainsFunc(l.spans, func(span spanLock) bool { return span.start <= string(key) && span.endsAfter(string(key)) })
}

// IsDividedBy reports whether the lock has keys on both sides of splitKey.
func (l *Lock[Owner]) IsDividedBy(splitKey []byte) bool {
	return l.conflictsWithSpan(spanLock{end: string(splitKey), isExclusive: true}) && l.conflictsWithSpan(spanLock{start: string(splitKey), isExclusive: true})
}

func (l *Lock[Owner]) conflictsWithSpan(span spanLock) bool {
	first, _ := l.findKey(span.start)
	for i := first; i < len(l.keys) && span.endsAfter(l.keys[i].key); i++ {
		if span.isExclusive || l.keys[i].isExclusive {
			return true
		}
	}
	return slices.ContainsFunc(l.spans, func(own spanLock) bool {
		return (span.isExclusive || own.isExclusive) && span.endsAfter(own.start) && own.endsAfter(span.start)
	})
}

// conflictsWithUnindexedKeys reports whether other is an insertion of a key that the lock has.
func (l *Lock[Owner]) conflictsWithUnindexedKeys(other *Lock[Owner]) bool {
	if !other.isInsertion {
		return false
	}
	first, _ := l.findKey(other.keys[0].key)
	for i := first; i < len(l.keys) && l.keys[i].key <= other.keys[len(other.keys)-1].key; i++ {
		if _, isFound := other.findKey(l.keys[i].key); isFound {
			return true
		}
	}
	return false
}

// findKey returns the index of the first key at or above key.
func (l *Lock[Owner]) findKey(key string) (index int, isFound bool) {
	return slices.BinarySearchFunc(l.keys, key, func(own keyLock, key string) int { return cmp.Compare(own.key, key) })
}

// LockTable finds the conflicts of a lock among a set of others, which may conflict with each other. The zero value is empty.
type LockTable[Owner any] struct {
	// All lists are in ascending order of Priority.
	byKey          map[string][]tableEntry[Owner]
	all, unindexed []tableEntry[Owner]
}

type tableEntry[Owner any] struct {
	lock        *Lock[Owner]
	priority    hlc.Timestamp
	isExclusive bool
}

func insertEntry[Owner any](entries []tableEntry[Owner], lock *Lock[Owner], isExclusive bool) []tableEntry[Owner] {
	index := sort.Search(len(entries), func(i int) bool { return entries[i].priority > lock.Priority })
	return slices.Insert(entries, index, tableEntry[Owner]{lock, lock.Priority, isExclusive})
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

// AddLock adds a lock that is not in the table.
func (t *LockTable[Owner]) AddLock(lock *Lock[Owner]) {
	if t.byKey == nil {
		t.byKey = map[string][]tableEntry[Owner]{}
	}
	for _, key := range lock.getIndexedKeys() {
		t.byKey[key.key] = insertEntry(t.byKey[key.key], lock, key.isExclusive)
	}
	if t.all = insertEntry(t.all, lock, false); !lock.isIndexed() {
		t.unindexed = insertEntry(t.unindexed, lock, false)
	}
}

// RemoveLock removes a lock that is in the table.
func (t *LockTable[Owner]) RemoveLock(lock *Lock[Owner]) {
	for _, key := range lock.getIndexedKeys() {
		if entries := t.byKey[key.key]; len(entries) == 1 {
			delete(t.byKey, key.key)
		} else {
			t.byKey[key.key] = removeEntry(entries, lock)
		}
	}
	if t.all = removeEntry(t.all, lock); !lock.isIndexed() {
		t.unindexed = removeEntry(t.unindexed, lock)
	}
}

// IsEmpty reports whether the table has no lock.
func (t *LockTable[Owner]) IsEmpty() bool { return len(t.all) == 0 }

// CoversWrite reports whether any lock has a key that write changes.
func (t *LockTable[Owner]) CoversWrite(write *meta.Write) bool {
	candidates := t.unindexed
	if write.IsRangeDelete {
		candidates = t.all
	}
	return len(t.byKey[string(write.Key)]) > 0 ||
		slices.ContainsFunc(candidates, func(entry tableEntry[Owner]) bool { return entry.lock.CoversWrite(write) })
}

// VisitConflicts yields the locks that conflict with lock and whose Priority is below priorityLimit. A lock may repeat.
func (t *LockTable[Owner]) VisitConflicts(lock *Lock[Owner], priorityLimit hlc.Timestamp) iter.Seq[*Lock[Owner]] {
	return func(yield func(*Lock[Owner]) bool) {
		visitList := func(entries []tableEntry[Owner], conflicts func(tableEntry[Owner]) bool) bool {
			for i := 0; i < len(entries) && entries[i].priority < priorityLimit; i++ {
				if conflicts(entries[i]) && !yield(entries[i].lock) {
					return false
				}
			}
			return true
		}
		for _, key := range lock.keys {
			if !visitList(t.byKey[key.key], func(entry tableEntry[Owner]) bool { return key.isExclusive || entry.isExclusive }) {
				return
			}
		}
		candidates := t.unindexed
		if len(lock.spans) > 0 {
			candidates = t.all
		}
		visitList(candidates, func(entry tableEntry[Owner]) bool {
			return slices.ContainsFunc(entry.lock.spans, lock.conflictsWithSpan) || slices.ContainsFunc(lock.spans, entry.lock.conflictsWithSpan) ||
				lock.conflictsWithUnindexedKeys(entry.lock)
		})
	}
}
