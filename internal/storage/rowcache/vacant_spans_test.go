package rowcache

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestVacantSpansFindTheSameSpanWithAndWithoutTheirTree(t *testing.T) {
	random, treeCount := rand.New(rand.NewPCG(1, 1)), 0
	// Such keys are often prefixes and successors of each other.
	drawKey := func() (key []byte) {
		for range random.IntN(8) {
			key = append(key, byte(random.IntN(3)))
		}
		return key
	}
	for range 4 {
		v := vacantSpans{spans: []meta.Span{{}}}
		for range 60 {
			start := drawKey()
			if end := append(bytes.Clone(start), drawKey()...); random.IntN(30) == 0 {
				v.removeSpanOf(start)
			} else if len(end) > len(start) && len(start) > 2 {
				v.subtractSpan(meta.Span{Start: start, End: end})
			}
			for range len(v.spans) + 10 {
				key := drawKey()
				expected := 0
				for expected < len(v.spans) && !v.spans[expected].EndsAfter(key) {
					expected++
				}
				index, containsKey := v.findSpan(key)
				if index != expected || containsKey != (expected < len(v.spans) && v.spans[expected].ContainsKey(key)) {
					t.Fatalf("findSpan(%x) returns %d and %v, expected index %d of %x", key, index, containsKey, expected, v.spans)
				}
			}
			if v.bounds != nil && len(v.spans) > 16 {
				treeCount++
			}
		}
	}
	if treeCount == 0 {
		t.Error("no tree had an inner node")
	}
}
