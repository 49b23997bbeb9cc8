package dataservice

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	fastdurationpb "github.com/planetscale/vtprotobuf/types/known/durationpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// What a call in progress takes besides its encoding: each of its point reads, or its goroutine.
const (
	pointReadBytes = 768
	goroutineBytes = 4 << 10
)

// pipelineCall is one Call, from its decoding to its last reply.
type pipelineCall struct {
	*pipeline
	id            uint64
	receivedAt    time.Time
	sendTimestamp hlc.Timestamp
	requestField  protowire.Number
	// operation is nil if requestField is zero.
	operation *kvOperation
	// encodedTimeout and encodedRequest are valid until startCall returns.
	encodedTimeout, encodedRequest []byte

	// cancellation is nil unless the call is a write.
	cancellation *writeCancellation

	memory         budget.Reservation
	remainingCount atomic.Int32
}

func (c *pipelineCall) decodeHeader(encoded []byte) *meta.Error {
	return visitFields(encoded, func(number protowire.Number, value []byte) {
		switch {
		case number == idField:
			c.id, _ = protowire.ConsumeVarint(value)
		case number == timeoutField:
			c.encodedTimeout = mergeMessages(c.encodedTimeout, value)
		case number == sendTimestampField:
			timestamp, _ := protowire.ConsumeVarint(value)
			c.sendTimestamp = hlc.Timestamp(timestamp)
		case number == c.requestField:
			c.encodedRequest = mergeMessages(c.encodedRequest, value)
		case int(number) < len(kvOperations) && kvOperations[number] != nil:
			c.requestField, c.operation, c.encodedRequest = number, kvOperations[number], mergeMessages(nil, value)
		}
	})
}

// mergeMessages adds an occurrence of a message field to the earlier ones, which protobuf merges. It never writes to the buffer of next.
func mergeMessages(merged, next []byte) []byte {
	if merged == nil {
		return slices.Clip(next)
	}
	return append(merged, next...)
}

// startCall leads to exactly one call of finishCall.
func (c *pipelineCall) startCall(ctx context.Context) {
	c.memory = c.admission.GetShare().NewReservation()
	if c.operation != nil && c.operation.isWrite {
		c.cancellation = c.writes.addWrite(ctx, c.id)
		ctx = c.cancellation.ctx
	}
	ctx, err := c.admitCall(ctx)
	if err == nil {
		err = c.operation.start(ctx, c)
	}
	if err == nil {
		return
	}
	replyCount := 1
	if c.requestField == getEachField {
		keyCount, _ := countElements(c.encodedRequest)
		replyCount = max(keyCount, 1)
	}
	for index := range uint64(replyCount) {
		c.replies.waitForCapacity()
		c.replies.addError(c.id+index, err)
	}
	c.finishCall()
}

func (c *pipelineCall) admitCall(ctx context.Context) (context.Context, error) {
	if c.requestField == 0 {
		return nil, meta.NewError(meta.CodeInvalidArgument, "call %d has no request that this node knows", c.id)
	}
	caller, requestErr := c.authorize(ctx, c.operation.method)
	if requestErr != nil {
		return nil, requestErr
	}
	if c.operation.isWrite && !c.memory.MarkWaiting() || !c.memory.Reserve(len(c.encodedRequest)) {
		return nil, budget.ErrExhausted
	}
	// Without an explicit default, the stream's deadline would take its place.
	timeout := router.DefaultTimeout
	if c.encodedTimeout != nil {
		var decoded durationpb.Duration
		err := (*fastdurationpb.Duration)(&decoded).UnmarshalVT(c.encodedTimeout)
		if timeout = decoded.AsDuration(); err != nil || timeout <= 0 {
			return nil, meta.NewError(meta.CodeInvalidArgument, "timeout is %s, expected a positive duration", timeout)
		}
	}
	return budget.WithReservation(router.WithTimeout(caller.AttachTo(ctx), timeout), &c.memory), nil
}

func startGet(ctx context.Context, c *pipelineCall) error {
	if keyCount, _ := countElements(c.encodedRequest); keyCount == 1 || keyCount > 1 && c.requestField == getEachField {
		return c.startPointReads(ctx, keyCount)
	}
	return startUnary(ctx, c, tidemarkv1.KVServer.Get)
}

// requestPointer is a pointer to a generated request message.
type requestPointer[Request any] interface {
	*Request
	batchRequest
}

func newUnaryStarter[Request any, Pointer requestPointer[Request], Response encodable](
	handle func(tidemarkv1.KVServer, context.Context, Pointer) (Response, error),
) callStarter {
	return func(ctx context.Context, c *pipelineCall) error { return startUnary(ctx, c, handle) }
}

// startUnary runs the handler of a unary method on another goroutine.
func startUnary[Request any, Pointer requestPointer[Request], Response encodable](
	ctx context.Context, c *pipelineCall, handle func(tidemarkv1.KVServer, context.Context, Pointer) (Response, error),
) error {
	request := Pointer(new(Request))
	if requestErr := decodeBatch(ctx, c.encodedRequest, request, c.operation.elementBytes); requestErr != nil {
		return requestErr
	}
	if !c.memory.Reserve(goroutineBytes) {
		return budget.ErrExhausted
	}
	c.workers.Add(1)
	c.unaryWorkers.startTask(func() {
		defer c.workers.Done()
		defer c.finishCall()
		if c.operation.isWrite {
			var requestErr *meta.Error
			if ctx, requestErr = AdmitWrite(ctx, c.gateway, c.receivedAt, c.sendTimestamp); requestErr != nil {
				c.replies.addError(c.id, requestErr)
				return
			}
		}
		response, err := handle(&c.unary, ctx, request)
		// A read keeps the memory of a large reply until the queue has charged it.
		spareBytes := c.memory.GetSpareBytes()
		isReserved := err == nil && spareBytes > budget.GuaranteedBytes && response.SizeVT() <= spareBytes
		if !isReserved {
			c.memory.Close()
		}
		if err != nil {
			c.replies.addError(c.id, err)
			return
		}
		// Only a call without effects may fail after its handler has succeeded.
		c.replies.addResponse(c.id, c.requestField, response, !c.operation.isWrite && !isReserved)
		c.memory.RecycleRowBuffers()
	})
	return nil
}

// startPointReads needs no goroutine, and sends one packet to each node that has some of the keys.
func (c *pipelineCall) startPointReads(ctx context.Context, keyCount int) error {
	request := tidemarkv1.GetRequest{Keys: c.keyBuffer[:0]}
	defer clear(c.keyBuffer[:min(keyCount, len(c.keyBuffer))])
	if requestErr := decodeBatch(ctx, c.encodedRequest, aliasingGet{&request}, pointReadBytes); requestErr != nil {
		return requestErr
	}
	options, err := decodeReadOptions(request.GetOptions())
	if err != nil {
		return err
	}
	c.remainingCount.Store(int32(len(request.GetKeys())))
	c.gateway.StartGets(ctx, request.GetKeys(), options, c.finishPointRead)
	return nil
}

func (c *pipelineCall) finishPointRead(index int, result router.GetResult, err error) {
	if err != nil {
		c.replies.addError(c.id+uint64(index), err)
	} else {
		c.replies.addGetResult(c.id+uint64(index), &result)
	}
	if c.remainingCount.Add(-1) == 0 {
		c.finishCall()
	}
}

func (c *pipelineCall) finishCall() {
	if c.cancellation != nil {
		c.writes.removeWrite(c.id, c.cancellation)
	}
	c.memory.Close()
	c.replies.endCall()
}
