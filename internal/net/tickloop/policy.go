package tickloop

import (
	"math"
	"math/rand/v2"
	"time"
)

// role is the reason for which a connection is polled.
type role uint8

const (
	roleNone role = iota
	// roleDense has a batch at almost every tick, and starts a loop by itself.
	roleDense
	// roleSparse is worth polling only together with others.
	roleSparse
)

const (
	// A window lasts for rateWindow and minWindowBatchCount batches, or for maxWindow.
	rateWindow, minWindowBatchCount, maxWindow = 50 * time.Millisecond, 16, 500 * time.Millisecond

	// A dense connection has a batch at least every maxDenseInterval, some of them of several requests.
	// A lone caller has none of those. From maxRate on, batches are large without a loop.
	maxDenseInterval, minMeanBatchLength, maxRate = 2500 * time.Microsecond, 1.05, 250_000
	// Below minCores of CPU time, the process has time to spare, and the latency is worth more.
	minCores = 0.5
	// Callers that wait for their replies send less in a loop. So a trial of rateWindow must reach minRateFraction of the rate before.
	// It ends after minTrialDuration if the rate has halved.
	minRateFraction, minTrialDuration = 0.9, 8 * time.Millisecond

	// A sparse connection has a batch at least every maxSparseInterval, but too few requests for a trial.
	// Instead minSlowFraction of them must be slow, or most of its batches must follow a pause of minPause.
	maxSparseInterval, minSlowFraction, minPause = 100 * time.Millisecond, 0.75, tickInterval * 3 / 2
	// Without a dense connection, a loop needs minSparseRate batches a second from all sparse ones.
	minSparseRate = 2500
	// A lone caller needs minLoneRate of those, and must take minLoneInterval per request anyway.
	// From minSaturation on, it waits for the process's other callers instead.
	minLoneRate, minLoneInterval, minSaturation = 10_000, 4 * tickInterval, 0.8

	// After a failed trial or a stall, the connection stays out for a time that grows by suspensionFactor.
	minSuspension, maxSuspension, suspensionFactor = 100 * time.Millisecond, 16 * time.Second, 4
	// A member is judged every checkWindow, by thresholds that are relaxed by memberTolerance. Within maxMembership it is measured
	// without the loop, at a random time so that the loop keeps its other members.
	checkWindow, memberTolerance, maxMembership = 250 * time.Millisecond, 2, 8 * time.Second
)

// window counts the batches of a connection.
type window struct {
	startedAt time.Duration
	Batch
	// pauseCount of the batches have followed minPause.
	batchCount, pauseCount int
}

// policy decides when one connection is polled. Its times are those of readClock.
type policy struct {
	window      window
	lastBatchAt time.Duration
	// updateLoad is loadMeter.updateLoad.
	updateLoad func(now time.Duration, sparseBatchCount int) processLoad

	role      role
	isInTrial bool
	// needsShortTicks is true for a sparse member whose requests are not slow. No trial shows whether its callers wait for their replies.
	needsShortTicks bool
	// baseRate is in requests per second, before the loop.
	baseRate                    float64
	endAt, suspension, resumeAt time.Duration
	// denseDuration bounds the last membership with roleDense. It is zero after a failed trial.
	denseDuration time.Duration
}

// addBatch returns the length of the window so far.
func (p *policy) addBatch(now time.Duration, batch Batch) time.Duration {
	w := &p.window
	if batch.RequestCount > 0 {
		w.RequestCount, w.SlowCount, w.batchCount = w.RequestCount+batch.RequestCount, w.SlowCount+batch.SlowCount, w.batchCount+1
		if now-p.lastBatchAt >= minPause {
			w.pauseCount++
		}
		p.lastBatchAt = now
	}
	return now - w.startedAt
}

