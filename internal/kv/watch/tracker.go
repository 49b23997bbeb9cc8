package watch

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
)

const (
	// A subscription whose closed timestamp is older than stallLag checks all its replicas, once per fullCheckInterval.
	stallLag          = time.Second
	fullCheckInterval = 500 * time.Millisecond
	// maxReplicaLag is the age of a replica's closed timestamp at which its span is released. A lease is taken over sooner.
	maxReplicaLag = 3 * time.Second
	// maxUncheckedSpans bounds the memory of a subscription that is not polled.
	maxUncheckedSpans = 256
)

// tracker finds the lowest closed timestamp of a subscription's replicas. One that follows a stream takes no memory and no time.
type tracker struct {
	// streams has at least those that a replica follows. One that none follows any more stalls, and a full check then removes it.
	streams []*closedts.Stream
	// fixed holds the closed timestamps of the other replicas.
	fixed map[meta.RangeID]fixedReplica
	// unchecked holds the spans that may have lost their replica or their history.
	unchecked      []meta.Span
	needsFullCheck bool
	fullCheckAt    hlc.Instant
	// hasReplacedData is set by a snapshot, and invalidates a concurrent read of storage.
	hasReplacedData bool
}

type fixedReplica struct {
	span   meta.Span
	closed hlc.Timestamp
}

// getClosed returns zero while it is not known.
func (t *tracker) getClosed(streams map[*closedts.Stream]hlc.Timestamp) hlc.Timestamp {
	if t.needsFullCheck || len(t.unchecked) > 0 || len(t.streams)+len(t.fixed) == 0 {
		return 0
	}
	closed := hlc.MaxTimestamp
	for _, stream := range t.streams {
		closed = min(closed, streams[stream])
	}
	for _, fixed := range t.fixed {
		closed = min(closed, fixed.closed)
	}
	return closed
}

func (s *Subscription) trackReplicaLocked(r *Replica) {
	t := &s.tracker
	if r.Stream == nil {
		t.fixed[r.RangeID] = fixedReplica{r.Span, r.Closed}
		return
	}
	if delete(t.fixed, r.RangeID); !slices.Contains(t.streams, r.Stream) {
		t.streams = append(t.streams, r.Stream)
		if _, isKnown := s.feed.streams[r.Stream]; !isKnown {
			s.feed.streams[r.Stream] = 0
		}
	}
}

func (s *Subscription) applyNoticeLocked(n *notice) {
	t := &s.tracker
	switch {
	case len(s.listOverlapping(n.Span)) == 0:
	case n.kind == noticeSnapshot:
		s.feed.dropBufferLocked(s)
		t.hasReplacedData = true
	case t.needsFullCheck:
	case n.kind == noticeSpanEnd || n.Threshold > s.Resolved:
		delete(t.fixed, n.RangeID)
		t.unchecked = append(t.unchecked, n.Span)
		t.needsFullCheck = len(t.unchecked) > maxUncheckedSpans
	default:
		s.trackReplicaLocked(&n.Replica)
	}
}

// checkReplicasLocked reads the views that are in doubt. It returns nil, or a batch that releases the spans that the node cannot serve.
func (s *Subscription) checkReplicasLocked() (release *Batch, _ *meta.Error) {
	t, now := &s.tracker, s.feed.config.Time.ReadMonotonic()
	clock := s.feed.config.Time.GetReading(now).Time
	isStalled := clock.Sub(max(t.getClosed(s.feed.streams), s.Resolved)) > stallLag
	if t.needsFullCheck || isStalled && now.Sub(t.fullCheckAt) >= fullCheckInterval {
		*t = tracker{fixed: map[meta.RangeID]fixedReplica{}, unchecked: []meta.Span{s.bounds}, fullCheckAt: now, hasReplacedData: t.hasReplacedData}
	}
	if len(t.unchecked) == 0 {
		return nil, nil
	}
	var released, lagging []meta.Span
	for _, span := range t.unchecked {
		for _, piece := range s.listOverlapping(span) {
			spans, requestErr := s.checkSpanLocked(intersectSpans(piece.Span, span), max(piece.After, s.Resolved), clock, &lagging)
			if requestErr != nil {
				return nil, requestErr
			}
			released = append(released, spans...)
		}
	}
	if t.unchecked = nil; len(released) > 0 {
		// Each lagging replica has its own closed timestamp, and reaching them in turn would take fullCheckInterval for each.
		// A subscription still reaches the lowest first, so a watch also advances where no replica is current.
		if s.hasAdvanced {
			released = append(released, lagging...)
		}
		release = &Batch{Progress: s.Progress, Released: joinSpans(released)}
		s.removeSpans(release.Released)
		maps.DeleteFunc(t.fixed, func(_ meta.RangeID, r fixedReplica) bool { return len(s.listOverlapping(r.span)) == 0 })
	}
	// The views are newer than the buffer.
	s.feed.drainIntakeLocked()
	return release, nil
}

// checkSpanLocked tracks the replicas of span, whose changes above after are needed, and returns the parts to release.
// It adds to lagging the parts whose replica lags, but has closed more than the subscription has delivered.
func (s *Subscription) checkSpanLocked(span meta.Span, after, clock hlc.Timestamp, lagging *[]meta.Span) (released []meta.Span, _ *meta.Error) {
	for {
		replicas := s.feed.config.ListReplicas(span)
		if len(replicas) == 0 {
			return append(released, span), nil
		}
		for i := range replicas {
			r := &replicas[i]
			if !r.Span.Overlaps(span) {
				continue // Its left neighbor is absorbing it.
			}
			part := intersectSpans(r.Span, span)
			if !bytes.Equal(part.Start, span.Start) {
				released = append(released, meta.Span{Start: span.Start, End: part.Start})
			}
			if r.Stream != nil && clock.Sub(r.Stream.GetClosed()) > stallLag {
				r.Stream = nil
			}
			switch {
			case r.Threshold > after:
				requestErr := meta.NewError(meta.CodeHistoryCollected, "the watch is at timestamp %d, below the oldest retained timestamp, %d", after, r.Threshold)
				requestErr.Timestamp = r.Threshold
				return nil, requestErr
			case clock.Sub(r.Closed) > maxReplicaLag && (r.Closed <= after || r.Closed < s.Through):
				released = append(released, part)
			case clock.Sub(r.Closed) > maxReplicaLag:
				*lagging = append(*lagging, part)
				fallthrough
			default:
				s.trackReplicaLocked(r)
			}
			if span.Start = part.End; bytes.Equal(part.End, span.End) {
				return released, nil
			}
		}
	}
}

// joinSpans returns the union of spans, in order.
func joinSpans(spans []meta.Span) []meta.Span {
	slices.SortFunc(spans, func(a, b meta.Span) int { return bytes.Compare(a.Start, b.Start) })
	joined := spans[:1]
	for _, span := range spans[1:] {
		if last := &joined[len(joined)-1]; len(last.End) > 0 && bytes.Compare(last.End, span.Start) < 0 {
			joined = append(joined, span)
		} else if !last.ContainsSpan(span) {
			last.End = span.End
		}
	}
	return joined
}
