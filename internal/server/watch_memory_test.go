package server

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// pausedWatchCount messages of 1 MiB, with their encodings, exceed the memory that a limitedNode has for watches.
const pausedWatchCount = limitedMemoryBytes/8/(2<<20) + 4

func TestPausedWatchConsumers(t *testing.T) {
	testkit.SkipInQuickRun(t)
	t.Setenv("GOMEMLIMIT", "off") // As in TestClientLimits.
	runWithAndWithoutTLS(t, "snapshots are reset", func(n limitedNode) {
		checkPausedCalls(n, func(ctx context.Context, service v1.ChangesClient) grpc.ClientStream {
			return requireValue(service.Watch(ctx, &v1.WatchRequest{Snapshot: true}))
		})
	})
	runWithAndWithoutTLS(t, "watches of changes are reset", func(n limitedNode) {
		timestamp := n.putLargeValue("large") - 1
		checkPausedCalls(n, func(ctx context.Context, service v1.ChangesClient) grpc.ClientStream {
			return requireValue(service.Watch(ctx, &v1.WatchRequest{Timestamp: timestamp}))
		})
	})
	if runtime.GOOS == "linux" {
		runWithAndWithoutTLS(t, "HTTP watches that wait for memory omit nothing", checkHTTPWatchesTakeTurns)
	}
}

func (n limitedNode) putLargeValue(key string) (timestamp int64) {
	options := &v1.WriteOptions{RequestId: fmt.Sprint(rand.Uint64())}
	request := &v1.PutRequest{Key: []byte(key), Value: bytes.Repeat([]byte("v"), meta.MaxValueBytes), Options: options}
	kv := v1.NewKVClient(n.dialGRPC())
	testkit.WaitUntil(n.t, testTimeout, "a put succeeds", func() bool {
		response, err := kv.Put(newContext(n.t), request)
		timestamp = response.GetTimestamp()
		return err == nil
	})
	return timestamp
}

// receiveChange returns the error that ends stream before its next change.
func receiveChange(stream grpc.ClientStream) error {
	for {
		var response v1.WatchResponse
		if err := stream.RecvMsg(&response); err != nil || len(response.GetChanges()) > 0 {
			return err
		}
	}
}

func checkPausedCalls(n limitedNode, open func(context.Context, v1.ChangesClient) grpc.ClientStream) {
	connection := n.dialGRPC(grpc.WithStaticStreamWindowSize(64 << 10))
	var paused []grpc.ClientStream
	for range pausedWatchCount {
		stream := open(newContext(n.t), v1.NewChangesClient(connection))
		requireValue(stream.Header())
		paused = append(paused, stream)
	}
	metrics := n.dialHTTP()
	testkit.WaitUntil(n.t, testTimeout, "a paused watch has ended", func() bool {
		return !strings.Contains(metrics.sendRequest(formatGet("/metrics")), fmt.Sprintf("\ntidemark_watches %d\n", pausedWatchCount))
	})
	// The connection of the paused watches still works.
	testkit.RequireNoError(n.t, receiveChange(open(newContext(n.t), v1.NewChangesClient(connection))))
	n.putLargeValue("other")
	for _, stream := range paused {
		if err := receiveChange(stream); status.Code(err) == codes.ResourceExhausted {
			return
		}
	}
	n.t.Errorf("none of %d paused watches has ended with %s", pausedWatchCount, codes.ResourceExhausted)
}

func TestShutdownDoesNotWaitForAPausedWatch(t *testing.T) {
	testkit.SkipInQuickRun(t)
	n := limitedNode{testNode: newTestNode(t, func(config *Config) { config.ShutdownTimeout = time.Hour }).startNode()}
	requireValue(n.getAdmin().Init(newContext(t), &v1.InitRequest{ExpectedNodeCount: 1}))
	n.putLargeValue("large")
	service := v1.NewChangesClient(n.dialGRPC(grpc.WithStaticStreamWindowSize(64 << 10)))
	ctx := newContext(t)
	stream := requireValue(service.Watch(ctx, &v1.WatchRequest{Snapshot: true}))
	// The first cursor directly precedes the page.
	for cursor := ""; cursor == ""; {
		cursor = requireValue(stream.Recv()).GetCursor()
	}
	n.cancel()
	testkit.RequireNoError(t, n.waitForExit())
	testkit.RequireNoError(t, ctx.Err()) // The timeout of the watch would end it too.
}

func checkHTTPWatchesTakeTurns(n limitedNode) {
	const valueCount = 3
	n.expectKeysInHTTPWatches(n.putLargeValues(valueCount), valueCount)
}

// putLargeValues writes the keys from "0" on, and returns a timestamp before them.
func (n limitedNode) putLargeValues(keyCount int) int64 {
	timestamp := n.putLargeValue("0") - 1
	for index := 1; index < keyCount; index++ {
		n.putLargeValue(fmt.Sprint(index))
	}
	return timestamp
}

// expectKeysInHTTPWatches runs more watches at once than the node has memory for.
func (n limitedNode) expectKeysInHTTPWatches(timestamp int64, keyCount int) {
	results := make(chan error, pausedWatchCount)
	for range cap(results) {
		conn := n.dialHTTP()
		requireValue(io.WriteString(conn, formatGet(fmt.Sprintf("/v1/watch?timestamp=%d", timestamp))))
		go func() { results <- readWatchedKeys(conn.reader, keyCount) }()
	}
	for range cap(results) {
		testkit.RequireNoError(n.t, <-results)
	}
}

// readWatchedKeys expects the keys from "0" on, in order.
func readWatchedKeys(input *bufio.Reader, keyCount int) error {
	response, err := http.ReadResponse(input, nil) //nolint:bodyclose // dialHTTP closes the connection.
	if err != nil {
		return err
	}
	for lines, index := bufio.NewReader(response.Body), 0; index < keyCount; {
		line, err := lines.ReadBytes('\n')
		switch expected := fmt.Appendf(nil, `{"key":"%d"`, index); {
		case err != nil:
			return err
		case bytes.HasPrefix(line, expected):
			index++
		case !bytes.HasPrefix(line, []byte(`{"resolved_timestamp"`)):
			return fmt.Errorf("the watch has sent %.100q, expected %s", line, expected)
		}
	}
	return nil
}

func TestWatchesOfAGatewayWithoutAReplicaTakeTurns(t *testing.T) {
	const valueCount = 3
	t.Setenv("GOMEMLIMIT", "off") // As in TestClientLimits.
	nodes := startNodes(t, 4, func(config *Config) { config.MemoryBytes = limitedMemoryBytes })
	requireValue(nodes[0].getAdmin().Init(newContext(t), &v1.InitRequest{ExpectedNodeCount: uint32(len(nodes))}))
	waitUntilReady(nodes...)
	timestamp := limitedNode{testNode: nodes[0]}.putLargeValues(valueCount)
	// Three replicas leave one of the nodes to subscribe to another.
	for _, node := range nodes {
		n := limitedNode{testNode: node}
		service := v1.NewChangesClient(n.dialGRPC(grpc.WithStaticStreamWindowSize(64 << 10)))
		// These hold the gateway's memory, but none of the replica's.
		for range pausedWatchCount {
			requireValue(requireValue(service.Watch(newContext(t), &v1.WatchRequest{Prefix: []byte("0"), Timestamp: timestamp})).Header())
		}
		n.expectKeysInHTTPWatches(timestamp, valueCount)
	}
}
