package transaction

import (
	"bytes"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Each part carries the anchors of all parts, which for 128 keys of 4 KiB is 64 MiB to log and to keep in memory.
// So a wide commit names each part by a prefix of its anchor that is in the same range. No split may separate the two.

const (
	// maxFullAnchorBytes is the size of the anchors in all parts from which they are shortened.
	maxFullAnchorBytes = 2 << 20
	// minShortAnchorBytes leaves few keys between an anchor and its prefix.
	minShortAnchorBytes = 64
)

// listAnchors returns the anchor of each of parts. The home part keeps its key, to which the call's result belongs.
func (c *Coordinator) listAnchors(parts []Part) (anchors [][]byte, isShortened bool) {
	anchors = make([][]byte, len(parts))
	for i := range parts {
		anchors[i] = parts[i].FindAnchor()
	}
	if c.needsFullAnchors || measureAnchors(anchors) <= maxFullAnchorBytes {
		return anchors, false
	}
	for i, anchor := range anchors {
		length := max(len(getCommonPrefix(anchor, parts[i].Range.Descriptor.Span.Start))+1, minShortAnchorBytes)
		if length < len(anchor) && !bytes.Equal(anchor, c.header.Key) {
			anchors[i], isShortened = anchor[:length], true
		}
	}
	return anchors, isShortened
}

// measureAnchors returns the size of the copies of anchors in all their parts.
func measureAnchors(anchors [][]byte) (sizeBytes int) {
	for _, anchor := range anchors {
		sizeBytes += len(anchor) * len(anchors)
	}
	return sizeBytes
}

// MeasureAttempt returns the size of the keys and values in the requests of BeginAttempt, which exceeds that of the transaction.
func (c *Coordinator) MeasureAttempt(parts []Part) int {
	anchors, _ := c.listAnchors(parts)
	sizeBytes := measureAnchors(anchors)
	for i := range parts {
		sizeBytes += parts[i].GetSizeBytes()
	}
	return sizeBytes
}

// mayRefuseShortAnchor reports whether code is the answer of a cluster before clusterversion.ShortAnchors, or to a caller whose prefixes are longer.
func mayRefuseShortAnchor(code meta.Code) bool {
	return code == meta.CodeInvalidArgument || code == meta.CodePermissionDenied
}
