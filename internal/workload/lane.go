package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/checker"
	"github.com/tidemark-db/tidemark/internal/meta"
)

// CodeNotSent is the failure of a request that the generator could not send: too many were in flight,
// or its scheduled start was more than the timeout ago.
const CodeNotSent meta.Code = "not_sent"

// lane is a share of the reads or of the writes of one region.
type lane struct {
	run          *run
	region       Region
	startRequest startRequestFunc
	// rate is this lane's share. load is the fraction of a pacer that it takes at its peak.
	rate Rate
	load float64
	// laneCount is the number of lanes of this kind.
	laneCount int
	// slots holds one element for each request in flight.
	slots chan struct{}

	// These belong to the goroutine that sends. nextNanoseconds is the next scheduled start of an open loop.
	nextNanoseconds float64
	random          *rand.Rand
	sentCount       int

	// mutex guards what the completions of requests update.
	mutex        sync.Mutex
	recorder     *checker.Recorder
	measurements *requestMeasurements
}

// requestTimes holds times since the start of the run.
type requestTimes struct {
	// scheduled is the origin of the latency, and invoked is at or before the moment of sending.
	scheduled, invoked time.Duration
}

// startRequestFunc sends a request, whose completion calls lane.releaseSlot.
type startRequestFunc func(requestTimes)

func (l *lane) releaseSlot() { <-l.slots }

// waitUntilIdle waits for the completion of all requests, and leaves the lane unable to send.
func (l *lane) waitUntilIdle() {
	for range cap(l.slots) {
		l.slots <- struct{}{}
	}
}

func (l *lane) runClosedLoop(ctx context.Context) {
	for ctx.Err() == nil {
		l.slots <- struct{}{}
		now := l.run.getElapsed()
		if now >= l.run.end {
			l.releaseSlot()
			return
		}
		l.sentCount++
		l.startRequest(requestTimes{scheduled: now, invoked: now})
	}
}

// sendDueRequests sends the requests that are scheduled up to now, at even intervals.
// It returns the time of the next one, or the end of the run.
func (l *lane) sendDueRequests() time.Duration {
	now := l.run.getElapsed()
	for {
		scheduled := time.Duration(min(l.nextNanoseconds, float64(l.run.end)))
		if scheduled > now || scheduled == l.run.end {
			return scheduled
		}
		l.sendOrDrop(requestTimes{scheduled: scheduled, invoked: now})
		l.nextNanoseconds += float64(time.Second) / float64(l.rate) / l.run.spec.Burst.getFactor(scheduled)
	}
}

func (l *lane) sendOrDrop(times requestTimes) {
	if times.invoked-times.scheduled <= l.run.config.Timeout {
		select {
		case l.slots <- struct{}{}:
			l.sentCount++
			l.startRequest(times)
			return
		default:
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.measurements.recordRequest(l.run, requestOutcome{times: times, returned: times.invoked, code: CodeNotSent, name: string(CodeNotSent)})
}
