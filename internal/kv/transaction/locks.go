package transaction

import (
	"slices"
	"sort"
	"strings"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// typicalKeyBytes bounds the estimate of a part's keys from its first.
const typicalKeyBytes = 64

// lockItemBytes is the memory of a key or span in a Lock and its LockTable, without its own bytes.
const lockItemBytes = 128

// EstimateLockBytes returns what the lock of part adds to its size. Limits on bytes thereby also bound the work on locks.
func EstimateLockBytes(part *meta.Transaction) int {
	if part.IsInsertion() {
		return 0
	}
	return lockItemBytes * part.CountItems()
}

// Lock is a set of keys and spans, each of them shared or exclusive. It owns their memory.
type Lock[Owner any] struct {
	Owner Owner
	// Priority is that of meta.Step. It must not change while the lock is in a LockTable.
	Priority hlc.Timestamp
	// writtenKeys and sharedKeys are sorted, and together have each key once.
	writtenKeys, sharedKeys []string
	// keysByMode divides writtenKeys, in sorted lists.
	keysByMode [writeModeCount][]string
	// spans is sorted and disjoint. They are shared, unless isDeletion is true. The lock then has one span, and no key.
	spans      []spanLock
	isDeletion bool
	// isInsertion is true if the keys are several, and those of a meta.Transaction.IsInsertion. A LockTable searches them, and does not index them.
	isInsertion bool
	// anchor is empty, or that of a meta.StepPrepare. It conflicts with nothing.
	anchor string
}

// spanLock has no upper bound if end is empty.
type spanLock struct{ start, end string }

func (s *spanLock) endsAfter(key string) bool { return s.end == "" || key < s.end }

// SetPart makes the lock exclusive on the writes of part, and shared on all that it validates.
func (l *Lock[Owner]) SetPart(part *meta.Transaction) {
	l.isInsertion = len(part.Writes) > 1 && part.IsInsertion()
	keys := make([]string, 0, part.CountItems()-len(part.ReadSpans))
	var copies strings.Builder
	for key := range part.VisitKeys {
		if len(keys) == 0 {
			copies.Grow(cap(keys) * min(len(key), typicalKeyBytes))
		}
		copies.Write(key)
		keys = append(keys, copies.String()[copies.Len()-len(key):])
	}
	l.writtenKeys = sortDistinctKeys(keys[:len(part.Writes)])
	l.MakeExclusive()
	l.sharedKeys = slices.DeleteFunc(sortDistinctKeys(keys[len(part.Writes):]), func(key string) bool {
		_, isWritten := slices.BinarySearch(l.writtenKeys, key)
		return isWritten
	})
	for _, span := range meta.JoinSpans(part.ReadSpans) {
		l.spans = append(l.spans, spanLock{string(span.Start), string(span.End)})
	}
}

// SetStep is SetPart, and keeps the anchor of a meta.StepPrepare for IsDividedBy.
func (l *Lock[Owner]) SetStep(step *meta.Step) {
	if l.SetPart(&step.Part); step.Kind == meta.StepPrepare {
		l.anchor = string(step.Participants[step.ID.Index].Anchor)
	}
}

// GetSizeBytes returns the memory of the lock in a LockTable.
func (l *Lock[Owner]) GetSizeBytes() (sizeBytes int) {
	for _, keys := range [...][]string{l.writtenKeys, l.sharedKeys} {
		for _, key := range keys {
			sizeBytes += lockItemBytes + len(key)
		}
	}
	for _, span := range l.spans {
		sizeBytes += lockItemBytes + len(span.start) + len(span.end)
	}
	return sizeBytes
}

func sortDistinctKeys(keys []string) []string {
	slices.Sort(keys)
	return slices.Compact(keys)
}

// getIndexedKeys returns the written keys that a LockTable has in its index of mode.
func (l *Lock[Owner]) getIndexedKeys(mode writeMode) []string {
	if l.isInsertion {
		return nil
	}
	return l.keysByMode[mode]
}

// isIndexed reports whether a LockTable has all that the lock covers in its indexes.
func (l *Lock[Owner]) isIndexed() bool { return len(l.spans) == 0 && !l.isInsertion }

// SetWrite makes the lock exclusive on what a write outside a transaction changes.
func (l *Lock[Owner]) SetWrite(write *meta.Write) {
	if l.isDeletion = write.IsRangeDelete; l.isDeletion {
		l.spans = []spanLock{newDeletionLock(write)}
	} else {
		l.writtenKeys = []string{string(write.Key)}
		l.MakeExclusive()
	}
}

func newDeletionLock(write *meta.Write) spanLock {
	return spanLock{string(write.Key), string(write.EndKey)}
}

// CoversWrite reports whether the lock, in either mode, has a key that write changes.
func (l *Lock[Owner]) CoversWrite(write *meta.Write) bool {
	return l.CoversKey(write.Key) || write.IsRangeDelete && l.overlapsSpan(newDeletionLock(write))
}

// DependsOnWritesOf is DependsOnWrite for the writes of part.
func (l *Lock[Owner]) DependsOnWritesOf(part *meta.Transaction) bool {
	if part.IsInsertion() {
		first, last := part.GetInsertedBounds()
		if !l.overlapsSpan(spanLock{string(first), string(last) + "\x00"}) {
			return false
		}
	}
	return slices.ContainsFunc(part.Writes, func(write meta.Mutation) bool { return l.CoversKey(write.Key) && !l.isIndependentOf(write.Key) })
}

// CoversKey reports whether the lock has key, in either mode.
func (l *Lock[Owner]) CoversKey(key []byte) bool {
	for _, keys := range [...][]string{l.writtenKeys, l.sharedKeys} {
		if _, isFound := searchKey(keys, key); isFound {
			return true
		}
	}
	index := sort.Search(len(l.spans), func(i int) bool { return l.spans[i].end == "" || string(key) < l.spans[i].end })
	return index < len(l.spans) && l.spans[index].start <= string(key)
}

// IsDividedBy reports whether the lock has keys, or its anchor, on both sides of splitKey.
func (l *Lock[Owner]) IsDividedBy(splitKey []byte) bool {
	hasLowerKey := l.anchor != "" && l.anchor < string(splitKey) || l.overlapsSpan(spanLock{end: string(splitKey)})
	return hasLowerKey && l.overlapsSpan(spanLock{start: string(splitKey)})
}

// overlapsSpan reports whether the lock, in either mode, has a key of span.
func (l *Lock[Owner]) overlapsSpan(span spanLock) bool {
	spans, own := []spanLock{span}, skipSpansBelow(l.spans, span.start)
	return containsAnyKey(spans, l.writtenKeys) || containsAnyKey(spans, l.sharedKeys) || len(own) > 0 && span.endsAfter(own[0].start)
}

// hasConflictInSpans reports whether a span of the lock conflicts with other, apart from the shared spans that a deletion of other overlaps.
func (l *Lock[Owner]) hasConflictInSpans(other *Lock[Owner]) bool {
	if l.isDeletion {
		return other.overlapsSpan(l.spans[0])
	}
	return containsAnyKey(l.spans, other.writtenKeys)
}

// conflictsWithUnindexedKeys reports whether other is an insertion of a key that the lock has.
func (l *Lock[Owner]) conflictsWithUnindexedKeys(other *Lock[Owner]) bool {
	return other.isInsertion && (haveCommonKey(l.writtenKeys, other.writtenKeys) || haveCommonKey(l.sharedKeys, other.writtenKeys))
}

// containsAnyKey takes sorted lists. It searches them in turn, so the shorter one bounds its steps.
func containsAnyKey(spans []spanLock, keys []string) bool {
	for len(keys) > 0 {
		if spans = skipSpansBelow(spans, keys[0]); len(spans) == 0 {
			break
		}
		if spans[0].start <= keys[0] {
			return true
		}
		index, _ := slices.BinarySearch(keys, spans[0].start)
		keys = keys[index:]
	}
	return false
}

// haveCommonKey is containsAnyKey for two lists of keys.
func haveCommonKey(a, b []string) bool {
	for len(a) > 0 {
		index, isFound := slices.BinarySearch(b, a[0])
		if isFound {
			return true
		}
		a, b = b[index:], a
	}
	return false
}

// skipSpansBelow returns those of the sorted spans that end after key.
func skipSpansBelow(spans []spanLock, key string) []spanLock {
	return spans[sort.Search(len(spans), func(i int) bool { return spans[i].endsAfter(key) }):]
}
