package router

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/rangecache"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/kv/router/directory"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// Defaults of Config.
const (
	DefaultTimeout         = 5 * time.Second
	DefaultMaxPendingBytes = 256 << 20
)

// maxTimeout keeps a deadline from overflowing.
const maxTimeout = 365 * 24 * time.Hour

// Config holds a client's settings. Only Addresses is required.
type Config struct {
	// Addresses lists host:port of any nodes of the cluster. They are tried in order.
	// Include one in the client's region: while that is cut off, it leads to the region's current system member.
	Addresses []string
	// Region is where the caller runs. The default is the region of the first node that answers.
	Region Region
	// TLS enables TLS, with a client certificate if it has one.
	TLS *tls.Config
	// Token is a bearer token. It needs TLS.
	Token string
	// Timeout bounds each asynchronous call, and each call whose context has no deadline.
	Timeout time.Duration
	// MaxPendingBytes bounds the memory of calls in progress. Beyond it, calls fail with ErrOverloaded.
	MaxPendingBytes int
}

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	config Config
	time   hlc.Source
	// gateway is nil unless the client runs inside a node.
	gateway *GatewayConfig
	// dialAddress is unused in a gateway.
	dialAddress Dialer
	// resolvesNames is true if dialAddress uses package resolver.
	resolvesNames bool
	// homeNodeID is the gateway's node, or the one that answered Dial.
	homeNodeID NodeID
	// replicaSeed spreads clients over replicas that are equally near.
	replicaSeed uint64

	ranges    *rangecache.Cache
	nodes     *connection.Pool
	directory *directory.Directory
	waiting   waitingCalls
	commits   commitState
	watches   watchState
	memory    *budget.Budget
	// followerKeys and leaseholderKeys count the keys of the large gets in progress.
	followerKeys, leaseholderKeys budget.Semaphore
	// readOverload tells a stall from a lasting overload.
	readOverload overloadPeriod
	// clock follows the pongs of all nodes.
	clock *hlc.ClusterClock
	// timeRequestedAt is the hlc.Instant of the last ping of requestTimeFromPeer.
	timeRequestedAt atomic.Int64
	// lastCommit covers the acknowledged writes and the swept fences. Later writes commit above it.
	lastCommit highestTimestamp
	fences     fenceTable

	// lifetime ends at Close, or at a rollback of the cluster. Its cause is an *Error.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	rollback    rollbackDetector
	pauses      pauseDetector
	readCalls   sync.Pool
	getBatches  sync.Pool
	writeCalls  sync.Pool
}

// Dial learns the cluster's nodes from the first of config.Addresses that answers.
// Connections to nodes are opened when calls need them.
func Dial(ctx context.Context, config Config) (*Client, error) {
	return DialWithDialer(ctx, config, nil)
}

// Dialer opens a connection of a client outside a node. tlsConfig may be nil, and protocol is for its ALPN.
type Dialer func(ctx context.Context, address string, tlsConfig *tls.Config, protocol string) (net.Conn, error)

// DialWithDialer is Dial on another network than TCP, for tests. A nil dialer means TCP.
func DialWithDialer(ctx context.Context, config Config, dialer Dialer) (*Client, error) {
	switch {
	case len(config.Addresses) == 0:
		return nil, meta.NewError(meta.CodeInvalidArgument, "Config.Addresses is empty, expected host:port of at least one node")
	case config.Token != "" && config.TLS == nil:
		return nil, meta.NewError(meta.CodeInvalidArgument, "Config.Token is set without Config.TLS, and would be sent unencrypted")
	case config.Timeout < 0 || config.MaxPendingBytes < 0:
		return nil, meta.NewError(meta.CodeInvalidArgument, "Config.Timeout %s and Config.MaxPendingBytes %d must not be negative",
			config.Timeout, config.MaxPendingBytes)
	}
	for _, address := range config.Addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, meta.NewError(meta.CodeInvalidArgument, "address %q is not host:port", address)
		}
	}
	c := newClient(config, hlc.NewSystemSource(), nil)
	if c.resolvesNames = dialer == nil; c.resolvesNames {
		dialer = dialAddress
	}
	c.dialAddress = dialer
	callCtx, cancel := c.applyTimeout(ctx)
	defer cancel()
	err := c.resolveSeeds(callCtx)
	if err == nil {
		err = c.joinCluster(callCtx)
	}
	if err != nil {
		c.Close()
		return nil, AddContextError(ctx, err)
	}
	c.pauses.recordFirstTopology(c.GetTopology(), c.time.ReadWall(), c.time.ReadMonotonic())
	return c, nil
}

