package connection

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/routepolicy"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

const (
	// A node serves each connection on one core, and serves it more cheaply the larger its batches are.
	// So a further connection is used only while the others have spillReadCount reads in flight.
	maxConnectionsPerNode = 4
	spillReadCount        = 512
	// The further connections are for large replies and for bulk writes.
	largeReplyConnectionIndex, bulkConnectionIndex = maxConnectionsPerNode, maxConnectionsPerNode + 1
	// RegionDistance ranks the nodes of the client's region, after a gateway's own and before any round trip.
	RegionDistance = 2 * time.Nanosecond
)

// Location is the part of a node's record that routing needs.
type Location struct {
	Region             meta.Region
	Address            string
	IsInRegion         bool
	IsSystemMember     bool
	IsRemoved          bool
	SimulatedRoundTrip time.Duration
}

// Outage says why and since when a node is considered down.
type Outage struct {
	Cause *meta.Error
	Since hlc.Instant
	// confirmedAt is the time of the last failure. IsUnconfirmed is true while a connection opens that was started long
	// after it: an idle client sends no probe, so the node may have been back for hours.
	confirmedAt   hlc.Instant
	IsUnconfirmed bool
}

// Node is the client's view of one node.
type Node struct {
	pool *Pool
	// ID and IsInProcess never change. The second is true for a gateway's own node.
	ID          meta.NodeID
	IsInProcess bool
	location    atomic.Pointer[Location]
	outage      atomic.Pointer[Outage]
	// mayHaveExited is true from when the node ends or refuses a connection until it is up again.
	mayHaveExited atomic.Bool
	// roundTrip is the shortest that was measured, in nanoseconds, or zero.
	roundTrip atomic.Int64
	policy    routepolicy.Node
	probedAt  atomic.Int64
	// degradedReportCount is the number of connections, to any node, that list this one as degraded.
	degradedReportCount atomic.Int32
	window              window
	connections         [bulkConnectionIndex + 1]atomic.Pointer[Conn]
	// mutex serializes opening connections, and guards meter, which counts the requests of all of them.
	mutex sync.Mutex
	meter rateMeter
}

// GetLocation returns the node's present record, which the caller must not change.
func (n *Node) GetLocation() *Location { return n.location.Load() }

// GetOutage returns nil while the node is believed to be up. Calls avoid a node that is down, and probe it instead.
func (n *Node) GetOutage() *Outage { return n.outage.Load() }

// IsCold reports whether the node has said that it is still starting.
func (n *Node) IsCold(now hlc.Instant) bool { return n.policy.IsCold(now) }

// IsConnected reports whether a request would need no handshake.
func (n *Node) IsConnected() bool {
	conn := n.connections[0].Load()
	return conn != nil && conn.isEstablished.Load()
}

// IsOverdue reports whether the node owes a reply, and has sent nothing for a round trip and PingInterval.
func (n *Node) IsOverdue() bool {
	for i := range n.connections {
		if conn := n.connections[i].Load(); conn != nil && conn.health.isOverdue.Load() {
			return true
		}
	}
	return false
}

// RecordOverload counts a follower read for which the node has had no capacity.
func (n *Node) RecordOverload(now hlc.Instant) {
	if n.policy.RecordOverload(); n.GetLocation().IsInRegion {
		n.pool.congestion.RecordLocalOverload(now)
	}
}

// GetRoundTrip returns an assumption until the first pong.
func (n *Node) GetRoundTrip() time.Duration {
	known := n.location.Load()
	roundTrip := cmp.Or(time.Duration(n.roundTrip.Load()), known.SimulatedRoundTrip)
	if roundTrip == 0 && !known.IsInRegion {
		return routepolicy.AssumedRoundTrip
	}
	return roundTrip
}

func (n *Node) getDistance() routepolicy.Distance {
	distance := routepolicy.Distance{RoundTrip: n.GetRoundTrip()}
	if n.IsInProcess {
		distance.Bias = RegionDistance - 1
	} else if n.location.Load().IsInRegion {
		distance.Bias = RegionDistance
	}
	return distance
}

