package pebbleengine

import (
	"math/rand/v2"
	"testing"
)

// pageCacheCounts are shares of all reads.
type pageCacheCounts struct{ hitShare, missShare float64 }

// simulatePageCache reads uniformly from the pages of several files, beside a page cache that is empty at first and evicts its oldest page.
// It counts the reads after each page has had warmUpCount on average.
func simulatePageCache(cachedShare float64, warmUpCount int) (counts pageCacheCounts) {
	const fileCount, pagesPerFile = 64, 1024
	const pageCount, countedReadCount = fileCount * pagesPerFile, 2 * fileCount * pagesPerFile
	var scores [fileCount]missScore
	for index := range scores {
		scores[index].Store(initialScore)
	}
	random, isCached, cachedPages := rand.New(rand.NewPCG(1, 1)), make([]bool, pageCount), []int{}
	for index := -warmUpCount * pageCount; index < countedReadCount; index++ {
		if index == 0 {
			counts = pageCacheCounts{}
		}
		page := random.IntN(pageCount)
		score, start := &scores[page/pagesPerFile], uint64(page%pagesPerFile*pageBytes)
		if score.shouldBypass(start) {
			continue
		}
		if score.recordRead(start, isCached[page]); isCached[page] {
			counts.hitShare += 1.0 / countedReadCount
			continue
		}
		counts.missShare += 1.0 / countedReadCount
		if isCached[page], cachedPages = true, append(cachedPages, page); len(cachedPages) > int(cachedShare*pageCount) {
			isCached[cachedPages[0]], cachedPages = false, cachedPages[1:]
		}
	}
	return counts
}

func TestPageCacheThatHoldsMostPagesIsFilledAndUsed(t *testing.T) {
	for _, cachedShare := range []float64{0.7, 1} {
		if counts := simulatePageCache(cachedShare, 5); counts.hitShare < cachedShare-0.02 {
			t.Errorf("with %v of the pages cached, the shares of all reads are %+v; expected as many hits", cachedShare, counts)
		}
	}
}

func TestSmallPageCacheHasLessThanHalfOfTheMissesWithoutABypass(t *testing.T) {
	for _, cachedShare := range []float64{0.01, 0.1, 0.3} {
		counts := simulatePageCache(cachedShare, 8)
		if maxMissShare := (1 - cachedShare) / 2; counts.hitShare < cachedShare/3 || counts.missShare > maxMissShare {
			t.Errorf("with %v of the pages cached, the shares of all reads are %+v; expected %v of hits, and at most %v of misses",
				cachedShare, counts, cachedShare/3, maxMissShare)
		}
	}
}
