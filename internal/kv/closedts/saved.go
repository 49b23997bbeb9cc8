package closedts

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// SavedWatermark is a Watermark on disk. Like a Watermark it rises with its stream, so an idle replica is saved once.
// The zero value is that of a replica without promises.
type SavedWatermark struct {
	minClosed hlc.Timestamp
	// stream is the zero StreamID if the watermark does not rise.
	stream StreamID
}

// Save returns the watermark's present value and its stream.
func (w Watermark) Save() SavedWatermark {
	if w.stream == nil {
		return SavedWatermark{minClosed: w.minClosed}
	}
	return SavedWatermark{minClosed: w.Get(), stream: w.stream.id}
}

// IsSavedAs reports whether saved, the stream's timestamp and the replica's lastWrite together restore the watermark, and no more.
func (w Watermark) IsSavedAs(saved SavedWatermark, lastWrite hlc.Timestamp) bool {
	restored := Watermark{minClosed: max(saved.minClosed, lastWrite), stream: w.stream}
	return w.Save().stream == saved.stream && w.minClosed <= restored.Get()
}

// Restore returns the closed timestamp, given the streams of the last Record.
func (s SavedWatermark) Restore(streams []StreamTimestamp) hlc.Timestamp {
	for _, stream := range streams {
		if stream.ID == s.stream {
			return max(s.minClosed, stream.Closed)
		}
	}
	return s.minClosed
}

// AppendTo appends the watermark's encoding to buffer.
func (s SavedWatermark) AppendTo(buffer []byte) []byte {
	return wire.AppendInt(s.stream.appendTo(buffer), s.minClosed)
}

// DecodeSavedWatermark consumes a SavedWatermark.
func DecodeSavedWatermark(decoder *wire.Decoder) SavedWatermark {
	return SavedWatermark{stream: decodeStreamID(decoder), minClosed: wire.ReadInt[hlc.Timestamp](decoder)}
}

func (id StreamID) appendTo(buffer []byte) []byte {
	return wire.AppendInt(wire.AppendInt(buffer, id.Sender), id.Epoch)
}

func decodeStreamID(decoder *wire.Decoder) StreamID {
	return StreamID{Sender: wire.ReadInt[meta.NodeID](decoder), Epoch: wire.ReadInt[meta.Epoch](decoder)}
}

// Record saves the closed timestamps of all replicas of a node, in O(changed replicas + peers). A replica that it omits
// keeps its SavedWatermark. It names no log index: it follows, in the node's log, every entry that a watermark covers.
type Record struct {
	// Streams lists every stream with which a watermark rises.
	Streams []StreamTimestamp
	// Replicas lists the replicas whose watermark is not saved as it is now.
	Replicas []ReplicaWatermark
}

// StreamTimestamp is the closed timestamp of a stream.
type StreamTimestamp struct {
	ID     StreamID
	Closed hlc.Timestamp
}

// ReplicaWatermark is the watermark of one replica. A later replica of the range on the same node does not inherit it.
type ReplicaWatermark struct {
	RangeID   meta.RangeID
	ReplicaID meta.ReplicaID
	Watermark SavedWatermark
}

// AppendTo appends the record's encoding to buffer.
func (r *Record) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendInt(buffer, len(r.Streams))
	for _, stream := range r.Streams {
		buffer = wire.AppendInt(stream.ID.appendTo(buffer), stream.Closed)
	}
	buffer = wire.AppendInt(buffer, len(r.Replicas))
	for _, replica := range r.Replicas {
		buffer = replica.Watermark.AppendTo(wire.AppendInt(wire.AppendInt(buffer, replica.RangeID), replica.ReplicaID))
	}
	return buffer
}

// DecodeRecord consumes a Record.
func DecodeRecord(decoder *wire.Decoder) (r Record) {
	for range decoder.ReadCount() {
		r.Streams = append(r.Streams, StreamTimestamp{ID: decodeStreamID(decoder), Closed: wire.ReadInt[hlc.Timestamp](decoder)})
	}
	replicaCount := decoder.ReadCount()
	r.Replicas = slices.Grow(r.Replicas, replicaCount)
	for range replicaCount {
		r.Replicas = append(r.Replicas, ReplicaWatermark{
			RangeID:   wire.ReadInt[meta.RangeID](decoder),
			ReplicaID: wire.ReadInt[meta.ReplicaID](decoder),
			Watermark: DecodeSavedWatermark(decoder),
		})
	}
	return r
}
