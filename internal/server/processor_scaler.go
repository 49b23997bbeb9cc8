package server

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/cputime"
	"github.com/tidemark-db/tidemark/internal/base/processors"
)

const (
	// The load is measured every busyScaleInterval, or every idleScaleInterval while it is below idleCores.
	busyScaleInterval = 50 * time.Millisecond
	idleScaleInterval = 250 * time.Millisecond
	idleCores         = 0.1
	// One interval above expandCores, or a timer that is maxTimerDelay late, means that one processor is not enough.
	expandCores   = 0.7
	maxTimerDelay = 30 * time.Millisecond
	// shrinkCores is the mean load of a whole shrinkPeriod below which one processor is enough again.
	shrinkCores  = 0.5
	shrinkPeriod = time.Second
)

// processorScaler runs Go code on one thread while the load is light. With a second processor, the scheduler wakes
// another thread for every goroutine that becomes runnable and every timer that fires, which is a quarter of
// a lightly loaded node's CPU time (journal/wake-ups.md). It is safe for concurrent use.
type processorScaler struct {
	// setExpanded switches between all processors and one.
	setExpanded func(bool)

	mutex    sync.Mutex
	isShrunk bool
	// periodDuration and periodCPUTime accumulate the current shrinkPeriod.
	periodDuration, periodCPUTime time.Duration
}

func newProcessorScaler() *processorScaler {
	return &processorScaler{setExpanded: func(isExpanded bool) { processors.SetShrunk(!isExpanded) }}
}

// followLoad scales until ctx ends, and leaves the processors expanded.
func (s *processorScaler) followLoad(ctx context.Context) {
	defer s.expandProcessors()
	interval, startTime, startCPUTime := busyScaleInterval, time.Now(), cputime.ReadTotal()
	for timer := time.NewTimer(interval); ; timer.Reset(interval) {
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		now, cpuTime := time.Now(), cputime.ReadTotal()
		elapsed, usedTime := now.Sub(startTime), cpuTime-startCPUTime
		s.recordInterval(elapsed, usedTime, elapsed-interval)
		if interval = busyScaleInterval; usedTime.Seconds() < idleCores*elapsed.Seconds() {
			interval = idleScaleInterval
		}
		startTime, startCPUTime = now, cpuTime
	}
}

func (s *processorScaler) recordInterval(elapsed, cpuTime, timerDelay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if timerDelay > maxTimerDelay || s.isShrunk && cpuTime.Seconds() > expandCores*elapsed.Seconds() {
		s.startPeriodLocked(false)
		return
	}
	s.periodDuration += elapsed
	s.periodCPUTime += cpuTime
	if s.periodDuration >= shrinkPeriod {
		s.startPeriodLocked(s.isShrunk || s.periodCPUTime.Seconds() < shrinkCores*s.periodDuration.Seconds())
	}
}

// expandProcessors precedes work that would hold a single processor for long. It lasts at least shrinkPeriod.
func (s *processorScaler) expandProcessors() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startPeriodLocked(false)
}

func (s *processorScaler) startPeriodLocked(isShrunk bool) {
	s.periodDuration, s.periodCPUTime = 0, 0
	if isShrunk != s.isShrunk {
		s.isShrunk = isShrunk
		s.setExpanded(!isShrunk)
	}
}
