package processors

import (
	"sync/atomic"
	"time"
)

// minBlockingDuration is about the time in which a node answers a batch of cached reads.
const minBlockingDuration = 100 * time.Microsecond

// minBurstDuration is the duration from which one large step predicts more.
const minBurstDuration = 2 * time.Millisecond

var (
	blockingNanoseconds atomic.Int64
	bursts              = make(chan struct{}, 1)
)

// RecordBlocking follows a step of a request that has kept its processor since startedAt, such as a large scan or a wait for
// the disk. Such steps are too frequent for RunLongTask, and the CPU time does not show how they delay other requests.
func RecordBlocking(startedAt time.Time, isLarge bool) {
	duration := time.Since(startedAt)
	if duration >= minBlockingDuration {
		blockingNanoseconds.Add(int64(duration))
	}
	if isLarge && duration >= minBurstDuration {
		select {
		case bursts <- struct{}{}:
		default:
		}
	}
}

// GetBursts returns a channel that is ready after a large step of RecordBlocking has taken milliseconds.
func GetBursts() <-chan struct{} { return bursts }

// GetBlockingTime returns the sum of the steps of RecordBlocking that were long enough to delay others.
func GetBlockingTime() time.Duration { return time.Duration(blockingNanoseconds.Load()) }

// WakePoller precedes a step that may take milliseconds. A thread that the network has woken runs its goroutine itself, and no other
// polls the sockets until one has run out of work, or for 10 ms. So this gives an idle processor work that ends at once.
func WakePoller() { go func() {}() }
