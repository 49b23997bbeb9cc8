package router

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/routepolicy"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/resolver"
	"github.com/tidemark-db/tidemark/internal/net/socket"
)

const (
	// A node serves each connection on one core, and serves it more cheaply the larger its batches are.
	// So a further connection is used only while the others have spillReadCount reads in flight.
	maxConnectionsPerNode = 4
	spillReadCount        = 512
	// regionDistance ranks the nodes of the client's region, after a gateway's own and before any round trip.
	regionDistance = 2 * time.Nanosecond
)

// location is the part of a node's record that routing needs.
type location struct {
	region             Region
	address            string
	isInRegion         bool
	isSystemMember     bool
	isRemoved          bool
	simulatedRoundTrip time.Duration
}

// outage says why and since when a node is considered down.
type outage struct {
	cause *Error
	since hlc.Instant
	// confirmedAt is the time of the last failure. isUnconfirmed is true while a connection opens that was started long
	// after it: an idle client sends no probe, so the node may have been back for hours.
	confirmedAt   hlc.Instant
	isUnconfirmed bool
}

// node is the client's view of one node.
type node struct {
	client      *Client
	id          NodeID
	isInProcess bool
	location    atomic.Pointer[location]
	// outage is nil while the node is believed to be up. Calls avoid a node that is down, and probe it instead.
	outage atomic.Pointer[outage]
	// mayHaveExited is true from when the node ends or refuses a connection until it is up again.
	mayHaveExited atomic.Bool
	// roundTrip is the shortest that was measured, in nanoseconds, or zero.
	roundTrip atomic.Int64
	policy    routepolicy.Node
	probedAt  atomic.Int64
	// degradedReportCount is the number of connections, to any node, that list this one as degraded.
	degradedReportCount atomic.Int32
	// commitWindow counts the attempts of commits that have a part on the node.
	commitWindow routepolicy.Window
	// The last two connections are for large replies and for bulk writes.
	connections [bulkConnectionIndex + 1]atomic.Pointer[connection]
	// mutex serializes opening connections, and guards meter, which counts the requests of all of them.
	mutex sync.Mutex
	meter rateMeter
}

// getRoundTrip returns an assumption until the first pong.
func (n *node) getRoundTrip() time.Duration {
	known := n.location.Load()
	roundTrip := cmp.Or(time.Duration(n.roundTrip.Load()), known.simulatedRoundTrip)
	if roundTrip == 0 && !known.isInRegion {
		return routepolicy.AssumedRoundTrip
	}
	return roundTrip
}

func (n *node) getDistance() routepolicy.Distance {
	distance := routepolicy.Distance{RoundTrip: n.getRoundTrip()}
	if n.isInProcess {
		distance.Bias = regionDistance - 1
	} else if n.location.Load().isInRegion {
		distance.Bias = regionDistance
	}
	return distance
}

// getCost ranks nodes: those with capacity first, and among them the gateway's own, the region's, and the others by latency.
func (n *node) getCost(now hlc.Instant) time.Duration {
	return n.policy.GetCost(n.getDistance(), n.countFollowerReads, &n.client.congestion, now)
}

func (n *node) countFollowerReads() (count int) {
	for i := range maxConnectionsPerNode {
		if conn := n.connections[i].Load(); conn != nil {
			count += int(conn.followerReadCount.Load())
		}
	}
	return count
}

// recordPong notes the round trip and the cluster time in the answer to a ping.
func (n *node) recordPong(pong dataprotocol.Pong, sentAt, now hlc.Instant) {
	if pong.IsCold {
		n.policy.RecordCold(now)
	} else {
		n.policy.RecordWarm()
	}
	roundTrip := max(now.Sub(sentAt), 2)
	if shortest := time.Duration(n.roundTrip.Load()); shortest != 0 && shortest < roundTrip {
		roundTrip = shortest
	}
	n.roundTrip.Store(int64(roundTrip))
	n.client.detectRollback(pong.Reading, pong.IsRecorded)
	if !n.client.clock.GetReading(now).IsSynchronized() {
		n.client.pauses.recordFirstPong(pong.Reading, sentAt)
	}
	n.client.clock.Synchronize(hlc.Sample{Reading: pong.Reading, SentAt: sentAt}, now)
}

