package router

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/retrypolicy"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// WriteOptions holds a write's conditions.
type WriteOptions struct {
	// IfTimestamp makes the write fail with ErrConditionFailed unless it is the key's current version.
	// A pointer to zero requires that the key is absent.
	IfTimestamp *Timestamp
	// MinTimestamp makes the write commit at or above it. The write waits for a timestamp that is within its timeout.
	// The Timestamp of another client's ErrOutcomeUnknown keeps that client's write from overwriting this one.
	MinTimestamp Timestamp
	// MaxTimestamp makes the write fail with ErrTimestampRefused rather than commit above it.
	MaxTimestamp Timestamp
	// RequestID makes separate calls idempotent: for at least 24 hours, a repeat with the same key and RequestID
	// returns the first result. After that, a UUIDv7 fails with ErrOutcomeUnknown, and any other ID is a new write.
	// It costs each replica a record on disk. Without it, the retries within one call still take effect at most once.
	RequestID string
	// SkipRequestID saves the replicas from recording the result, which suits bulk loads that can repeat a write.
	// The call then fails with ErrOutcomeUnknown at the first attempt that has no definite answer.
	SkipRequestID bool
	// The row of a put is absent from its commit timestamp plus TTL, or from ExpiresAt. With neither, it does not expire.
	TTL       time.Duration
	ExpiresAt Timestamp
}

// Write is a put, delete or increment of one key.
type Write struct {
	Key, Value []byte
	IsDelete   bool
	// IsIncrement adds Delta to the value, as Client.Increment does.
	IsIncrement bool
	Delta       int64
	WriteOptions
	// deletedSpan extends a delete to a span that starts at Key.
	deletedSpan *meta.Span
	// revoked makes the write a further attempt of that earlier one; see newRevocation.
	revoked *writeLifetime
}

// WriteResult is the outcome of a Write: an error, or the commit timestamp and the leaseholder that acknowledged it.
type WriteResult struct {
	Timestamp Timestamp
	NodeID    NodeID
	Region    Region
	Err       error
	// Value is the result of an increment.
	Value int64
}

// Put implements client.Client.Put.
func (c *Client) Put(ctx context.Context, key, value []byte, options WriteOptions) (Timestamp, error) {
	result := c.writeOne(ctx, Write{Key: key, Value: value, WriteOptions: options})
	return result.Timestamp, result.Err
}

// Delete implements client.Client.Delete.
func (c *Client) Delete(ctx context.Context, key []byte, options WriteOptions) (Timestamp, error) {
	result := c.writeOne(ctx, Write{Key: key, IsDelete: true, WriteOptions: options})
	return result.Timestamp, result.Err
}

// Increment implements client.Client.Increment.
func (c *Client) Increment(ctx context.Context, key []byte, delta int64, options WriteOptions) (IncrementResult, error) {
	result := c.writeOne(ctx, Write{Key: key, IsIncrement: true, Delta: delta, WriteOptions: options})
	return IncrementResult{Value: result.Value, Timestamp: result.Timestamp}, result.Err
}

func (c *Client) writeOne(ctx context.Context, write Write) WriteResult {
	if err := c.admitWaitingCall(ctx); err != nil {
		return WriteResult{Err: exportError(err)}
	}
	return c.runWrites(ctx, []Write{write})[0]
}

// WriteBatch implements client.Client.WriteBatch.
func (c *Client) WriteBatch(ctx context.Context, writes []Write) ([]WriteResult, error) {
	byteCount := 0
	for i := range writes {
		byteCount += len(writes[i].Key) + len(writes[i].Value)
	}
	if err := meta.ValidateRequestSize(len(writes), byteCount); err != nil || len(writes) == 0 {
		return nil, exportError(err)
	}
	if err := c.admitWaitingCall(ctx); err != nil {
		return nil, exportError(err)
	}
	return c.runWrites(ctx, writes), nil
}

// WriteAsync implements client.Client.WriteAsync.
func (c *Client) WriteAsync(write Write, done func(WriteResult)) {
	now := c.time.ReadMonotonic()
	pending := c.writeCalls.Get().(*writeCall)
	pending.done = done
	pending.beginCall(c, &write, now, now.Add(c.config.Timeout), nil, false)
}

// writeCall is a pooled write. It reports to done or to group, of which at most one is set.
type writeCall struct {
	call
	request dataprotocol.WriteRequest
	// lifetime is that of the last attempt.
	lifetime writeLifetime
	// storage holds the copies of the key and the value.
	storage       []byte
	reservedBytes int
	done          func(WriteResult)
	group         *writeGroup
	groupIndex    int
	state         connection.WriteState
	// ownTicket is that of call.
	ownTicket connection.Ticket
}

func newWriteCall() any { return &writeCall{} }

func (w *writeCall) beginCall(client *Client, write *Write, now, deadline hlc.Instant, canceled <-chan struct{}, isBulk bool) {
	policy := retrypolicy.Policy{Route: RouteLeaseholder, Kind: retrypolicy.KindIdempotentWrite}
	if write.SkipRequestID {
		policy.Kind = retrypolicy.KindNonIdempotentWrite
	}
	w.call = call{
		client: client, operation: w, callPolicy: callPolicy{Policy: policy, isBulk: isBulk},
		startedAt: now, deadline: deadline, canceled: canceled,
	}
	w.state, w.ticket, w.ownTicket = connection.WriteState{}, &w.ownTicket, newWriteTicket(w, len(write.Key)+len(write.Value))
	if err := w.buildRequest(write); err != nil {
		w.failCall(err)
		return
	}
	w.key = w.request.Key
	if write.revoked != nil {
		w.beginRevocation(write.revoked)
		return
	}
	w.dispatchFirstAttempt(now)
}

