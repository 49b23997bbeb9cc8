// Package node composes a store with the system group's agent and member. It performs no I/O:
// the server and the simulation both build their nodes through it.
package node

import (
	"errors"
	"log/slog"

	"github.com/tidemark-db/tidemark/internal/engine"
	"github.com/tidemark-db/tidemark/internal/eventloop"
	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/system"
)

// Config holds a node's settings. Start from NewConfig.
type Config struct {
	Store  store.Config
	System system.Config
	// InboxBytes bounds, per channel, the messages that wait for their thread. Further messages are dropped.
	InboxBytes int64
}

// NewConfig returns the default settings.
func NewConfig(nodeID meta.NodeID) Config {
	return Config{Store: store.NewConfig(nodeID), System: system.NewConfig(nodeID), InboxBytes: 64 << 20}
}

// Dependencies are all of a node's connections to time, disk, network and threads.
type Dependencies struct {
	Time hlc.Source
	// Engine has been through store.Bootstrap.
	Engine engine.Engine
	// StoreLog and SystemLog are separate logs that have not been replayed. SystemLog stays empty
	// unless the node becomes a member of the system group. It is replayed with firstSegment 0,
	// which must mean the oldest segment that remains.
	StoreLog, SystemLog store.Log
	Network             meta.Network
	// StoreExecutor runs ProcessStore, and SystemExecutor runs ProcessSystem.
	StoreExecutor, SystemExecutor eventloop.Executor
	Logger                        *slog.Logger
	// View comes from the JoinResult, or is the last one that was persisted.
	View *system.View
	// OnViewChange, if set, is called on the store's thread and must not block. mustPersist is true
	// if an address or the system group's membership has changed.
	OnViewChange func(view *system.View, mustPersist bool)
}

// Node is one process's share of the cluster.
type Node struct {
	Store  *store.Store
	Member *system.Member
}

// Open recovers a node from its engine and logs.
func Open(config Config, dependencies Dependencies) (*Node, error) { return nil, errors.ErrUnsupported }

// ProcessStore is the eventloop.ProcessFunc of the store's thread.
func (n *Node) ProcessStore() (hlc.Instant, error) { return 0, errors.ErrUnsupported }

// ProcessSystem is the eventloop.ProcessFunc of the system thread.
func (n *Node) ProcessSystem() (hlc.Instant, error) { return 0, errors.ErrUnsupported }

// Deliver queues a message for its channel's thread, and keeps payload. It is safe for concurrent use and never blocks.
func (n *Node) Deliver(from meta.NodeID, channel meta.Channel, payload []byte) {}

// GetView returns the latest node records. It is safe for concurrent use.
func (n *Node) GetView() *system.View { return nil }

// IsLive reports whether the node's epoch is valid now. It is safe for concurrent use.
func (n *Node) IsLive() bool { return false }

// StartDraining prepares a shutdown: the node hands over its leases and the system group's leadership,
// and its record becomes MembershipDraining until it restarts. It is safe for concurrent use. The handover
// is complete when the store has no leases and Member.GetLeader is another node.
func (n *Node) StartDraining() {}

// NeedsNewIdentity reports whether err, from Open or a ProcessFunc, means that the node must set
// its data aside and join under a new ID.
func NeedsNewIdentity(err error) bool {
	return errors.Is(err, system.ErrStaleDisk) || errors.Is(err, system.ErrNodeReplaced)
}
