package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

type testPipeline struct {
	v1.KV_PipelineClient
	t *testing.T
}

func openPipeline(ctx context.Context, t *testing.T, connection *grpc.ClientConn) testPipeline {
	t.Helper()
	return testPipeline{requireValue(v1.NewKVClient(connection).Pipeline(ctx)), t}
}

// sendCalls sets testTimeout in the calls that have no timeout.
func (p testPipeline) sendCalls(calls ...*v1.Call) {
	p.t.Helper()
	for _, call := range calls {
		call.Timeout = cmp.Or(call.GetTimeout(), durationpb.New(testTimeout))
	}
	testkit.RequireNoError(p.t, p.Send(&v1.PipelineRequest{Calls: calls}))
}

// receiveReplies returns the next replyCount replies by ID.
func (p testPipeline) receiveReplies(replyCount int) map[uint64]*v1.Reply {
	p.t.Helper()
	replies := map[uint64]*v1.Reply{}
	for len(replies) < replyCount {
		response, err := p.Recv()
		testkit.RequireNoError(p.t, err)
		for _, reply := range response.GetReplies() {
			if replies[reply.GetId()] != nil {
				p.t.Fatalf("ID %d has two replies", reply.GetId())
			}
			replies[reply.GetId()] = reply
		}
	}
	return replies
}

// runCall returns the call's error code, or "ok".
func (p testPipeline) runCall(call *v1.Call) string {
	p.t.Helper()
	p.sendCalls(call)
	return cmp.Or(p.receiveReplies(1)[call.GetId()].GetError().GetCode(), "ok")
}

func newPutCall(id uint64, key, value string, options *v1.WriteOptions) *v1.Call {
	return &v1.Call{Id: id, Request: &v1.Call_Put{Put: &v1.PutRequest{Key: []byte(key), Value: []byte(value), Options: options}}}
}

func newGetEachCall(id uint64, options *v1.ReadOptions, keys ...string) *v1.Call {
	request := &v1.GetRequest{Options: options}
	for _, key := range keys {
		request.Keys = append(request.Keys, []byte(key))
	}
	return &v1.Call{Id: id, Request: &v1.Call_GetEach{GetEach: request}}
}

