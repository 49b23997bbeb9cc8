package forward

import (
	"context"
	"net"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

// nodeConnection is the gRPC connection to one node.
type nodeConnection struct {
	*grpc.ClientConn
	// stream is the result of the last successful dial, or nil.
	stream    atomic.Pointer[monitoredStream]
	isProbing atomic.Bool
}

type monitoredStream struct {
	net.Conn
	hasReceived atomic.Bool
}

func (s *monitoredStream) Read(buffer []byte) (int, error) {
	defer s.hasReceived.Store(true)
	return s.Conn.Read(buffer)
}

// closeIfUnresponsive closes the stream if it receives nothing during a health check, so that gRPC dials a route that works.
// The keepalive of gRPC waits at least 10 s, which is all of callTimeout.
func (c *nodeConnection) closeIfUnresponsive() {
	stream := c.stream.Load()
	if stream == nil || !c.isProbing.CompareAndSwap(false, true) {
		return
	}
	defer c.isProbing.Store(false)
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	stream.hasReceived.Store(false)
	_, err := healthv1.NewHealthClient(c).Check(ctx, &healthv1.HealthCheckRequest{})
	if status.Code(err) == codes.DeadlineExceeded && !stream.hasReceived.Load() {
		_ = stream.Close()
	}
}
