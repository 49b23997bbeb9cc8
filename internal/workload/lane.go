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

// lane is one goroutine's share of the reads or of the writes of one region.
type lane struct {
	run    *run
	region Region
	// rate is this lane's share, and phase staggers the lanes by a fraction of the interval between requests.
	rate  Rate
	phase float64
	// laneCount is the number of lanes of this kind.
	laneCount int
	// slots holds one element for each request in flight.
	slots chan struct{}

	// random and sentCount belong to the lane's goroutine.
	random    *rand.Rand
	sentCount int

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

// generateLoad sends requests until the end of the run or of ctx, and waits for their completion.
func (l *lane) generateLoad(ctx context.Context, startRequest startRequestFunc) error {
	defer func() {
		for range cap(l.slots) {
			l.slots <- struct{}{}
		}
	}()
	if l.rate == MaxRate {
		l.runClosedLoop(ctx, startRequest)
		return nil
	}
	return l.runOpenLoop(ctx, startRequest)
}

func (l *lane) runClosedLoop(ctx context.Context, startRequest startRequestFunc) {
	for ctx.Err() == nil {
		l.slots <- struct{}{}
		now := l.run.getElapsed()
		if now >= l.run.end {
			l.releaseSlot()
			return
		}
		l.sentCount++
		startRequest(requestTimes{scheduled: now, invoked: now})
	}
}

// runOpenLoop schedules requests at even intervals, whatever the store does, and sends them in ticks.
func (l *lane) runOpenLoop(ctx context.Context, startRequest startRequestFunc) error {
	const maxSleep = 100 * time.Millisecond
	timer, err := newPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	tick := l.run.config.PacingInterval
	intervalNanoseconds := float64(time.Second) / float64(l.rate)
	for next := l.phase * intervalNanoseconds; next < float64(l.run.end) && ctx.Err() == nil; {
		scheduled, now := time.Duration(next), l.run.getElapsed()
		if scheduled > now {
			if err := timer.sleepFor(min((scheduled+tick-1)/tick*tick-now, maxSleep)); err != nil {
				return err
			}
			continue
		}
		// Requests that become due while these are sent wait for the next pass.
		for limit := min(now+1, l.run.end); scheduled < limit; scheduled = time.Duration(min(next, float64(limit))) {
			l.sendOrDrop(requestTimes{scheduled: scheduled, invoked: now}, startRequest)
			next += intervalNanoseconds / l.run.spec.Burst.getFactor(scheduled)
		}
	}
	return nil
}

func (l *lane) sendOrDrop(times requestTimes, startRequest startRequestFunc) {
	if times.invoked-times.scheduled <= l.run.config.Timeout {
		select {
		case l.slots <- struct{}{}:
			l.sentCount++
			startRequest(times)
			return
		default:
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.measurements.recordRequest(l.run, requestOutcome{times: times, returned: times.invoked, code: CodeNotSent, name: string(CodeNotSent)})
}