func (w *writeCall) buildRequest(write *Write) *Error {
	w.request.Write = meta.Write{
		Key: write.Key, Value: write.Value, IsDelete: write.IsDelete, MinTimestamp: write.MinTimestamp, MaxTimestamp: write.MaxTimestamp,
		IsIncrement: write.IsIncrement, Delta: write.Delta, TTL: write.TTL, ExpiresAt: write.ExpiresAt,
	}
	if write.deletedSpan != nil {
		w.request.IsRangeDelete, w.request.EndKey = true, write.deletedSpan.End
	}
	if write.IfTimestamp != nil {
		w.request.HasCondition, w.request.IfTimestamp = true, *write.IfTimestamp
	}
	if err := w.request.Validate(); err != nil {
		return err
	}
	switch {
	case write.SkipRequestID && write.RequestID != "":
		return meta.NewError(meta.CodeInvalidArgument, "RequestID %.64q is set together with SkipRequestID", write.RequestID)
	case write.RequestID != "":
		w.request.RequestID = meta.NewRequestID(write.Key, write.RequestID)
	case !write.SkipRequestID:
		w.request.Nonce = generateNonce()
	}
	size := callOverheadBytes + len(write.Key) + len(write.Value)
	if err := w.client.reserveMemory(size); err != nil {
		return err
	}
	w.reservedBytes = size
	w.storage = append(append(w.storage[:0], write.Key...), write.Value...)
	w.request.Key, w.request.Value = w.storage[:len(write.Key)], w.storage[len(write.Key):]
	return nil
}

func generateNonce() meta.Nonce { return meta.Nonce(max(rand.Uint64(), 1)) }

func (w *writeCall) prepareAttempt() *Error {
	if last := w.retry.LastError; w.retry.IsAmbiguous && last.Code == meta.CodeWriteExpired && last.Timestamp > w.request.Expiration {
		return last
	}
	if refusal := w.getFinalRefusal(); refusal != nil {
		return refusal
	}
	w.request.RangeID = w.entry.RangeID
	return nil
}

func (w *writeCall) runInline(LocalNode) ([]byte, bool) { return nil, false }

// AppendRequest gives all attempts that may have an effect the same Expiration: it is chosen anew only while every
// earlier attempt is known to have none.
func (w *writeCall) AppendRequest(buffer []byte, callID dataprotocol.CallID) []byte {
	if w.request.IsRetry = w.retry.IsAmbiguous; !w.retry.IsAmbiguous {
		w.request.PreviousCommit = max(w.request.PreviousCommit, w.client.getEarlierCommitBound())
		w.lifetime, _ = w.chooseLifetime(&w.request.Write, w.request.GetMaxLifetime())
		if w.group != nil && !w.group.recordAttempt(w.groupIndex, w.lifetime) {
			w.lifetime.expiration = 1 // The caller has canceled the call, so this attempt must not commit.
		}
		w.request.Expiration = w.lifetime.expiration
	}
	return w.request.AppendTo(buffer, callID)
}

func (w *writeCall) handleSuccess(frame dataprotocol.Frame) error {
	timestamp, value, err := w.request.DecodeReply(frame)
	if err != nil {
		return err
	}
	w.client.lastCommit.Raise(timestamp)
	w.client.settleRepeatedWrites(&w.request.Write)
	w.deliverResult(WriteResult{Timestamp: timestamp, Value: value, NodeID: w.target.ID, Region: w.target.GetLocation().Region}, true)
	return nil
}

func (w *writeCall) failCall(cause *Error) {
	switch {
	case !w.retry.IsOutcomeUnknown(cause):
		if retrypolicy.IsRecordedFailure(cause) {
			w.client.settleRepeatedWrites(&w.request.Write)
		}
		w.deliverResult(WriteResult{Err: exportError(cause)}, true)
	case !w.retry.IsAmbiguous:
		// Only an earlier call with the same RequestID can have had an effect.
		err := meta.NewError(meta.CodeOutcomeUnknown, "the write may or may not have taken effect: %s", cause.Message)
		w.deliverResult(WriteResult{Err: err}, true)
	default:
		if w.lifetime.expiration != 0 { // A revocation needs no fence.
			if fence := w.client.fences.addFence(w.key, w.lifetime); fence.deletedSpan != nil {
				go w.client.revokeDeletion(fence)
			}
		}
		w.deliverResult(WriteResult{Err: newUnknownOutcomeError(cause, w.lifetime.expiration)}, false)
	}
}

// deliverResult ends the call. isSettled is false if one of its attempts can still commit.
func (w *writeCall) deliverResult(result WriteResult, isSettled bool) {
	client, done, group, index := w.client, w.done, w.group, w.groupIndex
	client.memory.Release(w.reservedBytes)
	w.done, w.group, w.reservedBytes, w.request.Key, w.request.Value, w.key = nil, nil, 0, nil, nil, nil
	if cap(w.storage) > maxPooledBufferBytes {
		w.storage = nil
	}
	client.writeCalls.Put(w)
	if done != nil {
		done(result)
	}
	if group == nil {
		return
	}
	if fence := group.recordResult(index, result); fence != nil && isSettled {
		client.fences.settleFence(fence)
	}
}
