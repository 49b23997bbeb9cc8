package router

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/kv/rangecache"
	"github.com/tidemark-db/tidemark/internal/kv/retrypolicy"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

const (
	// maxPooledBatchKeyBytes is the largest key buffer that a pooled batch keeps.
	maxPooledBatchKeyBytes = 256 << 10
	// lookupKeyCount is how many ranges are looked up at once. Their entries stay in the processor's cache until they are used.
	lookupKeyCount = 64
	// maxGroupReads bounds the reads that are queued under one acquisition of a connection's mutex.
	maxGroupReads = 64
)

// GetAsyncBatch implements client.Client.GetAsyncBatch.
func (c *Client) GetAsyncBatch(keys [][]byte, options ReadOptions, done func(index int, result GetResult, err error)) {
	if done == nil {
		return
	}
	c.StartGets(context.Background(), keys, options, done)
}

// StartGets is GetAsyncBatch with the deadline and the reservation of ctx. A canceled ctx stops only the retries.
func (c *Client) StartGets(ctx context.Context, keys [][]byte, options ReadOptions, done func(index int, result GetResult, err error)) {
	now := c.time.ReadMonotonic()
	plan, err := c.planRead(&options, now, c.getDeadline(ctx, now))
	if err == nil && plan.needsLeaseholder() {
		err = c.admitWaitingCall(ctx)
	}
	if err != nil {
		for index := range keys {
			done(index, GetResult{}, exportError(err))
		}
		return
	}
	batch := c.getBatches.Get().(*getBatch)
	batch.client, batch.plan, batch.startedAt, batch.done = c, plan, now, done
	batch.canceled, batch.callerMemory = ctx.Done(), c.findReservation(ctx)
	batch.sendReads(keys)
}

// getBatch is the pooled state of one GetAsyncBatch. A getCall is ten cache lines, which would move between the
// caller's core and the reader's for every key. So a first attempt is only a batchedGet, and becomes a getCall if it fails.
type getBatch struct {
	client    *Client
	plan      readPlan
	startedAt hlc.Instant
	done      func(int, GetResult, error)
	// canceled and callerMemory are as in readCall.
	canceled     <-chan struct{}
	callerMemory *budget.Reservation
	// keys[i] is in keyStorage. It and entries[i] belong to reads[i].
	keys       [][]byte
	keyStorage []byte
	entries    []*rangecache.Entry
	reads      []batchedGet

	// router chooses the target and encodes the request of each read in turn. Only sendReads uses it, group, unsignaled,
	// the connections whose writers it has yet to wake, and unsent, the reads that need a call of their own.
	router     *getCall
	group      readGroup
	unsignaled []*connection.Conn
	unsent     []*batchedGet
	// localReads are those of a gateway's own replicas.
	localReads []meta.PointRead
	// referenceCount counts sendReads and the reads that still need the batch.
	referenceCount atomic.Int32
}

// readGroup holds consecutive reads for one connection. Callers that took its mutex for each read would mostly wait for each other.
type readGroup struct {
	conn  *connection.Conn
	slots []connection.Request
	// limit is small beside the reads in flight, which the choice of a target depends on.
	limit int
}

func newGetBatch() any { return &getBatch{router: newGetCall().(*getCall)} }

func (b *getBatch) sendReads(keys [][]byte) {
	b.referenceCount.Store(int32(len(keys)) + 1)
	b.keys, b.keyStorage = b.keys[:0], b.keyStorage[:0]
	for _, key := range keys {
		start := len(b.keyStorage)
		b.keyStorage = append(b.keyStorage, key...)
		b.keys = append(b.keys, b.keyStorage[start:])
	}
	b.entries, b.reads = slices.Grow(b.entries[:0], len(keys))[:len(keys)], slices.Grow(b.reads[:0], len(keys))[:len(keys)]
	b.router.initializeCall(b.client, &b.plan, b.startedAt, nil)
	canReadLocally := b.client.canReadLocally(&b.plan)
	canSend := b.client.canQueueDirectly(&b.plan)
	for index := range b.reads {
		if index%lookupKeyCount == 0 {
			b.client.ranges.FindMany(b.entries[index:], b.keys[index:min(index+lookupKeyCount, len(keys))])
		}
		read := &b.reads[index]
		*read = batchedGet{batch: b, index: index}
		if entry, key := b.entries[index], b.keys[index]; canReadLocally && b.client.hasOwnReplica(entry) && meta.ValidateKey(key) == nil {
			b.localReads = append(b.localReads, b.plan.newPointRead(entry.RangeID, key, index))
		} else if canSend && read.chooseTarget() {
			b.addToGroup(read)
		} else {
			b.unsent = append(b.unsent, read)
		}
	}
	b.queueGroup()
	for _, conn := range b.unsignaled {
		conn.SignalWriter()
	}
	// A gateway reads its own replicas while the other nodes work.
	if len(b.localReads) > 0 {
		b.readLocalPoints()
	}
	for _, read := range b.unsent {
		read.convertToCall().dispatchIfValid(b.startedAt)
	}
	clear(b.unsignaled)
	b.unsignaled, b.unsent = b.unsignaled[:0], b.unsent[:0]
	b.releaseReference()
}