// newClient takes the Directory service of a gateway's node, or nil.
func newClient(config Config, source hlc.Source, local *directory.Local) *Client {
	config.Timeout = min(cmp.Or(config.Timeout, DefaultTimeout), maxTimeout)
	c := &Client{
		config:      config,
		dialAddress: dialAddress,
		time:        source,
		clock:       hlc.NewClientClock(source),
		ranges:      rangecache.New(),
		memory:      budget.New(cmp.Or(config.MaxPendingBytes, DefaultMaxPendingBytes)),
	}
	c.lifetime, c.endLifetime = context.WithCancelCause(context.Background())
	c.nodes = connection.NewPool(connection.Config{
		Time: source, Lifetime: c.lifetime, Token: config.Token, Dial: c.dialStream, HandlePong: c.handlePong,
		RefreshTopology: func(now hlc.Instant) { c.directory.RefreshTopology(now) }, PrefetchAddresses: c.prefetchAddresses,
	})
	c.directory = directory.New(directory.Config{
		Time: source, Lifetime: c.lifetime, Token: config.Token, Addresses: config.Addresses, Nodes: c.nodes, Ranges: c.ranges, Local: local,
	})
	c.followerKeys.SetLimit(maxKeysInFlight)
	c.leaseholderKeys.SetLimit(maxKeysInFlight)
	c.waiting.client = c
	c.readCalls.New = newGetCall
	c.getBatches.New = newGetBatch
	c.writeCalls.New = newWriteCall
	return c
}

// Close implements client.Client.Close.
func (c *Client) Close() {
	c.commits.waitForDecisions()
	c.endLifetime(errClientClosed)
	c.directory.CloseConnections()
}

// GetTopology implements client.Client.GetTopology.
func (c *Client) GetTopology() *tidemarkv1.Topology { return c.nodes.GetTopology() }

// ReplaceConnections makes further calls to a node open new connections. Only Tidemark's server uses it.
func (c *Client) ReplaceConnections(nodeID NodeID) { c.nodes.ReplaceConnections(nodeID) }

// GetLastCommit returns a timestamp at or above the client's acknowledged writes. Only package transaction uses it.
func (c *Client) GetLastCommit() Timestamp { return c.lastCommit.Load() }

// ReadMonotonic reads the clock of the client's timeouts. Only package transaction uses it.
func (c *Client) ReadMonotonic() hlc.Instant { return c.time.ReadMonotonic() }

// GetRegion implements client.Client.GetRegion.
func (c *Client) GetRegion() Region { return c.config.Region }

type timeoutKey struct{}

// WithTimeout returns a context whose calls have timeout in place of Config.Timeout. Unlike context.WithTimeout
// it needs no timer, because a call ends by itself.
func WithTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, timeoutKey{}, timeout)
}

type progressTimeoutKey struct{}

// WithProgressTimeout is WithTimeout for pages of a scan and gets of many keys, whose requests do not expire while large replies arrive at the client.
func WithProgressTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(WithTimeout(ctx, timeout), progressTimeoutKey{}, true)
}

// getDeadline returns the instant at which a blocking call ends.
func (c *Client) getDeadline(ctx context.Context, now hlc.Instant) hlc.Instant {
	return now.Add(c.GetTimeout(ctx, 0))
}

// applyTimeout returns a context with the deadline of a blocking call, for requests to the directory.
func (c *Client) applyTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(directory.WithRepeats(ctx), c.GetTimeout(ctx, 0))
}

// GetTimeout returns how long a blocking call may take in all, if it has already taken elapsed.
func (c *Client) GetTimeout(ctx context.Context, elapsed time.Duration) time.Duration {
	timeout, hasTimeout := ctx.Value(timeoutKey{}).(time.Duration)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && (!hasTimeout || elapsed+min(time.Until(deadline), maxTimeout) < timeout) {
		timeout = elapsed + min(time.Until(deadline), maxTimeout)
	} else if !hasTimeout {
		timeout = c.config.Timeout
	}
	return min(timeout, maxTimeout)
}
