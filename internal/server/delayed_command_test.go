package server

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// startLossyProxy returns a client of node whose successful replies are lost, and a function that delivers its last request again.
func startLossyProxy(t *testing.T, node *testNode) (_ v1.AdminClient, repeatRequest func() error) {
	t.Helper()
	var mutex sync.Mutex
	var sendLast func() error
	connection := node.dialNode()
	proxy := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
		mutex.Lock()
		defer mutex.Unlock()
		headers, _ := metadata.FromIncomingContext(ctx)
		sendLast = func() error {
			return connection.Invoke(metadata.NewOutgoingContext(newContext(t), headers), info.FullMethod, request, &emptypb.Empty{})
		}
		if err := sendLast(); err != nil {
			return nil, err
		}
		return nil, status.Error(codes.Unavailable, "the proxy has lost the reply")
	}))
	v1.RegisterAdminServer(proxy, v1.UnimplementedAdminServer{})
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = proxy.Serve(listener) }()
	t.Cleanup(proxy.Stop)
	admin := requireValue(rpcclient.New(rpcclient.Config{Address: listener.Addr().String()}))
	t.Cleanup(func() { _ = admin.Close() })
	return admin, func() error {
		mutex.Lock()
		defer mutex.Unlock()
		return sendLast()
	}
}

func TestDelayedCommandDoesNotUndoALaterOne(t *testing.T) {
	nodes := startCluster(t, 3)
	ctx, nodeID := newContext(t), nodes[2].getID()
	for name, runCommand := range map[string]func(admin v1.AdminClient, isLater bool) (any, error){
		"setting": func(admin v1.AdminClient, isLater bool) (any, error) {
			return admin.SetSetting(ctx, &v1.SetSettingRequest{Name: "retention", Value: map[bool]string{false: "5s", true: "1h"}[isLater]})
		},
		"lease preference": func(admin v1.AdminClient, isLater bool) (any, error) {
			return admin.SetLeasePreference(ctx, &v1.SetLeasePreferenceRequest{Prefix: []byte("x"), Region: map[bool]string{false: "us-east"}[isLater]})
		},
		"read-only region": func(admin v1.AdminClient, isLater bool) (any, error) {
			return admin.SetReadOnlyRegion(ctx, &v1.SetReadOnlyRegionRequest{Region: "asia", IsReadOnly: !isLater})
		},
		"drain": func(admin v1.AdminClient, isLater bool) (any, error) {
			if isLater {
				return admin.Decommission(ctx, &v1.DecommissionRequest{NodeId: nodeID, IsCancelled: true})
			}
			return admin.Drain(ctx, &v1.DrainRequest{NodeId: nodeID})
		},
		"split": func(admin v1.AdminClient, isLater bool) (any, error) {
			if isLater {
				return admin.Unsplit(ctx, &v1.UnsplitRequest{Key: []byte("k")})
			}
			return admin.Split(ctx, &v1.SplitRequest{Key: []byte("k")})
		},
	} {
		for index, node := range nodes {
			admin, repeatRequest := startLossyProxy(t, node)
			if _, err := runCommand(admin, false); !errors.Is(err, client.ErrOutcomeUnknown) {
				t.Errorf("%s through node %d: the error without a reply is %v, expected outcome_unknown", name, index, err)
			}
			laterNode := nodes[(index+1)%len(nodes)]
			laterAdmin := laterNode.getAdmin()
			if name == "setting" { // Only the other commands work without a ticket.
				ticketClient := requireValue(rpcclient.New(rpcclient.Config{Address: laterNode.config.ListenAddress}))
				t.Cleanup(func() { _ = ticketClient.Close() })
				laterAdmin = ticketClient
			}
			// A timeout of the nodes is no failure of this test.
			testkit.WaitUntil(t, testTimeout, name+" is acknowledged", func() bool {
				_, err := runCommand(laterAdmin, true)
				return err == nil
			})
			if repeatRequest() == nil {
				t.Errorf("%s through node %d: the delayed request ran after the later command", name, index)
			}
		}
	}
	nodes[0].expectHTTP("/v1/status/settings", "", http.StatusOK, `"1h0m0s"`)
}
