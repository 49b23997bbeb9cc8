package dataservice

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/admission"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/net/tickloop"
)

const (
	helloTimeout  = 10 * time.Second
	maxHelloBytes = 16 << 10
)

// connection is one client's stream. While its goroutine is blocked in a write it reads no requests,
// which is the backpressure on a slow client.
type connection struct {
	service *Service
	stream  net.Conn
	client  *admission.Conn
	memory  *budget.Share
	// Reads that take long leave the goroutine. Those that the cache can answer never queue behind the others.
	misses, scanMisses missQueue
	burst              replyBurst
	// peakReplyBytes follows the largest recent reply of a large read, and sizes the next buffer.
	peakReplyBytes atomic.Int64

	// Used only by the connection's goroutine, or by the loop that takes its place.
	reader      *dataprotocol.FrameReader
	input       progressReader
	inline      responder
	request     dataprotocol.ReadRequest
	polling     *tickloop.Conn
	writes      *writeGroup
	batch       batchState
	attempts    attemptLimiter
	newMisses   []*deferredRead
	newClosings []*deferredRead
	authorize   AuthorizeFunc
	token       string
	caller      security.Caller
	version     clusterversion.Version
	// These belong to inspectFrame.
	access                frameAccess
	accessKeys            [1][]byte
	readCount, writeCount int
	// These belong to ServeTick. hasFailed ends the connection.
	polledCompletions []completion
	hasFailed         bool

	isPolled atomic.Bool
	// hasSlowWrites is true if the last write has taken tickloop.SlowRequestDuration.
	hasSlowWrites atomic.Bool
	// polledLoadCount counts the reads in the diskQueue whose completion signals nothing.
	polledLoadCount atomic.Int32
	// polledScansResumeAt is the hlc.Instant until which a loop makes no attempt of a scan.
	polledScansResumeAt atomic.Int64

	// scope is that of caller, for the goroutines that send replies.
	scope atomic.Pointer[security.Scope]

	// lastStepAt is the meta.StepRequest.SenderActiveAt of the connection's steps.
	lastStepAt atomic.Int64
	// isDisconnected is their meta.StepRequest.IsSenderDisconnected.
	isDisconnected atomic.Bool

	// writeMutex keeps frames whole.
	writeMutex sync.Mutex
	// isAccepted is true once the hello has been answered. writeMutex guards it.
	isAccepted bool
	// isNoticePending is true while a goroutine waits to send the degraded nodes.
	isNoticePending atomic.Bool

	completions  completionQueue
	writeAnswers writeAnswers
	// points belongs to the connection's goroutine too. It is last, because a lone request uses only its start.
	points pointBatch
}

func newConnection(service *Service, stream net.Conn, authorize AuthorizeFunc) *connection {
	client := admission.FindConn(stream)
	c := &connection{service: service, stream: stream, client: client, memory: client.OpenShare(service.memory), authorize: authorize}
	c.points.replies, c.writeAnswers.conn = &c.inline, c
	inlineMemory, completionMemory := c.memory.NewReservation(), c.memory.NewReservation()
	c.inline = responder{service: service, store: service.config.Store, memory: &inlineMemory, burst: &c.burst}
	c.completions.responder = responder{service: service, store: &service.backgroundReader, memory: &completionMemory}
	return c
}

// acceptHello answers the client's first frame, and reports whether requests may follow.
func (c *connection) acceptHello() bool {
	_ = c.stream.SetReadDeadline(time.Now().Add(helloTimeout))
	var preamble [len(dataprotocol.Preamble)]byte
	if _, err := io.ReadFull(c.stream, preamble[:]); err != nil || string(preamble[:]) != dataprotocol.Preamble {
		return false
	}
	// The client sends nothing more before the answer, so this reader buffers no request.
	frame, err := dataprotocol.NewFrameReader(c.stream, maxHelloBytes).ReadFrame()
	if err != nil || frame.Kind != dataprotocol.KindHello {
		return false
	}
	_ = c.stream.SetReadDeadline(time.Time{})
	c.input.conn = c
	socket.ObserveInput(c.stream, c.input.reportProgress)
	c.reader = dataprotocol.NewFrameReader(&c.input, dataprotocol.MaxRequestFrameBytes)

	// The lock keeps a shutdown's KindGoAway from overtaking the answer.
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if requestErr := c.checkHello(frame.Body); requestErr != nil {
		c.writeLocked(dataprotocol.AppendError(nil, 0, requestErr))
		return false
	}
	return c.writeLocked(c.appendHelloAnswerLocked(nil))
}

