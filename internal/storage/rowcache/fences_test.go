package rowcache

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func newFenceSpan(startIndex, endIndex int) meta.Span {
	return meta.Span{Start: fmt.Appendf(nil, "%05d", startIndex), End: fmt.Appendf(nil, "%05d", endIndex)}
}

func TestFenceSetCoversExactlyItsQueuedSpans(t *testing.T) {
	var cache Cache
	var queued []meta.Span
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		if random.IntN(10) < len(queued) {
			cache.LiftOldestFence()
			queued = queued[1:]
		} else {
			startIndex := random.IntN(12)
			queued = append(queued, newFenceSpan(startIndex, startIndex+1+random.IntN(4)))
			cache.fences.addFence(queued[len(queued)-1])
		}
		for index := range 16 {
			key := newFenceSpan(index, index).Start
			if cache.fences.containsKey(key) != slices.ContainsFunc(queued, func(span meta.Span) bool { return span.ContainsKey(key) }) {
				t.Fatalf("containsKey(%q) is wrong for the fences %v", key, queued)
			}
			if span := newFenceSpan(index, index+2); cache.fences.overlapsSpan(span) != slices.ContainsFunc(queued, span.Overlaps) {
				t.Fatalf("overlapsSpan(%q) is wrong for the fences %v", span, queued)
			}
		}
	}
}

// A node that gives away thousands of replicas queues a fence for each, on the store's thread.
func TestFenceChangesDoNotCopyTheQueue(t *testing.T) {
	const fenceCount, maxBytesPerFence = 2000, 4 << 10
	var cache Cache
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for index := range fenceCount {
		cache.fences.addFence(newFenceSpan(index, index+1))
	}
	for range fenceCount {
		cache.LiftOldestFence()
	}
	runtime.ReadMemStats(&after)
	if byteCount := (after.TotalAlloc - before.TotalAlloc) / fenceCount; byteCount > maxBytesPerFence {
		t.Errorf("each fence has allocated %d bytes, expected at most %d", byteCount, maxBytesPerFence)
	}
}

// A follower that catches up over deletions of intervals queues a fence for each. These do not adjoin, so their union is large.
func TestFenceChangesDoNotCopyTheUnion(t *testing.T) {
	const fenceCount, maxBytesPerFence = 10_000, 16 << 10
	var cache Cache
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(fenceCount) {
		cache.fences.addFence(newFenceSpan(2*index, 2*index+1))
	}
	for range fenceCount {
		cache.LiftOldestFence()
	}
	runtime.ReadMemStats(&after)
	if byteCount := (after.TotalAlloc - before.TotalAlloc) / fenceCount; byteCount > maxBytesPerFence {
		t.Errorf("each fence has allocated %d bytes, expected at most %d", byteCount, maxBytesPerFence)
	}
}
