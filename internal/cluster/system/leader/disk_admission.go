package leader

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// lacksHeartbeat reports whether the sender of r knows a heartbeat to have committed that the state lacks.
func (l *Leader) lacksHeartbeat(r *protocol.Request) bool {
	if node := l.state.GetNode(r.Origin); node != nil {
		return r.AcknowledgedCounter > node.Liveness.Counter
	}
	return r.AcknowledgedCounter > 0
}

// admitHeartbeat requires that the acknowledged disk counter <= the recorded one <= that of a new process at its start.
// Otherwise the leader's or the sender's disk was rolled back, and that process stops with ErrStaleDisk.
func (l *Leader) admitHeartbeat(from meta.NodeID, r *protocol.Request) bool {
	node, heartbeat := l.state.GetNode(r.Origin), r.Heartbeat.Heartbeat
	switch {
	case node != nil && node.IsGone():
		return true // The heartbeat is refused when it applies.
	case l.lacksHeartbeat(r):
		// A deposed leader lacks heartbeats too, but cannot commit the empty command.
		l.proposals.enqueueCommand(state.UpdateDirectoryCommand{}, func(err error) {
			if err == nil && l.lacksHeartbeat(r) {
				l.deps.RecordFatalError(fmt.Errorf("%w: it lacks the committed heartbeat of node %d at disk counter %d",
					system.ErrStaleDisk, r.Origin, r.AcknowledgedCounter))
			}
		})
	case node == nil:
	case heartbeat.Incarnation == node.Liveness.Incarnation || !node.IsRevoked() && heartbeat.BootCounter >= node.Liveness.Counter:
		return true
	case r.Origin == l.config.NodeID && l.state.GetView().IsSoleNode(r.Origin):
		l.deps.RecordFatalError(fmt.Errorf("%w: it ends at disk counter %d, and %d was synced", system.ErrLogEndLost, heartbeat.BootCounter, node.Liveness.Counter))
	default:
		l.deps.Network.Send(from, meta.ChannelSystemReply, r.NewDiskRefusal(protocol.OutcomeStaleDisk, l.config.NodeID).EncodeReply())
	}
	return false
}
