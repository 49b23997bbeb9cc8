package connection

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

const (
	// A client sheds writes once more than maxThrottledCount are queued, or one outside a batch is refused after minSheddingDelay in the queue.
	// Its callers then evidently do not slow down. It stops when no node has refused a write for sheddingDuration.
	maxThrottledCount = 16 << 10
	minSheddingDelay  = time.Second
	sheddingDuration  = 2 * time.Second
	// writeOverheadBytes is the credit that a write needs besides its key and value.
	writeOverheadBytes = 768
	// Each check of the monitor adds probeBytes of credit, or halves the debt that a large write has left.
	probeBytes = 2 << 10
	// largeWriteLatency is how long an overloaded node may take for a large write that it has admitted: 2 s in its queue, and then its replication.
	largeWriteLatency = 3 * time.Second
	// maxProbeDelay bounds the time between two probes with large writes.
	maxProbeDelay = time.Second
	// maxSmallWriteBytes of key and value are admitted by a node that refuses larger writes, so they do not queue behind those.
	maxSmallWriteBytes = 16<<10 - 512
)

// sheddingState is shared by a client's connections, except that a gateway's bulk connections have their own.
type sheddingState struct {
	// endsAt is an hlc.Instant. Until then, refused writes fail at once.
	endsAt atomic.Int64
	// queuedCount sums the throttled writes during one check. Only the monitor uses it.
	queuedCount int
}

func (s *sheddingState) isShedding(now hlc.Instant) bool { return int64(now) < s.endsAt.Load() }
func (s *sheddingState) extendShedding(now hlc.Instant) {
	s.endsAt.Store(int64(now.Add(sheddingDuration)))
}

// finishCheck follows the checkThrottle of all connections.
func (s *sheddingState) finishCheck(now hlc.Instant) {
	if s.queuedCount > maxThrottledCount {
		s.extendShedding(now)
	}
	s.queuedCount = 0
}

// IsShedding reports whether refused writes fail at once, on the bulk connections or on the others.
func (p *Pool) IsShedding(isBulk bool, now hlc.Instant) bool {
	return p.monitor.getSheddingState(isBulk).isShedding(now)
}

func (m *monitor) getSheddingState(isBulk bool) *sheddingState {
	if isBulk {
		return &m.bulkShedding
	}
	return &m.shedding
}

func (c *Conn) getSheddingState(throttle *writeThrottle) *sheddingState {
	return c.node.pool.monitor.getSheddingState(throttle.isBulk)
}

// writeThrottle slows a connection's writes to the rate at which the node answers them. A write that the node has refused for
// lack of capacity had no effect, so it keeps its slot, and is sent again in exchange for an answered one. The connection's mutex guards it.
type writeThrottle struct {
	isBulk bool
	// queue lists the slots of refused writes, and of those that arrived while others were queued. It is in the order in which
	// their calls began, so that a write does not wait for the whole queue again after each refusal, split or redirection.
	queue []dataprotocol.CallID
	// creditBytes may be sent now. It is negative after a write that was larger than the credit.
	creditBytes int
	// refusal is the node's latest, and arrived at refusedAt.
	refusal   *meta.Error
	refusedAt hlc.Instant
	// firstRefusedAt is the start of the refusals since the last answered write, or zero. No credit is added before nextProbeAt.
	firstRefusedAt, nextProbeAt hlc.Instant
	// nextExpiry is at or before the getThrottleDeadline of every queued write.
	nextExpiry hlc.Instant
}

func (t *writeThrottle) countWrites() int { return len(t.queue) }

func (t *writeThrottle) queueWrite(slots []Request, callID dataprotocol.CallID) {
	write := slots[callID].getWrite()
	write.refusal = t.refusal
	index := sort.Search(len(t.queue), func(i int) bool {
		queued := slots[t.queue[i]].getWrite()
		return cmp.Or(cmp.Compare(queued.StartedAt, write.StartedAt), cmp.Compare(queued.BatchIndex, write.BatchIndex)) > 0
	})
	t.queue, t.nextExpiry = slices.Insert(t.queue, index, callID), min(t.nextExpiry, write.getThrottleDeadline())
}

func (t *writeThrottle) removeWrites(isSelected func(dataprotocol.CallID) bool) {
	t.queue = slices.DeleteFunc(t.queue, isSelected)
}

// WriteState is what the connections keep of a write from one attempt to the next.
type WriteState struct {
	// The call sets these. BatchIndex orders the writes that have started together.
	StartedAt, Deadline hlc.Instant
	BatchIndex          int
	IsInBatch           bool
	// SizeBytes is that of the key and the value.
	SizeBytes int

	// refusal is nil unless a node has refused the write for capacity, or the one behind which it was queued.
	refusal *meta.Error
	// detached is nil unless an attempt has been left to an unresponsive node.
	detached *detachedAttempt
}

