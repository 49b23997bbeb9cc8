package fakecluster

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/server/dataservice"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// MaxClockOffset is the clock bound that a restarted node's gateway assumes.
const MaxClockOffset = 500 * time.Millisecond

// WriteInterceptor decides what a node does with a write, and answers it. apply runs the write.
type WriteInterceptor func(write *meta.Write, apply func() (hlc.Timestamp, *meta.Error)) (hlc.Timestamp, *meta.Error)

// Node is one member of a Cluster. It is safe for concurrent use.
type Node struct {
	cluster      *Cluster
	id           meta.NodeID
	region       meta.Region
	time         *clock
	lag          atomic.Int64
	closingDelay atomic.Int64
	readDelay    atomic.Int64
	pageCount    atomic.Int64
	dropCount    atomic.Int64
	generation   atomic.Uint32
	isPaused     atomic.Bool
	interceptor  atomic.Pointer[WriteInterceptor]
	stepHandler  atomic.Pointer[StepHandler]
	watchHandler atomic.Pointer[WatchHandler]
	process      atomic.Pointer[process]

	readInterceptor, largeReadInterceptor atomic.Pointer[func() *meta.Error]
	frozenTopology                        atomic.Pointer[tidemarkv1.GetTopologyResponse]
	// uploadTimePerByte and uploadGap are in nanoseconds.
	uploadTimePerByte        atomic.Int64
	uploadGap                atomic.Int64
	receivedBytes, sentBytes atomic.Int64
	// maxDownloadBytes is zero without a limit.
	maxDownloadBytes atomic.Int64
	isDownloadSlow   atomic.Bool

	hasLostLiveness    atomic.Bool
	isTokenRevoked     atomic.Bool
	isUnlisted         atomic.Bool
	refusesClosing     atomic.Bool
	isCold, isUncached atomic.Bool
	isRemoved          atomic.Bool
	isSystemMember     atomic.Bool
}

// process is a node from one Start to the next Kill.
type process struct {
	address  string
	service  *dataservice.Service
	gateway  *router.Client
	registry *prometheus.Registry
	lifetime context.Context
	kill     func()
	// grpcConns takes the connections that do not start with the data protocol's preamble.
	grpcConns chan net.Conn
	listener  net.Listener
}

func newNode(cluster *Cluster, id meta.NodeID, region meta.Region) *Node {
	return &Node{cluster: cluster, id: id, region: region, time: newClock()}
}

// Start starts the node on a new port.
func (n *Node) Start() {
	listener, address := n.cluster.network.openListener()
	p := &process{address: address, registry: prometheus.NewRegistry(), grpcConns: make(chan net.Conn), listener: listener}
	p.service = dataservice.New(dataservice.Config{
		ClusterID: n.cluster.id, NodeID: n.id, Store: store{n}, Time: n.time, Registerer: p.registry, MaxPendingBytes: n.cluster.config.MaxPendingBytes,
		IsCold: n.isCold.Load,
	})
	var earlierCommitsEnd hlc.Instant
	if n.process.Load() != nil {
		earlierCommitsEnd = n.time.ReadMonotonic().Add(MaxClockOffset)
	}
	p.gateway = router.NewGateway(router.GatewayConfig{
		EarlierCommitsEnd: earlierCommitsEnd,
		NodeID:            n.id, Region: n.region, Time: n.time, Clock: n.time, Local: p.service, Directory: directory{node: n},
		MaxWatchCount:        100,
		IsLive:               func() bool { return !n.hasLostLiveness.Load() },
		GetExcessClockOffset: func() time.Duration { return 0 },
		Dial: func(ctx context.Context, _ meta.NodeID, address string) (net.Conn, error) {
			return n.cluster.network.dialAddress(ctx, address)
		},
	})
	server := grpc.NewServer(grpc.ForceServerCodecV2(apiconvert.Codec{}), grpc.MaxRecvMsgSize(dataprotocol.MaxRequestFrameBytes),
		grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if err := apiconvert.CheckClusterID(ctx, n.cluster.id); err != nil {
				return nil, err
			}
			return handler(ctx, request)
		}))
	tidemarkv1.RegisterDirectoryServer(server, directory{node: n})
	tidemarkv1.RegisterChangesServer(server, changesService{node: n})
	dataservice.RegisterKVServer(server, dataservice.NewKVServer(p.gateway))
	var cancel context.CancelFunc
	p.lifetime, cancel = context.WithCancel(context.Background())
	p.kill = func() {
		cancel()
		_ = listener.Close()
		p.gateway.Close()
		server.Stop()
	}
	n.process.Store(p)
	go server.Serve(grpcListener{p}) //nolint:errcheck // It ends with the process.
	go n.acceptConnections(p)
}

// ChangeAddress starts the node on a new port, and silently ends the connections of its former process.
func (n *Node) ChangeAddress() {
	former := n.process.Load()
	_ = former.listener.Close()
	n.DropConnections()
	n.Start()
	context.AfterFunc(n.process.Load().lifetime, former.kill)
}

