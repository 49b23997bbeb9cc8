package spantree

import (
	"encoding/binary"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func drawSpan(t *rapid.T) meta.Span {
	const keyCount = 12
	start := rapid.ByteRange(0, keyCount-1).Draw(t, "start")
	if end := rapid.ByteRange(start+1, keyCount).Draw(t, "end"); end < keyCount {
		return meta.Span{Start: []byte{start}, End: []byte{end}}
	}
	return meta.Span{Start: []byte{start}}
}

func TestTreeMatchesList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tree *Tree[bool]
		var entries []*Entry[bool]
		for id := range uint64(60) {
			if index := rapid.IntRange(0, 15).Draw(t, "removedIndex"); index < len(entries) {
				tree, entries = tree.WithoutEntry(entries[index]), slices.Delete(slices.Clone(entries), index, index+1)
			} else {
				added := &Entry[bool]{Span: drawSpan(t), ID: id}
				tree, entries = tree.WithEntry(added), append(entries, added)
			}
			span := drawSpan(t)
			var actual []*Entry[bool]
			tree.VisitOverlapping(span, func(entry *Entry[bool]) { actual = append(actual, entry) })
			expected := slices.DeleteFunc(slices.Clone(entries), func(entry *Entry[bool]) bool { return !entry.Overlaps(span) })
			if slices.SortFunc(expected, (*Entry[bool]).compareTo); !slices.Equal(actual, expected) || tree.OverlapsSpan(span) != (len(expected) > 0) {
				t.Fatalf("span %v overlaps the entries %v, expected %v", span, actual, expected)
			}
			if hasKey := slices.ContainsFunc(entries, func(entry *Entry[bool]) bool { return entry.ContainsKey(span.Start) }); tree.ContainsKey(span.Start) != hasKey {
				t.Fatalf("ContainsKey(%v) is %t, expected %t", span.Start, !hasKey, hasKey)
			}
		}
	})
}

func (t *Tree[Value]) measureDepth() int {
	if t == nil {
		return 0
	}
	return 1 + max(t.left.measureDepth(), t.right.measureDepth())
}

func TestAscendingEntriesKeepTheTreeShallow(t *testing.T) {
	const entryCount, maxDepth = 10_000, 50
	var tree *Tree[bool]
	for id := range uint64(entryCount) {
		tree = tree.WithEntry(&Entry[bool]{Span: meta.Span{Start: binary.BigEndian.AppendUint64(nil, id)}, ID: id})
	}
	if depth := tree.measureDepth(); depth > maxDepth {
		t.Errorf("%d entries have a depth of %d, expected at most %d", entryCount, depth, maxDepth)
	}
}
