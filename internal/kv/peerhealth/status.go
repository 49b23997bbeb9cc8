package peerhealth

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// Status is what a node tells a peer about itself, once per interval.
type Status struct {
	// IsAvailable means that the sender receives the receiver's updates, and can vote and acknowledge.
	IsAvailable   bool
	AcceptsLeases bool
	IsDiskLow     bool
	// SharesRanges asks for updates in return, even if the receiver has no replica yet.
	SharesRanges bool
	// NeedsFullUpdate reports a gap in the receiver's closed timestamp updates.
	NeedsFullUpdate bool
	// SentAt is on the sender's monotonic clock.
	SentAt hlc.Instant
	// ClockLead is the sender's Peer.GetClockLead of the receiver.
	ClockLead time.Duration
}

// AppendTo appends the status's encoding to buffer.
func (s *Status) AppendTo(buffer []byte) []byte {
	for _, flag := range []bool{s.IsAvailable, s.AcceptsLeases, s.IsDiskLow, s.SharesRanges, s.NeedsFullUpdate} {
		buffer = wire.AppendBool(buffer, flag)
	}
	return wire.AppendInt(wire.AppendInt(buffer, s.SentAt), s.ClockLead)
}

// DecodeStatus consumes a status.
func DecodeStatus(decoder *wire.Decoder) Status {
	return Status{
		IsAvailable:     decoder.ReadBool(),
		AcceptsLeases:   decoder.ReadBool(),
		IsDiskLow:       decoder.ReadBool(),
		SharesRanges:    decoder.ReadBool(),
		NeedsFullUpdate: decoder.ReadBool(),
		SentAt:          wire.ReadInt[hlc.Instant](decoder),
		ClockLead:       wire.ReadInt[time.Duration](decoder),
	}
}
