package olddisk

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
)

// IsForeignStore reports whether nodeID belongs to another store, as after an override that has discarded a join.
func (g *Guard) IsForeignStore(nodeID meta.NodeID, storeID system.StoreID) bool {
	if !g.hasState() || storeID == (system.StoreID{}) {
		return false
	}
	// A recovery keeps no store ID of a lost node.
	node := g.replica.GetState().GetNode(nodeID)
	return node != nil && node.Identity.StoreID != system.StoreID{} && node.Identity.StoreID != storeID
}

// IsOutdatedCopy reports whether the applied state shows that the node has run at another address since the disk of a process was written.
// The current disk may then return, so that process is no verifier. This needs no leader, because the process could help to elect one.
func (g *Guard) IsOutdatedCopy(nodeID meta.NodeID, address string, bootCounter meta.DiskCounter) bool {
	if !g.hasState() {
		return false
	}
	node := g.replica.GetState().GetNode(nodeID)
	return node != nil && address != "" && address != node.Identity.Address && bootCounter < node.Liveness.Counter &&
		!node.GetRecord().IsRevocationEffective()
}

// IsMoveUncommitted reports whether the member must not vote, because the other nodes have yet to record its address.
// Block-level copies of a majority would otherwise run as a second cluster. It is safe for concurrent use.
func (g *Guard) IsMoveUncommitted() bool {
	view := g.deps.GetView()
	record, _ := view.GetNode(g.config.NodeID)
	return record.Address != g.config.Address && !view.IsSoleNode(g.config.NodeID)
}

// memberContact is what a member knows of the process on another node.
type memberContact struct {
	// incarnation is that of the last probe or reply, or zero.
	incarnation liveness.Incarnation
	receivedAt  hlc.Instant
	// unrecorded has each voter's last absence during which that node ran on a disk without its record.
	unrecorded protocol.Absences
}

func (g *Guard) getContact(nodeID meta.NodeID) *memberContact {
	if g.contacts[nodeID] == nil {
		g.contacts[nodeID] = &memberContact{}
	}
	return g.contacts[nodeID]
}

// recordSender reports whether message is from the sender's current process. A delayed acknowledgement of an earlier one
// would be missing from the report that the current one relies on.
func (g *Guard) recordSender(from meta.NodeID, message *protocol.MemberMessage) bool {
	contact := g.getContact(from)
	contact.receivedAt = g.deps.Time.ReadMonotonic()
	if message.Kind == protocol.MessageProbe || message.Kind == protocol.MessageProbeReply {
		contact.incarnation = message.Incarnation
	}
	if contact.incarnation != 0 && contact.incarnation != message.Incarnation && message.Kind != protocol.MessageOverride {
		g.sendProbe(from) // The reply names the current process.
		return false
	}
	return true
}
