// Package admin implements the Admin and Directory services of a running node, and their HTTP forms.
// Its errors convert to users' errors through package apiconvert.
package admin

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/net/commandticket"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/server/forward"
	"github.com/tidemark-db/tidemark/internal/server/hotspots"
	"github.com/tidemark-db/tidemark/internal/server/node"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// Config connects the services to their node.
type Config struct {
	ClusterID  string
	Generation meta.ClusterGeneration
	NodeID     meta.NodeID
	Node       *node.Node
	// StoreExecutor runs the store's thread.
	StoreExecutor eventloop.Executor
	Forwarder     *forward.Forwarder
	Time          hlc.Source
	RoundTrips    socket.RoundTrips
	// KeyLoad and ClientLoad sample the requests that this node serves.
	KeyLoad, ClientLoad *hotspots.Sampler
	// GetExcessClockOffset returns the argument of meta.CheckTimeOfDay.
	GetExcessClockOffset func() time.Duration
	// FindAddress returns the address at which this node dials another, or "".
	FindAddress func(meta.NodeID) string
	// DescribeVersionMismatch returns the result of VersionMismatches.Describe.
	DescribeVersionMismatch func() string
	// FetchStoreStatus may return an old status, of which DescribeProcess then warns.
	FetchStoreStatus func(context.Context) (store.Status, error)
	// DescribeProcess fills in the fields of a status that the store does not know.
	DescribeProcess func(status *tidemarkv1.NodeStatus)
}

// Service implements tidemarkv1.DirectoryServer, and tidemarkv1.AdminServer except for Init.
type Service struct {
	tidemarkv1.UnimplementedAdminServer
	tidemarkv1.UnimplementedDirectoryServer
	config        Config
	clusterStatus statusCache
	sequencer     commandticket.Sequencer
}

// NewService returns a service that is safe for concurrent use.
func NewService(config Config) *Service { return &Service{config: config} }

func newCall[Response any](s *Service, method string, request any, runLocally func(context.Context) (*Response, error)) forward.Call[Response] {
	return forward.Call[Response]{Forwarder: s.config.Forwarder, Method: method, Request: request, RunLocally: runLocally}
}

// awaitCommand is eventloop.Await, but does not call start if ctx has ended, since the command could undo its caller's next one.
func awaitCommand[T any](ctx context.Context, start func(done func(T, error))) (T, error) {
	if err := ctx.Err(); err != nil {
		var zero T
		return zero, err
	}
	return eventloop.Await(ctx, start)
}

// awaitError is awaitCommand for a command that has no result.
func awaitError(ctx context.Context, start func(done func(error))) error {
	_, err := awaitCommand(ctx, func(done func(struct{}, error)) {
		start(func(err error) { done(struct{}{}, err) })
	})
	return err
}

func checkKey(name string, key []byte) error {
	if len(key) > meta.MaxKeyBytes {
		return meta.NewError(meta.CodeInvalidArgument, "%s has %d bytes, above the limit of %d", name, len(key), meta.MaxKeyBytes)
	}
	return nil
}
