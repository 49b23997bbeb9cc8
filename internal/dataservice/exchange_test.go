package dataservice

import (
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tidemark-db/tidemark/internal/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

type exchangeServer struct {
	tidemarkv1.UnimplementedKVServer
	service   *Service
	authorize AuthorizeFunc
}

func (s exchangeServer) Exchange(stream tidemarkv1.KV_ExchangeServer) error {
	s.service.ServeExchange(stream, s.authorize)
	return nil
}

// dialGRPC returns a KV.Exchange stream with the windows and the codec of a node.
func dialGRPC(tb testing.TB, service *Service, authorize AuthorizeFunc) net.Conn {
	tb.Helper()
	const windowBytes = 4 << 20
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		tb.Fatal(err)
	}
	server := grpc.NewServer(grpc.ForceServerCodecV2(apiconvert.Codec{}), grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes))
	tidemarkv1.RegisterKVServer(server, exchangeServer{service: service, authorize: authorize})
	go server.Serve(listener) //nolint:errcheck // It ends with the test.
	tb.Cleanup(server.Stop)
	conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(apiconvert.Codec{})), grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes))
	if err != nil {
		tb.Fatal(err)
	}
	stream, err := tidemarkv1.NewKVClient(conn).Exchange(tb.Context())
	if err != nil {
		tb.Fatal(err)
	}
	return &messageConn{
		send: func(frames []byte) error { return stream.Send(&tidemarkv1.ExchangeRequest{Frames: frames}) },
		receive: func() ([]byte, error) {
			response, err := stream.Recv()
			return response.GetFrames(), err
		},
		close: func() { _ = conn.Close() },
	}
}
