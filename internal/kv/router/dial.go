package router

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"

	"github.com/tidemark-db/tidemark/internal/net/resolver"
	"github.com/tidemark-db/tidemark/internal/net/socket"
)

// dialStream implements connection.Config.Dial.
func (c *Client) dialStream(ctx context.Context, nodeID NodeID, address, protocol string) (net.Conn, error) {
	if c.gateway != nil {
		return c.gateway.Dial(ctx, nodeID, address)
	}
	return c.dialAddress(ctx, address, c.config.TLS, protocol)
}

func dialAddress(ctx context.Context, address string, tlsConfig *tls.Config, protocol string) (net.Conn, error) {
	dialed, err := resolver.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	conn := socket.New(dialed.(*net.TCPConn))
	if tlsConfig == nil {
		return conn, nil
	}
	host, _, _ := net.SplitHostPort(resolver.Unpin(address))
	tlsConfig = tlsConfig.Clone()
	tlsConfig.ServerName, tlsConfig.NextProtos = cmp.Or(tlsConfig.ServerName, host), []string{protocol}
	secured := socket.NewTLSConn(conn, tlsConfig, tls.Client)
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return secured, nil
}
