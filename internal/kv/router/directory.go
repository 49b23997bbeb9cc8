package router

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/resolver"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	// directoryTimeout bounds one request to one node, which is then tried last for directoryPenalty.
	directoryTimeout = 2 * time.Second
	directoryPenalty = 10 * time.Second
	// directoryIdleTimeout closes gRPC connections, which a client with a warm cache does not need.
	directoryIdleTimeout = 30 * time.Second
	// The least intervals between background refreshes.
	topologyRefreshInterval = 500 * time.Millisecond
	rangeRefreshInterval    = 100 * time.Millisecond
	spanRefreshInterval     = 10 * time.Second
	// The longest intervals, which they reach during an outage.
	maxTopologyRefreshInterval = 2 * time.Second
	maxRangeRefreshInterval    = 4 * time.Second

	maxDirectoryReplyBytes = 256 << 20
	// penaltyRank is added to the rank of a target that has failed.
	penaltyRank = 24 * time.Hour
)

// errAskNextMember makes callNearest go on to the next node without counting a failure.
var errAskNextMember = errors.New("the member's directory is outdated")

// directory calls the gRPC Directory service of the nearest system member that answers.
type directory struct {
	client *Client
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

// directoryTarget is a node to ask. nodeID is zero for an address of Config.Addresses.
type directoryTarget struct {
	nodeID   NodeID
	location *location
	rank     time.Duration
	// repeatCount is the number of attempts that callNearest has repeated.
	repeatCount int
}

func (d *directory) initializeDirectory(client *Client) {
	d.client = client
	d.topologyRefresh = backgroundTask{minInterval: topologyRefreshInterval, maxInterval: maxTopologyRefreshInterval}
	d.rangeRefresh = backgroundTask{minInterval: rangeRefreshInterval, maxInterval: maxRangeRefreshInterval}
	d.replicaSearch = backgroundTask{minInterval: rangeRefreshInterval, maxInterval: maxReplicaSearchInterval}
	d.spanRefresh = backgroundTask{minInterval: spanRefreshInterval, maxInterval: spanRefreshInterval}
	d.loadTokens = make(chan struct{}, maxFetchCount)
	d.endpoints = map[string]*endpoint{}
}

// joinCluster fetches the first topology, and completes the client's configuration from it.
func (d *directory) joinCluster(ctx context.Context) *Error {
	c := d.client
	sentAt := c.time.ReadMonotonic()
	response, err := callNearest(ctx, d, d.listTargets(), requestTopology)
	if err != nil {
		return err
	}
	topology := response.GetTopology()
	c.homeNodeID, c.replicaSeed = NodeID(topology.GetNodeId()), rand.Uint64()
	now := c.time.ReadMonotonic()
	c.clock.Synchronize(hlc.Sample{Reading: hlc.Reading{Time: Timestamp(topology.GetClock())}, SentAt: sentAt}, now)
	for _, record := range topology.GetNodes() {
		if NodeID(record.GetId()) == c.homeNodeID {
			c.config.Region = cmp.Or(c.config.Region, Region(record.GetRegion()))
		}
	}
	c.nodes.applyTopology(topology)
	// A lone connection to a system member saves the next request a handshake, but it has no simulated delay.
	home := c.nodes.findNode(c.homeNodeID)
	if home == nil || !home.location.Load().isSystemMember || home.location.Load().simulatedRoundTrip > 0 || d.countEndpoints() > 1 {
		d.closeEndpoints()
	}
	return nil
}

// applyResponse records the topology of a node. With skipOutdated, it returns errAskNextMember after an outdated one.
func (d *directory) applyResponse(response *tidemarkv1.GetTopologyResponse, policy outdatedPolicy) error {
	if response.GetIsOutdated() {
		d.client.nodes.keepWorkingAddresses(response.GetTopology())
	}
	d.client.nodes.applyTopology(response.GetTopology())
	if policy == skipOutdated && response.GetIsOutdated() {
		return errAskNextMember
	}
	return nil
}

func (d *directory) loadTopology(ctx context.Context) *Error {
	return d.fetchTopology(ctx, acceptOutdated)
}

// fetchTopology records every topology that it receives.
func (d *directory) fetchTopology(ctx context.Context, policy outdatedPolicy) *Error {
	if gateway := d.client.gateway; gateway != nil {
		response, err := requestTopology(ctx, inProcessDirectory{gateway.Directory})
		if err != nil {
			return apiconvert.FromStatus(err)
		}
		d.client.nodes.applyTopology(response.GetTopology())
		return nil
	}
	targets := d.appendOtherNodes(d.listTargets())
	// In a cut-off region most targets do not answer, and the next refresh must not wait directoryTimeout for each.
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout+time.Duration(len(targets))*probeTimeout+d.client.dials.getTimeoutExtension())
	defer cancel()
	_, err := callNearest(ctx, d, targets, func(ctx context.Context, service tidemarkv1.DirectoryClient) (*tidemarkv1.GetTopologyResponse, error) {
		response, err := requestTopology(ctx, service)
		if err == nil {
			err = d.applyResponse(response, policy)
		}
		return response, err
	})
	return err
}

