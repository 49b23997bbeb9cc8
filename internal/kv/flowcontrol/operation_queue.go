package flowcontrol

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/fifo"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// MaxCallerBuffers bounds the reads of one caller and class that hold a reply, so a client that stalls holds few.
	MaxCallerBuffers = 4
	// MinCallerQueue reads of a caller may queue however slow they are: one batch of a client's scan.
	MinCallerQueue = 256
	// MaxPageDelay is the expected wait beyond which further pages of that caller are refused on arrival.
	// A bound on memory alone admits seconds of work.
	MaxPageDelay = 100 * time.Millisecond
	// maxSharingCount operations share the workers, so that a long one does not stop all others. Twice as many
	// may if the further ones are the only ones of their callers.
	maxSharingCount = 2
	// A caller in a streak is refused on arrival while others wait for over 1/streakWaitDivisor of its timeout.
	streakWaitDivisor = 8
	maxOccasionalRun  = 15
)

// readClass holds what differs between the classes of large reads.
type readClass struct {
	// An operation is refused if it has not been admitted after 1/waitDivisor of its timeout.
	waitDivisor time.Duration
	// hasSmallReplies lets one caller use all workers.
	hasSmallReplies bool
	// maxArrivalDelay bounds the expected wait of a caller with over MinCallerQueue reads.
	maxArrivalDelay time.Duration
	refusal         *meta.Error
}

var (
	// pageClass has gets of many keys, pages of scans, and counts within two ranges.
	pageClass = readClass{
		waitDivisor: 3, maxArrivalDelay: MaxPageDelay,
		refusal: meta.NewOverloadedError(meta.ReasonReads, "the read would wait too long behind other large reads"),
	}
	longReadClass = readClass{
		waitDivisor: 4, hasSmallReplies: true, maxArrivalDelay: time.Minute,
		refusal: meta.NewOverloadedError(meta.ReasonReads, "the read would wait for over a quarter of its timeout behind other reads of whole ranges"),
	}
)

// operationQueue orders the reads of one class.
type operationQueue struct {
	readClass
	// callers holds those with a queued read or a buffer.
	callers map[any]*callerState
	// admitted holds the operations that will be finished, oldest first.
	admitted []*operation
	// waitingCallers holds those with an operation that is not admitted, in the order of their turns.
	// occasionalCallers go first, maxOccasionalRun at a time, so they do not wait for a whole round of a flood.
	waitingCallers, occasionalCallers fifo.Queue[*callerState]
	occasionalRun                     int
	streaks                           callerStreaks
	queuedCount                       int
	// meanDuration is a moving average of the time for which a read holds its worker.
	meanDuration time.Duration
	turnCount    int
}

type callerState struct {
	key any
	// operations holds those with an ID, and a queued or running read.
	operations map[meta.OperationID]*operation
	// waiting holds those that are not admitted, in the order of their arrival. One that has been refused stays until it is first.
	waiting                                 fifo.Queue[*operation]
	isInWaitingCallers, isOccasional        bool
	queuedCount, admittedCount, bufferCount int
}

type operation struct {
	caller *callerState
	id     meta.OperationID
	// refuseAt applies until the operation is admitted.
	startedAt, queuedAt, refuseAt, deadline hlc.Instant
	queued                                  fifo.Queue[*Turn]
	runningCount                            int
	isAdmitted                              bool
}

func newOperationQueue(class readClass) operationQueue {
	return operationQueue{readClass: class, callers: map[any]*callerState{}}
}

func (q *operationQueue) newOperation(request *TurnRequest, now hlc.Instant) *operation {
	description := request.Operation
	added := &operation{id: description.ID, startedAt: request.ReceivedAt.Add(-description.Age), queuedAt: now, refuseAt: hlc.Never, deadline: hlc.Never}
	if description.Timeout > 0 {
		added.deadline = request.ReceivedAt.Add(description.Timeout)
		// An operation that a failover or another node has delayed still gets a short wait.
		added.refuseAt = max(added.startedAt.Add(added.deadline.Sub(added.startedAt)/q.waitDivisor), now.Add(MaxPageDelay))
	}
	return added
}

