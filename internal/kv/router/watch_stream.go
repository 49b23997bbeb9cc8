package router

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/kv/router/directory"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/resolver"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	// watchKeepaliveInterval is the longest time between two messages of a watch or a subscription.
	watchKeepaliveInterval = time.Second
	// watchReceiveTimeout ends a stream whose connection has no input.
	watchReceiveTimeout = 3 * watchKeepaliveInterval
	// maxStreamsPerConnection is below the limit of a node.
	maxStreamsPerConnection = 512
	// The flow control windows bound what a slow consumer buffers for each stream.
	nearWindowBytes, distantWindowBytes = 512 << 10, 8 << 20
)

var errReceiveTimeout = meta.NewError(meta.CodeUnavailable, "the node has sent nothing for %s", watchReceiveTimeout)

// streamConnections holds the gRPC connections of watches, so that those take no streams from the directory.
type streamConnections struct {
	mutex       sync.Mutex
	connections []*streamConnection
}

type streamConnection struct {
	*grpc.ClientConn
	nodeID      NodeID
	address     string
	streamCount int
	hasFailed   bool
	// inputAt is the hlc.Instant at which bytes last arrived.
	inputAt atomic.Int64
}

func (c *Client) acquireStreamConnection(target connection.Target) (*streamConnection, error) {
	pool := &c.watches.streams
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for _, conn := range pool.connections {
		if conn.nodeID == target.NodeID && conn.address == target.Location.Address && !conn.hasFailed && conn.streamCount < maxStreamsPerConnection {
			conn.streamCount++
			return conn, nil
		}
	}
	conn := &streamConnection{nodeID: target.NodeID, address: target.Location.Address, streamCount: 1}
	var err error
	conn.ClientConn, err = grpc.NewClient("passthrough:///"+resolver.Unpin(target.Location.Address),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			dialed, err := c.nodes.Dial(ctx, target, "h2")
			if err != nil {
				return nil, err
			}
			return inputTimingConn{dialed, c.time, &conn.inputAt}, nil
		}),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithPerRPCCredentials(apiconvert.Token(c.config.Token)),
		grpc.WithStaticStreamWindowSize(c.getStreamWindowBytes(target)), grpc.WithStaticConnWindowSize(distantWindowBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(apiconvert.Codec{}), grpc.MaxCallRecvMsgSize(directory.MaxReplyBytes)))
	if err != nil {
		return nil, err
	}
	pool.connections = append(pool.connections, conn)
	return conn, nil
}

func (c *Client) getStreamWindowBytes(target connection.Target) int32 {
	if c.gateway != nil && target.Location.IsInRegion {
		return nearWindowBytes
	}
	return distantWindowBytes
}

// releaseConnection closes conn after its last stream. After a failure it gets no new ones, which would wait for gRPC's backoff.
func (p *streamConnections) releaseConnection(conn *streamConnection, hasFailed bool) {
	p.mutex.Lock()
	conn.streamCount, conn.hasFailed = conn.streamCount-1, conn.hasFailed || hasFailed
	isUnused := conn.streamCount == 0
	p.connections = slices.DeleteFunc(p.connections, func(other *streamConnection) bool { return other.streamCount == 0 })
	p.mutex.Unlock()
	if isUnused {
		_ = conn.Close()
	}
}

// receiveStream passes the messages of the stream that open starts to handle. It returns nil if that returns false, or the stream ends.
func receiveStream[Message any](
	ctx context.Context, c *Client, target connection.Target,
	open func(context.Context, tidemarkv1.ChangesClient) (grpc.ServerStreamingClient[Message], error), handle func(*Message) bool,
) (failure *Error) {
	conn, err := c.acquireStreamConnection(target)
	if err != nil {
		return apiconvert.FromStatus(err)
	}
	streamCtx, cancel := context.WithCancelCause(apiconvert.WithClusterID(ctx, c.GetTopology().GetClusterId()))
	timeout := watchReceiveTimeout + 4*target.Location.SimulatedRoundTrip + c.nodes.GetDialTimeoutExtension()
	timer := &receiveTimer{client: c, conn: conn, idleTimeout: timeout, cancel: cancel}
	timer.startWait()
	defer func() {
		timer.endWait()
		cancel(nil)
		c.watches.streams.releaseConnection(conn, failure != nil && !failure.IsFinal() && ctx.Err() == nil)
	}()
	stream, err := open(streamCtx, tidemarkv1.NewChangesClient(conn))
	for ; err == nil; timer.startWait() {
		var message *Message
		message, err = stream.Recv()
		if timer.endWait(); errors.Is(err, io.EOF) || err == nil && !handle(message) {
			return nil
		}
	}
	if streamCtx.Err() != nil {
		err = context.Cause(streamCtx)
	}
	return apiconvert.FromStatus(err)
}
