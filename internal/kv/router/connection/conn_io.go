package connection

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/socket"
)

const (
	// dialTimeout bounds connecting, the TLS handshake and the hello together. A gateway's hello gets as long again.
	dialTimeout = 1500 * time.Millisecond
	// relayDialTimeout is added for a gateway's dial of a node that is down. No call waits for that, and a distant relay may be the only route.
	relayDialTimeout = 3500 * time.Millisecond
	// maxRetainedQueueBytes is the largest write buffer that is kept for reuse.
	maxRetainedQueueBytes = 1 << 20
	// Writes to a distant node are spaced by its round trip divided by writesPerRoundTrip, up to maxDistantWriteInterval.
	// A shorter interval than minWriteInterval is ignored, because the runtime's timers would round it up.
	writesPerRoundTrip      = 16
	minWriteInterval        = time.Millisecond
	maxDistantWriteInterval = 4 * time.Millisecond
	// The writer yields up to maxYieldCount times before a write, and not once maxYieldBytes are queued.
	maxYieldCount = 4
	maxYieldBytes = 32 << 10
)

// runConnection opens the stream and reads replies until the connection is closed.
func (c *Conn) runConnection() {
	err := c.serveStream()
	if c.lifetime.Err() == nil {
		c.node.mayHaveExited.Store(true)
	}
	if requestErr, isRequestError := err.(*meta.Error); isRequestError { //nolint:errorlint // Request errors are returned unwrapped.
		c.closeWithCause(requestErr)
	} else if c.node.pool.config.Lifetime.Err() != nil {
		c.closeWithCause(c.node.pool.GetStopError())
	} else {
		c.closeWithCause(meta.NewError(meta.CodeUnavailable, "node %d at %s: %v", c.node.ID, c.node.location.Load().Address, err))
	}
}

func (c *Conn) serveStream() error {
	timeout := dialTimeout + 2*c.node.GetRoundTrip() + c.node.pool.congestion.GetTimeoutExtension() + c.node.pool.GetDialTimeoutExtension()
	if down := c.node.outage.Load(); c.node.pool.gateway != nil && (c.predecessor != nil || down != nil && !down.IsUnconfirmed) {
		timeout += relayDialTimeout
	}
	dialTimer := time.AfterFunc(timeout, func() {
		cause := meta.NewError(meta.CodeUnavailable, "node %d did not accept a connection within %s", c.node.ID, timeout)
		c.mutex.Lock()
		if !c.isDraining {
			c.node.MarkDown(cause, c.node.pool.config.Time.ReadMonotonic().Add(-timeout))
		}
		c.mutex.Unlock()
		c.closeWithCause(cause)
	})
	defer dialTimer.Stop()
	stream, err := c.dialStream()
	if err != nil {
		return err
	}
	if c.node.pool.gateway != nil {
		// The node has answered a handshake. Through a distant relay, that can take nearly all of timeout.
		dialTimer.Reset(timeout)
	}
	context.AfterFunc(c.lifetime, func() { _ = stream.Close() })
	socket.ObserveInput(stream, func() { c.health.hasReceived.Store(true) })
	reader := dataprotocol.NewFrameReader(stream, dataprotocol.MaxReplyFrameBytes)
	if err := c.exchangeHello(stream, reader); err != nil {
		return err
	}
	dialTimer.Stop()
	c.replacePredecessor()
	for _, withdrawn := range c.markEstablished() {
		withdrawn.call.(UpdateAttempt).WaitForClockSample(c.node.pool.config.Time.ReadMonotonic())
	}
	go c.writeRequests(stream)
	return c.readReplies(reader)
}

func (c *Conn) dialStream() (net.Conn, error) {
	if c.node.IsInProcess {
		return c.node.pool.gateway.Connect(), nil
	}
	return c.node.pool.Dial(c.lifetime, Target{NodeID: c.node.ID, Location: c.node.GetLocation()}, dataprotocol.ALPN)
}