// addTurn queues turn, unless it begins an operation that its caller's queue would delay for too long.
func (q *operationQueue) addTurn(turn *Turn, request *TurnRequest, workerCount int, now hlc.Instant) *meta.Error {
	caller := q.callers[request.Caller]
	if caller == nil {
		var isInStreak, isOccasional bool
		if !request.Operation.HasResults {
			isInStreak, isOccasional = q.streaks.recordArrival(request.Caller, now)
		}
		if timeout := request.Operation.Timeout; isInStreak && request.Operation.IsNewRequest && timeout > 0 {
			if delay := q.measureHeadDelay(now); delay > timeout/streakWaitDivisor {
				return q.refusal.WithRetryAfter(delay)
			}
		}
		caller = &callerState{key: request.Caller, operations: map[meta.OperationID]*operation{}, isOccasional: isOccasional}
		q.callers[request.Caller] = caller
	}
	current := caller.operations[request.Operation.ID]
	if current == nil {
		current = q.newOperation(request, now)
		if !request.Operation.HasResults && caller.queuedCount+caller.bufferCount >= MinCallerQueue {
			if delay := q.estimateDelay(caller, workerCount); delay > min(q.maxArrivalDelay, current.refuseAt.Sub(now)) {
				return q.refusal.WithRetryAfter(delay)
			}
		}
		if current.caller = caller; current.id != 0 {
			caller.operations[current.id] = current
		}
		if !request.Operation.HasResults {
			caller.waiting.Append(current)
			q.queueCaller(caller)
		}
	}
	if request.Operation.HasResults && !current.isAdmitted {
		q.admitOperation(current)
	}
	turn.operation = current
	current.queued.Append(turn)
	caller.queuedCount++
	q.queuedCount++
	return nil
}

// measureHeadDelay returns for how long the next operation to be admitted has waited.
func (q *operationQueue) measureHeadDelay(now hlc.Instant) time.Duration {
	if callers := q.waitingCallers.GetAll(); len(callers) > 0 && callers[0].waiting.GetLength() > 0 {
		return now.Sub(callers[0].waiting.GetAll()[0].queuedAt)
	}
	return 0
}

// estimateDelay returns the time until the caller's queued reads have started, while all callers take turns.
func (q *operationQueue) estimateDelay(caller *callerState, workerCount int) time.Duration {
	precedingCount := min(caller.queuedCount*len(q.callers), q.queuedCount)
	return q.meanDuration * time.Duration(max(precedingCount/workerCount, caller.queuedCount/q.getMaxBufferCount(workerCount)))
}

func (q *operationQueue) getMaxBufferCount(workerCount int) int {
	if q.hasSmallReplies {
		return max(MaxCallerBuffers, workerCount)
	}
	return MaxCallerBuffers
}

func (q *operationQueue) queueCaller(caller *callerState) {
	switch {
	case caller.isInWaitingCallers:
	case caller.isOccasional:
		q.occasionalCallers.Append(caller)
	default:
		q.waitingCallers.Append(caller)
	}
	caller.isInWaitingCallers, caller.isOccasional = true, false
}

func (q *operationQueue) admitOperation(admitted *operation) {
	index, _ := slices.BinarySearchFunc(q.admitted, admitted.startedAt+1, func(other *operation, startedAt hlc.Instant) int {
		return cmp.Compare(other.startedAt, startedAt)
	})
	q.admitted, admitted.isAdmitted = slices.Insert(q.admitted, index, admitted), true
	admitted.caller.admittedCount++
}

// takeTurn returns the next read to start, or nil. Every second one is of the oldest operation, and the others rotate.
func (q *operationQueue) takeTurn(workerCount int, now hlc.Instant) *Turn {
	var storage [4 * maxSharingCount]*operation
	ready := storage[:0]
	for _, admitted := range slices.Backward(q.admitted) { // A refusal removes only the current element.
		if now >= admitted.deadline {
			q.refuseOperation(admitted, errAbandoned)
		}
	}
	for _, admitted := range q.admitted {
		if admitted.queued.GetLength() > 0 && admitted.caller.bufferCount < q.getMaxBufferCount(workerCount) {
			ready = append(ready, admitted)
		}
	}
	if ready = q.admitWaiting(ready, workerCount, now); len(ready) == 0 {
		return nil
	}
	chosen := ready[0]
	if q.turnCount++; q.turnCount%2 == 0 {
		chosen = ready[q.turnCount/2%len(ready)]
	}
	turn := chosen.queued.GetAll()[0]
	chosen.queued.RemoveFirst(1)
	chosen.runningCount++
	chosen.caller.bufferCount++
	chosen.caller.queuedCount--
	q.queuedCount--
	return turn
}

