package forward

import (
	"context"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// largeJoinServer replies with more initial ranges than a request may hold.
type largeJoinServer struct {
	tidemarkv1.UnimplementedClusterServer
}

func (largeJoinServer) Join(context.Context, *tidemarkv1.JoinRequest) (*tidemarkv1.JoinResponse, error) {
	return &tidemarkv1.JoinResponse{Ranges: make([]byte, MaxMessageBytes+1)}, nil
}

func TestJoinReplyMayExceedTheRequestLimit(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	server := grpc.NewServer()
	tidemarkv1.RegisterClusterServer(server, largeJoinServer{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := grpc.NewClient(listener.Addr().String(), append(NewDialOptions(), grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	testkit.RequireNoError(t, err)
	defer connection.Close()

	response, err := tidemarkv1.NewClusterClient(connection).Join(t.Context(), &tidemarkv1.JoinRequest{}, grpc.WaitForReady(true))
	testkit.RequireNoError(t, err)
	if byteCount := len(response.GetRanges()); byteCount != MaxMessageBytes+1 {
		t.Errorf("the ranges have %d bytes, expected %d", byteCount, MaxMessageBytes+1)
	}
}
