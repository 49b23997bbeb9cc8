package httpapi

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/admission"
	"github.com/tidemark-db/tidemark/internal/net/socket"
)

// headerFieldBytes is what net/http allocates for a field of a header besides its text.
const headerFieldBytes = 192

// largeHeaderFactor times its size is charged for the part of a header beyond meta.MaxRequestBytes, because net/http copies and escapes it.
const largeHeaderFactor = 4

var endOfHeader = []byte("\r\n\r\n")

// drainTimeout is how long the rest of a refused request is discarded. Closing a socket with unread input
// resets the connection, and the client then loses the error.
const drainTimeout = time.Second

// clientConn is an HTTP/1 connection above TLS. It charges a request's header as it arrives, because net/http
// buffers the whole header before it calls a handler, and a get has its keys there.
type clientConn struct {
	net.Conn
	client   *admission.Conn
	arrivals *socket.ArrivalConn
	// inputOffset is the time from createdAt to the arrival of the latest input in net/http's buffer, in nanoseconds.
	inputOffset atomic.Int64
	createdAt   time.Time
	// memory and writer belong to the current request.
	memory budget.Reservation
	writer admittedWriter

	// headerBytes counts the input of the current request until isPastHeader.
	headerBytes atomic.Int64

	isPastHeader, isReceiving, needsDrain atomic.Bool
	// isRefused ends the input, and hasSentError the output.
	isRefused, hasSentError atomic.Bool

	inline inlineServer
	// idleSteps counts down the calls of SetReadDeadline after a response. net/http waits for the next request between the first two.
	idleSteps atomic.Int32
}

// NewConn returns the connection to give to a server of EnableAdmission, in place of stream. tlsConfig may be nil.
func NewConn(stream net.Conn, tlsConfig *tls.Config, memory *budget.Pool) net.Conn {
	client := admission.FindConn(stream)
	conn := &clientConn{client: client, createdAt: time.Now(), memory: client.OpenShare(memory).NewReservation()}
	conn.arrivals = socket.NewArrivalConn(stream, conn.isPastHeader.Load)
	if tlsConfig == nil {
		conn.Conn = conn.arrivals
		return conn
	}
	conn.Conn = tls.Server(conn.arrivals, tlsConfig)
	return securedConn{conn}
}

func findConn(stream net.Conn) *clientConn {
	if secured, isSecured := stream.(securedConn); isSecured {
		return secured.clientConn
	}
	return stream.(*clientConn)
}

func (c *clientConn) Read(buffer []byte) (int, error) {
	if c.isRefused.Load() {
		return 0, io.EOF
	}
	read := c.Conn.Read
	if c.idleSteps.Swap(0) == 1 && len(buffer) == serverBufferBytes {
		read = c.inline.readOtherRequest
	}
	size, err := read(buffer)
	// net/http watches the connection with a read of one byte, which may belong to any later request.
	if len(buffer) > 1 {
		c.inputOffset.Store(int64(c.arrivals.GetArrivalTime().Sub(c.createdAt)))
	}
	if size > 0 && !c.isPastHeader.Load() {
		c.setReceiving(true)
		chargedBytes := estimateHeaderBytes(buffer[:size])
		if c.headerBytes.Add(int64(size)) > meta.MaxRequestBytes {
			chargedBytes *= largeHeaderFactor
		}
		if !c.memory.Reserve(chargedBytes) {
			c.isRefused.Store(true)
			return 0, io.EOF
		}
	}
	return size, err
}

// estimateHeaderBytes returns the memory of the next input of a header, which the start of a body may follow.
func estimateHeaderBytes(input []byte) int {
	fields, _, _ := bytes.Cut(input, endOfHeader)
	return len(input) + headerFieldBytes*bytes.Count(fields, []byte{'\n'})
}

func (c *clientConn) Write(data []byte) (int, error) {
	if c.hasSentError.Load() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

func (c *clientConn) SetReadDeadline(deadline time.Time) error {
	c.idleSteps.Store(max(c.idleSteps.Load()-1, 0))
	return c.Conn.SetReadDeadline(deadline)
}

func (c *clientConn) Close() error {
	if c.inline.deferClose() {
		return nil
	}
	c.memory.Close()
	if !c.needsDrain.Swap(false) {
		return c.Conn.Close()
	}
	_ = c.SetReadDeadline(time.Now().Add(drainTimeout))
	// http.Server closes its connections one after another.
	go func() {
		_, _ = io.Copy(io.Discard, c.client)
		_ = c.Conn.Close()
	}()
	return nil
}

func (c *clientConn) setReceiving(isReceiving bool) {
	switch wasReceiving := c.isReceiving.Swap(isReceiving); {
	case isReceiving && !wasReceiving:
		c.client.Receiving.Begin()
	case !isReceiving && wasReceiving:
		c.client.Receiving.End()
	}
}

func (c *clientConn) finishRequest() {
	c.setReceiving(false)
	c.memory.Reset()
	c.needsDrain.Store(false)
	c.headerBytes.Store(0)
	c.isPastHeader.Store(false)
}

// handleState is the server's ConnState hook.
func (c *clientConn) handleState(state http.ConnState) {
	switch {
	case state == http.StateIdle:
		c.finishRequest()
		c.idleSteps.Store(2)
	case state == http.StateActive && c.isRefused.Load():
		// net/http has failed to read the header, and would answer "400 Bad Request".
		c.memory.Close()
		c.needsDrain.Store(true)
		_ = writeRequestError(c.Conn)
		c.hasSentError.Store(true)
	}
}

func writeRequestError(stream io.Writer) error {
	header := http.Header{"Content-Type": {jsonContentType}}
	status, body := encodeError(header, budget.ErrExhausted)
	encoded, _ := json.Marshal(body) // It holds only strings.
	response := http.Response{
		StatusCode: status, ProtoMajor: 1, ProtoMinor: 1, Header: header, Close: true,
		ContentLength: int64(len(encoded)), Body: io.NopCloser(bytes.NewReader(encoded)),
	}
	return response.Write(stream)
}
