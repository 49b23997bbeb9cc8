package dataservice

import (
	"sync"

	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// completion is a request that the store has finished with.
type completion interface {
	// appendReply runs outside the store's thread.
	appendReply(replies *responder)
	// releaseMemory follows the write of the reply.
	releaseMemory()
}

// completionQueue takes completions from the store's thread without blocking it. A goroutine drains the queue, from the first
// completion until the connection ends. Each entry stays charged at least until its reply is buffered, which bounds the queue.
type completionQueue struct {
	mutex  sync.Mutex
	queued []completion
	// hasWork is signalled when queued gets its first entry, and by closeQueue.
	hasWork              sync.Cond
	isDraining, isClosed bool
	// While isPolled is true, ServeTick takes the entries, and none wakes a goroutine.
	isPolled bool
	// responder belongs to the draining goroutine.
	responder responder
}

func (c *connection) queueCompletion(finished completion) {
	queue := &c.completions
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.queued = append(queue.queued, finished); len(queue.queued) == 1 {
		c.wakeDrainerLocked()
	}
}

func (c *connection) wakeDrainerLocked() {
	switch queue := &c.completions; {
	case len(queue.queued) == 0:
	case queue.isPolled:
		c.polling.RequestTick()
	case queue.isDraining:
		queue.hasWork.Signal()
	default:
		queue.isDraining, queue.hasWork.L = true, &queue.mutex
		go c.drainCompletions()
	}
}

func (c *connection) setCompletionsPolled(isPolled bool) {
	c.completions.mutex.Lock()
	defer c.completions.mutex.Unlock()
	c.completions.isPolled = isPolled
	c.wakeDrainerLocked()
}

// takeQueued is swapCompletions without a wait.
func (q *completionQueue) takeQueued(empty []completion) (batch []completion) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch, q.queued = q.queued, empty
	return batch
}

// swapCompletions waits for completions, and exchanges them with the empty buffer. It returns none only after closeQueue.
func (q *completionQueue) swapCompletions(empty []completion) (batch []completion) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.queued) == 0 && !q.isClosed {
		q.hasWork.Wait()
	}
	batch, q.queued = q.queued, empty
	q.isDraining = len(batch) > 0
	return batch
}

// closeQueue lets the goroutine end whenever the queue is empty.
func (q *completionQueue) closeQueue() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.hasWork.Signal()
}

// drainCompletions also runs after the stream has failed, to release the charges.
func (c *connection) drainCompletions() {
	queue := &c.completions
	for batch := queue.swapCompletions(nil); len(batch) > 0; batch = queue.swapCompletions(batch[:0]) {
		queue.responder.freeBytes = c.client.GetBufferBytes()
		c.sendCompletions(batch, &queue.responder)
	}
}

// sendCompletions writes the replies of batch behind those that replies holds, and clears batch.
func (c *connection) sendCompletions(batch []completion, replies *responder) {
	if len(batch) > 0 {
		replies.takenAt = c.service.config.Time.ReadMonotonic()
	}
	for _, finished := range batch {
		if finished.appendReply(replies); replies.needsFlush() {
			c.flushReplies(replies)
		}
	}
	c.flushReplies(replies)
	for _, finished := range batch {
		finished.releaseMemory()
	}
	clear(batch)
}

type goAway struct{}

func (goAway) appendReply(replies *responder) {
	replies.buffer = dataprotocol.AppendSignal(replies.buffer, dataprotocol.KindGoAway)
}

func (goAway) releaseMemory() {}

func (c *connection) queueGoAway() { c.queueCompletion(goAway{}) }
