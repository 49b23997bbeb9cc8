package system

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// placementHints are the part of a node's meta.NodeLoad that only the leader's planner needs, so they are not logged.
type placementHints struct {
	hotRanges                []meta.RangeLoad
	isDiskScarce, isDegraded bool
}

func newPlacementHints(load meta.NodeLoad) placementHints {
	return placementHints{hotRanges: slices.Clone(load.HotRanges), isDiskScarce: load.IsDiskScarce, isDegraded: load.IsDegraded}
}

func (h *placementHints) addToLoad(load *meta.NodeLoad) {
	load.HotRanges, load.IsDiskScarce, load.IsDegraded = h.hotRanges, h.isDiskScarce, h.isDegraded
}

func (h *placementHints) appendTo(buffer []byte) []byte {
	return wire.AppendBool(wire.AppendBool(appendList(buffer, h.hotRanges, appendRangeLoad), h.isDiskScarce), h.isDegraded)
}

func decodePlacementHints(decoder *wire.Decoder) placementHints {
	return placementHints{hotRanges: decodeList(decoder, decodeRangeLoad), isDiskScarce: decoder.ReadBool(), isDegraded: decoder.ReadBool()}
}
