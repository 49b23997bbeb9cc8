package dataservice

import (
	"net"
	"time"

	"google.golang.org/grpc"

	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// messageConn presents a stream of messages as a byte stream. Each Write is one message. It has no deadlines.
type messageConn struct {
	net.Conn
	send    func([]byte) error
	receive func() ([]byte, error)
	close   func()
	unread  []byte
}

func (c *messageConn) Read(buffer []byte) (size int, err error) {
	for len(c.unread) == 0 && err == nil {
		c.unread, err = c.receive()
	}
	size = copy(buffer, c.unread)
	c.unread = c.unread[size:]
	return size, err
}

func (c *messageConn) Write(data []byte) (int, error) { return len(data), c.send(data) }

func (c *messageConn) Close() error {
	c.close()
	return nil
}

func (c *messageConn) SetDeadline(time.Time) error      { return nil }
func (c *messageConn) SetReadDeadline(time.Time) error  { return nil }
func (c *messageConn) SetWriteDeadline(time.Time) error { return nil }

// ServeExchange serves the data protocol inside the gRPC method KV.Exchange.
func (s *Service) ServeExchange(stream grpc.BidiStreamingServer[tidemarkv1.ExchangeRequest, tidemarkv1.ExchangeResponse], authorize AuthorizeFunc) {
	s.ServeConnection(&messageConn{
		send: func(frames []byte) error { return stream.Send(&tidemarkv1.ExchangeResponse{Frames: frames}) },
		receive: func() ([]byte, error) {
			request, err := stream.Recv()
			return request.GetFrames(), err
		},
		close: func() {},
	}, authorize)
}
