package router

import (
	"bytes"
	"context"

	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/retrypolicy"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// maxPooledBufferBytes is the largest buffer that a pooled call keeps.
const maxPooledBufferBytes = 16 << 10

// GetResult is the answer to a read of one key.
type GetResult struct {
	// Item is the zero value unless IsFound.
	Item
	IsFound       bool
	ReadTimestamp Timestamp
	ServedBy      ServedBy
	source        readGeneration
}

// Get implements client.Client.Get.
func (c *Client) Get(ctx context.Context, key []byte, options ReadOptions) (GetResult, error) {
	if ctx.Err() != nil {
		return GetResult{}, AddContextError(ctx, exportError(errCanceled))
	}
	now := c.time.ReadMonotonic()
	get := c.readCalls.Get().(*getCall)
	get.callerMemory = c.findReservation(ctx)
	get.beginCall(c, key, &options, now, c.getDeadline(ctx, now), ctx.Done())
	if !c.waitForCall(ctx, get.finished) {
		// The call may still be in flight, so it does not return to the pool.
		return GetResult{}, AddContextError(ctx, exportError(errCanceled))
	}
	result, err := get.result, get.err
	get.releaseCall(c)
	return result, AddContextError(ctx, err)
}

// GetAsync implements client.Client.GetAsync.
func (c *Client) GetAsync(key []byte, options ReadOptions, done func(GetResult, error)) {
	now := c.time.ReadMonotonic()
	get := c.readCalls.Get().(*getCall)
	get.done = done
	get.beginCall(c, key, &options, now, now.Add(c.config.Timeout), nil)
}

// getCall is a pooled read of one key.
type getCall struct {
	readCall
	keys [1][]byte
	// done is nil for a blocking call, which leaves its outcome in result and err and then signals finished.
	done     func(GetResult, error)
	result   GetResult
	err      error
	finished chan struct{}
}

func newGetCall() any {
	get := &getCall{finished: make(chan struct{}, 1)}
	get.receiver, get.request.Keys = get, get.keys[:]
	return get
}

func (g *getCall) beginCall(client *Client, key []byte, options *ReadOptions, now, deadline hlc.Instant, canceled <-chan struct{}) {
	if g.prepareCall(client, key, options, now, deadline, canceled) {
		g.dispatchIfValid(now)
	}
}

// prepareCall returns false if invalid options have ended the call.
func (g *getCall) prepareCall(client *Client, key []byte, options *ReadOptions, now, deadline hlc.Instant, canceled <-chan struct{}) bool {
	g.client = client
	plan, err := client.planRead(options, now, deadline)
	if err != nil {
		g.receiveError(err)
		return false
	}
	g.keys[0] = append(g.keys[0][:0], key...)
	g.initializeCall(client, &plan, now, canceled)
	return true
}

func (g *getCall) dispatchIfValid(now hlc.Instant) {
	if err := meta.ValidateKey(g.key); err != nil {
		// An oversized key must not stay in the pool.
		g.keys[0], g.key = nil, nil
		g.receiveError(err)
		return
	}
	g.dispatchAttempt(now)
}

func (g *getCall) receiveRows() error {
	if g.done == nil {
		g.reply.Rows = bytes.Clone(g.reply.Rows)
	}
	result, err := newGetResult(&g.reply, g.getServedBy())
	if err == nil {
		g.deliverResult(&result, nil)
	}
	return err
}

// newGetResult returns a result that aliases the rows of reply, or an error if they are malformed.
func newGetResult(reply *dataprotocol.RowsReply, servedBy ServedBy) (result GetResult, err error) {
	result = GetResult{ReadTimestamp: reply.Timestamp, ServedBy: servedBy, IsFound: len(reply.Rows) > 0}
	result.source = readGeneration{reply.Generation, true}
	if result.IsFound {
		var row dataprotocol.Row
		row, err = reply.Rows.TakeRow()
		result.Item = Item(row)
	}
	return result, err
}

func (g *getCall) receiveError(cause *Error) {
	if cause != errClockCorrected {
		g.deliverResult(&GetResult{}, exportError(cause))
		return
	}
	g.request.Timestamp, g.retry.Round, g.retry.LastError = g.measurement.measureTimestamp(g.client), retrypolicy.Round{}, cause
	g.retryAttempt()
}

func (g *getCall) deliverResult(result *GetResult, err error) {
	if g.done == nil {
		g.result, g.err = *result, err
		g.finished <- struct{}{}
		return
	}
	g.done(*result, err)
	g.releaseCall(g.client)
}

func (g *getCall) releaseCall(client *Client) {
	if g.done == nil {
		g.result, g.err = GetResult{}, nil
	}
	g.done, g.reply.Rows, g.callerMemory = nil, nil, nil
	bufferpool.PoisonBuffer(g.inlineBuffer)
	bufferpool.PoisonBuffer(g.keys[0])
	if cap(g.inlineBuffer) > maxPooledBufferBytes {
		g.inlineBuffer = nil
	}
	client.readCalls.Put(g)
}
