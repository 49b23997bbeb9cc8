package transaction

import (
	"bytes"
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// RowSummary identifies the rows that a read has returned.
type RowSummary struct {
	ReadTimestamp hlc.Timestamp
	RowCount      int
	LastKey       []byte
	// NewestVersion is the highest timestamp of a row.
	NewestVersion hlc.Timestamp
}

// AddRow copies key.
func (s *RowSummary) AddRow(key []byte, version hlc.Timestamp) {
	s.RowCount, s.LastKey, s.NewestVersion = s.RowCount+1, append(s.LastKey[:0], key...), max(s.NewestVersion, version)
}

// SnapshotRead is a read of a transaction's run: a get of Keys, or else a scan of Span.
type SnapshotRead struct {
	Keys      [][]byte
	Span      meta.Span
	IsReverse bool
	// IsPartial is true if the scan has not reached the end of Span. A repeat then stops after Rows.RowCount rows.
	IsPartial bool
	Rows      RowSummary
}

// HasSameRows reports whether a repeat at a later timestamp has returned the same rows.
// Each of its rows with a version at or below the snapshot's timestamp is also in the snapshot.
func (r *SnapshotRead) HasSameRows(repeat RowSummary) bool {
	return repeat.NewestVersion <= r.Rows.ReadTimestamp && repeat.RowCount == r.Rows.RowCount && bytes.Equal(repeat.LastKey, r.Rows.LastKey)
}

// Freshness decides whether a run that commits nothing has seen every write that was acknowledged before its transaction began.
//
// The snapshot's timestamp comes from the leaseholders of the first read, and another leaseholder can be ahead of them.
// So each other read needs a strong timestamp of its own. If one of those is higher, the run is valid only if all its reads
// return the same rows there. No step depends on a clock. The zero value is ready for the first run.
type Freshness struct {
	// Timestamp is the highest result of a strong read. It is the lower bound of later snapshots, which thus cover keys and spans.
	Timestamp hlc.Timestamp
	keys      map[string]struct{}
	// spans are joined, unless hasNewSpans.
	spans       []meta.Span
	hasNewSpans bool

	// comparedSpans are the uncovered keys and intervals for which the last run has needed a comparison.
	comparedSpans []meta.Span
	// staleBounds are the starts and ends of the comparedSpans of earlier stale runs, in order.
	staleBounds [][]byte
	// widenedSpans has the start and end of each result of ListWideningSpans.
	widenedSpans map[[2]string]bool
}

// AddStrongRead records that a strong read of the keys of read has returned timestamp.
func (f *Freshness) AddStrongRead(read *SnapshotRead, timestamp hlc.Timestamp) {
	if f.Timestamp = max(f.Timestamp, timestamp); f.keys == nil {
		f.keys = map[string]struct{}{}
	}
	for _, key := range read.Keys {
		f.keys[string(key)] = struct{}{}
	}
	if read.Keys == nil {
		f.spans, f.hasNewSpans = append(f.spans, read.Span), true
	}
}

// ListUncovered returns those of reads that need a strong read.
func (f *Freshness) ListUncovered(reads []*SnapshotRead) []*SnapshotRead {
	return slices.DeleteFunc(slices.Clone(reads), func(read *SnapshotRead) bool { return len(f.listUncoveredSpans(read)) == 0 })
}

// listUncoveredSpans returns the interval of read, or a span for each of its keys, unless that has had a strong read.
func (f *Freshness) listUncoveredSpans(read *SnapshotRead) (spans []meta.Span) {
	if read.Keys == nil {
		spans = append(spans, read.Span)
	}
	for _, key := range read.Keys {
		if _, isCovered := f.keys[string(key)]; !isCovered {
			spans = append(spans, meta.Span{Start: key, End: append(slices.Clip(key), 0)})
		}
	}
	return slices.DeleteFunc(spans, f.coversSpan)
}

func (f *Freshness) coversSpan(span meta.Span) bool {
	if f.hasNewSpans {
		f.spans, f.hasNewSpans = meta.JoinSpans(f.spans), false
	}
	index := sort.Search(len(f.spans), func(i int) bool { return f.spans[i].EndsAfter(span.Start) })
	return index < len(f.spans) && f.spans[index].ContainsSpan(span)
}

// AddStrongRepeats takes the strong repeats of uncovered; those of scans need only their ReadTimestamp.
// If it returns true, the run is valid only if all its reads have the same rows at f.Timestamp.
func (f *Freshness) AddStrongRepeats(uncovered []*SnapshotRead, repeats []RowSummary) (needsComparison bool) {
	f.comparedSpans = nil
	for i, read := range uncovered {
		// Only a row shows that its key has had no write. An absent key may have been put and deleted.
		isUnwritten := read.Keys != nil && read.Rows.RowCount == len(read.Keys) && read.HasSameRows(repeats[i])
		if !isUnwritten && repeats[i].ReadTimestamp > read.Rows.ReadTimestamp {
			needsComparison = true
			f.comparedSpans = append(f.comparedSpans, f.listUncoveredSpans(read)...)
		}
	}
	for i, read := range uncovered {
		f.AddStrongRead(read, repeats[i].ReadTimestamp)
	}
	return needsComparison
}

// ListWideningSpans follows each stale run, and returns spans for AddStrongRead, each at most once.
//
// A function that reads new keys in each run could be stale without end. So each new key or interval is widened to the prefix
// that it shares with the nearest one of an earlier stale run. A prefix of all of them could be denied or unavailable.
func (f *Freshness) ListWideningSpans() (spans []meta.Span) {
	if len(f.staleBounds) == 0 {
		f.widenedSpans = map[[2]string]bool{}
	} else {
		for _, span := range f.comparedSpans {
			span.Start = f.findSharedPrefix(span.Start)
			if prefix := f.findSharedPrefix(span.End); len(prefix) < len(span.End) {
				span.End = meta.NewPrefixSpan(prefix).End
			}
			if bounds := [2]string{string(span.Start), string(span.End)}; !f.widenedSpans[bounds] && !f.coversSpan(span) {
				f.widenedSpans[bounds], spans = true, append(spans, span)
			}
		}
	}
	for _, span := range f.comparedSpans {
		f.staleBounds = append(f.staleBounds, span.Start, span.End)
	}
	slices.SortFunc(f.staleBounds, bytes.Compare)
	return spans
}

// findSharedPrefix returns the longest prefix of bound that an element of staleBounds also has.
func (f *Freshness) findSharedPrefix(bound []byte) []byte {
	index, _ := slices.BinarySearchFunc(f.staleBounds, bound, bytes.Compare)
	previous, next := f.staleBounds[max(index-1, 0)], f.staleBounds[min(index, len(f.staleBounds)-1)]
	return bound[:max(len(getCommonPrefix(bound, previous)), len(getCommonPrefix(bound, next)))]
}

func getCommonPrefix(a, b []byte) []byte {
	length := 0
	for length < min(len(a), len(b)) && a[length] == b[length] {
		length++
	}
	return a[:length]
}
