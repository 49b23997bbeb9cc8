package dataservice

import (
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// A worker writes the replies of up to maxMissGroupLength reads together, which shares its wake-up and its system call.
	maxMissGroupLength = 16
	// maxMissWorkerCount bounds the workers of one connection, and maxDiskReadCount the threads of all that wait for the disk.
	maxMissWorkerCount, maxDiskReadCount = 16, 128
	// maxQueuedMissCount is about a tenth of a second of work for the workers.
	maxQueuedMissCount = 8192
)

var errMissesCongested = meta.NewError(meta.CodeOverloaded, "%d reads of this connection wait for the disk", maxQueuedMissCount)

// missQueue holds the small reads of keys of one connection that the cache cannot answer. It is safe for concurrent use.
type missQueue struct {
	mutex       sync.Mutex
	queued      []*deferredRead
	workerCount int
}

// queueMisses hands reads to a worker, or returns false if too many wait.
func (c *connection) queueMisses(reads ...*deferredRead) bool {
	queue := &c.misses
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.queued) >= maxQueuedMissCount {
		return false
	}
	if queue.queued = append(queue.queued, reads...); queue.workerCount < maxMissWorkerCount {
		queue.workerCount++
		go c.serveMisses()
	}
	return true
}

// takeGroup moves the oldest reads to group. If there are none, the worker must end.
func (q *missQueue) takeGroup(group []*deferredRead) []*deferredRead {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := copy(group, q.queued)
	clear(q.queued[:count])
	if q.queued = q.queued[count:]; count == 0 {
		q.workerCount--
	}
	return group[:count]
}

func (c *connection) serveMisses() {
	service, memory := c.service, c.memory.NewReservation()
	replies := service.acquireResponder(&memory)
	defer service.releaseResponder(replies)
	replies.mayReadDisk, replies.freeBytes = true, c.client.GetBufferBytes()
	var buffer [maxMissGroupLength]*deferredRead
	for group := c.misses.takeGroup(buffer[:]); len(group) > 0; group = c.misses.takeGroup(buffer[:]) {
		var outcomes [maxMissGroupLength]readOutcome
		for index, read := range group {
			service.diskReadTokens <- struct{}{}
			outcomes[index] = read.tryAnswer(replies)
			<-service.diskReadTokens
			if replies.needsFlush() {
				c.flushReplies(replies)
			}
		}
		c.flushReplies(replies)
		for index, read := range group {
			read.continueRead(outcomes[index])
		}
	}
}

// flushMisses queues the misses of the connection's goroutine.
func (c *connection) flushMisses() {
	if len(c.newMisses) > 0 && !c.queueMisses(c.newMisses...) {
		for _, read := range c.newMisses {
			c.inline.appendRefusal(read.callID, &read.request, errMissesCongested)
			read.memory.Close()
		}
	}
	clear(c.newMisses)
	c.newMisses = c.newMisses[:0]
}
