package closedts

import (
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const withdrawnIndex meta.LogIndex = math.MaxUint64

// Sender builds the updates of one epoch for one peer. The zero value starts with a full update.
type Sender struct {
	announced indexList
	// changed lists the announcements since the last update, and the withdrawals with withdrawnIndex. A range's last one counts.
	changed []RangeIndex
	// previous is the last update's sequence, or zero if the next update must be full.
	previous Sequence
}

// Announce puts a range on the stream with its last appended index. Calls in ascending order of rangeID are the fastest.
func (s *Sender) Announce(rangeID meta.RangeID, index meta.LogIndex) {
	s.changed = append(s.changed, RangeIndex{RangeID: rangeID, Index: index})
}

// Withdraw takes a range off the stream. Without it, the peer would keep joining the range's last
// index to new timestamps.
func (s *Sender) Withdraw(rangeID meta.RangeID) {
	s.changed = append(s.changed, RangeIndex{RangeID: rangeID, Index: withdrawnIndex})
}

// RequestFull makes the next update full.
func (s *Sender) RequestFull() { s.previous = 0 }

// HasChanges reports whether the next update names a range.
func (s *Sender) HasChanges() bool { return len(s.changed) > 0 }

// BuildUpdate returns the next update. The caller has announced every append made before it took
// closed from its clock. An incremental update costs O(changed ranges).
func (s *Sender) BuildUpdate(epoch meta.Epoch, sequence Sequence, closed hlc.Timestamp) Update {
	update := Update{Epoch: epoch, Sequence: sequence, Previous: s.previous, Closed: closed}
	slices.SortStableFunc(s.changed, compareRangeIDs)
	update.Indexes = make([]RangeIndex, 0, len(s.changed))
	for i, change := range s.changed {
		switch {
		case i+1 < len(s.changed) && s.changed[i+1].RangeID == change.RangeID:
		case change.Index == withdrawnIndex:
			update.Removed = append(update.Removed, change.RangeID)
		default:
			update.Indexes = append(update.Indexes, change)
		}
	}
	if s.announced.applyChanges(update.Removed, update.Indexes); update.IsFull() {
		update.Indexes, update.Removed = append(update.Indexes[:0], s.announced.entries...), nil
	}
	s.changed, s.previous = s.changed[:0], sequence
	return update
}