// getWrite requires a slot of KindWrite whose call still waits.
func (s *Request) getWrite() *WriteState { return s.call.(WriteAttempt).GetWriteState() }

func (w *WriteState) getCostBytes() int { return w.SizeBytes + writeOverheadBytes }

// getThrottleDeadline leaves half of the timeout for the last attempt, so that its outcome does not become unknown.
// A batch leaves a quarter, because its last writes wait for its first, but a large write up to largeWriteLatency.
func (w *WriteState) getThrottleDeadline() hlc.Instant {
	switch timeout := w.Deadline.Sub(w.StartedAt); {
	case !w.IsInBatch:
		return w.StartedAt.Add(timeout / 2)
	case w.isLarge():
		return w.Deadline.Add(-min(max(timeout/4, largeWriteLatency), timeout/2))
	default:
		return w.Deadline.Add(-timeout / 4)
	}
}

func (w *WriteState) isLarge() bool { return w.SizeBytes > maxSmallWriteBytes }

// GetFinalRefusal returns the refusal with which a large write that has had no effect must end, although the lease may have moved, or nil.
// All queued writes would otherwise go to the new leaseholder at once, past any throttle, and time out there.
func (w *WriteState) GetFinalRefusal(clock hlc.Source) *meta.Error {
	if w.refusal != nil && w.isLarge() && clock.ReadMonotonic() >= w.getThrottleDeadline() {
		return w.refusal
	}
	return nil
}

// awaitsRefusalLocked reports whether waiting is a large write in flight to a node that has just refused such writes. Repeating it
// elsewhere would turn that definite answer into an unknown outcome, since the same load overloads the next leaseholder.
func (c *Conn) awaitsRefusalLocked(waiting *Request, now hlc.Instant) bool {
	if waiting.kind != KindWrite || waiting.encodedBytes == 0 || !waiting.getWrite().isLarge() {
		return false
	}
	throttle := c.getThrottle(waiting.getWrite())
	return throttle.refusal != nil && now.Sub(throttle.refusedAt) < largeWriteLatency
}

func (c *Conn) getThrottle(write *WriteState) *writeThrottle {
	if write.isLarge() {
		return &c.throttles[1]
	}
	return &c.throttles[0]
}

// queueBehindRefusedLocked takes each new request. It returns true if that is a write, and is queued.
func (c *Conn) queueBehindRefusedLocked(callID dataprotocol.CallID) bool {
	request := &c.slots[callID]
	if request.kind != KindWrite {
		return false
	}
	write := request.getWrite()
	throttle := c.getThrottle(write)
	isQueued := throttle.countWrites() > 0 && request.timing.SentAt < write.getThrottleDeadline()
	if isQueued {
		throttle.queueWrite(c.slots, callID)
	}
	return isQueued
}

// throttleWriteLocked takes each reply to a write. It returns true if the write is queued, and so keeps its slot.
func (c *Conn) throttleWriteLocked(frame dataprotocol.Frame, now hlc.Instant) bool {
	request := &c.slots[frame.CallID]
	if request.call == nil {
		return false
	}
	throttle, refusal := c.getThrottle(request.getWrite()), decodeCapacityError(frame)
	if refusal == nil && request.getWrite().isLarge() {
		throttle.recordSlowNodeRefusal(request.getWrite(), frame, now)
	}
	if refusal == nil || NamesOtherLeaseholder(refusal, c.node) {
		if throttle.firstRefusedAt, throttle.nextProbeAt = 0, 0; throttle.countWrites() > 0 {
			creditBytes := request.getWrite().getCostBytes()
			if request.timing.SentAt > throttle.refusedAt {
				creditBytes *= 2 // The node has refused nothing for a round trip.
			}
			c.releaseWritesLocked(throttle, creditBytes, now)
		}
		return false
	}
	if throttle.firstRefusedAt == 0 || now.Sub(throttle.refusedAt) > 2*maxProbeDelay {
		throttle.firstRefusedAt = now
	}
	throttle.refusal, throttle.refusedAt, request.getWrite().refusal = refusal, now, refusal
	throttle.isBulk = throttle.isBulk || c.node.connections[bulkConnectionIndex].Load() == c
	if shedding := c.getSheddingState(throttle); shedding.isShedding(now) {
		shedding.extendShedding(now)
		return false
	}
	if now >= request.getWrite().getThrottleDeadline() {
		return false
	}
	request.encodedBytes = 0
	throttle.queueWrite(c.slots, frame.CallID)
	return true
}

