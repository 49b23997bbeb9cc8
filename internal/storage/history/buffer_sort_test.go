package history

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

func fillBuffer(recordCount int, formatKey func(index int) []byte) *buffer {
	b, value := newBuffer(&chunkPool{chunkBytes: 1 << 20}, 1), make([]byte, 256)
	for index := range recordCount {
		b.addVersion(formatKey(index), &Version{Timestamp: hlc.Timestamp(index + 1), Value: value})
	}
	return b
}

func TestSortOrdersAKeyThatTheSampleOfPrefixesOmits(t *testing.T) {
	for _, outlier := range []string{"s", "shipment/1", "a-key-that-is-longer-than-the-prefix", "zzzzzzzzzzzzzzzz0"} {
		b := fillBuffer(4*prefixSampleCount, func(index int) []byte {
			if index == 4*prefixSampleCount-2 {
				return []byte(outlier)
			}
			return fmt.Appendf(nil, "shipment/%010d", index*7%1000)
		})
		positions := b.listPositions(0, b.pending.end)
		b.sortPositions(positions)
		if !slices.IsSortedFunc(positions, func(x, y position) int { return bytes.Compare(b.getRecord(x).getKey(), b.getRecord(y).getKey()) }) {
			t.Errorf("the keys are not sorted if one is %q", outlier)
		}
	}
}

func TestSortOrdersAscendingBatches(t *testing.T) {
	const batchLength = 100
	// The batches are apart, share a key, or interleave.
	for _, distance := range []int{batchLength, batchLength - 1, 1} {
		order := rand.Perm(30)
		b := fillBuffer(len(order)*batchLength, func(index int) []byte {
			return fmt.Appendf(nil, "%05d", order[index/batchLength]*distance+index%batchLength)
		})
		actual := b.listPositions(0, b.pending.end)
		expected := slices.SortedFunc(slices.Values(actual), func(x, y position) int {
			return compareItems(&item{key: b.getRecord(x).getKey(), Version: b.getRecord(x).getVersion()}, &item{key: b.getRecord(y).getKey(), Version: b.getRecord(y).getVersion()})
		})
		if b.sortPositions(actual); !slices.Equal(actual, expected) {
			t.Errorf("the records are not sorted if batches start %d keys apart", distance)
		}
	}
}

func TestRadixSortOrdersWordsThatDifferInAnyBits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var masks [2]uint64
		for range random.IntN(24) {
			masks[random.IntN(len(masks))] |= 1 << random.IntN(64)
		}
		actual, shared := make([]sortEntry, random.IntN(2000)), random.Uint64()
		for i := range actual {
			words := [2]uint64{shared ^ random.Uint64()&masks[0], shared ^ random.Uint64()&masks[1]}
			actual[i] = sortEntry{words: words, timestamp: hlc.Timestamp(i)}
		}
		expected := slices.SortedFunc(slices.Values(actual), compareSortEntries)
		if sortByWords(actual, 0); !slices.Equal(actual, expected) {
			t.Fatalf("%d entries that differ in the bits %x are not sorted", len(actual), masks)
		}
	}
}

func BenchmarkSortBuffer(b *testing.B) {
	const recordCount = 430_000
	filled := fillBuffer(recordCount, func(int) []byte { return fmt.Appendf(nil, "shipment/%010d", rand.IntN(500)*1600+rand.IntN(160)) })
	for b.Loop() {
		filled.sortPositions(filled.listPositions(0, filled.pending.end))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*recordCount), "ns/record")
}

func TestSortAgreesWithComparisonsForArbitraryKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for round := range 300 {
		alphabet := []string{"\x00", "\x00\x01", "\x00\xff", "0123456789", "\x00\x7f\x80\xfe\xffaz"}[round%5]
		drawBytes := func(maxLength int) (drawn []byte) {
			for range random.IntN(maxLength + 1) {
				drawn = append(drawn, alphabet[random.IntN(len(alphabet))])
			}
			return drawn
		}
		prefixes := [][]byte{drawBytes(300), drawBytes(2 * sortKeyBytes), nil}[:1+random.IntN(3)]
		b, maxSuffixLength := newBuffer(&chunkPool{chunkBytes: 1 << 16}, 1), random.IntN(3*sortKeyBytes)
		for range random.IntN(1500) {
			key := slices.Concat(prefixes[random.IntN(len(prefixes))], drawBytes(maxSuffixLength))
			b.addVersion(key, &Version{Timestamp: hlc.Timestamp(1 + random.IntN(4))})
		}
		compareRecords := func(x, y position) int {
			first, second := b.getRecord(x), b.getRecord(y)
			return cmp.Or(bytes.Compare(first.getKey(), second.getKey()), cmp.Compare(second.getTimestamp(), first.getTimestamp()))
		}
		unsorted := b.listPositions(0, b.pending.end)
		actual := slices.Clone(unsorted)
		b.sortPositions(actual)
		if !slices.IsSortedFunc(actual, compareRecords) || !slices.Equal(slices.Sorted(slices.Values(actual)), unsorted) {
			t.Fatalf("round %d: the result is not a sorted permutation of the %d records", round, len(unsorted))
		}
	}
}
