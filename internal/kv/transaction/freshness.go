package transaction

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// maxStaleRunCount is the number of stale runs from which Freshness.GetWideningSpan selects a span.
const maxStaleRunCount = 2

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
	spans     []meta.Span

	staleRunCount int
	// prefix is common to all reads that have needed a comparison, once hasPrefix.
	prefix    []byte
	hasPrefix bool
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
		f.spans = append(f.spans, read.Span)
	}
}

// ListUncovered returns those of reads that need a strong read.
func (f *Freshness) ListUncovered(reads []*SnapshotRead) []*SnapshotRead {
	return slices.DeleteFunc(slices.Clone(reads), func(read *SnapshotRead) bool {
		if read.Keys == nil {
			return slices.ContainsFunc(f.spans, func(span meta.Span) bool { return span.ContainsSpan(read.Span) })
		}
		return !slices.ContainsFunc(read.Keys, func(key []byte) bool {
			_, isCovered := f.keys[string(key)]
			return !isCovered && !slices.ContainsFunc(f.spans, func(span meta.Span) bool { return span.ContainsKey(key) })
		})
	})
}

// AddStrongRepeats takes the strong repeats of uncovered; those of scans need only their ReadTimestamp.
// If it returns true, the run is valid only if all its reads have the same rows at f.Timestamp.
func (f *Freshness) AddStrongRepeats(uncovered []*SnapshotRead, repeats []RowSummary) (needsComparison bool) {
	for i, read := range uncovered {
		f.AddStrongRead(read, repeats[i].ReadTimestamp)
		// Only a row shows that its key has had no write. An absent key may have been put and deleted.
		isUnwritten := read.Keys != nil && read.Rows.RowCount == len(read.Keys) && read.HasSameRows(repeats[i])
		if isUnwritten || repeats[i].ReadTimestamp <= read.Rows.ReadTimestamp {
			continue
		}
		needsComparison = true
		if read.Keys == nil {
			f.shortenPrefix(getSpanPrefix(read.Span))
		}
		for _, key := range read.Keys {
			f.shortenPrefix(key)
		}
	}
	return needsComparison
}

func (f *Freshness) shortenPrefix(key []byte) {
	if f.hasPrefix {
		key = getCommonPrefix(f.prefix, key)
	}
	f.prefix, f.hasPrefix = key, true
}

// GetWideningSpan follows each stale run. A function that reads new keys in each run could be stale without end,
// so after maxStaleRunCount runs this selects a span of all such keys, for AddStrongRead. Each further span is larger.
func (f *Freshness) GetWideningSpan() (span meta.Span, isSelected bool) {
	f.staleRunCount++
	return meta.NewPrefixSpan(f.prefix), f.staleRunCount >= maxStaleRunCount
}

// getSpanPrefix returns a prefix of all keys of span.
func getSpanPrefix(span meta.Span) []byte {
	if meta.NewPrefixSpan(span.Start).ContainsSpan(span) {
		return span.Start
	}
	return getCommonPrefix(span.Start, span.End)
}

func getCommonPrefix(a, b []byte) []byte {
	length := 0
	for length < min(len(a), len(b)) && a[length] == b[length] {
		length++
	}
	return a[:length]
}
