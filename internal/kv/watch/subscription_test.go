package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
)

func requireBatch(t testing.TB, s *Subscription) *Batch {
	t.Helper()
	batch, requestErr := s.Poll()
	if batch == nil {
		t.Fatalf("got no batch, and the error %v", requestErr)
	}
	return batch
}

func TestRemovalDuringReadDiscardsPage(t *testing.T) {
	n := newTestNode(t, 1<<20, 1<<20)
	n.applyChange(meta.Change{Kind: meta.ChangePut, Key: []byte("a")})
	n.closePresent()
	s := n.feed.Subscribe([]Piece{{After: 1}})
	n.beforeIterator = func() {
		n.replicas = nil
		n.feed.RecordSpanEnd(1, meta.Span{})
		n.versions.ClearSpan(meta.Span{})
		n.versions.Commit()
	}
	if batch := requireBatch(t, s); batch.Resolved != 1 || len(batch.Released) != 1 {
		t.Errorf("got %+v, expected a release at timestamp 1", batch)
	}
}

func TestLaggingReplicaIsReleasedAndOthersContinue(t *testing.T) {
	n, middle := newTestNode(t, 1<<20, 1<<20), []byte("m")
	n.now = hlc.Timestamp(2 * maxReplicaLag)
	n.replicas = []Replica{{RangeID: 1, Span: meta.Span{End: middle}, Closed: n.now}, {RangeID: 2, Span: meta.Span{Start: middle}, Closed: 5}}
	s := n.feed.Subscribe([]Piece{{Span: n.replicas[0].Span, After: 9}, {Span: n.replicas[1].Span, After: 5}})
	if batch := requireBatch(t, s); batch.Resolved != 5 || fmt.Sprint(batch.Released) != fmt.Sprint([]meta.Span{n.replicas[1].Span}) {
		t.Errorf("got %+v, expected the release of the second range at timestamp 5", batch)
	}
	if batch := requireBatch(t, s); batch.Resolved != n.now {
		t.Errorf("got %+v, expected the resolved timestamp %d", batch, n.now)
	}
}

// watchIdleRanges returns a function that closes one more timestamp, and requires that a watch of all ranges resolves it.
func watchIdleRanges(t testing.TB, rangeCount int) (*testNode, func()) {
	t.Helper()
	n, stream := newTestNode(t, 1<<20, 1<<20), closedts.NewStream(closedts.StreamID{})
	n.replicas = make([]Replica, rangeCount)
	for i := range n.replicas {
		n.replicas[i] = Replica{RangeID: meta.RangeID(i), Span: meta.Span{Start: fmt.Appendf(nil, "%07d", i), End: fmt.Appendf(nil, "%07d", i+1)}, Stream: stream}
	}
	s := n.feed.Subscribe([]Piece{{Span: meta.Span{Start: n.replicas[0].Span.Start, End: n.replicas[rangeCount-1].Span.End}, After: 1}})
	return n, func() {
		n.now++
		stream.Receive(&closedts.Update{Sequence: closedts.Sequence(n.now), Closed: n.now}, func([]meta.RangeID) {})
		if n.feed.Dispatch(); requireBatch(t, s).Resolved != n.now {
			t.Fatalf("the watch has resolved %d, expected %d", s.Resolved, n.now)
		}
	}
}

func TestIdleRangesAreVisitedOnce(t *testing.T) {
	n, advance := watchIdleRanges(t, 1000)
	for range 10 {
		advance()
	}
	if n.listedCount != 1000 {
		t.Errorf("the feed has listed %d replicas, expected 1000", n.listedCount)
	}
}

func BenchmarkIdleRanges(b *testing.B) {
	_, advance := watchIdleRanges(b, 250_000)
	for advance(); b.Loop(); {
		advance()
	}
}

func TestSubscriptionIsRefusedForARowFromBetweenTwoPendingSteps(t *testing.T) {
	n, lead := newTestNode(t, 1<<18, 1<<20), time.Hour
	n.feed.config.GetUndecidedThrough = func(at hlc.Timestamp) hlc.Timestamp {
		if lead == 0 {
			return 0
		}
		return at.Add(lead)
	}
	s := n.feed.Subscribe([]Piece{{Span: meta.NewPrefixSpan([]byte("a")), After: n.now}})
	pollAfterPut := func(expiresAt hlc.Timestamp) *meta.Error {
		n.applyChange(meta.Change{Kind: meta.ChangePut, Key: []byte("a"), ExpiresAt: expiresAt})
		n.closePresent()
		_, requestErr := s.Poll()
		return requestErr
	}
	expiresAt := n.now.Add(time.Minute)
	if requestErr := pollAfterPut(0); requestErr != nil {
		t.Fatalf("Poll fails without an expiring row: %v", requestErr)
	}
	lead = 0
	if requestErr := pollAfterPut(expiresAt); requestErr != nil {
		t.Fatalf("Poll fails without a pending step: %v", requestErr)
	}
	lead = 30 * time.Minute
	if requestErr := pollAfterPut(expiresAt); requestErr == nil || !requestErr.AwaitsClockDecision() {
		t.Errorf("Poll returns the error %v during the second step, expected a refusal", requestErr)
	}
}
