package discovery

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestUncommittedCopyLearnsOfItsRemovalUnderTheNewClusterID(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	address := listener.Addr().String()
	nodes := []meta.NodeRecord{{ID: 1, Address: address}, {ID: 2, Address: address, Membership: meta.MembershipRemoved}}
	seed := &Service{clusterID: "new", generation: 2, config: Config{StoredView: &system.View{Version: 2, Nodes: nodes}}}
	server := grpc.NewServer()
	tidemarkv1.RegisterClusterServer(server, seed)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	for stagedClusterID, expected := range map[string]error{"new": system.ErrDecommissioned, "other": context.Canceled, "": context.Canceled} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		suspended, responseCount := &Service{clusterID: "old", generation: 1}, 0
		err := suspended.WaitForRemoval(ctx, 2, &system.View{Version: 1, Nodes: nodes[:1]}, func() string {
			if responseCount++; responseCount > 1 && stagedClusterID != "new" {
				cancel()
			}
			return stagedClusterID
		})
		if cancel(); !errors.Is(err, expected) {
			t.Errorf("with the staged cluster ID %q, the error is %v, expected %v", stagedClusterID, err, expected)
		}
	}
}
