package snapshot

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// A window exceeds maxWindowBytes only if both nodes have the memory for that.
	minWindowBytes, maxWindowBytes = 64 << 10, 4 << 20
	// maxQueueDelay is the delay above the lowest round trip at which a window shrinks. Heartbeats share the link.
	maxQueueDelay = 200 * time.Millisecond
)

// Window bounds the unanswered bytes of all transfers to one node, so that they wait only briefly on a link of any speed.
// It doubles with each round trip that meets no queue, and halves with each that does.
type Window struct {
	limitBytes, inflightBytes int64
	lowestRoundTrip           time.Duration
	memoryBytes               int64
}

// NewWindow returns the window of an unknown link.
func NewWindow() Window { return Window{limitBytes: minWindowBytes} }

// IsOpen reports whether another message may be sent.
func (w *Window) IsOpen() bool { return w.inflightBytes < w.limitBytes }

// GetLimitBytes returns the current size of the window.
func (w *Window) GetLimitBytes() int64 { return w.limitBytes }

// GetMaxBytes returns the size up to which the window can grow.
func (w *Window) GetMaxBytes() int64 { return max(w.memoryBytes, maxWindowBytes) }

// GetChunkBytes returns the size of the next message.
func (w *Window) GetChunkBytes() int { return int(w.limitBytes / maxInflightChunks) }

// SetMemoryBytes takes the lower of the two nodes' shares of memory for the link.
func (w *Window) SetMemoryBytes(memoryBytes int64) { w.memoryBytes = memoryBytes }

// RecordSend counts a message until its RecordReply.
func (w *Window) RecordSend(sizeBytes int64) { w.inflightBytes += sizeBytes }

// RecordReply adapts the window to the round trip of a message.
func (w *Window) RecordReply(sizeBytes int64, roundTrip time.Duration) {
	if w.lowestRoundTrip == 0 || roundTrip < w.lowestRoundTrip {
		w.lowestRoundTrip = roundTrip
	}
	if roundTrip > w.lowestRoundTrip+maxQueueDelay {
		w.limitBytes = max(w.limitBytes-sizeBytes/2, minWindowBytes)
	} else if 2*w.inflightBytes >= w.limitBytes {
		w.limitBytes = min(w.limitBytes+sizeBytes, w.GetMaxBytes())
	}
	w.inflightBytes -= sizeBytes
}

// recordTimeout forgets what was known of the link.
func (w *Window) recordTimeout() { w.limitBytes, w.lowestRoundTrip = minWindowBytes, 0 }

// ChunkSizer is a window for a transfer with one unanswered chunk at a time. The zero value starts with the smallest chunks.
type ChunkSizer struct{ window Window }

// GetChunkBytes returns the size of the next chunk.
func (s *ChunkSizer) GetChunkBytes() int {
	return int(max(s.window.limitBytes, minWindowBytes) / maxInflightChunks)
}

// RecordReply doubles or halves the size, given the time from the first sending of a chunk to its reply.
func (s *ChunkSizer) RecordReply(roundTrip time.Duration) {
	limitBytes := max(s.window.limitBytes, minWindowBytes)
	s.window.limitBytes, s.window.inflightBytes = limitBytes, limitBytes
	s.window.RecordReply(limitBytes, roundTrip)
}

// countNodes returns the number of nodes that transfers involve, or 1 for none.
func countNodes[T any](transfers []T, getNode func(T) meta.NodeID) int64 {
	nodeIDs := map[meta.NodeID]bool{}
	for _, t := range transfers {
		nodeIDs[getNode(t)] = true
	}
	return int64(max(len(nodeIDs), 1))
}
