package history

import (
	"bytes"
	"cmp"
	"math"
	"math/big"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

const (
	// A span with less than minEstimatedBytes of tables is cheap to read.
	minEstimatedBytes = 4 << 20
	// The tables of a span are divided into at least minSegmentCount segments. The first segmentSampleBytes of the rows of each are read.
	minSegmentCount, segmentSampleBytes = 16, 128 << 10
	maxDensityRatio                     = 1.25
	// maxBisectionCount ends the division of keys with very long common prefixes.
	maxBisectionCount = 2048
	// The layers above the base may add or replace 1/recentShareDivisor of its bytes.
	recentShareDivisor = 8
)

// EstimateSpan returns the size of the versions in span and a key near their middle, from the indexes of the base and a sample of its rows.
// middleKey is nil if it has no estimate, because span is small or much of it has changed recently. It blocks.
func (r Reader) EstimateSpan(span meta.Span) (sizeBytes int64, middleKey []byte, err error) {
	e := sizeEstimator{storage: r.store.storage}
	lower, upper := baseFormat{}.encodeSpan(span)
	e.origin = lower
	start, end := e.locateKey(lower), e.locateKey(upper)
	if e.maxSegmentBytes = end.offset / minSegmentCount; end.offset < minEstimatedBytes {
		return 0, nil, e.err
	}
	c, err := r.OpenStoredCursor(span)
	if err != nil {
		return 0, nil, err
	}
	defer func() { err = cmp.Or(e.err, c.Close()) }()
	recentLayers := c.layers[:len(c.layers)-1]
	hasRemovals := slices.ContainsFunc(recentLayers, func(l layer) bool { return l.getFences().hasOverlap(span) || l.getTombstones().hasOverlap(span) })
	if c.layers = []layer{baseLayer}; hasRemovals || !e.addSegments(c, start, end) || e.sampledCount == 0 {
		return 0, nil, nil
	}
	if e.sumSegments(c); e.locateKey(upper).offset != end.offset {
		return 0, nil, nil // A compaction has moved the offsets.
	}
	c.ReleaseSources()
	c.layers, sizeBytes = recentLayers, e.sizeBytes
	var changedBytes int64
	for c.SeekKey(nil); c.IsValid; c.MoveToNextVersion() {
		versionBytes := GetVersionSize(c.Key, c.Value)
		if changedBytes += max(versionBytes, e.sampledBytes/e.sampledCount); changedBytes > e.sizeBytes/recentShareDivisor {
			return 0, nil, nil
		}
		sizeBytes += versionBytes
	}
	return sizeBytes, e.findMiddleKey(), nil
}

// tablePosition is an engine key, and the size of the tables from sizeEstimator.origin through its block.
type tablePosition struct {
	engineKey []byte
	offset    int64
}

// segment is a part of the base that has rows. start is that of the first.
type segment struct {
	start, end tablePosition
	rowBytes   int64
}

func (g *segment) getDensity() float64 {
	return float64(g.rowBytes) / float64(max(g.end.offset-g.start.offset, 1))
}

type sizeEstimator struct {
	storage         engine.Engine
	origin          []byte
	maxSegmentBytes int64
	bisectionCount  int

	segments                              []segment
	sizeBytes, sampledBytes, sampledCount int64
	err                                   error
}

func (e *sizeEstimator) locateKey(engineKey []byte) tablePosition {
	offset, err := e.storage.EstimateTableBytes(e.origin, engineKey)
	e.err = cmp.Or(e.err, err)
	return tablePosition{engineKey, offset}
}

// addSegments bisects the keys from start to end, and reports whether that has ended.
func (e *sizeEstimator) addSegments(c *Cursor, start, end tablePosition) bool {
	if tableBytes := end.offset - start.offset; tableBytes <= e.maxSegmentBytes {
		if tableBytes > 0 {
			if g := e.sampleSegment(c, start, end, segmentSampleBytes); g.rowBytes > 0 {
				e.segments = append(e.segments, g)
			}
		}
		return true
	}
	e.bisectionCount++
	middle := e.locateKey(bisectKeys(start.engineKey, end.engineKey))
	return e.bisectionCount <= maxBisectionCount && e.addSegments(c, start, middle) && e.addSegments(c, middle, end)
}

// sampleSegment assumes that all of a segment has the compression and the garbage of its first rows.
func (e *sizeEstimator) sampleSegment(c *Cursor, start, end tablePosition, maxBytes int64) segment {
	var engineKey []byte
	isInSegment := func() bool {
		engineKey = baseFormat{}.appendKey(engineKey[:0], c.Key, 0)
		return c.IsValid && bytes.Compare(engineKey, end.engineKey) < 0
	}
	if c.SeekKey(start.engineKey[1:]); !isInSegment() {
		return segment{}
	}
	start = e.locateKey(bytes.Clone(engineKey))
	var sizeBytes int64
	for ; sizeBytes < maxBytes && isInSegment(); c.MoveToNextVersion() {
		sizeBytes += GetVersionSize(c.Key, c.Value)
		e.sampledCount++
	}
	if e.sampledBytes += sizeBytes; isInSegment() {
		if sampledTableBytes := e.locateKey(engineKey).offset - start.offset; sampledTableBytes > 0 {
			sizeBytes = max(sizeBytes, sizeBytes*(end.offset-start.offset)/sampledTableBytes)
		}
	}
	return segment{start, end, sizeBytes}
}

// sumSegments reads all of each segment within which the density changes, as far as the next one shows.
func (e *sizeEstimator) sumSegments(c *Cursor) {
	for index := range e.segments {
		g, next := &e.segments[index], &e.segments[min(index+1, len(e.segments)-1)]
		if ratio := g.getDensity() / next.getDensity(); max(ratio, 1/ratio) > maxDensityRatio {
			*g = e.sampleSegment(c, g.start, g.end, math.MaxInt64)
		}
		e.sizeBytes += g.rowBytes
	}
}

// findMiddleKey returns nil unless a segment starts in the middle third of the rows.
func (e *sizeEstimator) findMiddleKey() (middleKey []byte) {
	leftBytes, bestImbalance := int64(0), e.sizeBytes/3
	for _, g := range e.segments {
		if imbalance := max(2*leftBytes-e.sizeBytes, e.sizeBytes-2*leftBytes); imbalance < bestImbalance {
			bestImbalance, middleKey = imbalance, g.start.engineKey[1:]
		}
		leftBytes += g.rowBytes
	}
	return middleKey
}

// bisectKeys returns the mean of two keys, which it takes for fractions in base 256.
func bisectKeys(lower, upper []byte) []byte {
	middle, sum := make([]byte, max(len(lower), len(upper))+1), new(big.Int)
	for _, key := range [][]byte{lower, upper} {
		clear(middle[copy(middle, key):])
		sum.Add(sum, new(big.Int).SetBytes(middle))
	}
	sum.Rsh(sum, 1).FillBytes(middle)
	return middle[:max(len(bytes.TrimRight(middle, "\x00")), len(lower))]
}
