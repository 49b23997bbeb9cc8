package server

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/discovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/net/transport"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestNodeAnnouncesOnlyAfterAFailedDial(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	network := transport.New(transport.Config{NodeID: 1, BacklogBytes: 1 << 20, IdleTimeout: time.Minute, Logger: logger})
	defer network.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	defer listener.Close()
	network.UpdateNode(meta.NodeRecord{ID: 2, Address: listener.Addr().String()})

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	const quietCheckCount = 3
	checkCount, announceCount := 0, 0
	isLive := func() bool {
		if checkCount++; checkCount == quietCheckCount {
			network.Send(2, meta.ChannelSystemRequest, nil)
			conn, err := listener.Accept()
			testkit.RequireNoError(t, err)
			testkit.RequireNoError(t, conn.Close())
		}
		return false
	}
	newAddressBook(network, nil, logger).announceWhileNotLive(ctx, isLive, func() discovery.AnnounceResult {
		announceCount++
		cancel()
		return discovery.AnnounceResult{View: &system.View{}}
	})
	if announceCount != 1 || checkCount <= quietCheckCount {
		t.Fatalf("%d announcements after %d checks, expected one after the failed dial of check %d", announceCount, checkCount, quietCheckCount)
	}
}
