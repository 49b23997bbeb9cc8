package directory

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/rangecache"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	// requestTimeout bounds one request to one node, which is then tried last for penaltyDuration.
	requestTimeout  = 2 * time.Second
	penaltyDuration = 10 * time.Second
	// idleTimeout closes gRPC connections, which a client with a warm cache does not need.
	idleTimeout = 30 * time.Second
	// The least intervals between background refreshes.
	topologyRefreshInterval = 500 * time.Millisecond
	rangeRefreshInterval    = 100 * time.Millisecond
	spanRefreshInterval     = 10 * time.Second
	// The longest intervals, which they reach during an outage.
	maxTopologyRefreshInterval = 2 * time.Second
	maxRangeRefreshInterval    = 4 * time.Second

	// MaxFetchCount bounds the concurrent requests for missing or doubtful entries.
	MaxFetchCount = 4
	// MaxReplyBytes bounds a reply of the service.
	MaxReplyBytes = 256 << 20
)

// ErrAskNextMember is the result of a Request that makes its call go on to the next node without counting a failure.
var ErrAskNextMember = errors.New("the member's directory is outdated")

// Config connects a Directory to its client.
type Config struct {
	Time hlc.Source
	// Lifetime ends the background requests.
	Lifetime context.Context
	// Token is a bearer token, or empty.
	Token string
	// Addresses are asked when no system member is known or answers.
	Addresses []string
	// Nodes receives the topologies, and Ranges the descriptors.
	Nodes  *connection.Pool
	Ranges *rangecache.Cache
	// Local is nil unless the client runs inside a node.
	Local *Local
}

// Local is the service of a gateway's own node, which is called in process.
type Local struct {
	NodeID meta.NodeID
	Server tidemarkv1.DirectoryServer
}

// Directory calls the gRPC Directory service of the nearest system member that answers. It is safe for concurrent use.
type Directory struct {
	config Config
	// loadTokens bounds the concurrent fetches for cache misses.
	loadTokens      chan struct{}
	topologyRefresh backgroundTask
	rangeRefresh    backgroundTask
	spanRefresh     backgroundTask
	replicaSearch   backgroundTask
	unchanged       unchangedEntries
	pages           pageSizer

	mutex     sync.Mutex
	endpoints map[string]*endpoint
}

// endpoint is one address of the service.
type endpoint struct {
	// conn is nil before first use and after a failure. A new one is not subject to gRPC's reconnection backoff.
	conn     *grpc.ClientConn
	failedAt hlc.Instant
}

// New returns a Directory that has no connection.
func New(config Config) *Directory {
	d := &Directory{config: config}
	d.topologyRefresh = backgroundTask{minInterval: topologyRefreshInterval, maxInterval: maxTopologyRefreshInterval}
	d.rangeRefresh = backgroundTask{minInterval: rangeRefreshInterval, maxInterval: maxRangeRefreshInterval}
	d.replicaSearch = backgroundTask{minInterval: rangeRefreshInterval, maxInterval: maxReplicaSearchInterval}
	d.spanRefresh = backgroundTask{minInterval: spanRefreshInterval, maxInterval: spanRefreshInterval}
	d.loadTokens = make(chan struct{}, MaxFetchCount)
	d.endpoints = map[string]*endpoint{}
	return d
}

// applyResponse records the topology of a node. With skipOutdated, it returns ErrAskNextMember after an outdated one.
func (d *Directory) applyResponse(response *tidemarkv1.GetTopologyResponse, policy outdatedPolicy) error {
	if response.GetIsOutdated() {
		d.config.Nodes.KeepWorkingAddresses(response.GetTopology())
	}
	d.config.Nodes.ApplyTopology(response.GetTopology())
	if policy == skipOutdated && response.GetIsOutdated() {
		return ErrAskNextMember
	}
	return nil
}

// LoadTopology fetches the topology of the nearest node that answers, and applies it.
func (d *Directory) LoadTopology(ctx context.Context) *meta.Error {
	return d.fetchTopology(ctx, acceptOutdated)
}

// fetchTopology records every topology that it receives.
func (d *Directory) fetchTopology(ctx context.Context, policy outdatedPolicy) *meta.Error {
	if local := d.config.Local; local != nil {
		response, err := RequestTopology(ctx, inProcessDirectory{local.Server})
		if err != nil {
			return apiconvert.FromStatus(err)
		}
		d.config.Nodes.ApplyTopology(response.GetTopology())
		return nil
	}
	targets := d.appendOtherNodes(d.listTargets())
	// In a cut-off region most targets do not answer, and the next refresh must not wait requestTimeout for each.
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+time.Duration(len(targets))*connection.ProbeTimeout+d.config.Nodes.GetDialTimeoutExtension())
	defer cancel()
	_, err := callNearest(ctx, d, targets, func(ctx context.Context, service tidemarkv1.DirectoryClient) (*tidemarkv1.GetTopologyResponse, error) {
		response, err := RequestTopology(ctx, service)
		if err == nil {
			err = d.applyResponse(response, policy)
		}
		return response, err
	})
	return err
}

// RequestTopology is a Request.
func RequestTopology(ctx context.Context, service tidemarkv1.DirectoryClient) (*tidemarkv1.GetTopologyResponse, error) {
	return service.GetTopology(ctx, &tidemarkv1.GetTopologyRequest{})
}

// RefreshTopology looks for new nodes and changed addresses in the background.
func (d *Directory) RefreshTopology(now hlc.Instant) {
	if d.topologyRefresh.tryStart(now) {
		go func() {
			defer d.topologyRefresh.markFinished()
			// On failure the calls that need the topology ask again.
			_ = d.fetchTopology(d.config.Lifetime, skipOutdated)
		}()
	}
}
