package client

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/transport"
)

const (
	// dialTimeout bounds connecting, the TLS handshake and the hello together.
	dialTimeout = 1500 * time.Millisecond
	// maxRetainedQueueBytes is the largest write buffer that is kept for reuse.
	maxRetainedQueueBytes = 1 << 20
)

// run opens the stream and reads replies until the connection is closed.
func (c *connection) run() {
	err := c.serveStream()
	if refusal, isRefusal := err.(*Error); isRefusal { //nolint:errorlint // Refusals are returned unwrapped.
		c.close(refusal)
	} else if c.node.client.lifetime.Err() != nil {
		c.close(errClientClosed)
	} else {
		c.close(meta.NewError(meta.CodeUnavailable, "node %d at %s: %v", c.node.id, c.node.location.Load().address, err))
	}
}

func (c *connection) serveStream() error {
	timeout := dialTimeout + 2*c.node.getRoundTrip()
	dialTimer := time.AfterFunc(timeout, func() {
		cause := meta.NewError(meta.CodeUnavailable, "node %d did not accept a connection within %s", c.node.id, timeout)
		c.node.markDown(cause, c.node.client.time.ReadMonotonic().Add(-timeout))
		c.close(cause)
	})
	defer dialTimer.Stop()
	stream, err := c.dialStream()
	if err != nil {
		return err
	}
	context.AfterFunc(c.lifetime, func() { _ = stream.Close() })
	reader := dataprotocol.NewFrameReader(stream, dataprotocol.MaxReplyFrameBytes)
	if err := c.exchangeHello(stream, reader); err != nil {
		return err
	}
	dialTimer.Stop()
	c.establish(stream)
	go c.writeRequests(stream)
	return c.readReplies(reader)
}

func (c *connection) dialStream() (net.Conn, error) {
	if c.node.isInProcess {
		return c.node.client.gateway.Local.Connect(), nil
	}
	return c.node.client.dialNode(c.lifetime, c.node.id, c.node.location.Load(), dataprotocol.ALPN)
}

func (c *connection) exchangeHello(stream net.Conn, reader *dataprotocol.FrameReader) error {
	client := c.node.client
	hello := dataprotocol.Hello{
		Version: dataprotocol.Version, ClusterID: client.GetTopology().GetClusterId(), NodeID: c.node.id, Token: client.config.Token,
	}
	sentAt := client.time.ReadMonotonic()
	if _, err := stream.Write(hello.AppendTo([]byte(dataprotocol.Preamble))); err != nil {
		return err
	}
	frame, err := reader.ReadFrame()
	if err != nil {
		return err
	}
	if frame.Kind != dataprotocol.KindPong {
		refusal, err := dataprotocol.DecodeError(frame.Body)
		if err != nil {
			return err
		}
		return refusal
	}
	clock, err := dataprotocol.DecodeTimestampReply(frame.Body)
	if err == nil {
		c.node.recordPong(clock, sentAt, client.time.ReadMonotonic())
	}
	return err
}

// establish queues the requests that arrived while the stream was opening.
func (c *connection) establish(stream net.Conn) {
	c.mutex.Lock()
	defer c.unlockAndWrite(writeAtOnce)
	if c.failure != nil {
		return
	}
	c.isEstablished = true
	c.socket, _ = stream.(transport.TryWriter)
	c.health.pingedAt = c.node.client.time.ReadMonotonic()
	c.node.markUp()
	for i := range c.slots {
		if c.slots[i].isInUse {
			c.queueRequestLocked(dataprotocol.CallID(i))
		}
	}
}

// writeMode says who writes the requests that a caller has queued.
type writeMode uint8

const (
	// writeInBackground wakes the writing goroutine. The requests that arrive meanwhile share its system call.
	writeInBackground writeMode = iota
	// writeAtOnce saves that wake-up, for a caller that has no more to send.
	writeAtOnce
)

// chooseWriteMode returns the mode for a caller that starts requestCount requests and then waits.
func chooseWriteMode(requestCount int) writeMode {
	if requestCount == 1 {
		return writeAtOnce
	}
	return writeInBackground
}

// unlockAndWrite releases the mutex, and makes sure that the queue is written. It never blocks.
func (c *connection) unlockAndWrite(mode writeMode) {
	defer c.mutex.Unlock()
	if c.isWriting || len(c.queue) == 0 {
		return
	}
	c.isWriting = true
	if c.socket != nil && mode == writeAtOnce {
		batch := c.takeQueueLocked()
		c.mutex.Unlock()
		// After a failure, the writing goroutine gets the same one.
		writtenBytes, _ := c.socket.TryWrite(batch)
		c.mutex.Lock()
		if writtenBytes < len(batch) {
			c.queue = slices.Concat(batch[writtenBytes:], c.queue)
		}
		if c.isWriting = len(c.queue) > 0; !c.isWriting {
			return
		}
	}
	c.wakeWriter <- struct{}{}
}

// takeQueueLocked returns the queue, which is valid until the next call.
func (c *connection) takeQueueLocked() []byte {
	batch := c.queue
	c.queue, c.spare = c.spare[:0], nil
	if cap(batch) <= maxRetainedQueueBytes {
		c.spare = batch
	}
	return batch
}

func (c *connection) writeRequests(stream net.Conn) {
	for {
		select {
		case <-c.wakeWriter:
		case <-c.lifetime.Done():
			return
		}
		c.mutex.Lock()
		for len(c.queue) > 0 {
			batch := c.takeQueueLocked()
			c.mutex.Unlock()
			if _, err := stream.Write(batch); err != nil {
				// The reader delivers the replies that have arrived, and then sees the same failure.
				return
			}
			c.mutex.Lock()
		}
		c.isWriting = false
		c.mutex.Unlock()
	}
}

// reply is a frame with the call that waits for it.
type reply struct {
	frame dataprotocol.Frame
	call  *call
}

func (c *connection) readReplies(reader *dataprotocol.FrameReader) error {
	var replies []reply
	for {
		var err error
		replies, err = c.matchReplies(reader, replies[:0])
		for i := range replies {
			replies[i].call.handleReply(replies[i].frame)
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
func (c *connection) matchReplies(reader *dataprotocol.FrameReader, replies []reply) ([]reply, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		frame, isComplete := reader.TakeFrame()
		if !isComplete {
			break
		}
		switch {
		case frame.Kind == dataprotocol.KindPong:
			if err := c.handlePongLocked(frame); err != nil {
				return replies, err
			}
		case frame.Kind == dataprotocol.KindGoAway:
			c.isDraining = true
			c.node.markDown(meta.NewError(meta.CodeUnavailable, "node %d is shutting down", c.node.id), c.node.client.time.ReadMonotonic())
			c.node.detachConnection(c)
		case int(frame.CallID) >= len(c.slots) || !c.slots[frame.CallID].isInUse:
			return replies, fmt.Errorf("reply to call %d, which is not in flight", frame.CallID)
		default:
			if pending := c.freeSlotLocked(frame.CallID); pending != nil {
				replies = append(replies, reply{frame, pending})
			}
		}
	}
	if c.isDraining && c.countInFlightLocked() == 0 {
		// Setting failure under the same lock keeps a late send from being taken for an ambiguous one.
		c.failure = meta.NewError(meta.CodeUnavailable, "node %d has shut down", c.node.id)
		c.endLifetime()
	}
	return replies, nil
}
