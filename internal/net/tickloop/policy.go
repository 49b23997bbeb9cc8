package tickloop

import (
	"math"
	"time"
)

const (
	// rateWindow is the time over which a connection's goroutine measures its rate of requests.
	rateWindow = 50 * time.Millisecond
	// A connection is polled if it has a batch at least every maxBatchInterval, some of them of several requests.
	// A lone caller has none of those. From maxRate on, batches are large without a loop.
	maxBatchInterval, minMeanBatchLength, maxRate = 2500 * time.Microsecond, 1.05, 250_000
	// Below minCores of CPU time, the process has time to spare, and the latency is worth more.
	minCores = 0.5
	// A connection of slow requests is a guest of the loops that others have started, and needs no trial.
	// Its wake-ups cost more than a read per tick if it has a batch every maxGuestInterval. It leaves at half of that rate.
	minSlowFraction, maxGuestInterval = 0.75, 25 * time.Millisecond

	// Callers that wait for their replies send less in a loop. So a trial of rateWindow must reach minRateFraction of the rate before.
	// It ends after minTrialDuration if the rate has halved.
	minRateFraction, minTrialDuration = 0.9, 8 * time.Millisecond
	// After a failed trial or a stall, the connection stays out for a time that grows by suspensionFactor.
	minSuspension, maxSuspension, suspensionFactor = 100 * time.Millisecond, 16 * time.Second, 4
	// The rate is measured again without the loop after maxMembership, or once that of a checkWindow is half or twice as high.
	checkWindow, maxMembership = 250 * time.Millisecond, 8 * time.Second
)

// policy decides when one connection is polled. Its times are those of readClock.
type policy struct {
	readCPUTime func() time.Duration
	takesGuests func() bool
	// These describe the current window. windowCPUTime is zero unless the window before it was dense enough.
	windowStart, windowCPUTime          time.Duration
	requestCount, slowCount, batchCount int
	// baseRate is in requests per second, before joinedAt.
	baseRate             float64
	joinedAt             time.Duration
	isInTrial, isGuest   bool
	suspension, resumeAt time.Duration
}

func (p *policy) addBatch(batch Batch) {
	p.requestCount, p.slowCount, p.batchCount = p.requestCount+batch.RequestCount, p.slowCount+batch.SlowCount, p.batchCount+min(batch.RequestCount, 1)
}

// canBeGuest judges the current window, in which batches must have come every maxInterval.
func (p *policy) canBeGuest(elapsed, maxInterval time.Duration) bool {
	return time.Duration(p.batchCount)*maxInterval >= elapsed && float64(p.slowCount) >= minSlowFraction*float64(p.requestCount) && p.takesGuests()
}

func (p *policy) startWindow(now time.Duration) {
	p.windowStart, p.requestCount, p.slowCount, p.batchCount = now, 0, 0, 0
}

// recordBatch reports whether the connection should join a loop.
func (p *policy) recordBatch(now time.Duration, batch Batch) bool {
	p.addBatch(batch)
	elapsed := now - p.windowStart
	if elapsed < rateWindow {
		return false
	}
	rate, startCPUTime := float64(p.requestCount)/elapsed.Seconds(), p.windowCPUTime
	isDense := time.Duration(p.batchCount)*maxBatchInterval >= elapsed && float64(p.requestCount) >= minMeanBatchLength*float64(p.batchCount)
	p.isGuest, p.joinedAt, p.windowCPUTime = !isDense && p.canBeGuest(elapsed, maxGuestInterval), now, 0
	if p.startWindow(now); now < p.resumeAt || rate >= maxRate {
		return false
	}
	if !isDense {
		return p.isGuest
	}
	if p.windowCPUTime = p.readCPUTime(); startCPUTime == 0 || (p.windowCPUTime-startCPUTime).Seconds() < minCores*elapsed.Seconds() {
		return false
	}
	p.baseRate, p.isInTrial = rate, true
	return true
}

// recordTick reports whether the connection should stay in its loop.
func (p *policy) recordTick(now time.Duration, batch Batch) bool {
	p.addBatch(batch)
	elapsed := now - p.windowStart
	count, expectedCount := float64(p.requestCount), p.baseRate*elapsed.Seconds()
	// Random arrivals vary by the square root of their number, in both windows.
	tolerance := 3 * math.Sqrt(max(expectedCount, 0))
	switch {
	case p.isInTrial && elapsed < rateWindow:
		return elapsed < minTrialDuration || count+tolerance >= expectedCount/2
	case p.isInTrial && count+tolerance < minRateFraction*expectedCount:
		return false
	case p.isInTrial:
		p.isInTrial = false
	case elapsed < checkWindow:
		return true
	case p.isGuest && !p.canBeGuest(elapsed, 2*maxGuestInterval):
		return false
	case !p.isGuest && (count+tolerance < expectedCount/2 || count-tolerance > 2*expectedCount):
		return false
	default:
		p.suspension /= 2
	}
	p.startWindow(now)
	return now-p.joinedAt < maxMembership
}

// recordExit follows each recordBatch that has returned true.
func (p *policy) recordExit(now time.Duration, hasStalled bool) {
	if hasStalled || p.isInTrial {
		p.suspension = min(max(p.suspension*suspensionFactor, minSuspension), maxSuspension)
		p.resumeAt = now + p.suspension
	}
	p.startWindow(now)
	p.windowCPUTime, p.isInTrial = p.readCPUTime(), false
}
