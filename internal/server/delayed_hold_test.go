package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// delayingConnection diverts the write that contains pattern to delayedWrite, and discards all later writes.
type delayingConnection struct {
	net.Conn
	pattern      []byte
	delayedWrite chan []byte
	isStalled    atomic.Bool
}

func (c *delayingConnection) Write(data []byte) (int, error) {
	if bytes.Contains(data, c.pattern) && !c.isStalled.Swap(true) {
		c.delayedWrite <- bytes.Clone(data)
	}
	if c.isStalled.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// cancelHoldInTransit sends request on a connection that stalls, and cancels the call. deliverRequest delivers the request, but not the cancellation.
func (n *testNode) cancelHoldInTransit(request *v1.HoldHistoryRequest) (deliverRequest func()) {
	link := &delayingConnection{
		Conn: requireValue(net.Dial("tcp", n.config.ListenAddress)), pattern: requireValue(proto.Marshal(request)), delayedWrite: make(chan []byte, 1),
	}
	connection := requireValue(grpc.NewClient(n.config.ListenAddress, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return link, nil })))
	n.t.Cleanup(func() { _ = connection.Close() })
	ctx, cancel := context.WithCancel(newContext(n.t))
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := v1.NewDirectoryClient(connection).HoldHistory(ctx, request)
		result <- err
	}()
	var data []byte
	select {
	case data = <-link.delayedWrite:
	case err := <-result:
		n.t.Fatalf("HoldHistory returned %v before it had sent its request", err)
	}
	cancel()
	if err := <-result; status.Code(err) != codes.Canceled {
		n.t.Fatalf("HoldHistory returned %v, expected CANCELLED", err)
	}
	return func() { requireValue(link.Conn.Write(data)) }
}

func TestKnownIssueDelayedHoldRequestUndoesALaterOne(t *testing.T) {
	t.Parallel()
	n, ctx := newTestNode(t, func(config *Config) { config.Retention = minRetention }).startNode(), t.Context()
	requireValue(n.getAdmin().Init(ctx, &v1.InitRequest{ExpectedNodeCount: 1}))
	waitUntilReady(n)
	database := requireValue(client.Dial(ctx, client.Config{Addresses: []string{n.config.ListenAddress}}))
	defer database.Close()
	timestamp := database.ReadClock()
	newRequest := func(ttl time.Duration) *v1.HoldHistoryRequest {
		return &v1.HoldHistoryRequest{HoldId: 1, Timestamp: int64(timestamp), Ttl: durationpb.New(ttl)}
	}
	deliverRequest := n.cancelHoldInTransit(newRequest(time.Second))
	requireValue(v1.NewDirectoryClient(n.dialNode()).HoldHistory(ctx, newRequest(time.Hour)))
	deliverRequest()
	n.putValue("a", "booked")

	var violation error
	for deadline := time.Now().Add(time.Minute); violation == nil && time.Now().Before(deadline); time.Sleep(25 * time.Millisecond) {
		_, err := database.ScanPage(ctx, client.ScanRequest{Prefix: []byte("a")}, client.ReadOptions{Timestamp: timestamp})
		if errors.Is(err, client.ErrHistoryCollected) {
			violation = fmt.Errorf("a read under a confirmed hold with a TTL of 1 h failed: %w", err)
		}
	}
	testkit.RequireKnownIssue(t, violation)
}
