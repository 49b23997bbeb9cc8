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

// completionQueue takes completions from the store's thread without blocking it. A goroutine drains the queue
// while it is not empty. Each entry stays charged until its reply is written, which bounds the queue.
type completionQueue struct {
	mutex      sync.Mutex
	queued     []completion
	isDraining bool
	// spare and responder belong to the draining goroutine.
	spare     []completion
	responder responder
}

func (c *connection) queueCompletion(finished completion) {
	queue := &c.completions
	queue.mutex.Lock()
	queue.queued = append(queue.queued, finished)
	needsGoroutine := !queue.isDraining
	queue.isDraining = true
	queue.mutex.Unlock()
	if needsGoroutine {
		go c.drainCompletions()
	}
}

// drainCompletions also runs after the stream has failed, to release the charges.
func (c *connection) drainCompletions() {
	queue := &c.completions
	for {
		queue.mutex.Lock()
		batch := queue.queued
		if len(batch) == 0 {
			queue.isDraining = false
			queue.mutex.Unlock()
			return
		}
		queue.queued = queue.spare
		queue.mutex.Unlock()

		queue.responder.freeBytes = c.client.GetBufferBytes()
		for _, finished := range batch {
			finished.appendReply(&queue.responder)
			if queue.responder.needsFlush() {
				c.flushReplies(&queue.responder)
			}
		}
		c.flushReplies(&queue.responder)
		for _, finished := range batch {
			finished.releaseMemory()
		}
		clear(batch)
		queue.spare = batch[:0]
	}
}

type goAway struct{}

func (goAway) appendReply(replies *responder) {
	replies.buffer = dataprotocol.AppendSignal(replies.buffer, dataprotocol.KindGoAway)
}

func (goAway) releaseMemory() {}

func (c *connection) queueGoAway() { c.queueCompletion(goAway{}) }
