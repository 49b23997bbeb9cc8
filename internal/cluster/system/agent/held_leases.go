package agent

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// heldLeases has the ranges that an agent has published with its own node as leaseholder, in its current epoch.
// Some may have been taken over since; the directory ignores their lower lease sequence. The zero value is empty.
type heldLeases struct {
	ranges  []meta.RangeInfo
	indexes map[meta.RangeID]int
	// ranges[:unsentCount] includes all that the current leader has not been sent. They are due from sendAt on.
	unsentCount int
	sendAt      hlc.Instant
}

func (h *heldLeases) recordRange(info meta.RangeInfo, isHeld bool) {
	rangeID := info.Descriptor.RangeID
	switch index, isListed := h.indexes[rangeID]; {
	case isListed && isHeld:
		h.ranges[index] = info
	case isListed:
		last := h.ranges[len(h.ranges)-1]
		h.ranges[index], h.indexes[last.Descriptor.RangeID] = last, index
		h.ranges = h.ranges[:len(h.ranges)-1]
		h.unsentCount = min(h.unsentCount, len(h.ranges))
		delete(h.indexes, rangeID)
	case isHeld:
		if h.indexes == nil {
			h.indexes = map[meta.RangeID]int{}
		}
		h.indexes[rangeID] = len(h.ranges)
		h.ranges = append(h.ranges, info)
	}
}

func (h *heldLeases) takeUnsent() meta.RangeInfo {
	h.unsentCount--
	return h.ranges[h.unsentCount]
}
