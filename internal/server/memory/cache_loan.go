package memory

import "github.com/tidemark-db/tidemark/internal/storage/rowcache"

const (
	// minHeadroomBytes is what the heap keeps for requests in progress, besides what it needs.
	minHeadroomBytes = 320 << 20
	// peakDecayDivisor makes the remembered peak of the heap halve in about three minutes.
	peakDecayDivisor = 256
)

// cacheLoan lets the read cache use the part of the heap's budget that the heap does not need. The zero value lends nothing.
type cacheLoan struct {
	cache ResizableCache
	// ownBytes is the cache's limit without a loan, and maxBytes the largest loan.
	ownBytes, maxBytes int64
	lentBytes          int64
	// peakBytes is the most that the heap has needed recently. It keeps the cache from shrinking and growing in turn.
	peakBytes int64
}

// ResizableCache is the part of rowcache.Cache that a loan uses.
type ResizableCache interface {
	GetStats() rowcache.Stats
	SetLimit(limitBytes int64)
}

// adjustLoan sets lentBytes. When that falls, the cache has returned the memory.
func (l *cacheLoan) adjustLoan(heapBudgetBytes, neededBytes int64) {
	if l.cache == nil {
		return
	}
	l.peakBytes = max(l.peakBytes, neededBytes)
	spareBytes := heapBudgetBytes - l.peakBytes - max(l.peakBytes/4, minHeadroomBytes)
	// The loan stays only one step ahead of the cache, because a heap with more headroom is collected less often.
	usefulBytes := l.cache.GetStats().ResidentBytes + heapBudgetBytes/8 - l.ownBytes
	l.lentBytes = max(min(spareBytes, usefulBytes, l.maxBytes), 0)
	l.cache.SetLimit(l.ownBytes + l.lentBytes)
}

// decayPeak is called about once a second.
func (l *cacheLoan) decayPeak() { l.peakBytes -= l.peakBytes / peakDecayDivisor }
