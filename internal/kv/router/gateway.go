package router

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/kv/router/directory"
	"github.com/tidemark-db/tidemark/internal/kv/watch"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// LocalNode is the data service of the node in which a gateway runs.
type LocalNode interface {
	// ReadInline appends the reply frame of a read that needs no wait, and returns false for any other read.
	// A large reply is charged to memory while it is built, unless that is nil.
	ReadInline(request *dataprotocol.ReadRequest, buffer []byte, memory *budget.Reservation) ([]byte, bool)
	// RunInTurn calls work, which must not block, on one of the processors for large reads, or returns a refusal.
	RunInTurn(memory *budget.Reservation, operation *meta.Operation, work func()) *Error
	// ReadPoints answers those of reads that need no wait and meet no error.
	ReadPoints(reads []meta.PointRead, output meta.PointWriter)
	// Connect returns an in-process connection that speaks the data protocol.
	Connect() net.Conn
	// FindRange returns the node's replica that holds key.
	FindRange(key []byte) (meta.RangeInfo, bool)
}

// GatewayConfig connects a client to the node in which it runs. Only Tidemark's server uses it.
type GatewayConfig struct {
	NodeID NodeID
	Region Region
	Time   hlc.Source
	// Clock is the node's cluster time, on the monotonic clock of Time.
	Clock hlc.ClusterSource
	// GetRestarts, unless nil, returns the restarts in the node's view.
	GetRestarts func() hlc.Restarts
	// Versions may be nil, which activates no cluster version.
	Versions *clusterversion.Tracker
	// GetExcessClockOffset returns the argument of meta.CheckTimeOfDay. If it is nil, that is zero.
	GetExcessClockOffset func() time.Duration
	// GetTimeOfDayOffset, unless nil, is that of the node's hlc.ClusterClock.
	GetTimeOfDayOffset func() time.Duration
	// EarlierCommitsEnd is when Clock has passed every commit that an earlier process of the node has acknowledged, or zero if there was none.
	EarlierCommitsEnd hlc.Instant
	Local             LocalNode
	// Feed serves watches from the node's replicas. MaxWatchCount bounds the calls of ServeWatch in progress.
	Feed          *watch.Feed
	MaxWatchCount int
	// IsLive reports whether the node's heartbeats are answered. It is called for every attempt.
	IsLive func() bool
	// WaitsWhenCutOff gives a call its whole timeout, although the node has no liveness or reaches no quorum.
	WaitsWhenCutOff bool
	// MaxPendingBytes is as in Config.
	MaxPendingBytes int
	// Directory is the node's own service, which is called in process.
	Directory tidemarkv1.DirectoryServer
	// Dial opens an authenticated connection to another node. The client adds the simulated round trip.
	Dial func(ctx context.Context, nodeID NodeID, address string) (net.Conn, error)
	// OnUnresponsive, unless nil, precedes the Dial that is to replace an unresponsive connection.
	OnUnresponsive func(NodeID)
}

// NewGateway returns the client through which a node serves gRPC and HTTP requests.
// It does no I/O before the first call, and none while idle.
func NewGateway(config GatewayConfig) *Client {
	c := newClient(Config{Region: config.Region, MaxPendingBytes: config.MaxPendingBytes}, config.Time, &directory.Local{NodeID: config.NodeID, Server: config.Directory})
	c.gateway, c.homeNodeID, c.replicaSeed = &config, config.NodeID, uint64(config.NodeID)
	// Like its node, a gateway distrusts a slow sample. A client's clock would run ahead by its round trip, and so shorten a staleness.
	c.clock = hlc.NewClusterClock(config.Time, hlc.MaxSampleError, 0)
	c.watches.maxServedCount.Store(int64(config.MaxWatchCount))
	c.nodes.SetHome(config.NodeID, config.Region, &connection.Gateway{
		Connect: func() net.Conn { return config.Local.Connect() }, OnUnresponsive: config.OnUnresponsive,
	})
	return c
}

// SetGatewayLimits replaces GatewayConfig.MaxPendingBytes and GatewayConfig.MaxWatchCount for later calls.
func (c *Client) SetGatewayLimits(maxPendingBytes, maxWatchCount int) {
	c.memory.SetLimit(maxPendingBytes)
	c.watches.maxServedCount.Store(int64(maxWatchCount))
}

