package admin

import (
	"context"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/server/forward"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// fullDirectory returns as many ranges as a call asks for.
type fullDirectory struct {
	tidemarkv1.UnimplementedDirectoryServer
}

func (fullDirectory) ListRanges(_ context.Context, request *tidemarkv1.ListRangesRequest) (*tidemarkv1.ListRangesResponse, error) {
	response := &tidemarkv1.ListRangesResponse{}
	for range request.GetLimit() {
		response.Ranges = append(response.Ranges, &tidemarkv1.Range{})
	}
	return response, nil
}

func TestConcurrentRangeListingsShrinkToTheirMemory(t *testing.T) {
	const poolBytes, callerCount = 64 << 20, 50
	listener, member := bufconn.Listen(1<<20), grpc.NewServer()
	tidemarkv1.RegisterDirectoryServer(member, fullDirectory{})
	go func() { _ = member.Serve(listener) }()
	defer member.Stop()
	forwarder := forward.New(forward.Config{
		NodeID: 2, Dial: func(ctx context.Context, _ meta.NodeID) (net.Conn, error) { return listener.DialContext(ctx) },
		GetView: func() *system.View { return &system.View{Nodes: []meta.NodeRecord{{ID: 1, IsSystemMember: true}}} },
	})
	defer forwarder.Close()
	service, pool, largePageRangeCount := NewService(Config{Forwarder: forwarder}), budget.NewPool(poolBytes), 0
	for i := range callerCount {
		memory := pool.NewShare().NewReservation()
		page, err := service.ListRanges(budget.WithReservation(t.Context(), &memory), &tidemarkv1.ListRangesRequest{Limit: maxPageRanges})
		testkit.RequireNoError(t, err)
		rangeCount := len(page.GetRanges())
		if rangeCount < defaultPageRanges || i == 0 && rangeCount != maxPageRanges {
			t.Fatalf("caller %d got %d ranges", i, rangeCount)
		}
		if rangeCount > defaultPageRanges {
			largePageRangeCount += rangeCount
		}
	}
	if largePageRangeCount*512 > poolBytes {
		t.Errorf("%d ranges are in large pages at once, with a pool of %d bytes", largePageRangeCount, poolBytes)
	}
}