func requestTopology(ctx context.Context, service tidemarkv1.DirectoryClient) (*tidemarkv1.GetTopologyResponse, error) {
	return service.GetTopology(ctx, &tidemarkv1.GetTopologyRequest{})
}

// refreshTopology looks for new nodes and changed addresses in the background.
func (d *directory) refreshTopology(now hlc.Instant) {
	if d.topologyRefresh.tryStart(now) {
		go func() {
			defer d.topologyRefresh.markFinished()
			// On failure the calls that need the topology ask again.
			_ = d.fetchTopology(d.client.lifetime, skipOutdated)
		}()
	}
}

// appendOtherNodes adds a random sample of the nodes that targets lacks, since every node knows the topology.
// It prefers those with an established connection, and then those that are not known to be down.
func (d *directory) appendOtherNodes(targets []directoryTarget) []directoryTarget {
	const sampleNodeCount = 3
	var others []directoryTarget
	for _, other := range d.client.nodes.getAll() {
		known := other.location.Load()
		if known.isRemoved || slices.ContainsFunc(targets, func(t directoryTarget) bool { return t.location.address == known.address }) {
			continue
		}
		rank := rand.N(time.Second)
		if other.outage.Load() != nil {
			rank += time.Hour
		} else if conn := other.connections[0].Load(); conn == nil || !conn.isEstablished.Load() {
			rank += time.Minute
		}
		others = append(others, directoryTarget{nodeID: other.id, location: known, rank: rank})
	}
	return append(targets, d.sortTargets(others)[:min(len(others), sampleNodeCount)]...)
}

// listTargets returns the system members, nearest first, and then the configured addresses. Those in the client's region
// precede the members in others, because they forward to its current member. Targets that failed recently come last.
func (d *directory) listTargets() []directoryTarget {
	const regionSeedRank, seedRank = regionDistance + 1, time.Minute
	now := d.client.time.ReadMonotonic()
	var targets []directoryTarget
	for _, member := range d.client.nodes.getAll() {
		if target := member.location.Load(); target.isSystemMember {
			rank := member.getCost(now)
			if member.outage.Load() != nil {
				rank += penaltyRank
			}
			targets = append(targets, directoryTarget{nodeID: member.id, location: target, rank: rank})
		}
	}
	for _, address := range resolver.Expand(d.client.config.Addresses) {
		if slices.ContainsFunc(targets, func(t directoryTarget) bool { return t.location.address == address }) {
			continue
		}
		rank := seedRank
		if slices.ContainsFunc(d.client.nodes.getRegions()[d.client.config.Region], func(n *node) bool { return n.location.Load().address == address }) {
			rank = regionSeedRank
		}
		targets = append(targets, directoryTarget{location: &location{address: address}, rank: rank})
	}
	return d.sortTargets(targets)
}

func (d *directory) sortTargets(targets []directoryTarget) []directoryTarget {
	now := d.client.time.ReadMonotonic()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for i, target := range targets {
		if known := d.endpoints[target.location.address]; known != nil && now.Sub(known.failedAt) < directoryPenalty {
			targets[i].rank += penaltyRank
		}
	}
	slices.SortStableFunc(targets, func(a, b directoryTarget) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.nodeID, b.nodeID))
	})
	return targets
}

func (d *directory) getConn(target directoryTarget) (*grpc.ClientConn, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.client.lifetime.Err() != nil {
		return nil, d.client.getStopError()
	}
	address := target.location.address
	if d.endpoints[address] == nil {
		d.endpoints[address] = &endpoint{}
	}
	known := d.endpoints[address]
	var err error
	if known.conn == nil {
		known.conn, err = grpc.NewClient("passthrough:///"+resolver.Unpin(address),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				return d.client.dialNode(ctx, target.nodeID, target.location, "h2")
			}),
			grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithPerRPCCredentials(apiconvert.Token(d.client.config.Token)),
			grpc.WithIdleTimeout(directoryIdleTimeout),
			grpc.WithDefaultCallOptions(grpc.ForceCodecV2(apiconvert.Codec{}), grpc.MaxCallRecvMsgSize(maxDirectoryReplyBytes)))
	}
	return known.conn, err
}

func (d *directory) recordFailure(address string) {
	var conn *grpc.ClientConn
	d.mutex.Lock()
	if known := d.endpoints[address]; known != nil {
		conn, known.conn, known.failedAt = known.conn, nil, d.client.time.ReadMonotonic()
	}
	d.mutex.Unlock()
	closeConns(conn)
}

func (d *directory) countEndpoints() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.endpoints)
}

func (d *directory) closeEndpoints() {
	var conns []*grpc.ClientConn
	d.mutex.Lock()
	for _, known := range d.endpoints {
		conns, known.conn = append(conns, known.conn), nil
	}
	d.mutex.Unlock()
	closeConns(conns...)
}

// closeConns skips nil elements. It waits for each connection's reader and writer, so the caller must not hold the directory's mutex.
func closeConns(conns ...*grpc.ClientConn) {
	for _, conn := range conns {
		if conn != nil {
			_ = conn.Close()
		}
	}
}
