// Package forward runs a gRPC call on the node that can answer it, such as the system group's leader
// or a range's leaseholder. A forwarded call is never forwarded again.
package forward

import (
	"context"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
)

// MaxMessageBytes bounds a gRPC request. The split keys of Init are the largest.
const MaxMessageBytes = 64 << 20

const (
	idleTimeout    = 30 * time.Second
	connectTimeout = 2 * time.Second
	// bufferBytes is small because a node that collects the cluster's status connects to every node.
	bufferBytes = 4 << 10
)

// Config connects a Forwarder to its node.
type Config struct {
	NodeID meta.NodeID
	// Dial returns a connection that is already authenticated.
	Dial    func(ctx context.Context, nodeID meta.NodeID) (net.Conn, error)
	GetView func() *system.View
	// GetLeader returns the system group's leader, or zero if this node does not know it.
	GetLeader func() meta.NodeID
}

// Forwarder holds the gRPC connections to other nodes, which close while idle. It is safe for concurrent use.
type Forwarder struct {
	config Config

	mutex sync.Mutex
	// connections is nil after Close.
	connections map[meta.NodeID]*nodeConnection
}

// New returns a Forwarder without connections.
func New(config Config) *Forwarder {
	return &Forwarder{config: config, connections: make(map[meta.NodeID]*nodeConnection)}
}

// NewDialOptions returns the settings of gRPC connections between nodes, except for their credentials.
func NewDialOptions() []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithNoProxy(),
		// A Join reply can be several times larger than the Init request, and a node that refused it would never join.
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(apiconvert.Codec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 2, MaxDelay: 400 * time.Millisecond},
			MinConnectTimeout: connectTimeout,
		}),
		grpc.WithIdleTimeout(idleTimeout),
		grpc.WithReadBufferSize(bufferBytes),
		grpc.WithWriteBufferSize(bufferBytes),
	}
}

func (f *Forwarder) getConnection(nodeID meta.NodeID) (*nodeConnection, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.connections == nil {
		return nil, meta.NewError(meta.CodeUnavailable, "node %d is stopping", f.config.NodeID)
	}
	if connection := f.connections[nodeID]; connection != nil {
		return connection, nil
	}
	connection := &nodeConnection{}
	var err error
	connection.ClientConn, err = grpc.NewClient(fmt.Sprintf("passthrough:///node-%d", nodeID), append(NewDialOptions(),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			stream, err := f.config.Dial(ctx, nodeID)
			if err != nil {
				return nil, err
			}
			monitored := &monitoredStream{Conn: stream}
			connection.stream.Store(monitored)
			return monitored, nil
		}),
	)...)
	if err == nil {
		f.connections[nodeID] = connection
	}
	return connection, err
}

// Close ends all connections.
func (f *Forwarder) Close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, connection := range f.connections {
		_ = connection.Close()
	}
	f.connections = nil
}

// listMembers returns the system group's members: first, if it is one, then this node,
// the live ones in its region, the other live ones and the rest.
func (f *Forwarder) listMembers(first meta.NodeID) []meta.NodeID {
	view := f.config.GetView()
	self, _ := view.GetNode(f.config.NodeID)
	getRank := func(nodeID meta.NodeID) int {
		record, _ := view.GetNode(nodeID)
		return slices.Index([]bool{
			nodeID == first, nodeID == self.ID, record.IsLive && record.Region == self.Region, record.IsLive, true,
		}, true)
	}
	members := view.ListMembers()
	slices.SortStableFunc(members, func(a, b meta.NodeID) int { return getRank(a) - getRank(b) })
	return members
}
