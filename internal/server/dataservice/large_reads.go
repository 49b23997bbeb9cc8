package dataservice

import (
	"runtime"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/processors"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// A read that may take long by itself runs in a turn of the service's flowcontrol.Scheduler.

// Bounds on the buffer that a large read takes before it has rows. The upper one holds a page of a scan.
const minShortenedBytes, maxPresizedBytes = 64 << 10, 4 << 20

// queueLarge runs the read on a goroutine of its own, unless the scheduler refuses it.
func (r *deferredRead) queueLarge(needsDisk bool) {
	turn, requestErr := r.conn.service.largeReads.RequestTurn(flowcontrol.TurnRequest{
		Caller: r.conn.memory, Operation: r.request.Operation, ReceivedAt: r.queuedAt, NeedsDisk: needsDisk,
	})
	if requestErr != nil {
		r.completeRequest(0, requestErr)
		return
	}
	go r.runLarge(turn, needsDisk)
}

// runLarge reads into a buffer of its own, so that the connection's other requests wait only for the write.
func (r *deferredRead) runLarge(turn *flowcontrol.Turn, needsDisk bool) {
	if requestErr := waitForTurn(turn); requestErr != nil {
		r.completeRequest(0, requestErr)
		return
	}
	service, peakReplyBytes := r.conn.service, &r.conn.peakReplyBytes
	replies := responder{service: service, store: &service.backgroundReader, memory: &r.memory, mayReadDisk: needsDisk}
	isShortened := r.presizeBuffer(&replies, int(peakReplyBytes.Load()))
	outcome := r.tryAnswer(&replies)
	turn.ReleaseWorker()
	if !isShortened && outcome == outcomeAnswered {
		peakReplyBytes.Store(max(int64(min(len(replies.buffer), maxPresizedBytes)), peakReplyBytes.Load()/64*63))
	}
	r.conn.flushReplies(&replies)
	turn.ReleaseBuffer()
	r.continueRead(outcome)
}

// tryReadInTurn is tryRead on the goroutine of a gateway's caller.
func (r *responder) tryReadInTurn(request *dataprotocol.ReadRequest) (outcome readOutcome) {
	if !request.IsLarge() || request.Mode == meta.ReadStrong {
		return r.tryRead(0, request)
	}
	read := func() {
		// Growing to freeBytes by appends would leave as much garbage as the reply.
		if r.buffer == nil {
			r.buffer = bufferpool.TakeBuffer(bufferpool.RoundSize(r.freeBytes))
		}
		outcome = r.tryRead(0, request)
	}
	if requestErr := r.service.RunInTurn(r.memory, request.Operation, read); requestErr != nil {
		return r.settleError(0, request, requestErr)
	}
	return outcome
}

// RunInTurn implements client.LocalNode.
func (s *Service) RunInTurn(memory *budget.Reservation, operation *meta.Operation, work func()) *meta.Error {
	turn, requestErr := s.largeReads.RequestTurn(flowcontrol.TurnRequest{
		Caller: memory.GetShare(), Operation: operation, ReceivedAt: s.config.Time.ReadMonotonic(),
	})
	if requestErr == nil {
		requestErr = waitForTurn(turn)
	}
	if requestErr != nil {
		return requestErr
	}
	defer turn.ReleaseBuffer()
	defer turn.ReleaseWorker()
	work()
	return nil
}

func waitForTurn(turn *flowcontrol.Turn) *meta.Error {
	if !turn.MustWait() {
		processors.WakePoller()
		return nil
	}
	// Each turn that ends puts the next goroutine on its processor's local run queue. Unless that queue empties, the runtime
	// takes a goroutine that the network has woken only once in 61 time slices (journal/fault-tests.md).
	defer runtime.Gosched()
	return turn.WaitForStart()
}

// cancelOperation returns false if frame is malformed.
func (c *connection) cancelOperation(frame dataprotocol.Frame) bool {
	operationID, err := dataprotocol.DecodeCancel(frame.Body)
	if err == nil {
		c.service.largeReads.CancelOperation(c.memory, operationID)
	}
	return err == nil
}

// presizeBuffer reserves expectedBytes for the reply, or lowers a scan's byte limit to what it can reserve. A refusal
// would come after the rows have been read, and would send the scan to another region. The buffer can still grow.
func (r *deferredRead) presizeBuffer(replies *responder, expectedBytes int) (isShortened bool) {
	if r.request.ByteLimit > 0 {
		expectedBytes = min(expectedBytes, r.request.ByteLimit/3*4)
	}
	for !replies.growBuffer(expectedBytes) && r.request.ByteLimit > 0 && expectedBytes > minShortenedBytes {
		expectedBytes /= 2
		r.request.ByteLimit, isShortened = expectedBytes/4*3, true
	}
	return isShortened
}
