package frontend

import (
	"context"
	"net/http"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/inlinegrpc"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/server/gateway"
	"github.com/tidemark-db/tidemark/internal/server/httpapi"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// watchResetDelay is how long a gRPC consumer has in a shutdown to take its queued messages, which precede the error.
const watchResetDelay = time.Second

var errShuttingDown = meta.NewError(meta.CodeUnavailable, "the node is shutting down")

// watchService is the gRPC Changes service. The interceptors keep calls away from it until the node runs.
type watchService struct {
	tidemarkv1.UnimplementedChangesServer
	frontend *Frontend
	// lifetime ends in a shutdown, which would otherwise wait for the watches.
	lifetime   context.Context
	endWatches context.CancelFunc
}

func (f *Frontend) registerWatchService() {
	f.watches = &watchService{frontend: f}
	f.watches.lifetime, f.watches.endWatches = context.WithCancel(context.Background())
	tidemarkv1.RegisterChangesServer(f.grpcServer, f.watches)
}

// newStreamContext returns a context that also ends in a shutdown.
func (s *watchService) newStreamContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(s.lifetime, func() { cancel(errShuttingDown) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// beginCall is newStreamContext for a gRPC call. Its watch is charged to the sender's stream.
func (s *watchService) beginCall(call grpc.ServerStream) (context.Context, *watchSender, context.CancelFunc) {
	sender := newWatchSender(s.frontend.watchMemory, call)
	stopReset := context.AfterFunc(s.lifetime, func() { time.AfterFunc(watchResetDelay, func() { inlinegrpc.ResetCall(call.Context()) }) })
	ctx, cancel := s.newStreamContext(budget.WithStream(call.Context(), sender.memory))
	return ctx, sender, func() {
		stopReset()
		cancel()
	}
}

func (s *watchService) Watch(request *tidemarkv1.WatchRequest, stream tidemarkv1.Changes_WatchServer) error {
	ctx, sender, cancel := s.beginCall(stream)
	defer cancel()
	ctx = gateway.WithAuthorizer(ctx, func() (security.Caller, *meta.Error) {
		return s.frontend.guard.AuthorizeContext(stream.Context(), grpcPolicy, tidemarkv1.Changes_Watch_FullMethodName)
	})
	decoded := router.WatchRequest{
		Prefix: request.GetPrefix(), Start: request.GetStart(), End: request.GetEnd(),
		Timestamp: router.Timestamp(request.GetTimestamp()), Cursor: request.GetCursor(), Snapshot: request.GetSnapshot(),
	}
	return apiconvert.ToStatus(gateway.New(s.frontend.running.Load().Gateway).ServeWatch(ctx, decoded, func(batch router.WatchBatch) error {
		return sender.sendMessage(&tidemarkv1.WatchResponse{
			Changes: apiconvert.EncodeChanges(batch.Changes), ResolvedTimestamp: int64(batch.ResolvedTimestamp), Cursor: batch.Cursor, IsSnapshot: batch.IsSnapshot,
		})
	}))
}

func (s *watchService) Subscribe(request *tidemarkv1.SubscribeRequest, stream tidemarkv1.Changes_SubscribeServer) error {
	ctx, sender, cancel := s.beginCall(stream)
	defer cancel()
	send := func(response *tidemarkv1.SubscribeResponse) error { return sender.sendMessage(response) }
	if err := s.frontend.running.Load().Gateway.ServeSubscription(ctx, request, send); err != nil {
		return apiconvert.ToStatus(err)
	}
	return nil
}

// serveHTTP gives next the context of a watch.
func (s *watchService) serveHTTP(writer http.ResponseWriter, request *http.Request, next http.Handler) {
	ctx, cancel := s.newStreamContext(gateway.WithAuthorizer(request.Context(), func() (security.Caller, *meta.Error) {
		return s.frontend.guard.AuthorizeRequest(request, security.RoleReader)
	}))
	defer cancel()
	next.ServeHTTP(writer, request.WithContext(httpapi.WithWatchMemory(ctx, s.frontend.watchMemory)))
}
