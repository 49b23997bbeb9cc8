package closedts

import (
	"slices"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// StreamID names one epoch of one node.
type StreamID struct {
	Sender meta.NodeID
	Epoch  meta.Epoch
}

// Stream is what a node has received from one epoch of one peer. For each range in indexes,
// (closed, index) is a promise. Only GetClosed is safe for concurrent use.
type Stream struct {
	closed   atomic.Int64
	id       StreamID
	sequence Sequence
	indexes  indexList
	hasGap   bool
}

// NewStream returns an empty stream, which waits for a full update.
func NewStream(id StreamID) *Stream { return &Stream{id: id} }

// GetID returns the sender and its epoch.
func (s *Stream) GetID() StreamID { return s.id }

// GetEpoch returns the sender's epoch.
func (s *Stream) GetEpoch() meta.Epoch { return s.id.Epoch }

// GetClosed returns the timestamp that all ranges on the stream share.
func (s *Stream) GetClosed() hlc.Timestamp { return hlc.Timestamp(s.closed.Load()) }

// GetIndex returns a range's announced index.
func (s *Stream) GetIndex(rangeID meta.RangeID) (meta.LogIndex, bool) {
	if position, isAnnounced := s.indexes.findRange(rangeID); isAnnounced {
		return s.indexes.entries[position].Index, true
	}
	return 0, false
}

// ListRanges returns the announced ranges in ascending order.
func (s *Stream) ListRanges() []meta.RangeID { return appendRangeIDs(nil, s.indexes.entries) }

func appendRangeIDs(rangeIDs []meta.RangeID, entries []RangeIndex) []meta.RangeID {
	rangeIDs = slices.Grow(slices.Clip(rangeIDs), len(entries))
	for _, entry := range entries {
		rangeIDs = append(rangeIDs, entry.RangeID)
	}
	return rangeIDs
}

// HasGap reports whether an update was lost. The stream does not advance until a full update arrives.
func (s *Stream) HasGap() bool { return s.hasGap }

// Receive applies an update of the stream's epoch, in O(entries of the update) if it is incremental.
// It calls onChange with the ranges whose index changed or was removed, and raises the timestamp only
// after that, so that no reader joins an old index to the new timestamp.
func (s *Stream) Receive(update *Update, onChange func([]meta.RangeID)) {
	if update.Sequence <= s.sequence {
		return
	}
	s.hasGap = !update.IsFull() && update.Previous != s.sequence
	if s.hasGap {
		return
	}
	removed := update.Removed
	if update.IsFull() {
		removed = s.listOmitted(update.Indexes)
	}
	s.indexes.applyChanges(removed, update.Indexes)
	onChange(appendRangeIDs(removed, update.Indexes))
	s.sequence = update.Sequence
	s.closed.Store(int64(update.Closed))
}

// listOmitted returns the announced ranges that are not in listed.
func (s *Stream) listOmitted(listed []RangeIndex) []meta.RangeID {
	kept := indexList{entries: listed}
	return slices.DeleteFunc(s.ListRanges(), func(rangeID meta.RangeID) bool {
		_, isListed := kept.findRange(rangeID)
		return isListed
	})
}
