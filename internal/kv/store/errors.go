package store

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func (ix *replicaIndex) newNoReplicaError(rangeID meta.RangeID) *meta.Error {
	if rangeID == 0 {
		return meta.NewError(meta.CodeNoLocalReplica, "node %d has no replica of the key's range", ix.config.NodeID)
	}
	requestErr := meta.NewError(meta.CodeNoLocalReplica, "node %d has no replica of range %d", ix.config.NodeID, rangeID)
	if info, isKnown := ix.former.findRange(rangeID); isKnown {
		requestErr.Ranges = []meta.RangeInfo{info}
	}
	return requestErr
}

// newMismatchError includes the following range, which after a split is usually the one that the caller needs.
func (ix *replicaIndex) newMismatchError(info meta.RangeInfo) *meta.Error {
	requestErr := meta.NewError(meta.CodeRangeMismatch, "a key is outside range %d", info.Descriptor.RangeID)
	requestErr.Ranges = []meta.RangeInfo{info}
	if end := info.Descriptor.Span.End; len(end) > 0 {
		if next, isLocal := ix.findRange(end); isLocal {
			requestErr.Ranges = append(requestErr.Ranges, next)
		}
	}
	return requestErr
}

func newNotClosedError(info meta.RangeInfo, closed, requested hlc.Timestamp) *meta.Error {
	requestErr := meta.NewError(meta.CodeNotClosed, "this replica of range %d has closed %d, not yet %d", info.Descriptor.RangeID, closed, requested)
	requestErr.Timestamp, requestErr.Ranges = closed, []meta.RangeInfo{info}
	return requestErr
}
