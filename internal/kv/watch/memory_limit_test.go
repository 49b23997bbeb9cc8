package watch

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestChangedMemoryLimitOmitsNoChange(t *testing.T) {
	const smallBytes, largeBytes, stepChangeCount = 1 << 10, 1 << 20, 100
	n := newTestNode(t, largeBytes, largeBytes)
	s := n.feed.Subscribe([]Piece{{After: n.now}})
	appliedCount, receivedCount := 0, 0
	applyChanges := func() {
		for range stepChangeCount {
			n.applyChange(meta.Change{Kind: meta.ChangePut, Key: fmt.Appendf(nil, "a%03d", appliedCount)})
			appliedCount++
		}
	}
	requireAllChanges := func() {
		for n.closePresent(); s.Resolved < n.now; {
			receivedCount += len(requireBatch(t, s).Changes)
		}
		if receivedCount != appliedCount {
			t.Fatalf("got %d changes, expected %d", receivedCount, appliedCount)
		}
	}
	applyChanges()
	n.feed.Dispatch()
	if n.feed.LimitMemory(smallBytes); n.feed.GetStats().BufferedBytes > smallBytes {
		t.Errorf("the feed buffers %d bytes, expected at most %d", n.feed.GetStats().BufferedBytes, smallBytes)
	}
	requireAllChanges()
	applyChanges() // These overflow the intake.
	n.feed.LimitMemory(largeBytes)
	applyChanges()
	requireAllChanges()
}
