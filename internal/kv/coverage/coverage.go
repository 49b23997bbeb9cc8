// Package coverage finds the newest snapshot that a set of replicas can serve, without the range directory.
//
// A replica that has closed T serves its whole span at T, even if it has since missed splits or been removed.
// So only spans and timestamps matter, and the replicas need not agree on the ranges' boundaries.
package coverage

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Replica serves Span at all timestamps from Threshold to Closed.
type Replica struct {
	NodeID            meta.NodeID
	Span              meta.Span
	Closed, Threshold hlc.Timestamp
}

// Segment is an interval of keys in which no replica starts or ends.
type Segment struct {
	Span     meta.Span
	Replicas []*Replica
}

// Coverage divides a span into the parts that have a replica and those that have none. Both are in key order.
type Coverage struct {
	Segments []Segment
	Gaps     []meta.Span
	// Timestamp is the newest at which every segment has a replica that serves it, or zero if there is none.
	Timestamp hlc.Timestamp
	// Oldest is the segment whose newest closed timestamp is the lowest, or nil without segments.
	Oldest *Segment
}

// Compute returns what replicas cover of span. The result refers to the elements of replicas.
func Compute(span meta.Span, replicas []Replica) Coverage {
	var c Coverage
	for _, segment := range divideSpan(span, replicas) {
		if len(segment.Replicas) == 0 {
			c.Gaps = append(c.Gaps, segment.Span)
		} else {
			c.Segments = append(c.Segments, segment)
		}
	}
	for i := range c.Segments {
		if segment := &c.Segments[i]; c.Oldest == nil || segment.GetClosed() < c.Timestamp {
			c.Oldest, c.Timestamp = segment, segment.GetClosed()
		}
	}
	// A replica that has collected the timestamp leaves the segment to one that is further behind.
	for previous := hlc.MaxTimestamp; c.Timestamp < previous; {
		previous = c.Timestamp
		for i := range c.Segments {
			c.Timestamp = c.Segments[i].findNewest(c.Timestamp)
		}
	}
	return c
}

// GetClosed returns the newest closed timestamp of the segment's replicas.
func (s *Segment) GetClosed() (closed hlc.Timestamp) {
	for _, replica := range s.Replicas {
		closed = max(closed, replica.Closed)
	}
	return closed
}

// findNewest returns the newest timestamp at or below limit that a replica serves, or zero.
func (s *Segment) findNewest(limit hlc.Timestamp) (newest hlc.Timestamp) {
	for _, replica := range s.Replicas {
		if timestamp := min(replica.Closed, limit); timestamp >= replica.Threshold {
			newest = max(newest, timestamp)
		}
	}
	return newest
}

// divideSpan cuts span at every boundary of a replica.
func divideSpan(span meta.Span, replicas []Replica) []Segment {
	starts := [][]byte{span.Start}
	for i := range replicas {
		for _, boundary := range [][]byte{replicas[i].Span.Start, replicas[i].Span.End} {
			if span.ContainsKey(boundary) {
				starts = append(starts, boundary)
			}
		}
	}
	slices.SortFunc(starts, bytes.Compare)
	starts = slices.CompactFunc(starts, bytes.Equal)
	segments := make([]Segment, len(starts))
	for i, start := range starts {
		segments[i].Span = meta.Span{Start: start, End: span.End}
		if i > 0 {
			segments[i-1].Span.End = start
		}
	}
	for i := range replicas {
		replica := &replicas[i]
		index, _ := slices.BinarySearchFunc(starts, replica.Span.Start, bytes.Compare)
		for ; index < len(starts) && replica.Span.EndsAfter(starts[index]); index++ {
			segments[index].Replicas = append(segments[index].Replicas, replica)
		}
	}
	return segments
}