func (c *Conn) exchangeHello(stream net.Conn, reader *dataprotocol.FrameReader) error {
	pool := c.node.pool
	hello := dataprotocol.Hello{
		Versions: clusterversion.GetSupportedRange(), ClusterID: pool.GetTopology().GetClusterId(), NodeID: c.node.ID, Token: pool.config.Token,
	}
	sentAt := pool.config.Time.ReadMonotonic()
	if _, err := stream.Write(hello.AppendTo([]byte(dataprotocol.Preamble))); err != nil {
		return err
	}
	frame, err := reader.ReadFrame()
	if err != nil {
		return err
	}
	if frame.Kind != dataprotocol.KindPong {
		requestErr, err := dataprotocol.DecodeError(frame.Body)
		if err != nil {
			return err
		}
		return requestErr
	}
	if pool.gateway != nil {
		c.mutex.Lock()
		c.health.tunnelRoundTrip = min(pool.config.Time.ReadMonotonic().Sub(sentAt), dialTimeout)
		c.mutex.Unlock()
	}
	pong, err := dataprotocol.DecodePong(frame.Body)
	if err == nil {
		c.hasOperations = pong.Version >= clusterversion.ReadOperations
		c.node.recordPong(pong, sentAt, pool.config.Time.ReadMonotonic())
	}
	return err
}

// markEstablished makes the writer send the requests that arrived while the stream was opening.
// It withdraws and returns the writes among them that still lack the cluster time.
func (c *Conn) markEstablished() []Request {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.failure != nil {
		return nil
	}
	c.isEstablished.Store(true)
	// The answer to the hello is activity for the monitor to see.
	c.health.hasReceived.Store(true)
	c.startMonitoringLocked()
	now := c.node.pool.config.Time.ReadMonotonic()
	c.health.ping.SentAt = now
	if c.isDraining {
		c.queuePingLocked(now) // Its answer closes a connection without calls.
	} else {
		c.node.markUp(now)
	}
	c.restartMeterLocked(now)
	c.SignalWriter()
	return c.abandonCallsLocked(func(request *Request) bool { return request.needsClockSample(now) })
}

// writeRequests sends a request at once unless the previous write was less than getWriteInterval or the gatherer's interval ago.
// A batch is whatever was queued during that wait, the previous write and this goroutine's wake-up.
func (c *Conn) writeRequests(stream net.Conn) {
	var batch []byte
	var writtenAt hlc.Instant
	var requestCount int
	var wasBatchFull bool
	var flushed <-chan struct{}
	gatherTimer := time.NewTimer(gatherInterval)
	for clock := c.node.pool.config.Time; ; {
		select {
		case <-c.wakeWriter:
		case <-c.lifetime.Done():
			return
		}
		switch interval := c.getWriteInterval(); {
		case wasBatchFull:
		case interval >= minWriteInterval:
			time.Sleep(interval - clock.ReadMonotonic().Sub(writtenAt))
		case flushed != nil:
			gatherTimer.Reset(gatherInterval - clock.ReadMonotonic().Sub(writtenAt))
			select {
			case <-gatherTimer.C:
			case <-flushed:
				gatherTimer.Stop()
				c.yieldToCallers()
			}
		default:
			c.yieldToCallers()
		}
		now := clock.ReadMonotonic()
		if !c.node.IsInProcess {
			flushed = c.node.planWrite(requestCount, now)
		}
		batch, requestCount = c.takeQueue(batch[:0], now)
		if wasBatchFull = len(batch) >= maxBatchBytes; len(batch) == 0 {
			continue
		}
		if c.node.pool.isHedgingForced.Load() {
			c.hedgeAllReads(now)
		}
		writtenAt = now
		if _, err := stream.Write(batch); err != nil {
			// The reader delivers the replies that have arrived, and then sees the same failure.
			return
		}
		if cap(batch) > maxRetainedQueueBytes {
			batch = nil
		}
	}
}

