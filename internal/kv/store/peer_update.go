package store

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
)

func (cl *closer) sendPeerUpdate(p *peers.Peer, update closedts.Update) {
	u := peers.Update{Closed: update, StartEpoch: cl.health.startEpoch, WaitVersion: cl.health.waitVersion, Status: peerhealth.Status{
		IsAvailable:     cl.peers.HasRecentUpdate(p) && !cl.exclusions.IsExcluded(p.ID) && cl.health.isVerified() && !cl.health.isDiskStalled,
		AcceptsLeases:   cl.health.acceptsLeases() && !cl.health.hasOverdueCheck,
		IsDiskLow:       cl.health.detector.IsDiskLow,
		IsDiskFull:      cl.health.isDiskFull,
		IsDegraded:      cl.health.detector.IsDegraded(),
		IsStarting:      cl.health.detector.IsStarting || cl.health.isInCrashLoop(),
		IsImpaired:      cl.health.detector.IsImpaired(),
		IsSuspect:       cl.peers.isSuspect(cl.config.NodeID),
		SharesRanges:    p.SharedRanges.GetCount() > 0,
		NeedsFullUpdate: p.Stream != nil && p.Stream.HasGap(),
		Timeout:         cl.config.PeerTimeout,
		SentAt:          cl.deps.Time.ReadMonotonic(),
		ClockLead:       p.GetClockLead(),
		Baseline:        p.GetBaseline(),
		RegionRoundTrip: cl.peers.FindRegionRoundTrip(p),
		RaftSequence:    p.RaftStream.GetSentSequence(),
		RaftDelay:       p.MeasureRaftDelay(cl.now),
		Service:         cl.health.detector.GetService(),
	}}
	cl.deps.Network.Send(p.ID, meta.ChannelClosedTimestamp, u.Encode())
}
