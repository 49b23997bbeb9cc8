package dataservice

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// inlinePoints is the state of an inline get whose keys, of any ranges, are read from the node's cache together.
// All connections share a pool of them, so that it is in the processor's cache.
type inlinePoints struct {
	getter *InlineGetter
	// The arrays are indexed like the request, except that sortedIndexes is in key order.
	keys          [dataprotocol.MaxSmallReadRows][]byte
	reads         [dataprotocol.MaxSmallReadRows]meta.PointRead
	isLeaseholder [dataprotocol.MaxSmallReadRows]bool
	sortedIndexes [dataprotocol.MaxSmallReadRows]int
	timestamp     hlc.Timestamp
	generation    uint32
}

var inlinePointsPool = sync.Pool{New: func() any { return &inlinePoints{} }}

// appendResponse returns nil unless the node's own replicas answer all keys at once.
func (p *inlinePoints) appendResponse(g *InlineGetter, reply []byte, keys [][]byte, options router.ReadOptions) []byte {
	reads := p.reads[:len(keys)]
	if !g.gateway.PlanLocalPoints(reads, keys, options) {
		return nil
	}
	g.beginResponse(reply)
	p.getter = g
	g.service.config.Store.ReadPoints(reads, p)
	sortedIndexes := p.sortedIndexes[:len(reads)]
	for index := range reads {
		if sortedIndexes[index] = index; !reads[index].IsAnswered {
			return nil
		}
	}
	slices.SortFunc(sortedIndexes, func(a, b int) int { return bytes.Compare(keys[a], keys[b]) })
	sortedIndexes = slices.CompactFunc(sortedIndexes, func(a, b int) bool { return reads[a].RangeID == reads[b].RangeID })
	g.appendFields(&tidemarkv1.GetResponse{ReadTimestamp: int64(p.timestamp), Generation: &p.generation})
	leaseholderCount := 0
	for _, index := range sortedIndexes {
		if g.appendServedBy(reads[index].RangeID, p.isLeaseholder[index]); p.isLeaseholder[index] {
			leaseholderCount++
		}
	}
	return g.finishResponse(leaseholderCount, len(sortedIndexes)-leaseholderCount)
}

// WritePoint implements meta.PointWriter. The store answers reads in their order.
func (p *inlinePoints) WritePoint(read *meta.PointRead, result meta.PointResult, value []byte, timestamp, expiresAt hlc.Timestamp) bool {
	p.timestamp, p.generation, p.isLeaseholder[read.Index] = result.Timestamp, uint32(result.Generation), result.IsLeaseholder
	if timestamp != 0 {
		p.getter.WriteRow(read.Key, value, timestamp, expiresAt)
	}
	return !p.getter.isTooLarge
}
