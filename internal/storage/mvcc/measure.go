package mvcc

import (
	"sort"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// sampleStepDivisor spaces the samples of MeasureSpan by a share of the size before them.
const sampleStepDivisor = 32

// SpanSize describes the versions in a span.
type SpanSize struct {
	// HistoryBytes is the part of TotalBytes in tombstones, and in versions that have a newer one.
	TotalBytes, HistoryBytes int64
	// MiddleKey divides TotalBytes most evenly. It is nil if the span holds fewer than two keys.
	MiddleKey []byte
}

type sizeSample struct {
	key       []byte
	leftBytes int64
}

// EstimateSpan is MeasureSpan to within about an eighth. Of a large span with few recent changes, it reads only a sample.
func (s *Store) EstimateSpan(span meta.Span) (size SpanSize, err error) {
	if size.TotalBytes, size.MiddleKey, err = s.reader.EstimateSpan(span); size.MiddleKey != nil || err != nil {
		return size, err
	}
	return s.MeasureSpan(span)
}

// MeasureSpan reads the whole span once, so call it in the background.
func (s *Store) MeasureSpan(span meta.Span) (size SpanSize, err error) {
	c, err := s.reader.OpenStoredCursor(span)
	if err != nil {
		return size, err
	}
	samples := []sizeSample{{key: span.Start}}
	for c.SeekKey(span.Start); c.IsValid; c.MoveToNextVersion() {
		if lastBytes := samples[len(samples)-1].leftBytes; c.IsNewKey && size.TotalBytes > lastBytes+lastBytes/sampleStepDivisor {
			samples = append(samples, sizeSample{cloneKey(c.Key), size.TotalBytes})
		}
		versionBytes := history.GetVersionSize(c.Key, c.Value)
		if size.TotalBytes += versionBytes; !c.IsNewKey || c.IsTombstone {
			size.HistoryBytes += versionBytes
		}
	}
	count := sort.Search(len(samples), func(index int) bool { return 2*samples[index].leftBytes > size.TotalBytes })
	size.MiddleKey = findMiddleKey(c, samples[count-1], size.TotalBytes)
	return size, c.Close()
}

// findMiddleKey takes a start with at most half of totalBytes before it.
func findMiddleKey(c *history.Cursor, start sizeSample, totalBytes int64) (middleKey []byte) {
	leftBytes, bestImbalance := start.leftBytes, totalBytes
	for c.SeekKey(start.key); c.IsValid; c.MoveToNextVersion() {
		if c.IsNewKey && leftBytes > 0 {
			imbalance := max(2*leftBytes-totalBytes, totalBytes-2*leftBytes)
			if imbalance >= bestImbalance {
				break
			}
			bestImbalance, middleKey = imbalance, append(middleKey[:0], c.Key...)
		}
		leftBytes += history.GetVersionSize(c.Key, c.Value)
	}
	return middleKey
}

// SampleVersionSize returns the mean size of the first versions in span, of which it reads about maxBytes. isWholeSpan is true if there is no other.
func (s *Store) SampleVersionSize(span meta.Span, maxBytes int64) (meanBytes int64, isWholeSpan bool, err error) {
	c, err := s.reader.OpenStoredCursor(span)
	if err != nil {
		return 0, false, err
	}
	var sizeBytes, count int64
	for c.SeekKey(span.Start); c.IsValid && sizeBytes < maxBytes; c.MoveToNextVersion() {
		sizeBytes, count = sizeBytes+history.GetVersionSize(c.Key, c.Value), count+1
	}
	isWholeSpan = !c.IsValid
	return sizeBytes / max(count, 1), isWholeSpan, c.Close()
}
