package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// maxListedReplicas bounds meta.Usage.Highest, and so the replicas that one round of balancing moves from the node.
	maxListedReplicas = 16
	// A replica below these amounts is not listed.
	minListedReadsPerSecond = 1000
	minListedBytes          = 1 << 20
	// sizeSweepStep is the number of replicas whose size is read in one closing interval.
	sizeSweepStep = 1024
)

// usageMeter measures what the node's replicas use, whether they lead or not.
type usageMeter struct {
	*environment
	replicas *replicaIndex

	// readCounts covers the current load window.
	readCounts map[*localReplica]int64
	// partialBytes covers the replicas below nextKey, while isSweeping.
	partialBytes usageBuilder
	nextKey      []byte
	isSweeping   bool
	// reads and bytes are the last complete results. They are replaced, never modified.
	reads, bytes meta.Usage
}

func (um *usageMeter) countReads(r *localReplica, count int64) {
	if um.readCounts == nil {
		um.readCounts = map[*localReplica]int64{}
	}
	um.readCounts[r] += count
}

// finishWindow must precede the reset of the leaders' request counts. It starts the next sweep over the sizes.
func (um *usageMeter) finishWindow(elapsed time.Duration) {
	var reads usageBuilder
	for r, count := range um.readCounts {
		if r.leader != nil {
			count = max(0, count-int64(r.leader.requestCount)) // No other replica could serve those.
		}
		rate := int64(float64(count) / elapsed.Seconds())
		if reads.total += rate; rate >= minListedReadsPerSecond {
			reads.listReplica(r.getRangeID(), rate, rate)
		}
	}
	um.reads, um.readCounts, um.isSweeping = reads.buildUsage(), nil, true
}

// advanceSizeSweep visits at most sizeSweepStep replicas.
func (um *usageMeter) advanceSizeSweep() {
	if !um.isSweeping {
		return
	}
	firstKey, visitCount := um.nextKey, 0
	um.nextKey = nil
	um.replicas.VisitFrom(firstKey, func(start []byte, r *localReplica) bool {
		if visitCount++; visitCount > sizeSweepStep {
			um.nextKey = start
			return false
		}
		sizeBytes := r.state.SizeBytes
		if um.partialBytes.total += sizeBytes; sizeBytes >= minListedBytes {
			// The choice varies, so that replicas that cannot move do not fill the list for good.
			um.partialBytes.listReplica(r.getRangeID(), sizeBytes, sizeBytes+um.random.Int64N(sizeBytes))
		}
		return true
	})
	if um.nextKey == nil {
		um.bytes, um.partialBytes, um.isSweeping = um.partialBytes.buildUsage(), usageBuilder{}, false
	}
}

// usageBuilder collects a meta.Usage. Its result does not depend on the order of the replicas.
type usageBuilder struct {
	total int64
	// listed is in descending order of priority.
	listed []listedUsage
}

type listedUsage struct {
	meta.RangeUsage
	priority int64
}

func (b *usageBuilder) listReplica(rangeID meta.RangeID, amount, priority int64) {
	added := listedUsage{meta.RangeUsage{RangeID: rangeID, Amount: amount}, priority}
	index, _ := slices.BinarySearchFunc(b.listed, added, func(x, y listedUsage) int {
		return cmp.Or(cmp.Compare(y.priority, x.priority), cmp.Compare(x.RangeID, y.RangeID))
	})
	if index < maxListedReplicas {
		b.listed = slices.Insert(b.listed[:min(len(b.listed), maxListedReplicas-1)], index, added)
	}
}

func (b *usageBuilder) buildUsage() meta.Usage {
	usage := meta.Usage{Total: b.total}
	for _, entry := range b.listed {
		usage.Highest = append(usage.Highest, entry.RangeUsage)
	}
	return usage
}