// Kill closes the node's listener and connections.
func (n *Node) Kill() { n.process.Load().kill() }

// DropConnections silently ends the node's open connections, as a NAT does that loses its table.
func (n *Node) DropConnections() { n.dropCount.Add(1) }

// SetPaused makes the node stop reading and writing its connections, which stay open.
func (n *Node) SetPaused(isPaused bool) { n.isPaused.Store(isPaused) }

// SetGeneration sets the cluster generation of the node's read replies.
func (n *Node) SetGeneration(generation meta.ClusterGeneration) {
	n.generation.Store(uint32(generation))
}

// SetCold sets whether the node asks clients to prefer other replicas.
func (n *Node) SetCold(isCold bool) { n.isCold.Store(isCold) }

// RefuseClosing makes the node answer overloaded wherever it would have to close a timestamp on demand.
func (n *Node) RefuseClosing() { n.refusesClosing.Store(true) }

// SetUncached makes every read of the node need its disk.
func (n *Node) SetUncached(isUncached bool) { n.isUncached.Store(isUncached) }

// SetClosingDelay makes the node take this long to close a timestamp on demand, as it does behind a slow write.
func (n *Node) SetClosingDelay(delay time.Duration) { n.closingDelay.Store(int64(delay)) }

// SetListed sets whether the topology has the node. One that it lacks stands for a node that has yet to join.
func (n *Node) SetListed(isListed bool) { n.isUnlisted.Store(!isListed) }

// Remove kills the node, and marks it as removed in the topology.
func (n *Node) Remove() {
	n.isRemoved.Store(true)
	n.isSystemMember.Store(false)
	n.Kill()
}

// SetSystemMember sets what the topology says of the node. Every node answers for the directory, as a real one does by forwarding.
func (n *Node) SetSystemMember(isMember bool) { n.isSystemMember.Store(isMember) }

// LoseLiveness tells the node's gateway that its heartbeats are no longer acknowledged.
func (n *Node) LoseLiveness() { n.hasLostLiveness.Store(true) }

// RevokeToken makes the node refuse every remote client, on open connections too.
func (n *Node) RevokeToken() { n.isTokenRevoked.Store(true) }

func (n *Node) authorizeClient(string) (security.Caller, *meta.Error) {
	if n.isTokenRevoked.Load() {
		return security.Caller{}, meta.NewError(meta.CodeUnauthenticated, "the token is revoked")
	}
	return security.Caller{Role: security.RoleWriter}, nil
}

// SetLag sets how far the node's closed timestamp is behind the true time. It is zero at first.
func (n *Node) SetLag(lag time.Duration) { n.lag.Store(int64(lag)) }

// SetReadDelay makes each read take this long.
func (n *Node) SetReadDelay(delay time.Duration) { n.readDelay.Store(int64(delay)) }

// SetUploadTimePerByte limits the rate at which each of the node's connections receives.
func (n *Node) SetUploadTimePerByte(duration time.Duration) {
	n.uploadTimePerByte.Store(int64(duration))
}

// UploadBurstBytes is what a connection receives between two gaps of SetUploadGap.
const UploadBurstBytes = 64 << 10

// SetUploadGap makes each of the node's connections receive nothing for gap after every UploadBurstBytes.
func (n *Node) SetUploadGap(gap time.Duration) { n.uploadGap.Store(int64(gap)) }

// ThrottleDownloads makes each of the node's connections send at most 1 KiB per millisecond.
func (n *Node) ThrottleDownloads() { n.isDownloadSlow.Store(true) }

// StopDownloadsAfter makes each throttled write stop for good after byteCount bytes.
func (n *Node) StopDownloadsAfter(byteCount int) { n.maxDownloadBytes.Store(int64(byteCount)) }

// CountReceivedBytes returns what the node has read from its connections.
func (n *Node) CountReceivedBytes() int { return int(n.receivedBytes.Load()) }

// CountSentBytes returns what the node has written to its connections.
func (n *Node) CountSentBytes() int { return int(n.sentBytes.Load()) }

// InterceptReads makes the node answer each read with the error of intercept, unless that is nil.
func (n *Node) InterceptReads(intercept func() *meta.Error) { n.readInterceptor.Store(&intercept) }

// RefuseLargeReads is InterceptReads for the scans of over dataprotocol.MaxSmallReadRows rows.
func (n *Node) RefuseLargeReads(intercept func() *meta.Error) {
	n.largeReadInterceptor.Store(&intercept)
}

// InterceptWrites passes the node's writes to intercept, or to none if that is nil.
func (n *Node) InterceptWrites(intercept WriteInterceptor) { n.interceptor.Store(&intercept) }

// GetAddress returns the address of the gRPC services and the data protocol.
func (n *Node) GetAddress() string { return n.process.Load().address }

// GetService returns the node's data service.
func (n *Node) GetService() *dataservice.Service { return n.process.Load().service }

// GetGateway returns the node's own client.
func (n *Node) GetGateway() *router.Client { return n.process.Load().gateway }

