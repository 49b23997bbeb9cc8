package router

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"
)

// dialMeter measures how far a Go client is from its cluster. A gateway does not use it. It is safe for concurrent use.
type dialMeter struct {
	// shortest is the duration of the fastest dial in nanoseconds, or zero. A slow node therefore counts only until the next dial.
	shortest atomic.Int64
}

// wrapDialer returns a Dialer that times the successes of dialer.
func (m *dialMeter) wrapDialer(dialer Dialer) Dialer {
	return func(ctx context.Context, address string, tlsConfig *tls.Config, protocol string) (net.Conn, error) {
		startedAt := time.Now()
		conn, err := dialer(ctx, address, tlsConfig, protocol)
		if elapsed, shortest := int64(time.Since(startedAt)), m.shortest.Load(); err == nil && (shortest == 0 || elapsed < shortest) {
			m.shortest.Store(elapsed)
		}
		return conn, err
	}
}

// getTimeoutExtension covers a dial, and as many round trips again for the handshake and the first request.
func (m *dialMeter) getTimeoutExtension() time.Duration { return 2 * time.Duration(m.shortest.Load()) }
