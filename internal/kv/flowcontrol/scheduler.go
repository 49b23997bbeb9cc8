package flowcontrol

import (
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

var errAbandoned = meta.NewError(meta.CodeUnavailable, "the read was canceled or timed out before it began")

// Scheduler divides a node's workers among its large reads, which leaves the other processors to small reads,
// writes and liveness. It is safe for concurrent use.
//
// It admits whole operations, a few at a time, and then finishes them. The others wait without using a worker,
// and are refused while most of their timeout is left. Serving all at once would let all of them time out.
type Scheduler struct {
	readClock      func() hlc.Instant
	getWorkerCount func() int

	mutex sync.Mutex
	// Reads that need the disk have their own workers, so that cached ones never queue behind them.
	cached, uncached workerGroup
}

// workerGroup divides the time of its workers equally between two classes.
type workerGroup struct {
	pages, longReads operationQueue
	busyCount        int
	// pageLead is how much more time pages have had than longReads, since both have had work.
	pageLead time.Duration
}

// TurnRequest describes one large read.
type TurnRequest struct {
	// Caller is a comparable value that identifies the connection. Callers take turns.
	Caller any
	// Operation may be nil. Its durations count from ReceivedAt.
	Operation  *meta.Operation
	ReceivedAt hlc.Instant
	NeedsDisk  bool
}

// Turn is the right of one read to a worker. Once it has started, its owner calls ReleaseWorker and then ReleaseBuffer.
type Turn struct {
	scheduler *Scheduler
	group     *workerGroup
	queue     *operationQueue
	operation *operation
	canceled  <-chan struct{}
	// decided is nil if the turn has started within RequestTurn. Otherwise it is closed after startedAt or refusal is set.
	decided   chan struct{}
	isDecided bool
	startedAt hlc.Instant
	refusal   *meta.Error
}

// NewScheduler returns an idle scheduler. The result of getWorkerCount is positive, and may change.
func NewScheduler(readClock func() hlc.Instant, getWorkerCount func() int) *Scheduler {
	s := &Scheduler{readClock: readClock, getWorkerCount: getWorkerCount}
	for _, group := range s.listGroups() {
		group.pages, group.longReads = newOperationQueue(pageClass), newOperationQueue(longReadClass)
	}
	return s
}

func (s *Scheduler) listGroups() [2]*workerGroup { return [2]*workerGroup{&s.cached, &s.uncached} }

// RequestTurn queues a read, or refuses it. It never blocks.
func (s *Scheduler) RequestTurn(request TurnRequest) (*Turn, *meta.Error) {
	if request.Operation == nil {
		request.Operation = &meta.Operation{}
	}
	turn := &Turn{scheduler: s, group: &s.cached, canceled: request.Operation.Canceled}
	if request.NeedsDisk {
		turn.group = &s.uncached
	}
	if turn.queue = &turn.group.pages; request.Operation.IsLong {
		turn.queue = &turn.group.longReads
	}
	workerCount := s.getWorkerCount()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.readClock()
	if refusal := turn.queue.addTurn(turn, &request, workerCount, now); refusal != nil {
		return nil, refusal
	}
	if turn.group.startTurns(workerCount, now); turn.refusal != nil {
		return nil, turn.refusal
	} else if !turn.isDecided {
		turn.decided = make(chan struct{})
	}
	return turn, nil
}

// CancelOperation refuses the reads of an operation that have not started.
func (s *Scheduler) CancelOperation(caller any, id meta.OperationID) {
	s.cancelOperations(caller, func(queue *operationQueue, state *callerState) {
		if canceled := state.operations[id]; canceled != nil {
			queue.refuseOperation(canceled, errAbandoned)
		}
	})
}

// CancelCaller refuses the reads of a caller that have not started.
func (s *Scheduler) CancelCaller(caller any) {
	s.cancelOperations(caller, (*operationQueue).refuseCaller)
}

func (s *Scheduler) cancelOperations(caller any, cancel func(*operationQueue, *callerState)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, group := range s.listGroups() {
		for _, queue := range []*operationQueue{&group.pages, &group.longReads} {
			if state := queue.callers[caller]; state != nil {
				cancel(queue, state)
			}
		}
	}
}

// startTurns follows each event that can make a turn ready.
func (g *workerGroup) startTurns(workerCount int, now hlc.Instant) {
	for g.busyCount < workerCount {
		first, second := &g.pages, &g.longReads
		if g.pageLead > 0 {
			first, second = second, first
		}
		turn := first.takeTurn(workerCount, now)
		if turn == nil {
			if turn, g.pageLead = second.takeTurn(workerCount, now), 0; turn == nil {
				return
			}
		}
		g.busyCount++
		turn.startedAt = now
		turn.decideTurn(nil)
	}
}

func (t *Turn) decideTurn(refusal *meta.Error) {
	if t.isDecided, t.refusal = true, refusal; t.decided != nil {
		close(t.decided)
	}
}

// MustWait reports whether the owner must call WaitForStart.
func (t *Turn) MustWait() bool { return t.decided != nil }

// WaitForStart returns nil once the turn has started, or an error if it never will.
func (t *Turn) WaitForStart() *meta.Error {
	select {
	case <-t.decided:
	case <-t.canceled:
		t.scheduler.mutex.Lock()
		defer t.scheduler.mutex.Unlock()
		if !t.isDecided {
			t.queue.refuseOperation(t.operation, errAbandoned)
		}
	}
	return t.refusal
}

// ReleaseWorker follows the read. It must not wait for a client first.
func (t *Turn) ReleaseWorker() {
	t.updateGroup(func(now hlc.Instant) {
		duration := now.Sub(t.startedAt)
		t.group.busyCount--
		t.queue.finishRead(t.operation, duration)
		if t.queue == &t.group.pages {
			t.group.pageLead += duration
		} else {
			t.group.pageLead -= duration
		}
	})
}

// ReleaseBuffer follows the write of the reply.
func (t *Turn) ReleaseBuffer() {
	t.updateGroup(func(now hlc.Instant) {
		t.queue.streaks.recordActivity(t.operation.caller.key, now)
		t.queue.releaseBuffer(t.operation.caller)
	})
}

func (t *Turn) updateGroup(update func(now hlc.Instant)) {
	workerCount := t.scheduler.getWorkerCount()
	t.scheduler.mutex.Lock()
	defer t.scheduler.mutex.Unlock()
	now := t.scheduler.readClock()
	update(now)
	t.group.startTurns(workerCount, now)
}
