package olddisk

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
)

// ReportDivergence takes a node that has told this one that it has stopped with ErrDiverged.
func (g *Guard) ReportDivergence(nodeID meta.NodeID) {
	g.divergedNode, g.isDivergenceReporter = nodeID, true
}

// revokeDivergedNode returns its next deadline. It repeats the notice until the write-off has committed, for members that start later.
func (g *Guard) revokeDivergedNode(now hlc.Instant) hlc.Instant {
	if g.divergedNode == 0 {
		return hlc.Never
	}
	if now < g.nextDivergenceNotice {
		return g.nextDivergenceNotice
	}
	view := g.deps.GetView()
	if record, _ := view.GetNode(g.divergedNode); record.IsRevocationEffective() {
		g.divergedNode, g.isDivergenceReporter = 0, false
		return hlc.Never
	}
	for _, nodeID := range view.ListMembers() {
		if g.isDivergenceReporter && nodeID != g.config.NodeID && nodeID != g.divergedNode {
			g.deps.SendToMember(nodeID, &protocol.MemberMessage{Kind: protocol.MessageDiverged, Nonce: uint64(g.divergedNode)})
		}
	}
	g.sendProbe(g.divergedNode) // A reply ends the report.
	g.OverrideWait(g.divergedNode)
	if g.replica != nil {
		g.replica.RevokeDivergedNode(g.divergedNode)
	}
	g.nextDivergenceNotice = now.Add(g.config.HeartbeatInterval)
	return g.nextDivergenceNotice
}