// recordBatch reports whether the connection should join a loop.
func (p *policy) recordBatch(now time.Duration, batch Batch) bool {
	elapsed, w := p.addBatch(now, batch), &p.window
	if !w.isComplete(rateWindow, now) {
		return false
	}
	p.role, p.baseRate = roleNone, float64(w.RequestCount)/elapsed.Seconds()
	duration := maxMembership
	switch {
	case now < p.resumeAt || p.baseRate >= maxRate:
	case w.hasBatchEvery(maxDenseInterval, now) && w.hasSeveralCallers():
		if p.updateLoad(now, 0).cores >= minCores {
			// One slow window lets a closed loop pass its trial. So only a series of passed trials leads to a long membership.
			p.denseDuration = min(max(2*p.denseDuration, checkWindow), maxMembership)
			p.role, duration = roleDense, p.denseDuration
		}
	case p.canBeSparse(now, 1):
		p.role = roleSparse
	}
	p.needsShortTicks = p.role == roleSparse && !w.isSlow()
	p.window, p.isInTrial, p.endAt = window{startedAt: now}, p.role == roleDense, now+duration-rand.N(duration/2)
	return p.role != roleNone
}

func (w *window) isComplete(minDuration, now time.Duration) bool {
	return now-w.startedAt >= minDuration && (w.batchCount >= minWindowBatchCount || now-w.startedAt >= maxWindow)
}

func (w *window) hasBatchEvery(interval, now time.Duration) bool {
	return time.Duration(w.batchCount)*interval >= now-w.startedAt
}

func (w *window) isSlow() bool {
	return float64(w.SlowCount) >= minSlowFraction*float64(w.RequestCount)
}

func (w *window) hasSeveralCallers() bool {
	return float64(w.RequestCount) >= minMeanBatchLength*float64(w.batchCount)
}

// canBeSparse ends a window. It relaxes its thresholds by the factor tolerance.
func (p *policy) canBeSparse(now time.Duration, tolerance float64) bool {
	w := &p.window
	isSlow := w.isSlow()
	if !w.hasBatchEvery(time.Duration(tolerance)*maxSparseInterval, now) || !isSlow && 2*w.pauseCount < w.batchCount {
		return false
	}
	load := p.updateLoad(now, w.batchCount)
	if isSlow || w.hasSeveralCallers() {
		return load.sparseRate*tolerance >= minSparseRate || load.hasDenseMember
	}
	return load.sparseRate*tolerance >= minLoneRate && (!w.hasBatchEvery(minLoneInterval, now) || load.saturation*tolerance >= minSaturation)
}

// recordTick reports whether the connection should stay in its loop.
func (p *policy) recordTick(now time.Duration, batch Batch) bool {
	elapsed := p.addBatch(now, batch)
	if !p.isInTrial && !p.window.isComplete(checkWindow, now) {
		return true
	}
	count, expectedCount := float64(p.window.RequestCount), p.baseRate*elapsed.Seconds()
	// Random arrivals vary by the square root of their number, in both windows.
	deviation := 3 * math.Sqrt(max(expectedCount, 0))
	switch {
	case p.isInTrial && elapsed < rateWindow:
		return elapsed < minTrialDuration || count+deviation >= expectedCount/2
	case p.isInTrial && count+deviation < minRateFraction*expectedCount:
		return false
	case p.isInTrial:
		p.isInTrial = false
	case p.role == roleSparse && !p.canBeSparse(now, memberTolerance):
		return false
	case p.role == roleDense && (count+deviation < expectedCount/memberTolerance || count-deviation > memberTolerance*expectedCount):
		return false
	default:
		p.suspension /= 2
	}
	p.window = window{startedAt: now}
	return now < p.endAt
}

// recordExit follows each recordBatch that has returned true.
func (p *policy) recordExit(now time.Duration, hasStalled bool) {
	if hasStalled || p.isInTrial {
		p.suspension = min(max(p.suspension*suspensionFactor, minSuspension), maxSuspension)
		p.resumeAt, p.denseDuration = now+p.suspension, 0
	}
	p.window, p.isInTrial = window{startedAt: now}, false
}