// recordSlowNodeRefusal notes a refusal for capacity that does not queue write, because the lease is likely to move.
func (t *writeThrottle) recordSlowNodeRefusal(write *WriteState, frame dataprotocol.Frame, now hlc.Instant) {
	if frame.Kind != dataprotocol.KindError {
		return
	}
	if cause, err := dataprotocol.DecodeError(frame.Body); err == nil && meta.IsSlowNodeError(cause) {
		write.refusal = meta.NewOverloadedError(meta.ReasonWrites, "%s", cause.Message)
		t.refusal, t.refusedAt = write.refusal, now
	}
}

// decodeCapacityError returns nil unless frame refuses a request because the node is busy.
func decodeCapacityError(frame dataprotocol.Frame) *meta.Error {
	if frame.Kind != dataprotocol.KindError {
		return nil
	}
	if requestErr, err := dataprotocol.DecodeError(frame.Body); err == nil && requestErr.IsCapacityError() {
		return requestErr
	}
	return nil
}

// NamesOtherLeaseholder reports whether the node that has sent refusal knows that the lease is elsewhere. It checks its capacity first.
func NamesOtherLeaseholder(refusal *meta.Error, sender *Node) bool {
	return len(refusal.Ranges) > 0 && refusal.Ranges[0].Leaseholder != 0 && refusal.Ranges[0].Leaseholder != sender.ID
}

// releaseWritesLocked moves creditBytes of the queued writes to the backlog.
func (c *Conn) releaseWritesLocked(throttle *writeThrottle, creditBytes int, now hlc.Instant) {
	throttle.creditBytes += creditBytes
	for ; throttle.creditBytes > 0 && len(throttle.queue) > 0; throttle.queue = throttle.queue[1:] {
		request := &c.slots[throttle.queue[0]]
		request.timing.SentAt = now
		request.call.(WriteAttempt).UpdateRangeID()
		throttle.creditBytes -= request.getWrite().getCostBytes()
		c.backlog = append(c.backlog, throttle.queue[0])
		c.SignalWriter()
	}
	throttle.creditBytes = min(throttle.creditBytes, 0)
}

// checkThrottle fails the writes that have been queued for too long. It then adds a little credit, since the node may have none to answer.
func (c *Conn) checkThrottle(now hlc.Instant) {
	for i := range c.throttles {
		c.checkQueuedWrites(&c.throttles[i], now)
	}
}

func (c *Conn) checkQueuedWrites(throttle *writeThrottle, now hlc.Instant) {
	c.mutex.Lock()
	var failed []Request
	if c.getSheddingState(throttle).isShedding(now) || now >= throttle.nextExpiry {
		failed = c.expireWritesLocked(throttle, now)
	}
	c.getSheddingState(throttle).queuedCount += throttle.countWrites()
	c.probeCapacityLocked(throttle, now)
	refusal := throttle.refusal
	c.mutex.Unlock()
	for _, request := range failed {
		request.failAttempt(refusal)
	}
}

// probeCapacityLocked adds the credit of one check. A node must receive a large write to refuse it, which takes the processor time
// of the writes that it has admitted. So those probes back off, by half of the time for which the node has refused all.
func (c *Conn) probeCapacityLocked(throttle *writeThrottle, now hlc.Instant) {
	if now < throttle.nextProbeAt {
		return
	}
	queuedCount := throttle.countWrites()
	c.releaseWritesLocked(throttle, max(probeBytes, -throttle.creditBytes/2), now)
	if throttle == &c.throttles[1] && throttle.countWrites() < queuedCount && throttle.firstRefusedAt != 0 {
		throttle.nextProbeAt = now.Add(min(now.Sub(throttle.firstRefusedAt)/2, maxProbeDelay))
	}
}

// expireWritesLocked frees the slots of the queued writes that must fail, and returns copies of them.
func (c *Conn) expireWritesLocked(throttle *writeThrottle, now hlc.Instant) (expired []Request) {
	shedding := c.getSheddingState(throttle)
	throttle.nextExpiry = math.MaxInt64
	throttle.removeWrites(func(callID dataprotocol.CallID) bool {
		write := c.slots[callID].getWrite()
		if deadline := write.getThrottleDeadline(); now < deadline && !shedding.isShedding(now) {
			throttle.nextExpiry = min(throttle.nextExpiry, deadline)
			return false
		}
		if now.Sub(write.StartedAt) >= minSheddingDelay && !write.IsInBatch {
			shedding.extendShedding(now)
		}
		expired = append(expired, c.slots[callID])
		c.freeSlotLocked(callID)
		return true
	})
	return expired
}
