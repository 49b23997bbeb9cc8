package mvcc

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestEstimateOfASpanIsNearItsMeasurement(t *testing.T) {
	testkit.SkipIfShort(t)
	const keyCount, tolerance = 200_000, 0.15
	storage := &hookedEngine{Engine: openPebble(t)}
	versions, err := history.Open(storage, history.Config{BufferBytes: 32 << 20}) // One slice of a merge covers all rows.
	testkit.RequireNoError(t, err)
	store, random := NewStore(versions), rand.NewChaCha8([32]byte{})
	batch, now := store.NewBatch(), hlc.Timestamp(0)
	// changeKeys deletes them if valueBytes is zero. Only the first randomBytes of a value are incompressible.
	changeKeys := func(first, end, step, valueBytes, randomBytes int) {
		value := make([]byte, valueBytes)
		for now++; first < end; first += step {
			if _, _ = random.Read(value[:randomBytes]); valueBytes == 0 {
				batch.Delete(formatKey(first), now)
			} else {
				batch.Put(formatKey(first), value, now)
			}
		}
	}
	checkEstimate := func(name string, span meta.Span) (readFraction float64) {
		storage.moveCount = 0
		estimate, err := store.EstimateSpan(span)
		testkit.RequireNoError(t, err)
		moveCount := storage.moveCount
		exact, err := store.MeasureSpan(span)
		testkit.RequireNoError(t, err)
		readFraction = float64(moveCount) / float64(storage.moveCount-moveCount)
		left, err := store.MeasureSpan(meta.Span{Start: span.Start, End: estimate.MiddleKey})
		testkit.RequireNoError(t, err)
		liveRatio := float64(estimate.TotalBytes-estimate.HistoryBytes) / float64(exact.TotalBytes-exact.HistoryBytes)
		leftFraction := float64(left.TotalBytes) / float64(exact.TotalBytes)
		if t.Logf("%s: liveRatio %.3f, leftFraction %.2f, readFraction %.2f", name, liveRatio, leftFraction, readFraction); max(math.Abs(liveRatio-1), math.Abs(leftFraction-0.5)) > tolerance {
			t.Errorf("%s: expected liveRatio 1 and leftFraction 0.5, within %v", name, tolerance)
		}
		return readFraction
	}
	for index, step := range []struct {
		name   string
		change func()
	}{
		{"load", func() { changeKeys(0, keyCount, 1, 300, 300) }},
		{"few overwrites", func() { changeKeys(0, keyCount, 20, 300, 300) }},
		{"larger and compressible rows", func() { changeKeys(0, keyCount/8, 1, 1500, 50) }},
		{"single deletions", func() { changeKeys(keyCount/2, keyCount, 2, 0, 0) }},
		{"range deletion", func() {
			now++
			batch.DeleteRange(meta.Span{Start: formatKey(keyCount / 10), End: formatKey(keyCount / 3)}, now)
		}},
	} {
		step.change()
		batch.Commit()
		checkEstimate(step.name, meta.Span{})
		collectGarbage(t, store, now)
		for _, span := range []meta.Span{{}, {Start: formatKey(1000), End: formatKey(keyCount - 1000)}} {
			if readFraction := checkEstimate(step.name+" in the base", span); index == 0 && readFraction > 0.1 {
				t.Errorf("the estimate reads %.2f of the rows, expected at most a tenth", readFraction)
			}
		}
	}
}
