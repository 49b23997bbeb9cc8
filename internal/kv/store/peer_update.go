package store

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
)

// peerUpdate is the one message that a node sends each peer per interval: its closed timestamp update,
// and everything that failure detection needs.
type peerUpdate struct {
	status peerhealth.Status
	// startEpoch is health.startEpoch.
	startEpoch  meta.Epoch
	waitVersion waitVersion
	// update has epoch zero until the sender has an epoch.
	update closedts.Update
}

func (u *peerUpdate) encodeUpdate() []byte {
	buffer := u.status.AppendTo(make([]byte, 0, 96+8*len(u.update.Indexes)))
	return u.update.AppendTo(wire.AppendInt(wire.AppendInt(buffer, u.startEpoch), u.waitVersion))
}

func decodePeerUpdate(payload []byte) (peerUpdate, error) {
	decoder := wire.NewDecoder(payload)
	u := peerUpdate{status: peerhealth.DecodeStatus(decoder), startEpoch: wire.ReadInt[meta.Epoch](decoder)}
	u.waitVersion, u.update = wire.ReadInt[waitVersion](decoder), closedts.DecodeUpdate(decoder)
	return u, decoder.Finish()
}

func (cl *closer) sendPeerUpdate(p *peer, update closedts.Update) {
	u := peerUpdate{update: update, startEpoch: cl.health.startEpoch, waitVersion: cl.health.waitVersion, status: peerhealth.Status{
		IsAvailable:     cl.peers.hasRecentUpdate(p) && !cl.exclusions.IsExcluded(p.id) && cl.health.isVerified() && !cl.health.isDiskStalled,
		AcceptsLeases:   cl.health.acceptsLeases() && !cl.health.hasOverdueCheck,
		IsDiskLow:       cl.health.detector.IsDiskLow,
		IsDiskFull:      cl.health.isDiskFull,
		IsDegraded:      cl.health.detector.IsDegraded(),
		IsStarting:      cl.health.detector.IsStarting || cl.health.isInCrashLoop(),
		IsImpaired:      cl.health.detector.IsImpaired(),
		IsSuspect:       cl.peers.isSuspect(cl.config.NodeID),
		SharesRanges:    p.sharedRanges.GetCount() > 0,
		NeedsFullUpdate: p.stream != nil && p.stream.HasGap(),
		Timeout:         cl.config.PeerTimeout,
		SentAt:          cl.deps.Time.ReadMonotonic(),
		ClockLead:       p.GetClockLead(),
		Baseline:        p.GetBaseline(),
		RegionRoundTrip: cl.peers.findRegionRoundTrip(p),
		RaftSequence:    p.RaftStream.GetSentSequence(),
		RaftDelay:       p.MeasureRaftDelay(cl.now),
		Service:         cl.health.detector.GetService(),
	}}
	cl.deps.Network.Send(p.id, meta.ChannelClosedTimestamp, u.encodeUpdate())
}
