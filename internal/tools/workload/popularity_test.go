package workload

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

func TestZipfMatchesItsDefinition(t *testing.T) {
	const rankCount, drawCount = 50, 400_000
	for _, exponent := range []float64{0.5, 0.99, 1, 1.5} {
		distribution, random := newZipf(exponent, rankCount), rand.New(rand.NewPCG(1, 2))
		var counts [rankCount]float64
		for range drawCount {
			counts[distribution.drawRank(random)]++
		}
		totalWeight := 0.0
		for rank := range counts {
			totalWeight += math.Pow(float64(rank+1), -exponent)
		}
		for rank, count := range counts {
			expected := drawCount * math.Pow(float64(rank+1), -exponent) / totalWeight
			if math.Abs(count-expected) > 5*math.Sqrt(expected) {
				t.Errorf("exponent %g: rank %d was drawn %g times, expected %.0f", exponent, rank, count, expected)
			}
		}
	}
}

func newTestKeySpace() (Spec, *keySpace) {
	spec := Config{}.applyDefaults().Spec
	return spec, newKeySpace(spec, 100_003, sample.Shipments.ListSplitKeys(100_003, 1000), 1)
}

func TestRanksCoverEveryKeyOnceAndSpreadTheHottest(t *testing.T) {
	_, space := newTestKeySpace()
	keys := map[sample.KeyIndex]bool{}
	for _, set := range []*keySet{space.written, space.idle} {
		for rank := range set.keyCount {
			keys[set.locateRank(rank, 12345).getKey()] = true
		}
	}
	hotRanges := map[int]bool{}
	for rank := range 30 {
		hotRanges[space.findRangeIndex(space.written.locateRank(rank, 0).getKey())] = true
	}
	if len(keys) != 100_003 || keys[100_003] || len(space.written.intervals) != 100 || len(hotRanges) != 30 {
		t.Errorf("%d keys, %d written ranges, and the 30 hottest keys in %d ranges; expected 100003, 100 and 30",
			len(keys), len(space.written.intervals), len(hotRanges))
	}
}

func TestDefaultWorkloadWritesATenthOfTheRangesAndReadsThemMost(t *testing.T) {
	spec, space := newTestKeySpace()
	random := rand.New(rand.NewPCG(1, 2))
	countRanges := func(request *RequestSpec) map[int]int {
		sampler, err := newKeySampler(request, space, Shard{0, 1})
		testkit.RequireNoError(t, err)
		counts := map[int]int{}
		for range 10_000 {
			keys, _ := sampler.drawKeys(nil, random, 0)
			counts[space.findRangeIndex(keys[0])]++
		}
		return counts
	}
	writeCounts, readCounts := countRanges(&spec.Writes[0].RequestSpec), countRanges(&spec.Reads[0].RequestSpec)
	writtenReadCount := 0
	for rangeIndex := range writeCounts {
		writtenReadCount += readCounts[rangeIndex]
	}
	if len(writeCounts) != 100 || writtenReadCount < 7000 || len(readCounts) < 500 {
		t.Errorf("%d written ranges got %d of 10000 reads, which touched %d ranges", len(writeCounts), writtenReadCount, len(readCounts))
	}
}

func TestHotSpotsMoveAndGeneratorsAppendDistinctKeys(t *testing.T) {
	_, space := newTestKeySpace()
	random := rand.New(rand.NewPCG(1, 2))
	keys := map[sample.KeyIndex]bool{}
	hot, _ := newKeySampler(&RequestSpec{Popularity: Popularity{Distribution: DistributionZipf, Exponent: 10, Scope: ScopeAll, MoveEvery: time.Second}}, space, Shard{0, 1})
	for step := range 6 {
		key, _ := hot.drawKey(random, time.Duration(step)*time.Second/2, 1)
		keys[key] = true
	}
	if len(keys) != 3 {
		t.Errorf("the hottest key took %d values in three periods", len(keys))
	}

	clear(keys)
	for generator := range 2 {
		appender, _ := newKeySampler(&RequestSpec{Popularity: Popularity{Distribution: DistributionSequential, Scope: ScopeNew}}, space, Shard{generator, 2})
		for range 5 {
			key, _ := appender.drawKey(random, 0, 1)
			keys[key] = true
		}
	}
	if len(keys) != 10 || !keys[100_003] || !keys[100_012] {
		t.Errorf("two generators appended %v, expected 100003 to 100012", keys)
	}
}
