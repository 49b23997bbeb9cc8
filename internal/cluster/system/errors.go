package system

import (
	"errors"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/store"
)

// Errors that stop a node. They are returned, wrapped, by Agent.Process and Member.Process.
var (
	// ErrStaleDisk means that the data directory is an old copy. The node sets it aside once Member.RetireCopy permits that.
	ErrStaleDisk = store.ErrStaleDisk
	// ErrDiverged means that the data directory is a copy from before the cluster grew, which has since run as a cluster of its own.
	// It may hold writes that no other node has, so the node stops instead of setting it aside.
	ErrDiverged = fmt.Errorf("%w, and has run as a separate cluster", ErrStaleDisk)
	// ErrLogEndLost means that the Raft log of a cluster's only node is behind its system log. No other node could replace its data.
	ErrLogEndLost = errors.New("corrupt Raft log")
	// ErrDuplicateNode means that another process runs, or has since run, as this node on another copy of the data directory.
	// This process stops, and changes neither its data nor the node's record.
	ErrDuplicateNode = errors.New("the node has run on another copy of this data directory")
	// ErrNodeReplaced means that another node has joined at this node's address and the ID has been
	// removed. The node sets its data aside and joins under a new ID.
	ErrNodeReplaced = errors.New("this node has been replaced and removed from the cluster")
	// ErrDecommissioned means that an operator has removed the node. It does not join again by itself.
	ErrDecommissioned = errors.New("this node has been decommissioned")
)

// NotLeaderError is the result of a command on a member that is not the leader, or that lost
// leadership while the command was in flight. All commands are idempotent: repeat it on the leader.
type NotLeaderError struct {
	// Leader is zero if no leader is known.
	Leader meta.NodeID
}

// Error implements the error interface.
func (e *NotLeaderError) Error() string {
	if e.Leader == 0 {
		return "the system group has no known leader"
	}
	return fmt.Sprintf("node %d leads the system group", e.Leader)
}

// NewLostNodeError returns the error that stops a node when it meets one of a later cluster generation.
// A recovery suspends all survivors before it starts the first, so a node that still runs was named as lost.
func NewLostNodeError(generation meta.ClusterGeneration) error {
	return fmt.Errorf(`%w: "tidemark recover" has started cluster generation %d without it; to add this machine again, start it on an empty data directory`,
		ErrDecommissioned, generation)
}
