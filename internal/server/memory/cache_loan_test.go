package memory

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/storage/rowcache"
)

// growingCache takes all the memory that it may, up to dataBytes.
type growingCache struct{ dataBytes, limitBytes int64 }

func (c *growingCache) GetStats() rowcache.Stats {
	return rowcache.Stats{ResidentBytes: min(c.dataBytes, c.limitBytes)}
}

func (c *growingCache) SetLimit(limitBytes int64) { c.limitBytes = limitBytes }

func TestCacheBorrowsOnlyWhatTheHeapDoesNotNeed(t *testing.T) {
	const totalBytes, gibibyte = 16 << 30, 1 << 30
	plan, cache := NewPlan(totalBytes), &growingCache{}
	loan := plan.newCacheLoan(cache)
	// A heap that needs 4 GiB keeps a quarter more, and lends the rest of its budget.
	sharedCacheBytes := loan.ownBytes + plan.goHeapBytes - 5*gibibyte
	if maxBytes := int64(totalBytes - 5*gibibyte - textBytes - largeMarginBytes); sharedCacheBytes <= loan.ownBytes || sharedCacheBytes > maxBytes {
		t.Fatalf("the plan leaves %d bytes to the cache, expected more than %d and at most %d", sharedCacheBytes, loan.ownBytes, maxBytes)
	}
	for _, step := range []struct{ dataBytes, neededBytes, minCacheBytes, maxCacheBytes int64 }{
		{gibibyte, gibibyte, loan.ownBytes, loan.ownBytes},
		{totalBytes, gibibyte, totalBytes * 8 / 10, totalBytes},
		{totalBytes, 4 * gibibyte, sharedCacheBytes, sharedCacheBytes},
		{totalBytes, totalBytes, loan.ownBytes, loan.ownBytes},
	} {
		cache.dataBytes = step.dataBytes
		for range 10 {
			loan.adjustLoan(plan.goHeapBytes, step.neededBytes)
		}
		if cache.limitBytes < step.minCacheBytes || cache.limitBytes > step.maxCacheBytes || cache.limitBytes != loan.ownBytes+loan.lentBytes {
			t.Errorf("the cache's limit is %d with a loan of %d, expected %+v", cache.limitBytes, loan.lentBytes, step)
		}
	}
}