// With four nodes, some gateways forward.
func TestPipelineGivesEachCallItsOwnResult(t *testing.T) {
	for i, n := range startCluster(t, 4) {
		p, value := openPipeline(newContext(t), t, n.dialNode()), fmt.Sprint("value ", i)
		once := &v1.WriteOptions{RequestId: value}
		p.sendCalls(newPutCall(1, "a", value, once), newPutCall(2, "b", value, nil), newPutCall(3, "c", value, nil),
			&v1.Call{Id: 4, Request: &v1.Call_Write{Write: &v1.WriteRequest{Mutations: []*v1.Mutation{
				{Operation: &v1.Mutation_Put{Put: newPutCall(0, "d", value, nil).GetPut()}},
			}}}},
			&v1.Call{Id: 5, Request: &v1.Call_Delete{Delete: &v1.DeleteRequest{Key: []byte("e")}}})
		written := p.receiveReplies(5)
		latest := max(written[1].GetPut().GetTimestamp(), written[2].GetPut().GetTimestamp(), written[3].GetPut().GetTimestamp(),
			written[4].GetWrite().GetResults()[0].GetTimestamp(), written[5].GetDelete().GetTimestamp())

		exact := &v1.ReadOptions{Time: &v1.ReadOptions_Timestamp{Timestamp: latest}}
		calls := []*v1.Call{
			newPutCall(1, "a", "repeated", once), newPutCall(2, "later", value, nil), newPutCall(3, "b", "", &v1.WriteOptions{IfTimestamp: new(int64)}),
			{Id: 4, Request: &v1.Call_Get{Get: newGetEachCall(0, nil, "a", "d").GetGetEach()}},
			{Id: 5, Request: &v1.Call_Scan{Scan: &v1.ScanRequest{End: []byte("e")}}},
			{Id: 6}, {Id: 7, Timeout: durationpb.New(-1), Request: &v1.Call_Scan{}}, newGetEachCall(8, &v1.ReadOptions{Route: 17}, "a", "b"),
			newGetEachCall(10, exact, "a", "b", "c", "d", "e", ""), newGetEachCall(20, nil, "a", "b", "c", "d"),
		}
		p.sendCalls(calls...)
		testkit.RequireNoError(t, p.CloseSend())
		replies := p.receiveReplies(19)
		if _, err := p.Recv(); !errors.Is(err, io.EOF) {
			t.Errorf("the stream ended with %v, expected OK", err)
		}
		for _, id := range []uint64{10, 11, 12, 13, 20, 21, 22, 23} {
			if items := replies[id].GetGet().GetItems(); len(items) != 1 || string(items[0].GetValue()) != value || items[0].GetKey()[0] != "abcd"[id%10] {
				t.Errorf("reply %d is %v, expected %q", id, replies[id], value)
			}
		}
		for _, id := range []uint64{6, 7, 8, 9, 15} {
			if replies[id].GetError().GetCode() != string(meta.CodeInvalidArgument) {
				t.Errorf("reply %d is %v, expected invalid_argument", id, replies[id])
			}
		}
		for id, isExpected := range map[uint64]bool{
			1:  replies[1].GetPut().GetTimestamp() == written[1].GetPut().GetTimestamp(),
			2:  replies[2].GetPut().GetTimestamp() > latest,
			3:  replies[3].GetError().GetTimestamp() == written[2].GetPut().GetTimestamp(),
			4:  len(replies[4].GetGet().GetItems()) == 2,
			5:  len(replies[5].GetScan().GetItems()) == 4,
			14: replies[14].GetGet().GetReadTimestamp() == latest && len(replies[14].GetGet().GetItems()) == 0,
		} {
			if !isExpected {
				t.Errorf("gateway %d: reply %d is %v", i, id, replies[id])
			}
		}
	}
}

func TestPipelineCallsHaveTheirOwnTimeouts(t *testing.T) {
	nodes := startCluster(t, 3)
	nodes[0].putValue("a", "booked")
	nodes[0].waitForLocalValue("a", "booked")
	nodes[1].config.ShutdownTimeout, nodes[2].config.ShutdownTimeout = 0, 0
	stopNodes(nodes[1:]...)
	p := openPipeline(newContext(t), t, nodes[0].dialNode())
	strong := newGetEachCall(1, nil, "a")
	strong.Timeout = durationpb.New(100 * time.Millisecond)
	p.sendCalls(newPutCall(0, "a", "delivered", nil), strong)
	if reply := p.receiveReplies(1)[1]; reply.GetError() == nil {
		t.Fatalf("the first reply is %v, expected the error of the call with the short timeout", reply)
	}
}

// gatedConn delivers its input only while gate is not locked.
type gatedConn struct {
	net.Conn
	gate *sync.Mutex
}

func (c gatedConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.gate.Lock()
	defer c.gate.Unlock()
	return size, err
}

// A cancellation can wait behind a large message, so the node asks the client, which here answers only after it has canceled.
func TestPipelineStartsNoWriteOfACallerThatHasGone(t *testing.T) {
	n := limitedNode{testNode: startCluster(t, 1)[0]}
	var gate sync.Mutex
	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	p := openPipeline(ctx, t, n.dialGRPC(grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return gatedConn{conn, &gate}, err
	})))
	expectPrefix(t, p.runCall(newPutCall(1, "a", "booked", nil)), "ok")
	gate.Lock()
	defer gate.Unlock()
	p.sendCalls(newPutCall(2, "a", strings.Repeat("v", 512<<10), nil))
	testkit.SleepExcludingStalls(500 * time.Millisecond) // A write that is started at once commits within this time.
	cancel()
	n.waitForMetric(noReservedBytes)
	n.expectValue("a", "booked")
}

