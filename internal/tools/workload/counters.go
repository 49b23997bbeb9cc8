package workload

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/tools/checker"
)

const maxCounterCount = 10_000

// newCounters returns the keys of the run's increments and additions. They name its writer, so each starts absent.
func (r *run) newCounters() []checker.Counter {
	count := 0
	for _, write := range r.spec.Writes {
		count = max(count, write.CounterCount)
	}
	counters := make([]checker.Counter, count)
	for i := range counters {
		counters[i].Key = fmt.Append(r.getCounterPrefix(), i)
	}
	return counters
}

func (r *run) getCounterPrefix() []byte { return fmt.Appendf(nil, "bench-counter/%08x/", r.writer) }

func (l *lane) startIncrement(component int, times requestTimes) {
	spec := &l.run.spec.Writes[component]
	l.keys, _ = l.run.writeMix.samplers[component].drawKeys(l.keys, l.random, times.scheduled)
	counter := &l.run.counters[int(l.keys[0])%spec.CounterCount]
	go func() {
		result, err := l.region.Driver.(transactionDriver).sendIncrement(counter.Key)
		outcome := requestOutcome{name: spec.Name, times: times, returned: l.run.getElapsed(), code: getErrorCode(err, meta.CodeOutcomeUnknown)}
		counter.RecordIncrement(outcome.code, checker.Increment{
			Interval: l.run.getInterval(times.invoked, outcome.returned), Value: result.Value, Timestamp: result.Timestamp,
		})
		l.finishRequest(l.run.sinks.lockSink(), outcome)
	}()
}

func (l *lane) startAddition(component int, times requestTimes) {
	spec := &l.run.spec.Writes[component]
	l.keys, _ = l.run.writeMix.samplers[component].drawKeys(l.keys, l.random, times.scheduled)
	indexes := make([]int, len(l.keys))
	for i, key := range l.keys {
		indexes[i] = int(key) % spec.CounterCount
	}
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	var request client.CommitRequest
	for _, index := range indexes {
		request.Writes = append(request.Writes, client.CommitWrite{Key: l.run.counters[index].Key, IsAddition: true, Delta: 1})
	}
	go func() {
		timestamp, err := l.region.Driver.(transactionDriver).sendCommit(&request)
		outcome := requestOutcome{name: spec.Name, times: times, returned: l.run.getElapsed(), code: getErrorCode(err, meta.CodeOutcomeUnknown)}
		for _, index := range indexes {
			l.run.counters[index].RecordAddition(outcome.code, timestamp)
		}
		l.finishRequest(l.run.sinks.lockSink(), outcome)
	}()
}

// verifyCounters checks and deletes the counters. It returns the number that it could not read.
func (r *run) verifyCounters() int {
	ctx, cancel := context.WithTimeout(context.Background(), readBackTimeout)
	defer cancel()
	isVerified, regions := make([]bool, len(r.counters)), r.config.Target.Regions
	var workers errgroup.Group
	workers.SetLimit(readBackConcurrency)
	for i := range r.counters {
		workers.Go(func() (err error) {
			for attempt := 0; err == nil; attempt++ {
				if isVerified[i] = r.verifyCounter(regions[attempt%len(regions)].Driver, &r.counters[i]); isVerified[i] {
					break
				}
				err = retry.SleepFor(ctx, readBackRetryDelay)
			}
			return err
		})
	}
	_ = workers.Wait() // isVerified has the failures.
	return len(slices.DeleteFunc(isVerified, func(isTrue bool) bool { return isTrue }))
}

func (r *run) verifyCounter(driver Driver, counter *checker.Counter) bool {
	done := make(chan error, 1)
	request := &ReadRequest{Keys: [][]byte{counter.Key}, Mode: meta.ReadStrong, Route: client.RouteNearest}
	driver.StartRead(request, readReceiverFunc(func(answer *ReadAnswer, err error) {
		if err == nil {
			local := r.sinks.lockSink()
			local.recorder.CheckCounter(counter, answer.rows)
			r.sinks.unlockSink(local)
		}
		done <- err
	}))
	if <-done != nil {
		return false
	}
	// If the delete fails, an unused key remains.
	deleted := make(chan struct{})
	deletion := &WriteCall{Writes: []client.Write{{Key: counter.Key, IsDelete: true}}, Results: make([]client.WriteResult, 1), Finish: func() { close(deleted) }}
	driver.StartWrite(deletion)
	<-deleted
	return true
}