// markDown keeps the start of an outage that has already begun.
func (n *node) markDown(cause *Error, since hlc.Instant) {
	if current := n.outage.Load(); current != nil {
		since = current.since
	}
	n.outage.Store(&outage{cause: cause, since: since, confirmedAt: n.client.time.ReadMonotonic()})
}

func (n *node) markUp(now hlc.Instant) {
	if n.outage.Load() != nil {
		if n.mayHaveExited.Swap(false) {
			n.policy.RecordReturn(now)
		} else {
			n.policy.RecordRecovery(now)
		}
		n.outage.Store(nil)
	}
}

// startProbe checks in the background whether a node that is down or cold is back, or has a new address.
func (n *node) startProbe(now hlc.Instant) {
	probedAt, interval := n.probedAt.Load(), pingInterval
	if n.policy.IsCold(now) && n.outage.Load() == nil {
		interval = coldProbeInterval
	}
	if now.Sub(hlc.Instant(probedAt)) < interval || !n.probedAt.CompareAndSwap(probedAt, int64(now)) {
		return
	}
	if n.outage.Load() != nil {
		n.client.directory.refreshTopology(now)
	}
	n.getConnection().requestPing()
}

// getConnection returns the connection for the next request. While a further one opens, those that are established take the requests.
func (n *node) getConnection() *connection {
	var best *connection
	var bestLoad int32
	for i := range maxConnectionsPerNode {
		conn := n.connections[i].Load()
		if conn == nil {
			if best != nil && n.client.congestion.IsCongested() {
				continue
			}
			conn = n.openConnection(i)
		}
		readCount := conn.countReads()
		load := readCount
		if !conn.isEstablished.Load() {
			load += maxReadsInFlight / 2
		}
		if best == nil || load < bestLoad {
			best, bestLoad = conn, load
		}
		if readCount < spillReadCount {
			break
		}
	}
	return best
}

func (n *node) openConnection(index int) *connection {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	conn := n.connections[index].Load()
	if conn == nil {
		if down := n.outage.Load(); down != nil && n.client.time.ReadMonotonic().Sub(down.confirmedAt) >= quorumTimeout {
			n.outage.CompareAndSwap(down, &outage{cause: down.cause, since: down.since, isUnconfirmed: true})
		}
		conn = newConnection(n)
		n.connections[index].Store(conn)
		go conn.runConnection()
	}
	return conn
}

// detachConnection keeps further requests from using conn.
func (n *node) detachConnection(conn *connection) {
	for i := range n.connections {
		n.connections[i].CompareAndSwap(conn, nil)
	}
}

// dialNode opens a byte stream, secured and delayed as the configuration and the topology require.
// nodeID is zero for an address of Config.Addresses.
func (c *Client) dialNode(ctx context.Context, nodeID NodeID, target *location, protocol string) (net.Conn, error) {
	var conn net.Conn
	var err error
	if c.gateway != nil {
		conn, err = c.gateway.Dial(ctx, nodeID, target.address)
	} else {
		conn, err = c.dialAddress(ctx, target.address, c.config.TLS, protocol)
	}
	if err != nil {
		return nil, err
	}
	return socket.NewDelayedConn(conn, target.simulatedRoundTrip), nil
}

func dialAddress(ctx context.Context, address string, tlsConfig *tls.Config, protocol string) (net.Conn, error) {
	dialed, err := resolver.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	conn := socket.New(dialed.(*net.TCPConn))
	if tlsConfig == nil {
		return conn, nil
	}
	host, _, _ := net.SplitHostPort(resolver.Unpin(address))
	tlsConfig = tlsConfig.Clone()
	tlsConfig.ServerName, tlsConfig.NextProtos = cmp.Or(tlsConfig.ServerName, host), []string{protocol}
	secured := socket.NewTLSConn(conn, tlsConfig, tls.Client)
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return secured, nil
}