// EncodeInTurn calls encode, which turns a large result into a response and must not block. On a gateway it precedes the reads
// that have not begun, and leaves processor time to the rest of the node.
func (c *Client) EncodeInTurn(ctx context.Context, encode func()) {
	if caller := c.findReservation(ctx); caller != nil {
		_ = c.gateway.Local.RunInTurn(caller, &meta.Operation{HasResults: true}, encode) // It has no timeout, so it is not refused.
	} else {
		encode()
	}
}

// CheckTimeOfDay refuses a read at an RFC 3339 time while a gateway's wall clock is off the cluster time.
// If that time precedes a correction of the cluster time, it refuses options.Timestamp, and raises options.MinTimestamp.
func (c *Client) CheckTimeOfDay(options *ReadOptions) error {
	if c.gateway == nil || c.gateway.GetExcessClockOffset == nil {
		return nil
	}
	if err := meta.CheckTimeOfDay(c.gateway.NodeID, c.gateway.GetExcessClockOffset()); err != nil && c.GetTimeOfDayOffset() == 0 {
		return err
	}
	floor := c.gateway.Clock.GetReading(c.time.ReadMonotonic()).MinTimeOfDay
	if options.Timestamp != 0 {
		return meta.CheckPastTimeOfDay(options.Timestamp, floor)
	}
	options.MinTimestamp = max(options.MinTimestamp, floor)
	return nil
}

// GetTimeOfDayOffset returns what a gateway subtracts from an RFC 3339 time, before CheckTimeOfDay. Only a pending step of the cluster time makes it nonzero.
func (c *Client) GetTimeOfDayOffset() time.Duration {
	if c.gateway == nil || c.gateway.GetTimeOfDayOffset == nil {
		return 0
	}
	return c.gateway.GetTimeOfDayOffset()
}

// WaitForNodeClock returns the rest of the timeout once a gateway's node has the cluster time. It fails at the deadline, or at once with RouteLocal or RouteNearestOnly.
// Until then, CheckTimeOfDay cannot see that all machines have slept.
func (c *Client) WaitForNodeClock(ctx context.Context, route Route) (time.Duration, error) {
	now := c.time.ReadMonotonic()
	deadline := c.getDeadline(ctx, now)
	for ; c.gateway != nil && !c.gateway.Clock.GetReading(now).HasSample(); now = c.time.ReadMonotonic() {
		if route == RouteLocal || route == RouteNearestOnly || now >= deadline || ctx.Err() != nil {
			return 0, meta.NewUncheckedTimeOfDayError(c.gateway.NodeID)
		}
		time.Sleep(connection.MaxCheckInterval)
	}
	return max(deadline.Sub(now), 1), nil
}

// getEarlierCommitBound returns a timestamp at or above the commits that a gateway has acknowledged before its restart, or zero.
// It runs on an established connection, which has supplied the cluster time if the leaseholder has it.
func (c *Client) getEarlierCommitBound() Timestamp {
	if c.gateway != nil && c.gateway.EarlierCommitsEnd != 0 {
		if reading := c.getReading(c.gateway.EarlierCommitsEnd); reading.IsSynchronized() {
			return reading.Time
		}
	}
	return 0
}

// PlanLocalRead returns the read that answers GetMany, if keys are valid and in one range of which the gateway's node has a replica.
// Only Tidemark's server uses it.
func (c *Client) PlanLocalRead(keys [][]byte, options ReadOptions) (read meta.Read, isLocal bool) {
	plan, err := c.planRead(&options, c.time.ReadMonotonic(), 0)
	if err != nil || !c.canReadLocally(&plan) || len(keys) == 0 || meta.ValidateKeys(keys) != nil {
		return meta.Read{}, false
	}
	entry := c.findRange(keys[0], plan.route)
	if !c.hasOwnReplica(entry) || slices.ContainsFunc(keys[1:], func(key []byte) bool { return !entry.Span.ContainsKey(key) }) {
		return meta.Read{}, false
	}
	return meta.Read{RangeID: entry.RangeID, Mode: plan.mode, Timestamp: plan.timestamp, Keys: keys}, true
}

func (c *Client) waitsWhenCutOff() bool { return c.gateway != nil && c.gateway.WaitsWhenCutOff }