func TestShutdownDrainsPipelines(t *testing.T) {
	n := startCluster(t, 1)[0]
	closing, idle := openPipeline(newContext(t), t, n.dialNode()), openPipeline(newContext(t), t, n.dialNode())
	for _, p := range []testPipeline{closing, idle} {
		expectPrefix(t, p.runCall(newPutCall(1, "a", "booked", nil)), "ok")
	}
	var stopping sync.WaitGroup
	defer stopping.Wait()
	stopping.Go(func() { stopNodes(n) })
	for _, p := range []testPipeline{closing, idle} {
		if response, err := p.Recv(); !response.GetIsDraining() {
			t.Fatalf("received %v, %v, expected is_draining", response, err)
		}
	}
	closing.sendCalls(newPutCall(2, "a", "delivered", nil))
	testkit.RequireNoError(t, closing.CloseSend())
	reply := closing.receiveReplies(1)[2]
	if _, err := closing.Recv(); reply.GetPut() == nil || !errors.Is(err, io.EOF) {
		t.Errorf("the last reply is %v and the status %v, expected a timestamp and OK", reply, err)
	}
	// A call that arrives after the listeners have closed succeeds too, unless a stall has let the stream end first.
	const lateCallDelay = 400 * time.Millisecond // The frontend closes them after 100 ms without an HTTP request.
	time.Sleep(lateCallDelay)
	_ = idle.Send(&v1.PipelineRequest{Calls: []*v1.Call{newPutCall(3, "a", "late", nil)}})
	response, err := idle.Recv()
	if err == nil {
		if reply := response.GetReplies()[0]; reply.GetPut() == nil {
			t.Errorf("the late reply is %v, expected a timestamp", reply)
		}
		_, err = idle.Recv()
	}
	expectCode(t, err, meta.CodeUnavailable, "shutting down")
}

// A load balancer can send the replacement of a drained pipeline to the same node while that accepts connections.
func TestShutdownDrainsPipelinesOnlyAfterLoadBalancersHaveLeft(t *testing.T) {
	testkit.SkipInQuickRun(t)
	n := limitedNode{testNode: startCluster(t, 1)[0]}
	p := openPipeline(newContext(t), t, n.dialNode())
	expectPrefix(t, p.runCall(newPutCall(1, "a", "booked", nil)), "ok")
	expectPrefix(t, n.dialHTTP().sendRequest(formatGet("/readyz")), "200") // It has no user agent, like a check of HAProxy.
	n.cancel()
	if response, err := p.Recv(); !response.GetIsDraining() {
		t.Fatalf("received %v, %v, expected is_draining", response, err)
	}
	if conn, err := net.Dial("tcp", n.config.HTTPAddress); err == nil {
		_ = conn.Close()
		t.Error("the node has sent is_draining while it still accepts connections for a load balancer")
	}
}

func TestPipelineLimits(t *testing.T) {
	testkit.SkipInQuickRun(t)
	t.Setenv("GOMEMLIMIT", "off") // As in TestClientLimits.
	runWithAndWithoutTLS(t, "a paused consumer stops only itself", checkPausedConsumer)
	runWithAndWithoutTLS(t, "each message is admitted by itself", checkPipelineMessages)
}

