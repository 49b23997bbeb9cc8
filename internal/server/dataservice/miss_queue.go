package dataservice

import (
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// A worker writes the replies of up to maxMissGroupLength reads together, which shares its wake-up and its system call.
	maxMissGroupLength = 16
	// maxMissWorkerCount bounds the workers of one connection, and maxDiskReadCount the threads of all that wait for the disk.
	maxMissWorkerCount, maxDiskReadCount = 16, 128
	// A miss that the page cache serves takes a tenth of maxMissDelay. Until the queue has not moved for that long, or holds
	// a whole group, another worker would only add a wake-up and a cold processor cache.
	maxMissDelay = 300 * time.Microsecond
	// maxQueuedMissCount is about a tenth of a second of work for the workers.
	maxQueuedMissCount = 8192
)

var errMissesCongested = meta.NewError(meta.CodeOverloaded, "%d reads of this connection wait for the disk", maxQueuedMissCount)

// missQueue holds the small reads of keys of one connection that the cache cannot answer. It is safe for concurrent use.
type missQueue struct {
	mutex       sync.Mutex
	queued      []*deferredRead
	workerCount int
	// movedAt is when a worker last started, or took a group.
	movedAt hlc.Instant
}

// queueMisses hands reads to a worker, or returns false if too many wait.
func (c *connection) queueMisses(reads ...*deferredRead) bool {
	queue := &c.misses
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.queued) >= maxQueuedMissCount {
		return false
	}
	queue.queued = append(queue.queued, reads...)
	now := c.service.config.Time.ReadMonotonic()
	isBehind := len(queue.queued) >= maxMissGroupLength || now.Sub(queue.movedAt) > maxMissDelay
	if queue.workerCount == 0 || isBehind && queue.workerCount < maxMissWorkerCount {
		queue.workerCount, queue.movedAt = queue.workerCount+1, now
		c.service.missWorkers.startTask(c.serveMisses)
	}
	return true
}

// takeGroup moves the oldest reads to group. If there are none, the worker must end.
func (q *missQueue) takeGroup(group []*deferredRead, now hlc.Instant) []*deferredRead {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := copy(group, q.queued)
	clear(q.queued[:count])
	q.movedAt = now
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
	for {
		group := c.misses.takeGroup(buffer[:], service.config.Time.ReadMonotonic())
		if len(group) == 0 {
			return
		}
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
			c.inline.appendError(read.callID, &read.request, errMissesCongested)
			read.memory.Close()
		}
	}
	clear(c.newMisses)
	c.newMisses = c.newMisses[:0]
}
