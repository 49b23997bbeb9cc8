package workload

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	// replyIndexBits of an ID select a key of get_each, and the others a call.
	replyIndexBits = 16
	// maxPipelineMessageBytes bounds a message of several calls.
	maxPipelineMessageBytes = 256 << 10
)

// pipelineDriver is a grpcDriver whose gateways are pipelines. It sends the gets of one tick as one get_each.
type pipelineDriver struct {
	*grpcDriver
}

func newPipelineDriver(unary *grpcDriver) pipelineDriver {
	for i, gateway := range unary.gateways {
		unary.gateways[i] = &pipelineClient{KVClient: gateway, timeout: unary.timeout}
	}
	return pipelineDriver{unary}
}

func (d pipelineDriver) startGets(request *ReadRequest, done func(int, client.GetResult, error)) {
	get := &tidemarkv1.GetRequest{Keys: make([][]byte, len(request.Keys)), Options: encodeReadOptions(request)}
	for i, key := range request.Keys {
		get.Keys[i] = bytes.Clone(key)
	}
	gateway := d.gateways[rand.N(len(d.gateways))].(*pipelineClient)
	gateway.startCall(&tidemarkv1.Call{Request: &tidemarkv1.Call_GetEach{GetEach: get}}, len(get.GetKeys()), func(index int, reply *tidemarkv1.Reply, err error) {
		if err != nil {
			done(index, client.GetResult{}, apiconvert.FromStatus(err))
			return
		}
		result := client.GetResult{ReadTimestamp: client.Timestamp(reply.GetGet().GetReadTimestamp())}
		for _, replica := range reply.GetGet().GetServedBy() {
			result.ServedBy = decodeServedBy(replica)
		}
		for _, item := range reply.GetGet().GetItems() {
			result.IsFound, result.Item = true, decodeItem(item)
		}
		done(index, result, nil)
	})
}

// pipelineClient sends the calls of one gateway on a pipeline, which it opens again after a failure.
type pipelineClient struct {
	tidemarkv1.KVClient
	timeout time.Duration

	mutex sync.Mutex
	// current is nil until a call needs a stream. mutex guards its fields too.
	current    *pipelineStream
	lastNumber uint64
}

type pipelineStream struct {
	pending    map[uint64]*pipelineCall
	unsent     []*tidemarkv1.Call
	wakeSender chan struct{}
}

type pipelineCall struct {
	// done gets a nil reply if the stream fails. isAnswered and remainingCount belong to the stream's receiver.
	done           func(index int, reply *tidemarkv1.Reply, err error)
	isAnswered     []bool
	remainingCount int
	startedAt      time.Time
}

func (c *pipelineClient) Get(_ context.Context, request *tidemarkv1.GetRequest, _ ...grpc.CallOption) (*tidemarkv1.GetResponse, error) {
	reply, err := c.runCall(&tidemarkv1.Call{Request: &tidemarkv1.Call_Get{Get: request}})
	return reply.GetGet(), err
}

func (c *pipelineClient) Scan(_ context.Context, request *tidemarkv1.ScanRequest, _ ...grpc.CallOption) (*tidemarkv1.ScanResponse, error) {
	reply, err := c.runCall(&tidemarkv1.Call{Request: &tidemarkv1.Call_Scan{Scan: request}})
	return reply.GetScan(), err
}

func (c *pipelineClient) Write(_ context.Context, request *tidemarkv1.WriteRequest, _ ...grpc.CallOption) (*tidemarkv1.WriteResponse, error) {
	reply, err := c.runWrite(&tidemarkv1.Call{Request: &tidemarkv1.Call_Write{Write: request}})
	return reply.GetWrite(), err
}

func (c *pipelineClient) runWrite(call *tidemarkv1.Call) (*tidemarkv1.Reply, error) {
	reply, err := c.runCall(call)
	if reply == nil {
		// The status of a stream is no verdict on its writes.
		return nil, client.ErrOutcomeUnknown
	}
	return reply, err
}

