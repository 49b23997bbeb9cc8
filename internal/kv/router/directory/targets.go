package directory

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/resolver"
)

// appendOtherNodes adds a random sample of the nodes that targets lacks, since every node knows the topology.
// It prefers those with an established connection, and then those that are not known to be down.
func (d *Directory) appendOtherNodes(targets []connection.Target) []connection.Target {
	const sampleNodeCount = 3
	var others []connection.Target
	for _, other := range d.config.Nodes.ListNodes() {
		known := other.GetLocation()
		if known.IsRemoved || slices.ContainsFunc(targets, func(t connection.Target) bool { return t.Location.Address == known.Address }) {
			continue
		}
		rank := rand.N(time.Second)
		if other.GetOutage() != nil {
			rank += time.Hour
		} else if !other.IsConnected() {
			rank += time.Minute
		}
		others = append(others, connection.Target{NodeID: other.ID, Location: known, Rank: rank})
	}
	return append(targets, d.sortTargets(others)[:min(len(others), sampleNodeCount)]...)
}

// listTargets returns the system members, nearest first, and then the configured addresses. Those in the client's region
// precede the members in others, because they forward to its current member. Targets that failed recently come last.
func (d *Directory) listTargets() []connection.Target {
	const regionSeedRank, seedRank = connection.RegionDistance + 1, time.Minute
	now := d.config.Time.ReadMonotonic()
	var targets []connection.Target
	for _, member := range d.config.Nodes.ListNodes() {
		if target := member.GetLocation(); target.IsSystemMember {
			rank := member.GetCost(now)
			if member.GetOutage() != nil {
				rank += connection.PenaltyRank
			}
			targets = append(targets, connection.Target{NodeID: member.ID, Location: target, Rank: rank})
		}
	}
	for _, address := range resolver.Expand(d.config.Addresses) {
		if slices.ContainsFunc(targets, func(t connection.Target) bool { return t.Location.Address == address }) {
			continue
		}
		rank := seedRank
		if slices.ContainsFunc(d.config.Nodes.ListRegionNodes(), func(n *connection.Node) bool { return n.GetLocation().Address == address }) {
			rank = regionSeedRank
		}
		targets = append(targets, connection.Target{Location: &connection.Location{Address: address}, Rank: rank})
	}
	return d.sortTargets(targets)
}

func (d *Directory) sortTargets(targets []connection.Target) []connection.Target {
	now := d.config.Time.ReadMonotonic()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for i, target := range targets {
		if known := d.endpoints[target.Location.Address]; known != nil && now.Sub(known.failedAt) < penaltyDuration {
			targets[i].Rank += connection.PenaltyRank
		}
	}
	slices.SortStableFunc(targets, func(a, b connection.Target) int {
		return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.NodeID, b.NodeID))
	})
	return targets
}

func (d *Directory) getConn(target connection.Target) (*grpc.ClientConn, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.config.Lifetime.Err() != nil {
		return nil, d.config.Nodes.GetStopError()
	}
	address := target.Location.Address
	if d.endpoints[address] == nil {
		d.endpoints[address] = &endpoint{}
	}
	known := d.endpoints[address]
	var err error
	if known.conn == nil {
		known.conn, err = grpc.NewClient("passthrough:///"+resolver.Unpin(address),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				return d.config.Nodes.Dial(ctx, target, "h2")
			}),
			grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithPerRPCCredentials(apiconvert.Token(d.config.Token)),
			grpc.WithIdleTimeout(idleTimeout),
			grpc.WithDefaultCallOptions(grpc.ForceCodecV2(apiconvert.Codec{}), grpc.MaxCallRecvMsgSize(MaxReplyBytes)))
	}
	return known.conn, err
}

func (d *Directory) recordFailure(address string) {
	var conn *grpc.ClientConn
	d.mutex.Lock()
	if known := d.endpoints[address]; known != nil {
		conn, known.conn, known.failedAt = known.conn, nil, d.config.Time.ReadMonotonic()
	}
	d.mutex.Unlock()
	closeConns(conn)
}

// CountConnections returns the number of addresses that have been asked.
func (d *Directory) CountConnections() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.endpoints)
}

// CloseConnections closes the gRPC connections. A later request opens another.
func (d *Directory) CloseConnections() {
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
