package cli

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestWriteCommandsSendTheClusterTime(t *testing.T) {
	const clock = 12345
	address := startMockNode(t, &restartedNode{}, grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
		if _, isTopology := request.(*tidemarkv1.GetTopologyRequest); isTopology && apiconvert.HasSendTimestamp(ctx) {
			return &tidemarkv1.GetTopologyResponse{Topology: &tidemarkv1.Topology{Clock: clock}}, nil
		}
		timestamp, _ := apiconvert.ParseSendTimestamp(ctx)
		return nil, apiconvert.ToStatus(meta.NewError(meta.CodeOverloaded, "sent at %d", timestamp))
	}))
	for _, commandLine := range []string{"put a 1", "delete a", "increment a 1", "commit put a 1"} {
		if _, stderr, _ := runCommandLine(t, commandLine+" --timeout 5m --host "+address); !strings.Contains(stderr, fmt.Sprint("sent at ", clock)) {
			t.Errorf("%s printed %q, expected the send timestamp %d", commandLine, stderr, clock)
		}
	}
}
