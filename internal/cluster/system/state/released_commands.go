package state

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// These commands are only in logs before version 6.

// keepOldDiskCommand lowers a node's disk counter to that of a copy, unless a later heartbeat than lastCounter has applied.
type keepOldDiskCommand struct {
	nodeID                   meta.NodeID
	lastCounter, bootCounter meta.DiskCounter
}

func (c keepOldDiskCommand) applyTo(s *State) error {
	return s.updateNode(c.nodeID, func(node *Node) error {
		if node.Liveness.Counter == c.lastCounter {
			node.Liveness.Counter = c.bootCounter
		}
		return nil
	})
}

// restartGapCommand skips range IDs and view versions, and resets the nodes' collection bounds.
type restartGapCommand struct{}

func (restartGapCommand) applyTo(s *State) error {
	const viewVersionGap = 20_000
	s.NextRangeID += rangeIDGap
	s.ViewVersion += viewVersionGap
	for _, node := range s.Nodes {
		s.markChanged(node)
	}
	return nil
}
