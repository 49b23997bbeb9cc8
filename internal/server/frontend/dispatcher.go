package frontend

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/net/admission"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/net/transport"
)

const (
	// grpcPreamble starts the HTTP/2 connection preface. All preambles have the same length.
	grpcPreamble = "PRI * HT"
	// preambleTimeout also covers the TLS handshake.
	preambleTimeout  = 10 * time.Second
	acceptRetryDelay = 200 * time.Millisecond
	wrongPortReply   = "HTTP/1.0 400 Bad Request\r\n\r\nThis is the --listen port, for gRPC. HTTP requests go to the --http port.\n"
)

// acceptedConn replays the preamble that the dispatcher has read.
type acceptedConn struct {
	net.Conn
	// tlsState is nil without TLS.
	tlsState *tls.ConnectionState
	unread   []byte
	// isTunnel is true for a stream inside the connection of an authorized peer.
	isTunnel bool
}

func (c *acceptedConn) getOrigin() security.Origin {
	return security.Origin{TLS: c.tlsState, Address: c.RemoteAddr()}
}

func (c *acceptedConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	size := copy(buffer, c.unread)
	c.unread = c.unread[size:]
	return size, nil
}

// NetConn returns the wrapped connection, as tls.Conn does.
func (c *acceptedConn) NetConn() net.Conn { return c.Conn }

// SetInputObserver implements socket.ObserveInput.
func (c *acceptedConn) SetInputObserver(onInput func()) { socket.ObserveInput(c.Conn, onInput) }

// dispatcher shares one port among gRPC, the data protocol and the peer protocol. It terminates TLS and
// looks at the first bytes. As a net.Listener it yields only the gRPC connections.
type dispatcher struct {
	*net.TCPListener
	connections *admission.Limiter
	tlsConfig   *tls.Config
	impairment  socket.Impairment
	logger      *slog.Logger
	// serveData and servePeer block, and close the connection. servePeer may instead return a tunnelled stream.
	serveData func(*acceptedConn)
	servePeer func(*acceptedConn) net.Conn

	grpcConns  chan net.Conn
	grpcClosed chan struct{}
	closeOnce  sync.Once
	handlers   sync.WaitGroup
}

// serveConnections returns when ctx has ended and all connections other than gRPC's are closed.
func (d *dispatcher) serveConnections(ctx context.Context) {
	defer d.handlers.Wait()
	context.AfterFunc(ctx, func() { _ = d.TCPListener.Close() })
	for {
		conn, err := d.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			d.logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		tracked := d.connections.AddConn(socket.NewImpaired(conn, d.impairment))
		d.handlers.Go(func() {
			defer context.AfterFunc(ctx, func() { _ = tracked.Close() })()
			d.serveConnection(tracked)
		})
	}
}

func (d *dispatcher) serveConnection(conn net.Conn) {
	var secured *socket.TLSConn
	if d.tlsConfig != nil {
		secured = socket.NewTLSConn(conn, d.tlsConfig, tls.Server)
		conn = secured
	}
	for isTunnel := false; conn != nil; isTunnel = true {
		accepted := &acceptedConn{Conn: conn, unread: make([]byte, len(grpcPreamble)), isTunnel: isTunnel}
		_ = conn.SetDeadline(time.Now().Add(preambleTimeout))
		if _, err := io.ReadFull(conn, accepted.unread); err != nil {
			d.logger.Debug("closing a connection without a preamble", "remote_address", conn.RemoteAddr(), "error", err)
			_ = conn.Close()
			return
		}
		_ = conn.SetDeadline(time.Time{})
		if secured != nil {
			accepted.tlsState = new(secured.ConnectionState())
		}
		conn = d.dispatchConnection(accepted)
	}
}

// dispatchConnection returns the stream inside a tunnel, which has a preamble of its own, or nil.
func (d *dispatcher) dispatchConnection(conn *acceptedConn) net.Conn {
	switch string(conn.unread) {
	case transport.Preamble:
		return d.servePeer(conn)
	case dataprotocol.Preamble:
		d.serveData(conn)
	case grpcPreamble:
		select {
		case d.grpcConns <- conn:
		case <-d.grpcClosed:
			_ = conn.Close()
		}
	default:
		// Unread input would turn the close into a reset, which discards the reply.
		_ = conn.SetDeadline(time.Now().Add(acceptRetryDelay))
		_, _ = io.WriteString(conn, wrongPortReply)
		_, _ = io.Copy(io.Discard, conn)
		_ = conn.Close()
	}
	return nil
}

// Accept returns the next gRPC connection.
func (d *dispatcher) Accept() (net.Conn, error) {
	select {
	case conn := <-d.grpcConns:
		return conn, nil
	case <-d.grpcClosed:
		return nil, net.ErrClosed
	}
}

// Close refuses further gRPC connections. Peers can still connect, because requests in flight may need them.
func (d *dispatcher) Close() error {
	d.closeOnce.Do(func() { close(d.grpcClosed) })
	return nil
}