func (b *getBatch) addToGroup(read *batchedGet) {
	group := &b.group
	if group.conn == nil || group.conn.GetNode() != read.target {
		b.queueGroup()
		group.conn = read.target.GetConnection()
		group.limit = min(int(group.conn.CountReads())/2, maxGroupReads)
	}
	if group.slots = append(group.slots, b.router.newRequest(read, b.startedAt)); len(group.slots) >= group.limit {
		b.queueGroup()
	}
}

// queueGroup leaves the reads that the connection declines to calls of their own.
func (b *getBatch) queueGroup() {
	conn, slots := b.group.conn, b.group.slots
	if conn == nil {
		return
	}
	queuedCount, needsSignal := conn.TryQueueReads(slots)
	if needsSignal {
		b.unsignaled = append(b.unsignaled, conn)
	}
	for _, declined := range slots[queuedCount:] {
		b.unsent = append(b.unsent, declined.GetAttempt().(*batchedGet))
	}
	b.group = readGroup{slots: slots[:0]}
}

func (b *getBatch) releaseReference() {
	if b.referenceCount.Add(-1) == 0 && cap(b.keyStorage) <= maxPooledBatchKeyBytes {
		b.done, b.canceled, b.callerMemory = nil, nil, nil
		bufferpool.PoisonBuffer(b.keyStorage)
		b.client.getBatches.Put(b)
	}
}

// batchedGet is the first attempt of one read of a batch.
type batchedGet struct {
	batch   *getBatch
	index   int
	target  *connection.Node
	rangeID RangeID
}

// chooseTarget reports whether the read's range is cached and its first target is another process.
func (r *batchedGet) chooseTarget() bool {
	batch, router := r.batch, r.batch.router
	router.keys[0], router.entry = batch.keys[r.index], batch.entries[r.index]
	if router.entry.RangeID == 0 || meta.ValidateKey(router.keys[0]) != nil {
		return false
	}
	router.retry.Round, router.retry.LastError = retrypolicy.Round{}, nil
	if router.target = router.chooseTarget(batch.startedAt); router.target == nil || router.isMisrouted(router.target) || router.target.IsInProcess {
		return false
	}
	// No error would tell a gateway that its node has gained the region's first replica.
	if isRemote(router.target) && batch.client.correctEntry(router.entry, router.keys[0], batch.plan.route) != router.entry {
		return false
	}
	r.target, r.rangeID = router.target, router.entry.RangeID
	return true
}

func (r *batchedGet) PrefetchState() { prefetch.LoadObject(r) }

func (r *batchedGet) CanRepeat() bool { return true }

func (r *batchedGet) GetWeight() int { return 1 + r.batch.plan.computeExtraWeight(0) }

func (r *batchedGet) TryHedge(now hlc.Instant) (connection.Attempt, func(hlc.Instant)) {
	return r.resumeAsCall().TryHedge(now)
}

// AppendRequest is called only within queueGroup, because the connection is established.
func (r *batchedGet) AppendRequest(buffer []byte, callID dataprotocol.CallID) []byte {
	router := r.batch.router
	router.keys[0], router.entry, router.target = r.batch.keys[r.index], r.batch.entries[r.index], r.target
	_ = router.prepareAttempt() // It fails only for several keys.
	return router.AppendRequest(buffer, callID)
}

func (r *batchedGet) HandleReply(frame dataprotocol.Frame) {
	var reply dataprotocol.RowsReply
	if frame.Kind == dataprotocol.KindRows && reply.Decode(frame.Body) == nil && len(reply.Ranges) == 0 && r.batch.plan.measurement.checkClock(r.batch.client) == nil {
		if result, err := newGetResult(&reply, newServedBy(&reply, r.rangeID, r.target, true)); err == nil {
			r.batch.done(r.index, result, nil)
			r.batch.releaseReference()
			return
		}
	}
	r.resumeAsCall().HandleReply(frame)
}

func (r *batchedGet) HandleFailure(cause *Error, wasSent bool) {
	r.resumeAsCall().HandleFailure(cause, wasSent)
}

// resumeAsCall returns a call in the state that it would have after sending this attempt itself. r is then invalid.
func (r *batchedGet) resumeAsCall() *getCall {
	entry, target := r.batch.entries[r.index], r.target
	get := r.convertToCall()
	get.entry, get.target, get.request.RangeID = entry, target, entry.RangeID
	get.countAttempt()
	return get
}

// convertToCall returns a call for this read that has made no attempt. r is then invalid.
func (r *batchedGet) convertToCall() *getCall {
	batch, index, done := r.batch, r.index, r.batch.done
	get := batch.client.readCalls.Get().(*getCall)
	get.done = func(result GetResult, err error) { done(index, result, err) }
	get.keys[0] = append(get.keys[0][:0], batch.keys[index]...)
	get.callerMemory = batch.callerMemory
	get.initializeCall(batch.client, &batch.plan, batch.startedAt, batch.canceled)
	batch.releaseReference()
	return get
}