func (c *connection) checkHello(body []byte) *meta.Error {
	config := &c.service.config
	hello, err := dataprotocol.DecodeHello(body)
	if err != nil {
		return meta.NewError(meta.CodeInvalidArgument, "the client's hello: %v", err)
	}
	// Unlike a peer, a client of the previous release is served after a finalization too.
	supported := clusterversion.GetSupportedRange()
	if c.version, err = supported.Negotiate(hello.Versions); err != nil {
		return meta.NewError(meta.CodeInvalidArgument,
			"version mismatch: the client uses %v, and the node uses %v; upgrade the older one", hello.Versions, supported)
	}
	c.token = hello.Token
	if requestErr := c.renewAuthorization(); requestErr != nil {
		return requestErr
	}
	if hello.NodeID != config.NodeID || hello.ClusterID != config.ClusterID && hello.ClusterID != "" && config.ClusterID != "" {
		return meta.NewError(meta.CodeUnavailable, "the address belongs to node %d of cluster %q, expected node %d of cluster %.64q",
			config.NodeID, config.ClusterID, hello.NodeID, hello.ClusterID)
	}
	if requestErr := c.client.ClaimSlot(); requestErr != nil {
		return requestErr
	}
	return c.service.addConnection(c)
}

func (c *connection) renewAuthorization() (requestErr *meta.Error) {
	c.caller, requestErr = c.authorize(c.token)
	if scope := c.caller.GetScope(); requestErr == nil && scope != c.scope.Load() {
		c.scope.Store(scope)
	}
	return requestErr
}

func (c *connection) appendPong(buffer []byte) []byte {
	clock, isCold := c.service.config.Time, c.service.config.IsCold
	reading := hlc.GetForwardedReading(clock, clock.ReadMonotonic())
	pong := dataprotocol.Pong{Reading: reading, IsCold: isCold != nil && isCold(), Version: c.version}
	if getRestarts := c.service.config.GetRestarts; getRestarts != nil && c.version >= clusterversion.RecordedRestarts {
		pong.IsRecorded = getRestarts().CoversID(reading.MinStalenessTimestamp)
	}
	return dataprotocol.AppendPong(buffer, pong)
}

// serveRequests alternates between one read of the stream and one write, until either fails.
func (c *connection) serveRequests() {
	defer c.service.largeReads.CancelCaller(c.memory)
	defer c.inline.resetBuffer()
	defer c.service.diskQueue.Submit()
	defer c.flushDeferred()
	defer c.isDisconnected.Store(true)
	c.polling = c.service.loops.NewConn(c.stream, c)
	for !c.hasFailed {
		if !c.prepareInput() {
			if !c.serveLargeFrame(c.reader.GetNextFrameBytes()) {
				return
			}
		} else if c.reader.Fill() != nil {
			return
		}
		if !c.serveFrames() {
			return
		}
		if c.flushDeferred(); !c.flushReplies(&c.inline) {
			return
		}
		c.polling.FinishBatch(c.endBatch())
	}
}

// prepareInput precedes each read of the stream. It returns false if the next frame needs serveLargeFrame.
func (c *connection) prepareInput() bool {
	bufferBytes := c.client.GetBufferBytes()
	c.inline.freeBytes = bufferBytes
	c.reader.SetMaxBufferBytes(bufferBytes)
	c.input.isWithinFrame = c.reader.IsWithinFrame()
	return c.reader.GetNextFrameBytes() <= bufferBytes
}

// endBatch follows the write of a batch's replies.
func (c *connection) endBatch() tickloop.Batch {
	ended := tickloop.Batch{RequestCount: c.batch.frameCount}
	if c.batch.needsSubmit {
		c.service.diskQueue.Submit()
	}
	if c.hasSlowWrites.Load() {
		ended.SlowCount = c.batch.writeCount
	}
	c.batch = batchState{previousEnd: c.service.config.Time.ReadMonotonic()}
	return ended
}

