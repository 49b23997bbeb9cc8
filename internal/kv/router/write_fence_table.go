package router

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/spantree"
)

const fenceTreeDegree = 16

// fenceTable holds a client's fences. The zero value is empty. It is safe for concurrent use.
// One deletion of an interval can leave a fence for each of its ranges, so no write visits the fences of other keys.
type fenceTable struct {
	// isInUse is false while the table is empty, so that a write takes no lock in a healthy cluster.
	isInUse atomic.Bool
	mutex   sync.Mutex
	// keyFences and spanFences have the fences without and with a deletedSpan, in the order of their keys. Both may be nil.
	keyFences   *btree.BTreeG[*writeFence]
	spanFences  *spantree.Tree[*writeFence]
	lastID      uint64
	nextSweepAt hlc.Instant
}

func (f *writeFence) newSpanEntry() *spantree.Entry[*writeFence] {
	return &spantree.Entry[*writeFence]{Span: *f.deletedSpan, ID: f.id, Value: f}
}

// addFence ends the fence at the write's MaxTimestamp, if that precedes its expiration.
func (t *fenceTable) addFence(key []byte, lifetime writeLifetime) *writeFence {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.addFenceLocked(key, lifetime)
}

// addCommitFences returns the fence of homeKey, which is the lowest key of writes. The others are settled with it.
func (t *fenceTable) addCommitFences(homeKey []byte, writes []meta.Mutation, lifetime writeLifetime) *writeFence {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	fences := append(make([]*writeFence, 0, len(writes)), t.addFenceLocked(homeKey, lifetime))
	for i := range writes {
		if !bytes.Equal(writes[i].Key, homeKey) {
			fences = append(fences, t.addFenceLocked(writes[i].Key, lifetime))
		}
	}
	for _, fence := range fences {
		fence.commitFences = fences
	}
	return fences[0]
}

func (t *fenceTable) addFenceLocked(key []byte, lifetime writeLifetime) *writeFence {
	if bound := lifetime.maxTimestamp; bound != 0 && bound < lifetime.expiration {
		lifetime.expiration, lifetime.expiresAt = bound, lifetime.expiresAt.Add(bound.Sub(lifetime.expiration))
	}
	fence := &writeFence{key: string(key), writeLifetime: lifetime, settled: make(chan struct{})}
	if t.isInUse.Store(true); t.keyFences == nil {
		t.keyFences = btree.NewG(fenceTreeDegree, func(a, b *writeFence) bool { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.id, b.id)) < 0 })
	}
	t.lastID++
	if fence.id = t.lastID; fence.deletedSpan != nil {
		t.spanFences = t.spanFences.WithEntry(fence.newSpanEntry())
	} else {
		t.keyFences.ReplaceOrInsert(fence)
	}
	return fence
}

func (t *fenceTable) removeFenceLocked(fence *writeFence) {
	if fence.deletedSpan != nil {
		t.spanFences = t.spanFences.WithoutEntry(fence.newSpanEntry())
	} else {
		t.keyFences.Delete(fence)
	}
	t.isInUse.Store(t.spanFences != nil || t.keyFences.Len() > 0)
}

// settleFences removes the fences of key whose writes can no longer commit, and resumes the writes that wait for them.
func (t *fenceTable) settleFences(key []byte, isSettled func(*writeFence) bool) {
	if !t.isInUse.Load() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, fence := range t.listFencesOfLocked(key) {
		if isSettled(fence) {
			t.settleFenceLocked(fence)
		}
	}
}

// settleFence accepts a fence that has been settled or swept.
func (t *fenceTable) settleFence(fence *writeFence) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.settleFenceLocked(fence)
}

func (t *fenceTable) settleFenceLocked(fence *writeFence) {
	if !fence.isSettled() {
		t.removeFenceLocked(fence)
		close(fence.settled)
		if fence == fence.getHomeFence() {
			for _, other := range fence.commitFences {
				t.settleFenceLocked(other)
			}
		}
	}
}

// listKeyFencesLocked returns the fences of the writes of single keys in span.
func (t *fenceTable) listKeyFencesLocked(span meta.Span) (fences []*writeFence) {
	if t.keyFences == nil {
		return nil
	}
	t.keyFences.AscendGreaterOrEqual(&writeFence{key: string(span.Start)}, func(fence *writeFence) bool {
		if len(span.End) > 0 && fence.key >= string(span.End) {
			return false
		}
		fences = append(fences, fence)
		return true
	})
	return fences
}

// listFencesOfLocked returns the fences of the writes of key, and of the deletions that contain it.
func (t *fenceTable) listFencesOfLocked(key []byte) []*writeFence {
	span := meta.Span{Start: key, End: slices.Concat(key, []byte{0})}
	return t.appendSpanFencesLocked(t.listKeyFencesLocked(span), span)
}

func (t *fenceTable) listAllLocked() []*writeFence {
	return t.appendSpanFencesLocked(t.listKeyFencesLocked(meta.Span{}), meta.Span{})
}

func (t *fenceTable) appendSpanFencesLocked(fences []*writeFence, span meta.Span) []*writeFence {
	t.spanFences.VisitOverlapping(span, func(entry *spantree.Entry[*writeFence]) { fences = append(fences, entry.Value) })
	return fences
}
