package record

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/audit/history"
	"github.com/tidemark-db/tidemark/client"
	pb "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const mebibyte = 1 << 20

// getMemoryLimit returns what the manual says to give a process with that --memory.
func getMemoryLimit(memory string) (int64, error) {
	var size int64
	var unit string
	_, err := fmt.Sscanf(memory, "%d%s", &size, &unit)
	size *= map[string]int64{"MiB": mebibyte, "GiB": 1024 * mebibyte}[unit]
	switch {
	case err != nil || size <= 0:
		return 0, fmt.Errorf("--memory is %q; expected a whole number of MiB or GiB", memory)
	case size < 512*mebibyte:
		return size * 3 / 2, nil
	}
	return size * 5 / 4, nil
}

// runClients runs clientCount misbehaving clients of the affected node, and samples its memory meanwhile.
func (in *injection) runClients(clientCount int, runClient func(ctx context.Context, n *node, clientIndex int)) error {
	const duration = 8 * time.Second
	limit, err := getMemoryLimit(in.config.Memory)
	if err != nil {
		return err
	}
	addSample := func(h *history.History, index history.NodeIndex, metrics map[string]float64) {
		h.MemorySamples = append(h.MemorySamples, history.MemorySample{
			Node: index, At: in.getNow(), ResidentBytes: int64(metrics["process_resident_memory_bytes"]), LimitBytes: limit,
		})
	}
	n := in.cluster.Nodes[in.nodes[0]]
	return in.runWithWorkers(clientCount, func(ctx context.Context, clientIndex int) { runClient(ctx, n, clientIndex) },
		func() error { return in.sampleMetrics(duration, addSample) })
}

// sendAndStall sends request on a new connection, reads nothing, and keeps the connection until ctx ends. The node may close it.
func sendAndStall(ctx context.Context, address string, request []byte) {
	connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	_, _ = connection.Write(request)
	<-ctx.Done()
}

// stallingConn stops reading after remainingBytes, until done is closed.
type stallingConn struct {
	net.Conn
	remainingBytes int
	done           <-chan struct{}
}

func (c *stallingConn) Read(buffer []byte) (int, error) {
	if c.remainingBytes <= 0 {
		<-c.done
	}
	count, err := c.Conn.Read(buffer)
	c.remainingBytes -= count
	return count, err
}

// getAndStall sends several gRPC gets of keys on a new connection, and takes only the start of the first reply.
func getAndStall(ctx context.Context, address string, keys []string) {
	const callCount = 10
	api, err := dialGRPC(address, grpc.WithContextDialer(func(dialContext context.Context, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(dialContext, "tcp", address)
		return &stallingConn{connection, paddingValueBytes, ctx.Done()}, err
	}))
	if err != nil {
		return
	}
	defer api.connection.Close()
	var group sync.WaitGroup
	for range callCount {
		group.Go(func() {
			_, _ = api.kv.Get(ctx, &pb.GetRequest{Keys: convertKeys(keys)}, grpc.MaxCallRecvMsgSize(64*mebibyte))
		})
	}
	group.Wait()
}

// stallClients has clients that never take their large replies, or never finish their requests.
func (in *injection) stallClients() error {
	const clientCount, keyCount = 24, 32
	keys := make([]string, keyCount)
	for i := range keyCount {
		keys[i] = fmt.Sprintf("padding/stalled-%d", i)
		if _, err := in.goClients[0].db.Put(in.ctx, []byte(keys[i]), []byte(strings.Repeat("v", paddingValueBytes)), client.WriteOptions{}); err != nil {
			return err
		}
	}
	requests := [][]byte{
		fmt.Appendf(nil, "GET /v1/get?key=%s HTTP/1.1\r\nHost: localhost\r\n\r\n", strings.Join(keys, "&key=")),
		fmt.Appendf(nil, "POST /v1/put HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n{\"value\": \"%s", mebibyte, strings.Repeat("v", mebibyte/2)),
	}
	return in.runClients(clientCount, func(ctx context.Context, n *node, clientIndex int) {
		if kind := clientIndex % (len(requests) + 1); kind < len(requests) {
			sendAndStall(ctx, n.HTTPAddress, requests[kind])
		} else {
			getAndStall(ctx, n.Address, keys)
		}
	})
}

// sendOversizedRequests sends URLs and batches beyond the limits, which the node must refuse without buffering them all.
func (in *injection) sendOversizedRequests() error {
	const clientCount = 16
	url := fmt.Appendf(nil, "GET /v1/get?key=%s HTTP/1.1\r\nHost: localhost\r\n\r\n", strings.Repeat("k", 20*mebibyte))
	return in.runClients(clientCount, func(ctx context.Context, n *node, clientIndex int) {
		if clientIndex%2 == 0 {
			sendAndStall(ctx, n.HTTPAddress, url)
		} else {
			repeatBatch(ctx, n.Address, 18)
		}
	})
}

// sendLargeBatches sends valid batches, together several times the node's memory.
func (in *injection) sendLargeBatches() error {
	const clientCount = 64
	return in.runClients(clientCount, func(ctx context.Context, n *node, _ int) { repeatBatch(ctx, n.Address, 15) })
}

// repeatBatch sends a gRPC batch of putCount values of 1 MiB every second, on a new connection. Failures do not matter.
func repeatBatch(ctx context.Context, address string, putCount int) {
	mutation := encodeMutation(attempt{Write: &history.Write{Key: "padding/batch", Value: strings.Repeat("v", mebibyte)}})
	batch := &pb.WriteRequest{Mutations: slices.Repeat([]*pb.Mutation{mutation}, putCount)}
	api, err := dialGRPC(address)
	if err != nil {
		return
	}
	defer api.connection.Close()
	for ; ctx.Err() == nil; sleepFor(ctx, time.Second) {
		_, _ = api.kv.Write(ctx, batch, grpc.WaitForReady(true))
	}
}

// openConnections opens more connections than the node admits. Half of them make a request first.
func (in *injection) openConnections() error {
	const connectionCount = 5000
	request := fmt.Appendf(nil, "GET /v1/get?key=%s&staleness=3s HTTP/1.1\r\nHost: localhost\r\n\r\n", in.keys[0])
	return in.runClients(connectionCount, func(ctx context.Context, n *node, clientIndex int) {
		sleepFor(ctx, time.Duration(clientIndex)*time.Millisecond)
		switch clientIndex % 4 {
		case 0:
			sendAndStall(ctx, n.Address, nil)
		case 1:
			sendAndStall(ctx, n.HTTPAddress, nil)
		default:
			sendAndStall(ctx, n.HTTPAddress, request)
		}
	})
}