// yieldToCallers lets runnable callers add their requests to the next write, for as long as they do. The scheduler runs
// the writer directly after the caller that has woken it, so each write would otherwise carry a few requests.
// A lone call, which finds no other in flight, does not yield.
func (c *Conn) yieldToCallers() {
	for yieldCount, previousCount := 0, 0; yieldCount < maxYieldCount; yieldCount++ {
		c.mutex.Lock()
		queuedCount, isConcurrent, isFull := c.queuedCount, c.countInFlightLocked() > 1, len(c.queue) >= maxYieldBytes
		c.mutex.Unlock()
		if !isConcurrent || isFull || queuedCount == previousCount {
			return
		}
		previousCount = queuedCount
		runtime.Gosched()
	}
}

func (c *Conn) getWriteInterval() time.Duration {
	return max(min(c.node.GetRoundTrip()/writesPerRoundTrip, maxDistantWriteInterval), c.node.pool.congestion.GetWriteInterval())
}

// takeQueue adds up to maxBatchBytes of the backlog to the queue, replaces that with spare, and returns it for writing.
func (c *Conn) takeQueue(spare []byte, now hlc.Instant) (batch []byte, requestCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for limit := len(c.queue) + maxBatchBytes; len(c.backlog) > 0 && len(c.queue) < limit; c.backlog = c.backlog[1:] {
		c.queueRequestLocked(c.backlog[0])
	}
	if len(c.backlog) > 0 {
		c.SignalWriter()
	}
	if len(c.queue) > 0 {
		c.addSamplingPingLocked(now)
	}
	batch, requestCount = c.queue, c.queuedCount
	c.queue, c.queuedCount = spare, 0
	return batch, requestCount
}

// reply is a frame with the call that waits for it.
type reply struct {
	frame dataprotocol.Frame
	call  Attempt
}

func (c *Conn) readReplies(reader *dataprotocol.FrameReader) error {
	var replies []reply
	for {
		var err error
		replies, err = c.matchReplies(reader, replies[:0])
		for i := range replies {
			replies[i].call.HandleReply(replies[i].frame)
		}
		clear(replies)
		if err == nil {
			err = reader.Fill()
		}
		if err != nil {
			return err
		}
		c.health.hasReceived.Store(true)
	}
}

// matchReplies frees the slots of all received replies under one acquisition of the mutex.
func (c *Conn) matchReplies(reader *dataprotocol.FrameReader, replies []reply) ([]reply, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.node.pool.config.Time.ReadMonotonic()
	for {
		frame, isComplete := reader.TakeFrame()
		if !isComplete {
			break
		}
		c.health.frameInput = frameInput{}
		switch {
		case frame.Kind == dataprotocol.KindPong:
			if err := c.handlePongLocked(frame, now); err != nil {
				return replies, err
			}
		case frame.Kind == dataprotocol.KindProgress: // Its receipt has shown that the node is up.
		case frame.Kind == dataprotocol.KindDegradedNodes:
			if err := c.handleDegradedNodesLocked(frame); err != nil {
				return replies, err
			}
		case frame.Kind == dataprotocol.KindGoAway:
			c.isDraining = true
			c.node.mayHaveExited.Store(true)
			c.node.MarkDown(meta.NewError(meta.CodeUnavailable, "node %d is shutting down", c.node.ID), now)
			c.node.detachConnection(c)
		case int(frame.CallID) >= len(c.slots) || c.slots[frame.CallID].encodedBytes == 0:
			return replies, fmt.Errorf("reply to call %d, which is not in flight", frame.CallID)
		default:
			c.health.recordReply(&c.slots[frame.CallID], frame.Kind, now)
			if len(frame.Body) >= minLargeFrameBytes {
				c.recordLargeReplyLocked(frame, now)
			}
			if pending := c.freeSlotLocked(frame.CallID); pending != nil {
				pending.PrefetchState()
				replies = append(replies, reply{frame, pending})
			} else {
				c.keepDetachedReplyLocked(frame)
			}
		}
	}
	c.trackDownloadLocked(reader, now)
	if c.isDraining && c.countInFlightLocked() == 0 {
		// Setting failure under the same lock keeps a late send from being taken for an ambiguous one.
		c.failure = meta.NewError(meta.CodeUnavailable, "the connection to node %d has been drained and closed", c.node.ID)
		c.endLifetime()
	}
	return replies, nil
}
