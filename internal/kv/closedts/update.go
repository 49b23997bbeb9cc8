// Package closedts carries promises from a leaseholder to its followers.
//
// A promise (T, I) for a range says: every write to the range with a timestamp at or below T that
// ever commits has a log index at or below I. It stays true forever, so a replica that has applied I
// may serve reads at or below T.
//
// A node makes promises for all its ranges with one Update per peer and interval. A Sender builds the
// updates, a Stream receives them, and each replica's History turns them into a closed timestamp.
package closedts

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// Sequence orders the updates of one epoch, from 1.
type Sequence uint64

// RangeIndex is the index part of a promise.
type RangeIndex struct {
	RangeID meta.RangeID
	Index   meta.LogIndex
}

// Update promises Closed for every range on a stream. A range that it omits keeps its index,
// which is how idle ranges close for free.
type Update struct {
	Epoch    meta.Epoch
	Sequence Sequence
	// Previous is the update that this one builds on. It is zero in a full update, which lists every range.
	Previous Sequence
	Closed   hlc.Timestamp
	// Indexes and Removed are in ascending order of RangeID.
	Indexes []RangeIndex
	Removed []meta.RangeID
}

// IsFull reports whether the update replaces the receiver's state.
func (u *Update) IsFull() bool { return u.Previous == 0 }

// AppendTo appends the update's encoding to buffer. Range IDs are written as differences.
func (u *Update) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendInt(buffer, u.Epoch)
	buffer = wire.AppendInt(buffer, u.Sequence)
	buffer = wire.AppendInt(buffer, u.Previous)
	buffer = wire.AppendInt(buffer, u.Closed)
	buffer = wire.AppendInt(buffer, len(u.Indexes))
	var lastID meta.RangeID
	for _, entry := range u.Indexes {
		buffer = wire.AppendInt(wire.AppendInt(buffer, entry.RangeID-lastID), entry.Index)
		lastID = entry.RangeID
	}
	buffer = wire.AppendInt(buffer, len(u.Removed))
	for _, rangeID := range u.Removed {
		buffer = wire.AppendInt(buffer, rangeID)
	}
	return buffer
}

// DecodeUpdate consumes an update.
func DecodeUpdate(decoder *wire.Decoder) Update {
	u := Update{
		Epoch:    wire.ReadInt[meta.Epoch](decoder),
		Sequence: wire.ReadInt[Sequence](decoder),
		Previous: wire.ReadInt[Sequence](decoder),
		Closed:   wire.ReadInt[hlc.Timestamp](decoder),
		Indexes:  make([]RangeIndex, decoder.ReadCount()),
	}
	var lastID meta.RangeID
	for i := range u.Indexes {
		rangeID := lastID + wire.ReadInt[meta.RangeID](decoder)
		if i > 0 && rangeID <= lastID {
			decoder.Fail()
		}
		u.Indexes[i], lastID = RangeIndex{RangeID: rangeID, Index: wire.ReadInt[meta.LogIndex](decoder)}, rangeID
	}
	for range decoder.ReadCount() {
		u.Removed = append(u.Removed, wire.ReadInt[meta.RangeID](decoder))
	}
	if !slices.IsSorted(u.Removed) {
		decoder.Fail()
	}
	return u
}
