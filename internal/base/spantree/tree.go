// Package spantree finds the spans that overlap a key or a span, among many that may overlap each other.
package spantree

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Entry is an element of a Tree. Its span is not empty, and no other entry of the tree has its ID.
type Entry[Value any] struct {
	meta.Span
	ID    uint64
	Value Value
}

func (e *Entry[Value]) compareTo(other *Entry[Value]) int {
	return cmp.Or(bytes.Compare(e.Start, other.Start), cmp.Compare(e.ID, other.ID))
}

// Tree is an immutable interval tree: a treap in the order of the entries' starts. nil is empty.
// A change takes logarithmic time. The tree aliases its entries.
type Tree[Value any] struct {
	entry    *Entry[Value]
	priority uint64
	// lastEnding is the entry of the subtree with the highest end.
	lastEnding  *Entry[Value]
	left, right *Tree[Value]
}

// withChildren returns a copy of the root that has other subtrees.
func (t *Tree[Value]) withChildren(left, right *Tree[Value]) *Tree[Value] {
	root := &Tree[Value]{entry: t.entry, priority: t.priority, lastEnding: t.entry, left: left, right: right}
	for _, child := range [...]*Tree[Value]{left, right} {
		if end := root.lastEnding.End; child != nil && len(end) > 0 && child.lastEnding.EndsAfter(end) {
			root.lastEnding = child.lastEnding
		}
	}
	return root
}

// WithEntry returns a tree that also has added.
func (t *Tree[Value]) WithEntry(added *Entry[Value]) *Tree[Value] {
	if t == nil {
		var id [8]byte
		binary.BigEndian.PutUint64(id[:], added.ID)
		return &Tree[Value]{entry: added, priority: xxhash.Sum64(id[:]), lastEnding: added}
	}
	if added.compareTo(t.entry) < 0 {
		return joinAtRoot(t.left.WithEntry(added), t, t.right)
	}
	return joinAtRoot(t.left, t, t.right.WithEntry(added))
}

// joinAtRoot is withChildren for subtrees of which one may have a root with a higher priority.
func joinAtRoot[Value any](left, root, right *Tree[Value]) *Tree[Value] {
	switch {
	case left != nil && left.priority > root.priority:
		return left.withChildren(left.left, root.withChildren(left.right, right))
	case right != nil && right.priority > root.priority:
		return right.withChildren(root.withChildren(left, right.left), right.right)
	}
	return root.withChildren(left, right)
}

// WithoutEntry returns a tree that does not have removed.
func (t *Tree[Value]) WithoutEntry(removed *Entry[Value]) *Tree[Value] {
	if t == nil {
		return nil
	}
	switch order := removed.compareTo(t.entry); {
	case order < 0:
		return t.withChildren(t.left.WithoutEntry(removed), t.right)
	case order > 0:
		return t.withChildren(t.left, t.right.WithoutEntry(removed))
	}
	return t.left.concatenateTree(t.right)
}

// concatenateTree requires that all entries of t precede those of following.
func (t *Tree[Value]) concatenateTree(following *Tree[Value]) *Tree[Value] {
	if t == nil || following == nil {
		return cmp.Or(t, following)
	}
	if t.priority > following.priority {
		return t.withChildren(t.left, t.right.concatenateTree(following))
	}
	return following.withChildren(t.concatenateTree(following.left), following.right)
}

// VisitOverlapping passes visit the entries that have a key of span, in the order of their starts.
func (t *Tree[Value]) VisitOverlapping(span meta.Span, visit func(*Entry[Value])) {
	for ; t != nil && t.lastEnding.EndsAfter(span.Start); t = t.right {
		if t.left.VisitOverlapping(span, visit); !span.EndsAfter(t.entry.Start) {
			return
		}
		if t.entry.EndsAfter(span.Start) {
			visit(t.entry)
		}
	}
}

// findFirstEndingAfter returns, of the entries that end after key, the one with the lowest start, or nil.
func (t *Tree[Value]) findFirstEndingAfter(key []byte) *Entry[Value] {
	for t != nil {
		switch {
		case t.left != nil && t.left.lastEnding.EndsAfter(key):
			t = t.left
		case t.entry.EndsAfter(key):
			return t.entry
		default:
			t = t.right
		}
	}
	return nil
}

// ContainsKey reports whether any entry has key.
func (t *Tree[Value]) ContainsKey(key []byte) bool {
	first := t.findFirstEndingAfter(key)
	return first != nil && first.ContainsKey(key)
}

// OverlapsSpan reports whether any entry has a key of span.
func (t *Tree[Value]) OverlapsSpan(span meta.Span) bool {
	first := t.findFirstEndingAfter(span.Start)
	return first != nil && span.EndsAfter(first.Start)
}
