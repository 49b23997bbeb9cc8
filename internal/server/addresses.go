package server

import (
	"context"
	"log/slog"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/cluster/discovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/net/transport"
	"github.com/tidemark-db/tidemark/internal/storage/datadir"
)

const (
	addressCheckInterval = 250 * time.Millisecond
	// The pause between two announcements doubles within these bounds.
	minAnnouncePause = time.Second
	maxAnnouncePause = 8 * time.Second
	// livenessCheckInterval replaces addressCheckInterval while the node is live.
	livenessCheckInterval = 5 * time.Second
)

// addressBook keeps the addresses of other nodes current, in the transport and on disk.
type addressBook struct {
	transport *transport.Transport
	directory *datadir.Directory
	logger    *slog.Logger
	// unpersisted holds the newest view that is not on disk yet.
	unpersisted chan *system.View
}

func newAddressBook(network *transport.Transport, directory *datadir.Directory, logger *slog.Logger) *addressBook {
	return &addressBook{transport: network, directory: directory, logger: logger, unpersisted: make(chan *system.View, 1)}
}

// handleViewChange is called from one goroutine at a time, and never blocks.
func (b *addressBook) handleViewChange(view *system.View, mustPersist bool) {
	if !mustPersist {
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

// announceWhileNotLive asks the seeds for addresses while the node is not live and cannot connect to some peer.
// An announcement opens a connection to every seed, and the seeds tend to be the system group's members.
// So nodes whose heartbeats are merely late must not announce: they would keep them late (journal/node-startup.md).
func (b *addressBook) announceWhileNotLive(ctx context.Context, isLive func() bool, announce func() discovery.AnnounceResult) {
	var knownFailureCount uint64
	var pause time.Duration
	for interval := addressCheckInterval; retry.SleepFor(ctx, interval) == nil; {
		failureCount := b.transport.CountFailedDials()
		switch {
		case isLive():
			interval, pause = livenessCheckInterval, 0
		case failureCount == knownFailureCount:
			interval = addressCheckInterval
		default:
			b.addAddresses(announce())
			pause = min(max(2*pause, minAnnouncePause), maxAnnouncePause)
			interval = pause
		}
		knownFailureCount = failureCount
	}
}

func (b *addressBook) addAddresses(announced discovery.AnnounceResult) {
	for _, record := range announced.View.Nodes {
		b.transport.UpdateNode(record)
	}
	for _, record := range announced.MovedNodes {
		b.transport.SuggestAddress(record)
	}
}
