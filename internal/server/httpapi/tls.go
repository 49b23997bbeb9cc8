package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"time"
)

const handshakeTimeout = 10 * time.Second

// securedConn is a clientConn above TLS. net/http shakes hands only with a bare *tls.Conn.
type securedConn struct{ *clientConn }

// ConnectionState runs the handshake, because net/http calls it before the first Read. A failure makes that Read fail.
func (c securedConn) ConnectionState() tls.ConnectionState {
	secured := c.Conn.(*tls.Conn)
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	defer cancel()
	if failure, isNotTLS := errors.AsType[tls.RecordHeaderError](secured.HandshakeContext(ctx)); isNotTLS && failure.Conn != nil {
		_, _ = io.WriteString(failure.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
		c.hasSentError.Store(true)
	}
	c.inline.tlsState = new(secured.ConnectionState())
	return *c.inline.tlsState
}