// GetCost ranks nodes: those with capacity first, and among them the gateway's own, the region's, and the others by latency.
func (n *Node) GetCost(now hlc.Instant) time.Duration {
	return n.policy.GetCost(n.getDistance(), n.countFollowerReads, &n.pool.congestion, now)
}

func (n *Node) countFollowerReads() (count int) {
	for i := range maxConnectionsPerNode {
		if conn := n.connections[i].Load(); conn != nil {
			count += int(conn.followerReadCount.Load())
		}
	}
	return count
}

// recordPong notes the round trip and the cluster time in the answer to a ping.
func (n *Node) recordPong(pong dataprotocol.Pong, sentAt, now hlc.Instant) {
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
	n.pool.config.HandlePong(pong, sentAt, now)
}

// MarkDown makes calls avoid the node. It keeps the start of an outage that has already begun.
func (n *Node) MarkDown(cause *meta.Error, since hlc.Instant) {
	if current := n.outage.Load(); current != nil {
		since = current.Since
	} else {
		n.pool.failoverEndsAt.Store(int64(since.Add(failoverDuration)))
	}
	n.outage.Store(&Outage{Cause: cause, Since: since, confirmedAt: n.pool.config.Time.ReadMonotonic()})
}

func (n *Node) markUp(now hlc.Instant) {
	if n.outage.Load() != nil {
		if n.mayHaveExited.Swap(false) {
			n.policy.RecordReturn(now)
		} else {
			n.policy.RecordRecovery(now)
		}
		n.outage.Store(nil)
	}
}

// StartProbe checks in the background whether a node that is down or cold is back, or has a new address.
func (n *Node) StartProbe(now hlc.Instant) {
	probedAt, interval := n.probedAt.Load(), PingInterval
	if n.policy.IsCold(now) && n.outage.Load() == nil {
		interval = coldProbeInterval
	}
	if now.Sub(hlc.Instant(probedAt)) < interval || !n.probedAt.CompareAndSwap(probedAt, int64(now)) {
		return
	}
	if n.outage.Load() != nil {
		n.pool.config.RefreshTopology(now)
	}
	n.GetConnection().RequestPing()
}

// GetConnection returns the connection for the next request. While a further one opens, those that are established take the requests.
func (n *Node) GetConnection() *Conn {
	var best *Conn
	var bestLoad int32
	for i := range maxConnectionsPerNode {
		conn := n.connections[i].Load()
		if conn == nil {
			if best != nil && n.pool.congestion.IsCongested() {
				continue
			}
			conn = n.openConnection(i)
		}
		readCount := conn.CountReads()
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

// GetLargeReplyConnection returns the connection for a read whose reply is known to be large, so that no small one waits behind it.
func (n *Node) GetLargeReplyConnection() *Conn { return n.openConnection(largeReplyConnectionIndex) }

// GetBulkConnection returns the connection for the writes of a gateway's callers that have many in progress.
func (n *Node) GetBulkConnection() *Conn { return n.openConnection(bulkConnectionIndex) }

func (n *Node) openConnection(index int) *Conn {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	conn := n.connections[index].Load()
	if conn == nil {
		if down := n.outage.Load(); down != nil && n.pool.config.Time.ReadMonotonic().Sub(down.confirmedAt) >= QuorumTimeout {
			n.outage.CompareAndSwap(down, &Outage{Cause: down.Cause, Since: down.Since, IsUnconfirmed: true})
		}
		conn = newConnection(n)
		n.connections[index].Store(conn)
		go conn.runConnection()
	}
	return conn
}

// detachConnection keeps further requests from using conn.
func (n *Node) detachConnection(conn *Conn) {
	for i := range n.connections {
		n.connections[i].CompareAndSwap(conn, nil)
	}
}
