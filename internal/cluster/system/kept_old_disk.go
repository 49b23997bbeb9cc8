package system

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// A group cannot replace a voter without a majority. So an old disk without which the live voters are no majority keeps its ID,
// and catches up as a recent copy does. Its safety rests on the witnesses, as that of every restart does.

// chooseOldDiskCommand takes the disk counter of the copy.
func (l *leader) chooseOldDiskCommand(node *nodeState, bootCounter meta.DiskCounter) command {
	losesMajority := func(voters []meta.NodeID) bool {
		remaining := slices.DeleteFunc(slices.Clone(voters), func(nodeID meta.NodeID) bool {
			other := l.state.getNode(nodeID)
			return other == nil || other == node || !other.liveness.IsLive || other.isRevoked()
		})
		return 2*len(remaining) <= len(voters)
	}
	var systemVoters []meta.NodeID
	for _, id := range l.voters.current {
		systemVoters = append(systemVoters, id.getNodeID())
	}
	isNeeded := node.isVoter() && losesMajority(systemVoters) || l.state.counts.HasVoterSet(node.id, losesMajority)
	// No witness can return the writes that a sole voter has lost.
	if isNeeded && !l.state.counts.HasVoterSet(node.id, func(voters []meta.NodeID) bool { return len(voters) == 1 }) {
		return keepOldDiskCommand{nodeID: node.id, lastCounter: node.liveness.Counter, bootCounter: bootCounter}
	}
	return writeOffCommand{nodeID: node.id, lastCounter: node.liveness.Counter}
}

// keepOldDiskCommand lowers a node's disk counter to that of a copy, unless a later heartbeat than lastCounter has applied.
type keepOldDiskCommand struct {
	nodeID                   meta.NodeID
	lastCounter, bootCounter meta.DiskCounter
}

func (c keepOldDiskCommand) applyTo(s *state) error {
	return s.updateNode(c.nodeID, func(node *nodeState) error {
		if node.liveness.Counter == c.lastCounter {
			node.liveness.Counter = c.bootCounter
		}
		return nil
	})
}

func (c keepOldDiskCommand) appendTo(buffer []byte) []byte {
	buffer = wire.AppendInt(wire.AppendInt(buffer, kindKeepOldDisk), c.nodeID)
	return wire.AppendInt(wire.AppendInt(buffer, c.lastCounter), c.bootCounter)
}
