package server

import (
	"context"
	"log/slog"
	"time"

	"github.com/tidemark-db/tidemark/internal/datadir"
	"github.com/tidemark-db/tidemark/internal/discovery"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/node"
	"github.com/tidemark-db/tidemark/internal/retry"
	"github.com/tidemark-db/tidemark/internal/system"
	"github.com/tidemark-db/tidemark/internal/transport"
)

const (
	// announceInterval applies while the node is not live, and livenessCheckInterval while it is.
	announceInterval      = time.Second
	livenessCheckInterval = 5 * time.Second
)

// addressBook keeps the addresses of other nodes current, in the transport and on disk.
type addressBook struct {
	nodeID    meta.NodeID
	transport *transport.Transport
	directory *datadir.Directory
	logger    *slog.Logger
	// unpersisted holds the newest view that is not on disk yet.
	unpersisted chan *system.View
}

func newAddressBook(nodeID meta.NodeID, network *transport.Transport, directory *datadir.Directory, logger *slog.Logger) *addressBook {
	return &addressBook{nodeID: nodeID, transport: network, directory: directory, logger: logger, unpersisted: make(chan *system.View, 1)}
}

// handleViewChange is called from one goroutine at a time, and never blocks.
func (b *addressBook) handleViewChange(view *system.View, hasTopologyChanged bool) {
	if !hasTopologyChanged {
		return
	}
	for _, record := range view.Nodes {
		b.transport.UpdateNode(record)
	}
	select {
	case <-b.unpersisted:
	default:
	}
	b.unpersisted <- view
}

// persistViews survives a failed write, because an older view only makes a restart depend on --join.
func (b *addressBook) persistViews(ctx context.Context) {
	for ctx.Err() == nil || len(b.unpersisted) > 0 {
		select {
		case view := <-b.unpersisted:
			if err := b.directory.WriteNodes(view.Encode()); err != nil {
				b.logger.Warn("cannot persist the node records", "error", err)
			}
		case <-ctx.Done():
		}
	}
}

// announceWhileNotLive asks the seeds for addresses whenever the node cannot reach the system group.
func (b *addressBook) announceWhileNotLive(ctx context.Context, local *node.Node, service *discovery.Service) {
	for interval := announceInterval / 4; retry.SleepFor(ctx, interval) == nil; {
		if interval = livenessCheckInterval; local.IsLive() {
			continue
		}
		interval = announceInterval
		// A seed of another cluster is an error only at start, and reports no addresses.
		announced, _ := service.AnnounceSelf(ctx, b.nodeID, local.GetView())
		for _, record := range announced.View.Nodes {
			b.transport.UpdateNode(record)
		}
		for _, record := range announced.MovedNodes {
			b.transport.SuggestAddress(record)
		}
	}
}