// CountReads returns tidemark_reads_total for one outcome, over all roles.
func (n *Node) CountReads(outcome string) int {
	families, _ := n.process.Load().registry.Gather()
	count := 0
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			// Labels are sorted by name.
			if family.GetName() == "tidemark_reads_total" && metric.GetLabel()[0].GetValue() == outcome {
				count += int(metric.GetCounter().GetValue())
			}
		}
	}
	return count
}

// CountDirectoryPages returns how many pages of the directory the node has served.
func (n *Node) CountDirectoryPages() int { return int(n.pageCount.Load()) }

func (n *Node) acceptConnections(p *process) {
	for {
		accepted, err := p.listener.Accept()
		if err != nil {
			return
		}
		context.AfterFunc(p.lifetime, func() { _ = accepted.Close() })
		go func() {
			wrapped := accepted
			if wrap := n.cluster.config.WrapAccepted; wrap != nil {
				wrapped = wrap(accepted)
			}
			conn := &pausableConn{Conn: wrapped, reader: bufio.NewReader(wrapped), node: n, process: p, dropCount: n.dropCount.Load()}
			if start, _ := conn.reader.Peek(len(dataprotocol.Preamble)); string(start) == dataprotocol.Preamble {
				p.service.ServeConnection(conn, n.authorizeClient)
				return
			}
			select {
			case p.grpcConns <- conn:
			case <-p.lifetime.Done():
			}
		}()
	}
}

type grpcListener struct{ *process }

func (l grpcListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.grpcConns:
		return conn, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l grpcListener) Close() error   { return nil }
func (l grpcListener) Addr() net.Addr { return l.listener.Addr() }

type pausableConn struct {
	net.Conn
	// lastOutput is nil, or closed once the last operation of runOutput has ended.
	lastOutput atomic.Pointer[chan struct{}]

	reader  *bufio.Reader
	node    *Node
	process *process
	// dropCount is that of the node when it accepted the connection.
	dropCount int64
	// burstBytes have been read since the last gap.
	burstBytes int
}

// SetInputObserver implements socket.ObserveInput.
func (c *pausableConn) SetInputObserver(onInput func()) { socket.ObserveInput(c.Conn, onInput) }

func (c *pausableConn) readBurst(buffer []byte) (int, error) {
	gap := time.Duration(c.node.uploadGap.Load())
	if gap == 0 {
		return c.reader.Read(buffer)
	}
	if c.burstBytes == UploadBurstBytes {
		c.burstBytes = 0
		time.Sleep(gap)
	}
	size, err := c.reader.Read(buffer[:min(len(buffer), UploadBurstBytes-c.burstBytes)])
	c.burstBytes += size
	return size, err
}

func (c *pausableConn) Read(buffer []byte) (int, error) {
	if c.node.uploadTimePerByte.Load() > 0 {
		// A slow link delivers a few packets at a time.
		buffer = buffer[:min(len(buffer), 4<<10)]
	}
	size, err := c.readBurst(buffer)
	c.node.receivedBytes.Add(int64(size))
	time.Sleep(time.Duration(int64(size) * c.node.uploadTimePerByte.Load()))
	if !c.waitWhilePaused() {
		return 0, net.ErrClosed
	}
	return size, err
}

func (c *pausableConn) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	return len(data), c.runOutput(func() error {
		_, err := c.writeData(data)
		return err
	})
}

func (c *pausableConn) Close() error { return c.runOutput(c.Conn.Close) }

// runOutput only queues the operation of an in-memory connection. Virtual time would stop if the caller waited with a contended mutex.
func (c *pausableConn) runOutput(operation func() error) error {
	if !c.node.cluster.config.IsInMemory {
		return operation()
	}
	done := make(chan struct{})
	previous := c.lastOutput.Swap(&done)
	go func() {
		defer close(done)
		if previous != nil {
			<-*previous
		}
		if operation() != nil {
			_ = c.Conn.Close()
		}
	}()
	return nil
}

func (c *pausableConn) writeData(data []byte) (int, error) {
	if !c.waitWhilePaused() {
		return 0, net.ErrClosed
	}
	c.node.sentBytes.Add(int64(len(data)))
	if c.node.isDownloadSlow.Load() {
		return c.writeThrottled(data)
	}
	return c.Conn.Write(data)
}

func (c *pausableConn) writeThrottled(data []byte) (int, error) {
	writtenBytes := 0
	for writtenBytes < len(data) {
		if limit := int(c.node.maxDownloadBytes.Load()); limit > 0 && writtenBytes >= limit {
			<-c.process.lifetime.Done()
			return writtenBytes, net.ErrClosed
		}
		size, err := c.Conn.Write(data[writtenBytes:min(writtenBytes+1<<10, len(data))])
		if writtenBytes += size; err != nil {
			return writtenBytes, err
		}
		time.Sleep(time.Millisecond)
	}
	return writtenBytes, nil
}

// waitWhilePaused returns false if the node has been killed.
func (c *pausableConn) waitWhilePaused() bool {
	for (c.node.isPaused.Load() || c.dropCount != c.node.dropCount.Load()) && c.process.lifetime.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return c.process.lifetime.Err() == nil
}