// admitWaiting gives each waiting caller one turn, until ready is long enough. It refuses the operations that have waited too long.
func (q *operationQueue) admitWaiting(ready []*operation, workerCount int, now hlc.Instant) []*operation {
	// These are refused in time, although occasionalCallers may keep them from their turns.
	for q.waitingCallers.GetLength() > 0 && q.findFirstWaiting(q.waitingCallers.GetAll()[0], workerCount, now) == nil {
		q.waitingCallers.GetAll()[0].isInWaitingCallers = false
		q.waitingCallers.RemoveFirst(1)
	}
	for range q.waitingCallers.GetLength() + q.occasionalCallers.GetLength() {
		callers := &q.waitingCallers
		if q.occasionalCallers.GetLength() > 0 && (q.occasionalRun < maxOccasionalRun || callers.GetLength() == 0) {
			callers = &q.occasionalCallers
		}
		if callers.GetLength() == 0 {
			break
		}
		caller := callers.GetAll()[0]
		first := q.findFirstWaiting(caller, workerCount, now)
		if first != nil && len(ready) >= 2*maxSharingCount {
			break
		}
		hasCapacity := len(ready) < maxSharingCount || caller.admittedCount == 0
		if first != nil && hasCapacity && caller.bufferCount < q.getMaxBufferCount(workerCount) {
			q.admitOperation(first)
			ready = append(ready, first)
		}
		callers.RemoveFirst(1)
		if q.occasionalRun++; callers == &q.waitingCallers {
			q.occasionalRun = 0
		}
		if caller.isInWaitingCallers = false; q.findFirstWaiting(caller, workerCount, now) != nil {
			q.queueCaller(caller)
		}
	}
	return ready
}

// findFirstWaiting returns the caller's next operation to admit, or nil.
func (q *operationQueue) findFirstWaiting(caller *callerState, workerCount int, now hlc.Instant) *operation {
	for ; caller.waiting.GetLength() > 0; caller.waiting.RemoveFirst(1) {
		switch first := caller.waiting.GetAll()[0]; {
		case first.isAdmitted || first.queued.GetLength() == 0:
		case now >= first.deadline:
			q.refuseOperation(first, errAbandoned)
		case now >= first.refuseAt:
			q.refuseOperation(first, q.refusal.WithRetryAfter(q.meanDuration*time.Duration(q.queuedCount/workerCount)))
		default:
			return first
		}
	}
	return nil
}

// refuseOperation refuses the reads that have not started.
func (q *operationQueue) refuseOperation(refused *operation, refusal *meta.Error) {
	if refused.queued.GetLength() == 0 {
		return
	}
	for _, turn := range refused.queued.GetAll() {
		turn.decideTurn(refusal)
	}
	q.queuedCount -= refused.queued.GetLength()
	refused.caller.queuedCount -= refused.queued.GetLength()
	refused.queued.Reset(nil)
	q.removeIfIdle(refused)
}

func (q *operationQueue) refuseCaller(caller *callerState) {
	for _, canceled := range slices.Concat(caller.waiting.GetAll(), q.admitted) {
		if canceled.caller == caller {
			q.refuseOperation(canceled, errAbandoned)
		}
	}
}

func (q *operationQueue) finishRead(owner *operation, duration time.Duration) {
	const smoothing = 16
	q.meanDuration += (duration - q.meanDuration) / smoothing
	owner.runningCount--
	q.removeIfIdle(owner)
}

func (q *operationQueue) releaseBuffer(caller *callerState) {
	caller.bufferCount--
	q.removeCallerIfIdle(caller)
}

func (q *operationQueue) removeIfIdle(ended *operation) {
	if ended.runningCount+ended.queued.GetLength() > 0 {
		return
	}
	delete(ended.caller.operations, ended.id)
	if ended.isAdmitted {
		index := slices.Index(q.admitted, ended)
		q.admitted = slices.Delete(q.admitted, index, index+1)
		ended.caller.admittedCount--
	}
	q.removeCallerIfIdle(ended.caller)
}

func (q *operationQueue) removeCallerIfIdle(caller *callerState) {
	if caller.queuedCount+caller.bufferCount == 0 {
		delete(q.callers, caller.key)
	}
}
