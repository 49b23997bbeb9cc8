package state

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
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

func (r *initialRanges) getOffset(index int) int {
	if index == 0 {
		return 0
	}
	return r.endOffsets[index-1]
}

func (r *initialRanges) getEncoding(index int) []byte {
	return r.encoded[r.getOffset(index):r.getOffset(index+1)]
}

// hasEncoding reports whether encoding is that of the initial range with the given ID.
func (r *initialRanges) hasEncoding(rangeID meta.RangeID, encoding []byte) bool {
	return rangeID-1 < meta.RangeID(r.countRanges()) && bytes.Equal(encoding, r.getEncoding(int(rangeID-1)))
}

// encodeForNode concatenates the ranges that have a replica on the node, in O(their number).
func (r *initialRanges) encodeForNode(nodeID meta.NodeID) []byte {
	encodings := make([][]byte, len(r.indexesByNode[nodeID]))
	for i, index := range r.indexesByNode[nodeID] {
		encodings[i] = r.getEncoding(int(index))
	}
	return slices.Concat(encodings...)
}
