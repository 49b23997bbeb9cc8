package system

import (
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// initialRanges lists the ranges with which the cluster began: index i has range i+1. They are kept encoded and indexed
// by node, because all nodes of a new cluster ask for theirs at once. It is immutable once its state is in use.
// Its zero value is empty.
type initialRanges struct {
	encoded       []byte
	endOffsets    []int
	indexesByNode map[meta.NodeID][]int32
}

func (r *initialRanges) addRange(info meta.RangeInfo) {
	if r.indexesByNode == nil {
		r.indexesByNode = make(map[meta.NodeID][]int32)
	}
	for _, replica := range info.Descriptor.Replicas {
		r.indexesByNode[replica.NodeID] = append(r.indexesByNode[replica.NodeID], int32(r.countRanges()))
	}
	r.encoded = info.AppendTo(r.encoded)
	r.endOffsets = append(r.endOffsets, len(r.encoded))
}

func (r *initialRanges) countRanges() int { return len(r.endOffsets) }

func (r *initialRanges) getEncoding(index int) []byte {
	if index == 0 {
		return r.encoded[:r.endOffsets[0]]
	}
	return r.encoded[r.endOffsets[index-1]:r.endOffsets[index]]
}

// listForNode costs O(the node's replicas).
func (r *initialRanges) listForNode(nodeID meta.NodeID) []meta.RangeInfo {
	var ranges []meta.RangeInfo
	for _, index := range r.indexesByNode[nodeID] {
		ranges = append(ranges, meta.DecodeRangeInfo(wire.NewDecoder(r.getEncoding(int(index)))))
	}
	return ranges
}
