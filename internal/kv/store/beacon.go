package store

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
)

// beacon is the one message that a node sends each peer per interval: its closed timestamp update,
// and everything that failure detection needs.
type beacon struct {
	status beaconStatus
	// update has epoch zero until the sender has an epoch.
	update closedts.Update
}

type beaconStatus struct {
	// isAvailable means that the sender receives the receiver's beacons, and can vote and acknowledge.
	isAvailable   bool
	acceptsLeases bool
	isDiskLow     bool
	// sharesRanges asks for beacons in return, even if the receiver has no replica yet.
	sharesRanges bool
	// needsFullUpdate reports a gap in the receiver's updates.
	needsFullUpdate bool
	// sentAt is on the sender's monotonic clock.
	sentAt hlc.Instant
	// clockLead is the sender's measurement of the receiver's clock; see peer.clockLead.
	clockLead time.Duration
}

func (b *beacon) encodeBeacon() []byte {
	status := &b.status
	buffer := make([]byte, 0, 64+8*len(b.update.Indexes))
	for _, flag := range []bool{status.isAvailable, status.acceptsLeases, status.isDiskLow, status.sharesRanges, status.needsFullUpdate} {
		buffer = wire.AppendBool(buffer, flag)
	}
	buffer = wire.AppendInt(wire.AppendInt(buffer, status.sentAt), status.clockLead)
	return b.update.AppendTo(buffer)
}

func decodeBeacon(payload []byte) (beacon, error) {
	decoder := wire.NewDecoder(payload)
	b := beacon{
		status: beaconStatus{
			isAvailable:     decoder.ReadBool(),
			acceptsLeases:   decoder.ReadBool(),
			isDiskLow:       decoder.ReadBool(),
			sharesRanges:    decoder.ReadBool(),
			needsFullUpdate: decoder.ReadBool(),
			sentAt:          wire.ReadInt[hlc.Instant](decoder),
			clockLead:       wire.ReadInt[time.Duration](decoder),
		},
		update: closedts.DecodeUpdate(decoder),
	}
	return b, decoder.Finish()
}

func (s *Store) sendBeacon(p *peer, update closedts.Update) {
	b := beacon{update: update, status: beaconStatus{
		isAvailable:     s.hasRecentBeacon(p) && !s.exclusions.isExcluded(p.id) && s.health.isVerified() && !s.health.isDiskStalled,
		acceptsLeases:   s.acceptsLeases() && !s.checks.isOverdue,
		isDiskLow:       s.health.isDiskLow,
		sharesRanges:    len(p.replicas) > 0,
		needsFullUpdate: p.stream != nil && p.stream.HasGap(),
		sentAt:          s.deps.Time.ReadMonotonic(),
		clockLead:       p.clockLead,
	}}
	s.deps.Network.Send(p.id, meta.ChannelClosedTimestamp, b.encodeBeacon())
}

func (s *Store) handleBeacon(p *peer, payload []byte) error {
	b, err := decodeBeacon(payload)
	if err != nil {
		return err
	}
	s.checkBeaconDelay(p, b.status.sentAt)
	p.receivedAt, p.status = s.now, b.status
	p.clockLead = b.status.sentAt.Sub(s.now)
	p.updateBaseRoundTrip()
	if b.status.needsFullUpdate {
		p.sender.RequestFull()
	}
	s.receiveUpdate(p, &b.update)
	s.refreshPeer(p)
	return nil
}
