package watch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestLaggingReplicasAreReleasedTogether(t *testing.T) {
	const laggingCount = 100
	n := newTestNode(t, 1<<20, 1<<20)
	n.now, n.replicas = hlc.Timestamp(2*maxReplicaLag), make([]Replica, laggingCount)
	for i := range n.replicas {
		span := meta.Span{Start: fmt.Appendf(nil, "%03d", i), End: fmt.Appendf(nil, "%03d", i+1)}
		n.replicas[i] = Replica{RangeID: meta.RangeID(i), Span: span, Closed: hlc.Timestamp(10 + i)}
	}
	whole := meta.Span{Start: n.replicas[0].Span.Start, End: n.replicas[laggingCount-1].Span.End}
	s := n.feed.Subscribe([]Piece{{Span: whole, After: 1}})
	if batch := requireBatch(t, s); batch.Resolved != 10 {
		t.Fatalf("got %+v, expected the lowest closed timestamp, 10", batch)
	}
	n.now = n.now.Add(fullCheckInterval)
	if batch := requireBatch(t, s); fmt.Sprint(batch.Released) != fmt.Sprint([]meta.Span{whole}) {
		t.Errorf("got the release of %q, expected %q", batch.Released, whole)
	}
}

func TestRebalanceMovesOnlyACurrentSourceWithABetterReplica(t *testing.T) {
	const now = hlc.Timestamp(time.Minute)
	for name, test := range map[string]struct {
		resolved        hlc.Timestamp
		bestNodeID      meta.NodeID
		isMovedExpected bool
	}{"no better replica": {now, 2, false}, "a catch-up": {5, 1, false}, "a better replica": {now, 1, true}} {
		session := NewSession(meta.Span{}, 1)
		source := session.AssignPieces(func([]byte) Location { return Location{NodeIDs: []meta.NodeID{2}, IsFallback: true} })[0]
		source.Cancel = func() {}
		session.ApplyBatch(source, &Batch{Progress: Progress{Resolved: test.resolved}})
		session.Rebalance(now, func(key []byte) Location {
			if len(key) == 0 {
				return Location{End: []byte("m"), NodeIDs: []meta.NodeID{2}}
			}
			return Location{NodeIDs: []meta.NodeID{test.bestNodeID}}
		})
		if session.HasUnassigned() != test.isMovedExpected {
			t.Errorf("%s: HasUnassigned is %t, expected %t", name, session.HasUnassigned(), test.isMovedExpected)
		}
	}
}

// countingStorage counts the searches for expiring rows.
type countingStorage struct {
	Storage
	searchCount int
}

func (s *countingStorage) VisitExpiryCandidates(span meta.Span, after, through hlc.Timestamp, visit func([]byte, hlc.Timestamp) hlc.Timestamp) error {
	s.searchCount++
	return s.Storage.VisitExpiryCandidates(span, after, through, visit)
}

func TestIdleSubscriptionsLeaveMemoryForTheExpirationsOfAnother(t *testing.T) {
	const rowCount, idleCount, maxSearchCount = 500, 500, 5
	n := newTestNode(t, 1<<18, 1<<20)
	storage := &countingStorage{Storage: n.versions.GetReader()}
	n.feed.config.Versions = storage
	for i := range rowCount {
		n.applyChange(meta.Change{Kind: meta.ChangePut, Key: fmt.Appendf(nil, "a%03d", i), ExpiresAt: hlc.Timestamp(2*rowCount + i)})
	}
	for range idleCount {
		n.feed.Subscribe([]Piece{{Span: meta.NewPrefixSpan([]byte("b")), After: n.now}})
	}
	s := n.feed.Subscribe([]Piece{{Span: meta.NewPrefixSpan([]byte("a")), After: n.now}})
	n.now = 4 * rowCount
	n.closePresent()
	expirationCount := 0
	for s.Resolved < n.now {
		expirationCount += len(requireBatch(t, s).Changes)
	}
	if expirationCount != rowCount || storage.searchCount > maxSearchCount {
		t.Errorf("got %d expirations in %d searches, expected %d in at most %d", expirationCount, storage.searchCount, rowCount, maxSearchCount)
	}
}

// Each search reads the whole interval, and keeps only as many expirations as the subscription's share of the memory holds.
func TestKnownIssueManyWatchesOfAMassExpiryRepeatTheirSearches(t *testing.T) {
	const rowCount, subscriptionCount, maxSearchCount = 500, 200, 5
	n := newTestNode(t, 1<<18, 1<<20)
	storage := &countingStorage{Storage: n.versions.GetReader()}
	n.feed.config.Versions = storage
	for i := range rowCount {
		n.applyChange(meta.Change{Kind: meta.ChangePut, Key: fmt.Appendf(nil, "a%03d", i), ExpiresAt: hlc.Timestamp(2*rowCount + i)})
	}
	subscriptions := make([]*Subscription, subscriptionCount)
	for i := range subscriptions {
		subscriptions[i] = n.feed.Subscribe([]Piece{{Span: meta.NewPrefixSpan([]byte("a")), After: n.now}})
	}
	n.now = 4 * rowCount
	n.closePresent()
	expirationCount := 0
	for slices.ContainsFunc(subscriptions, func(s *Subscription) bool { return s.Resolved < n.now }) {
		for _, s := range subscriptions {
			if s.Resolved < n.now {
				expirationCount += len(requireBatch(t, s).Changes)
			}
		}
	}
	if expirationCount != subscriptionCount*rowCount {
		t.Fatalf("got %d expirations, expected %d", expirationCount, subscriptionCount*rowCount)
	}
	var violation error
	if searchCount := storage.searchCount / subscriptionCount; searchCount > maxSearchCount {
		violation = fmt.Errorf("each watch has searched its %d rows %d times, expected at most %d", rowCount, searchCount, maxSearchCount)
	}
	testkit.RequireKnownIssue(t, violation)
}
