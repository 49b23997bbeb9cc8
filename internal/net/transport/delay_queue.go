package transport

import (
	"context"
	"sync"
	"time"
)

// maxDelayedBytes bounds the messages that are in simulated flight towards one region.
const maxDelayedBytes = 256 << 20

// delayQueue holds the messages to one region for its one-way delay. All links share one
// timer, so that the messages of one closing interval cost one wake-up for each region.
type delayQueue struct {
	delay time.Duration

	mutex sync.Mutex
	// messages are ordered by due time. The timer is pending, or sendDueMessages is running, while there are any.
	messages    []delayedMessage
	queuedBytes int
	timer       *time.Timer
}

type delayedMessage struct {
	link    *link
	payload []byte
	dueTime time.Time
}

// startDelayQueue returns a queue that sends until ctx ends. One goroutine does that, because a new one
// for each expiry of the timer would have to grow its stack.
func startDelayQueue(ctx context.Context, delay time.Duration) *delayQueue {
	q := &delayQueue{delay: delay, timer: time.NewTimer(delay)}
	go func() {
		for {
			select {
			case <-q.timer.C:
				q.sendDueMessages()
			case <-ctx.Done():
				return
			}
		}
	}()
	return q
}

func (q *delayQueue) addMessage(link *link, payload []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedBytes > maxDelayedBytes {
		return
	}
	q.queuedBytes += len(payload) + messageOverheadBytes
	q.messages = append(q.messages, delayedMessage{link, payload, time.Now().Add(q.delay)})
	if len(q.messages) == 1 {
		q.timer.Reset(q.delay)
	}
}

func (q *delayQueue) sendDueMessages() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.messages) > 0 {
		first := q.messages[0]
		if remaining := time.Until(first.dueTime); remaining > 0 {
			q.timer.Reset(remaining)
			return
		}
		q.mutex.Unlock()
		first.link.sendPayload(first.payload)
		q.mutex.Lock()
		q.queuedBytes -= len(first.payload) + messageOverheadBytes
		q.messages[0] = delayedMessage{}
		q.messages = q.messages[1:]
	}
}

// dropMessages discards the messages in flight, except the first, which may be being sent.
func (q *delayQueue) dropMessages() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.messages) > 1 {
		q.messages = []delayedMessage{q.messages[0]}
		q.queuedBytes = len(q.messages[0].payload) + messageOverheadBytes
	}
}
