package dataservice

import (
	"runtime"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/socket"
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
	// A queue that has not been empty for maxMissBurstDuration is overloaded, and refuses the reads that have waited for maxMissWait.
	// That is below a round trip between regions, so waiting does not drive clients to a region that is as busy.
	maxMissBurstDuration, maxMissWait = time.Second, 50 * time.Millisecond
)

var errMissesCongested = meta.NewOverloadedError(meta.ReasonReads, "too many reads of this connection wait for the disk")

// missQueue holds the small reads of one connection that the cache cannot answer, and that its goroutine does not attempt. It is safe for concurrent use.
type missQueue struct {
	mutex       sync.Mutex
	queued      []*deferredRead
	workerCount int
	// movedAt is when a worker last started, or took a group.
	movedAt hlc.Instant
	// filledAt is when the queue last ceased to be empty.
	filledAt hlc.Instant
}

// getMissQueue keeps reads of keys from waiting behind scans, which may have to skip many versions.
func (c *connection) getMissQueue(isScan bool) *missQueue {
	if isScan {
		return &c.scanMisses
	}
	return &c.misses
}

// queueMisses hands reads of one kind to a worker, or returns false if too many wait.
func (c *connection) queueMisses(reads ...*deferredRead) bool {
	queue := c.getMissQueue(reads[0].request.IsScan)
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.queued) >= maxQueuedMissCount {
		return false
	}
	now := c.service.config.Time.ReadMonotonic()
	if len(queue.queued) == 0 {
		queue.filledAt = now
	}
	for _, read := range reads {
		read.queuedAt = now
	}
	queue.queued = append(queue.queued, reads...)
	isBehind := len(queue.queued) >= maxMissGroupLength || now.Sub(queue.movedAt) > maxMissDelay
	if queue.workerCount == 0 || isBehind && queue.workerCount < maxMissWorkerCount {
		queue.workerCount, queue.movedAt = queue.workerCount+1, now
		c.service.missWorkers.startTask(func() { c.serveMisses(queue) })
	}
	return true
}

// takeGroup moves the oldest reads to group. If there are none, the worker must end. It refuses those queued before cutoff.
func (q *missQueue) takeGroup(group []*deferredRead, now hlc.Instant) (taken []*deferredRead, cutoff hlc.Instant) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := copy(group, q.queued)
	clear(q.queued[:count])
	q.movedAt = now
	if q.queued = q.queued[count:]; count == 0 {
		q.workerCount--
	}
	// A pause of the process is no sign of an overload.
	if age := now.Sub(q.filledAt); age < maxMissBurstDuration || age-socket.GetRecentPause() < maxMissBurstDuration {
		return group[:count], q.filledAt
	}
	return group[:count], now.Add(-maxMissWait)
}

func (c *connection) serveMisses(queue *missQueue) {
	service, memory := c.service, c.memory.NewReservation()
	replies := service.acquireResponder(&memory)
	defer service.releaseResponder(replies)
	replies.freeBytes = c.client.GetBufferBytes()
	var buffer [maxMissGroupLength]*deferredRead
	for {
		group, cutoff := queue.takeGroup(buffer[:], service.config.Time.ReadMonotonic())
		if len(group) == 0 {
			return
		}
		c.serveMissGroup(group, cutoff, replies)
		if len(group) == maxMissGroupLength {
			// Connections take turns by groups, instead of by the runtime's time slices of 10 ms for each worker.
			runtime.Gosched()
		}
	}
}

// serveMissGroup first makes the attempts that do not wait, and starts their loads together, as far as the diskQueue has capacity.
func (c *connection) serveMissGroup(group []*deferredRead, cutoff hlc.Instant, replies *responder) {
	service, keptCount, needsSubmit := c.service, 0, false
	replies.mayReadDisk = false
	for _, read := range group {
		read.request.Blocks, read.outcome = &read.blocks, outcomeNotCached
		if read.queuedAt < cutoff {
			read.outcome = replies.settleError(read.callID, &read.request, errMissesCongested)
		} else if service.diskQueue.IsAvailable() {
			if !read.isAttempted {
				read.appendReply(replies)
			}
			if read.isAttempted = false; read.outcome == outcomeNotCached {
				if !service.diskQueue.HasCapacity() {
					c.flushReplies(replies)
				}
				if isAdded, isUrgent := read.tryLoad((*blockio.Queue).AddWhenPossible); isAdded {
					needsSubmit = needsSubmit || isUrgent
					continue
				}
			}
		}
		if group[keptCount], keptCount = read, keptCount+1; replies.needsFlush() {
			c.flushReplies(replies)
		}
	}
	if needsSubmit {
		service.diskQueue.Submit()
	}
	replies.mayReadDisk = true
	for _, read := range group[:keptCount] {
		if read.outcome != outcomeNotCached {
			continue
		}
		read.blocks.AllowWaiting()
		service.diskReadTokens <- struct{}{}
		read.appendReply(replies)
		<-service.diskReadTokens
		if replies.needsFlush() {
			c.flushReplies(replies)
		}
	}
	c.flushReplies(replies)
	for _, read := range group[:keptCount] {
		read.continueRead(read.outcome)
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