func (c *pipelineClient) runCall(call *tidemarkv1.Call) (reply *tidemarkv1.Reply, err error) {
	finished := make(chan struct{})
	c.startCall(call, 1, func(_ int, received *tidemarkv1.Reply, failure error) {
		reply, err = received, failure
		close(finished)
	})
	<-finished
	return reply, err
}

func (c *pipelineClient) startCall(call *tidemarkv1.Call, replyCount int, done func(int, *tidemarkv1.Reply, error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil {
		c.current = &pipelineStream{pending: map[uint64]*pipelineCall{}, wakeSender: make(chan struct{}, 1)}
		go c.runStream(c.current)
	}
	c.lastNumber++
	call.Id, call.Timeout = c.lastNumber<<replyIndexBits, durationpb.New(c.timeout)
	c.current.pending[c.lastNumber] = &pipelineCall{done: done, isAnswered: make([]bool, replyCount), remainingCount: replyCount, startedAt: time.Now()}
	c.current.unsent = append(c.current.unsent, call)
	select {
	case c.current.wakeSender <- struct{}{}:
	default:
	}
}

func (c *pipelineClient) runStream(s *pipelineStream) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go c.cancelIfLate(ctx, s, cancel)
	stream, err := c.Pipeline(ctx)
	if err == nil {
		go c.sendCalls(s, stream)
		err = c.receiveReplies(s, stream)
	}
	c.detachStream(s)
	c.mutex.Lock()
	abandoned := s.pending
	s.pending = nil
	c.mutex.Unlock()
	for _, call := range abandoned {
		for index, isAnswered := range call.isAnswered {
			if !isAnswered {
				call.done(index, nil, err)
			}
		}
	}
}

// detachStream makes later calls open a new stream, and the sender close its side of s.
func (c *pipelineClient) detachStream(s *pipelineStream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == s {
		c.current = nil
		close(s.wakeSender)
	}
}

func (c *pipelineClient) cancelIfLate(ctx context.Context, s *pipelineStream, cancel func()) {
	for retry.SleepFor(ctx, replyGracePeriod) == nil {
		c.mutex.Lock()
		for _, call := range s.pending {
			if time.Since(call.startedAt) > c.timeout+replyGracePeriod {
				cancel()
			}
		}
		c.mutex.Unlock()
	}
}

// sendCalls ignores errors, because the receiver gets the stream's status.
func (c *pipelineClient) sendCalls(s *pipelineStream, stream tidemarkv1.KV_PipelineClient) {
	for range s.wakeSender {
		c.mutex.Lock()
		calls := s.unsent
		s.unsent = nil
		c.mutex.Unlock()
		for len(calls) > 0 {
			count := 1
			for sizeBytes := calls[0].SizeVT(); count < len(calls); count++ {
				if sizeBytes += calls[count].SizeVT(); sizeBytes > maxPipelineMessageBytes {
					break
				}
			}
			_ = stream.Send(&tidemarkv1.PipelineRequest{Calls: calls[:count]})
			calls = calls[count:]
		}
	}
	_ = stream.CloseSend()
}

func (c *pipelineClient) receiveReplies(s *pipelineStream, stream tidemarkv1.KV_PipelineClient) error {
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		if response.GetIsDraining() {
			c.detachStream(s)
		}
		for _, reply := range response.GetReplies() {
			if err := c.deliverReply(s, reply); err != nil {
				return err
			}
		}
	}
}

func (c *pipelineClient) deliverReply(s *pipelineStream, reply *tidemarkv1.Reply) error {
	number, index := reply.GetId()>>replyIndexBits, int(reply.GetId()&(1<<replyIndexBits-1))
	c.mutex.Lock()
	call := s.pending[number]
	if call == nil || index >= len(call.isAnswered) || call.isAnswered[index] {
		c.mutex.Unlock()
		return meta.NewError(meta.CodeUnavailable, "the gateway replied to ID %d, which is not pending", reply.GetId())
	}
	call.isAnswered[index] = true
	if call.remainingCount--; call.remainingCount == 0 {
		delete(s.pending, number)
	}
	c.mutex.Unlock()
	var err error
	if failure := reply.GetError(); failure != nil {
		err = apiconvert.ToStatus(apiconvert.DecodeError(failure))
	}
	call.done(index, reply, err)
	return nil
}
