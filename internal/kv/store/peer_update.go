package store

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
)

// peerUpdate is the one message that a node sends each peer per interval: its closed timestamp update,
// and everything that failure detection needs.
type peerUpdate struct {
	status peerStatus
	// update has epoch zero until the sender has an epoch.
	update closedts.Update
}

type peerStatus struct {
	// isAvailable means that the sender receives the receiver's updates, and can vote and acknowledge.
	isAvailable   bool
	acceptsLeases bool
	isDiskLow     bool
	// sharesRanges asks for updates in return, even if the receiver has no replica yet.
	sharesRanges bool
	// needsFullUpdate reports a gap in the receiver's updates.
	needsFullUpdate bool
	// sentAt is on the sender's monotonic clock.
	sentAt hlc.Instant
	// clockLead is the sender's measurement of the receiver's clock; see peer.clockLead.
	clockLead time.Duration
}

func (b *peerUpdate) encodeUpdate() []byte {
	status := &b.status
	buffer := make([]byte, 0, 64+8*len(b.update.Indexes))
	for _, flag := range []bool{status.isAvailable, status.acceptsLeases, status.isDiskLow, status.sharesRanges, status.needsFullUpdate} {
		buffer = wire.AppendBool(buffer, flag)
	}
	buffer = wire.AppendInt(wire.AppendInt(buffer, status.sentAt), status.clockLead)
	return b.update.AppendTo(buffer)
}

func decodePeerUpdate(payload []byte) (peerUpdate, error) {
	decoder := wire.NewDecoder(payload)
	b := peerUpdate{
		status: peerStatus{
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

func (cl *closer) sendPeerUpdate(p *peer, update closedts.Update) {
	b := peerUpdate{update: update, status: peerStatus{
		isAvailable:     cl.peers.hasRecentUpdate(p) && !cl.exclusions.IsExcluded(p.id) && cl.health.isVerified() && !cl.health.isDiskStalled,
		acceptsLeases:   cl.health.acceptsLeases() && !cl.health.hasOverdueCheck,
		isDiskLow:       cl.health.isDiskLow,
		sharesRanges:    len(p.replicas) > 0,
		needsFullUpdate: p.stream != nil && p.stream.HasGap(),
		sentAt:          cl.deps.Time.ReadMonotonic(),
		clockLead:       p.clockLead,
	}}
	cl.deps.Network.Send(p.id, meta.ChannelClosedTimestamp, b.encodeUpdate())
}