// serveFrames handles the frames that have arrived, and reports whether the connection is still usable.
func (c *connection) serveFrames() bool {
	if c.renewAuthorization() != nil {
		return false
	}
	needsInspection := c.caller.NeedsInspection()
	for frame, isComplete := c.reader.TakeFrame(); isComplete; frame, isComplete = c.reader.TakeFrame() {
		if frame.Kind == dataprotocol.KindWrite || frame.Kind == dataprotocol.KindStep {
			c.batch.writeCount++
		}
		if c.batch.frameCount++; needsInspection && !c.inspectFrame(frame) {
			if !c.flushIfFull() {
				return false
			}
			continue
		}
		switch {
		case frame.Kind == dataprotocol.KindWrite:
			if c.addWrite(frame); !c.flushIfFull() {
				return false
			}
		case !c.points.tryAdd(frame):
			if !c.handleFrame(frame) || !c.flushIfFull() {
				return false
			}
		case c.points.isFull() && !c.servePoints():
			return false
		}
	}
	c.submitWrites()
	c.recordLoad()
	return c.servePoints()
}

func (c *connection) flushIfFull() bool { return !c.inline.needsFlush() || c.flushReplies(&c.inline) }

// serveLargeFrame receives a frame that needs a buffer of its own, or refuses it unread if memory is short.
func (c *connection) serveLargeFrame(frameBytes int) bool {
	if frameBytes > dataprotocol.MaxRequestFrameBytes {
		return false
	}
	c.client.Receiving.Begin()
	defer c.client.Receiving.End()
	memory := c.memory.NewReservation()
	if kind := c.reader.GetNextKind(); kind == dataprotocol.KindWrite || kind == dataprotocol.KindStep {
		memory = c.memory.NewWaitingReservation()
	}
	if !memory.Reserve(frameBytes) {
		callID, err := c.reader.SkipFrame()
		c.sendError(callID, budget.ErrExhausted)
		return err == nil
	}
	frame, err := c.reader.ReadFrame()
	memory.Close()
	isServed := err == nil && c.renewAuthorization() == nil && (!c.inspectFrame(frame) || c.handleFrame(frame))
	c.recordLoad()
	// The decoded request would keep the frame alive.
	c.request = dataprotocol.ReadRequest{}
	return isServed
}

// handleFrame returns false if the client has violated the protocol.
func (c *connection) handleFrame(frame dataprotocol.Frame) bool {
	c.submitWrites()
	switch frame.Kind {
	case dataprotocol.KindRead:
		c.handleRead(frame, false)
	case dataprotocol.KindResolve:
		c.startResolve(frame)
	case dataprotocol.KindWrite:
		c.addWrite(frame)
		c.submitWrites()
	case dataprotocol.KindStep:
		c.startStep(frame)
	case dataprotocol.KindCancel:
		return c.cancelOperation(frame)
	case dataprotocol.KindPing:
		c.inline.buffer = c.appendPong(c.inline.buffer)
		c.burst.sentBytes.Store(0)
	default:
		return false
	}
	return true
}

// handleRead does not try the cache again if isUncached is true.
func (c *connection) handleRead(frame dataprotocol.Frame, isUncached bool) {
	if err := c.request.Decode(frame.Body); err != nil {
		c.sendError(frame.CallID, meta.NewError(meta.CodeInvalidArgument, "read request: %v", err))
	} else if requestErr := c.request.Validate(); requestErr != nil {
		c.sendError(frame.CallID, requestErr)
	} else if c.request.IsLarge() && c.request.Mode != meta.ReadStrong {
		c.deferRead(frame, outcomeLarge)
	} else if isUncached {
		c.deferRead(frame, outcomeNotCached)
	} else if outcome := c.inline.tryRead(frame.CallID, &c.request); outcome != outcomeAnswered {
		c.deferRead(frame, outcome)
	}
}

// sendError answers from the connection's goroutine.
func (c *connection) sendError(callID dataprotocol.CallID, requestErr *meta.Error) {
	c.inline.buffer = dataprotocol.AppendError(c.inline.buffer, callID, requestErr)
}

// flushReplies writes and resets replies, and reports whether the connection is still usable.
func (c *connection) flushReplies(replies *responder) bool {
	isWritten := true
	if len(replies.buffer) > 0 {
		frames := replies.buffer
		if scope := c.scope.Load(); scope != nil {
			frames = maskReplies(scope, frames)
		}
		c.writeMutex.Lock()
		isWritten = c.writeLocked(frames)
		c.writeMutex.Unlock()
	}
	replies.resetBuffer()
	return isWritten
}

func (c *connection) writeLocked(frames []byte) bool {
	c.client.Sending.Begin()
	defer c.client.Sending.End()
	if _, err := c.stream.Write(frames); err != nil {
		_ = c.stream.Close()
		return false
	}
	return true
}
