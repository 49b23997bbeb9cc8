package closedts

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Sender builds the updates of one epoch for one peer. The zero value starts with a full update.
type Sender struct {
	indexes map[meta.RangeID]meta.LogIndex
	// changed lists the ranges announced or withdrawn since the last update, possibly repeated.
	changed []meta.RangeID
	// previous is the last update's sequence, or zero if the next update must be full.
	previous Sequence
}

// Announce puts a range on the stream with its last appended index.
func (s *Sender) Announce(rangeID meta.RangeID, index meta.LogIndex) {
	if s.indexes == nil {
		s.indexes = map[meta.RangeID]meta.LogIndex{}
	}
	s.indexes[rangeID] = index
	s.changed = append(s.changed, rangeID)
}

// Withdraw takes a range off the stream. Without it, the peer would keep joining the range's last
// index to new timestamps.
func (s *Sender) Withdraw(rangeID meta.RangeID) {
	delete(s.indexes, rangeID)
	s.changed = append(s.changed, rangeID)
}

// RequestFull makes the next update full.
func (s *Sender) RequestFull() { s.previous = 0 }

// HasChanges reports whether the next update names a range.
func (s *Sender) HasChanges() bool { return len(s.changed) > 0 }

// BuildUpdate returns the next update. The caller has announced every append made before it took
// closed from its clock. An incremental update costs O(changed ranges).
func (s *Sender) BuildUpdate(epoch meta.Epoch, sequence Sequence, closed hlc.Timestamp) Update {
	update := Update{Epoch: epoch, Sequence: sequence, Previous: s.previous, Closed: closed}
	if update.IsFull() {
		s.changed = slices.Collect(maps.Keys(s.indexes))
	}
	slices.Sort(s.changed)
	update.Indexes = make([]RangeIndex, 0, len(s.changed))
	for _, rangeID := range slices.Compact(s.changed) {
		if index, isAnnounced := s.indexes[rangeID]; isAnnounced {
			update.Indexes = append(update.Indexes, RangeIndex{RangeID: rangeID, Index: index})
		} else {
			update.Removed = append(update.Removed, rangeID)
		}
	}
	s.changed, s.previous = s.changed[:0], sequence
	return update
}
