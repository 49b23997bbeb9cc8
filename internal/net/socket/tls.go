package socket

import (
	"crypto/tls"
	"net"
)

// TLSConn is a TLS connection that reports its encrypted input. A read returns only whole records, each of which can take seconds on a slow link.
type TLSConn struct {
	*tls.Conn
	encrypted observedConn
}

// NewTLSConn secures conn with newConn, which is tls.Client or tls.Server.
func NewTLSConn(conn net.Conn, config *tls.Config, newConn func(net.Conn, *tls.Config) *tls.Conn) *TLSConn {
	secured := &TLSConn{encrypted: observedConn{Conn: conn}}
	secured.Conn = newConn(&secured.encrypted, config)
	return secured
}

// SetInputObserver implements ObserveInput.
func (c *TLSConn) SetInputObserver(onInput func()) { c.encrypted.onInput = onInput }

// ObserveInput makes each Read of conn call onInput whenever bytes arrive. It must not run concurrently with a Read.
// It has no effect on a connection without SetInputObserver.
func ObserveInput(conn net.Conn, onInput func()) {
	if observable, isObservable := conn.(interface{ SetInputObserver(onInput func()) }); isObservable {
		observable.SetInputObserver(onInput)
	}
}

type observedConn struct {
	net.Conn
	onInput func()
}

// NetConn returns the wrapped connection, as tls.Conn does.
func (c *observedConn) NetConn() net.Conn { return c.Conn }

func (c *observedConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 && c.onInput != nil {
		c.onInput()
	}
	return size, err
}