func checkPausedConsumer(n limitedNode) {
	const callCount = 40
	t, connection := n.t, n.dialGRPC(grpc.WithStaticStreamWindowSize(64<<10))
	var calls []*v1.Call
	for id := range uint64(callCount) {
		calls = append(calls, newGetEachCall(id, largeGet.GetOptions(), "large"))
	}
	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	resumed, canceled, active := openPipeline(ctx, t, connection), openPipeline(ctx, t, connection), openPipeline(ctx, t, connection)
	testkit.WaitUntil(t, testTimeout, "the value's timestamp is closed", func() bool {
		active.sendCalls(calls[0])
		return len(active.receiveReplies(1)[0].GetGet().GetItems()) == 1
	})
	resumed.sendCalls(calls...)
	canceled.sendCalls(calls...)
	for range callCount / 4 {
		expectPrefix(t, active.runCall(calls[0]), "ok")
	}
	// Together the replies exceed the connection's share, so they succeed only if the node has waited for the consumer.
	for id, reply := range resumed.receiveReplies(callCount) {
		if len(reply.GetGet().GetItems()) != 1 {
			t.Fatalf("reply %d has the error %v, expected the value", id, reply.GetError())
		}
	}
	cancel()
	n.waitForMetric(noReservedBytes)

	openPipeline(newContext(t), t, connection).sendCalls(calls...)
	n.waitForMetric(`tidemark_dropped_connections_total{reason="stalled"} 1`)
	n.waitForMetric(noReservedBytes)
}

func checkPipelineMessages(n limitedNode) {
	t, p := n.t, openPipeline(newContext(n.t), n.t, n.dialGRPC(grpc.WithStaticStreamWindowSize(64<<10)))
	newBatch := func(count, valueBytes int) *v1.Call {
		put := &v1.Mutation_Put{Put: newPutCall(0, "k", strings.Repeat("v", valueBytes), nil).GetPut()}
		return &v1.Call{Request: &v1.Call_Write{Write: &v1.WriteRequest{Mutations: slices.Repeat([]*v1.Mutation{{Operation: put}}, count)}}}
	}
	for range 2 {
		expectPrefix(t, p.runCall(newBatch(15, 1_000_000)), "ok")
	}
	expectPrefix(t, p.runCall(newBatch(200_000, 0)), "invalid_argument")

	// Replies beyond the share fail one by one, and the stream continues.
	metrics, readCounter := n.dialHTTP(), regexp.MustCompile(`tidemark_reads_total{.*} (\d+)`)
	countReads := func() (total int) {
		for _, match := range readCounter.FindAllStringSubmatch(metrics.sendRequest(formatGet("/metrics")), -1) {
			count, _ := strconv.Atoi(match[1])
			total += count
		}
		return total
	}
	earlierCount := countReads()
	p.sendCalls(newGetEachCall(0, largeGet.GetOptions(), slices.Repeat([]string{"large"}, 60)...))
	testkit.WaitUntil(t, testTimeout, "all reads are served, and their replies unread", func() bool { return countReads() >= earlierCount+60 })
	codes := map[string]bool{}
	for _, reply := range p.receiveReplies(60) {
		codes[reply.GetError().GetCode()] = true
	}
	if expected := map[string]bool{"": true, "overloaded": true}; !maps.Equal(codes, expected) {
		t.Errorf("the error codes are %v, expected %v", codes, expected)
	}
	expectPrefix(t, p.runCall(newPutCall(0, "k", "", nil)), "ok")
	_ = p.Send(&v1.PipelineRequest{Calls: []*v1.Call{newBatch(21, meta.MaxValueBytes)}})
	if _, err := p.Recv(); !strings.Contains(fmt.Sprint(err), "gRPC message") {
		t.Errorf("an oversized message ended the stream with %v", err)
	}
	n.waitForMetric(noReservedBytes)
}

func TestPipelineMergesRepeatedOccurrencesOfAField(t *testing.T) {
	n := startCluster(t, 1)[0]
	n.putValue("a", "booked")
	call := &v1.Call{Id: 1, Request: &v1.Call_Put{Put: &v1.PutRequest{Options: &v1.WriteOptions{IfTimestamp: new(int64)}}}}
	// Unknown fields are encoded after the known ones.
	call.ProtoReflect().SetUnknown(requireValue(newPutCall(1, "a", "overwritten", nil).MarshalVT()))
	expectPrefix(t, openPipeline(newContext(t), t, n.dialNode()).runCall(call), "condition_failed")
}
