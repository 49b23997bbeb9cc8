package hlc

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// estimateDelay is how long a process waits for the cluster time before it relies on its wall clock.
	estimateDelay = 2 * time.Second
	// MaxSampleError is the most that a clock may be behind after a sample that confirms it.
	MaxSampleError = 500 * time.Millisecond
	// rateErrorDivisor bounds the difference between the rates of a monotonic clock and of the slewing cluster time.
	rateErrorDivisor = 25
)

// ClusterClock is one process's copy of the cluster time, from which all timestamps come. It advances with the
// monotonic clock. The system group's leader sets it, and every other process follows through round trips.
// The local wall clock gives the time only until the first of those. It is safe for concurrent use.
type ClusterClock struct {
	source    Source
	maxOffset time.Duration
	startedAt Instant
	// savedTime is a cluster time from before startedAt, or zero.
	savedTime Timestamp
	// savedEra is the last one that an earlier process knew, or zero.
	savedEra Era
	// resumedOrigin is the cluster time at Instant zero, as the boot clock has carried it from an earlier process, or zero.
	resumedOrigin Timestamp
	// savedWallJump is a jump of the wall clock from before startedAt that no step to that clock would add, or zero.
	savedWallJump time.Duration
	// mayRunAhead is true if no other clock follows this one.
	mayRunAhead bool
	// state is nil until the first sample. Readers take no lock.
	state atomic.Pointer[clockState]
	// lastWall is replaced under mutex, at each sample and by RenewWallMark.
	lastWall atomic.Pointer[wallMark]
	// timeOfDayFloor is Reading.TimeOfDayFloor.
	timeOfDayFloor atomic.Int64
	lowerBound     LowerBound

	// mutex serializes changes of state, and guards the fields below.
	mutex             sync.Mutex
	shortestRoundTrip time.Duration
	// ignoredUntil is the instant from which a request must date for its sample to count.
	ignoredUntil Instant
	// resumedAt is the instant after the last sign of a suspension, or zero.
	resumedAt Instant
	// suspectUntil is the end of the notice of the first sample that isFromStoppedClock has refused since the last accepted one, or zero.
	suspectUntil Instant
}

// clockState is immutable once it is published.
type clockState struct {
	// origin is the cluster time at Instant zero.
	origin Timestamp
	// From correctedAt on, floor turns a small backward correction into a short standstill.
	floor       Timestamp
	correctedAt Instant
	quality     Quality
	era         Era
	// steadyUntil is the instant before which the cluster time is known not to step.
	steadyUntil Instant
	mayLag      bool
	// wallJump is Reading.WallJump while mayLag is true.
	wallJump time.Duration
	pause    Pause
}

func (s *clockState) getTime(now Instant) Timestamp {
	present := s.origin.Add(now.Sub(0))
	if now >= s.correctedAt {
		return max(present, s.floor)
	}
	return present
}

// NewClusterClock returns a clock that is not synchronized. maxOffset is the clock bound.
// savedTime is the last cluster time that an earlier process has saved, or zero.
func NewClusterClock(source Source, maxOffset time.Duration, savedTime Timestamp) *ClusterClock {
	c := &ClusterClock{source: source, maxOffset: maxOffset, startedAt: source.ReadMonotonic(), savedTime: savedTime, shortestRoundTrip: MaxSampleError}
	c.lastWall.Store(readWallMark(source))
	return c
}

// NewClientClock returns the clock of a process that only reads the cluster time. Where a round trip is too slow
// to tell that time, it takes the latest possible, which hides no write.
func NewClientClock(source Source) *ClusterClock {
	c := NewClusterClock(source, MaxSampleError, 0)
	c.mayRunAhead = true
	return c
}

// RaiseSavedTime takes another cluster time from before the start. It must be called before the clock is shared.
func (c *ClusterClock) RaiseSavedTime(savedTime Timestamp) { c.savedTime = max(c.savedTime, savedTime) }

// SetSavedEra takes the last era of an earlier process. It must be called before the clock is shared.
func (c *ClusterClock) SetSavedEra(era Era) { c.savedEra = era }

// SetResumedOrigin takes the cluster time at Instant zero, if the boot clock has measured the downtime. It must be called before the clock is shared.
func (c *ClusterClock) SetResumedOrigin(origin Timestamp) { c.resumedOrigin = origin }

// SetSavedWallJump takes a possible pause that an earlier process may not have reported. It must be called before the clock is shared.
func (c *ClusterClock) SetSavedWallJump(jump time.Duration) { c.savedWallJump = jump }

// GetSavedWallJump returns the argument of SetSavedWallJump, or zero.
func (c *ClusterClock) GetSavedWallJump() time.Duration { return c.savedWallJump }

// GetResumedTime returns the cluster time of an earlier process, carried forward to now. It is zero after a reboot, and once the clock has an era.
func (c *ClusterClock) GetResumedTime(now Instant) Timestamp {
	if c.resumedOrigin == 0 || c.GetReading(now).Era != 0 {
		return 0
	}
	return c.resumedOrigin.Add(now.Sub(0))
}

// SetTimeOfDayFloor sets Reading.TimeOfDayFloor, until the next sample. It is for a saved value, and for the system group's leader.
func (c *ClusterClock) SetTimeOfDayFloor(floor Timestamp) { c.timeOfDayFloor.Store(int64(floor)) }

// GetSharedTimeOfDayFloor returns Reading.TimeOfDayFloor without a reboot of this machine alone.
func (c *ClusterClock) GetSharedTimeOfDayFloor() Timestamp { return Timestamp(c.timeOfDayFloor.Load()) }

// GetLastEra returns the present era, or else the saved one.
func (c *ClusterClock) GetLastEra() Era {
	if state := c.state.Load(); state != nil && state.era != 0 {
		return state.era
	}
	return c.savedEra
}

// ReadMonotonic implements ClusterSource.
func (c *ClusterClock) ReadMonotonic() Instant { return c.source.ReadMonotonic() }

// GetReading implements ClusterSource.
func (c *ClusterClock) GetReading(now Instant) Reading {
	state := c.state.Load()
	if state == nil {
		return c.getEstimate(now, estimateDelay)
	}
	reading := Reading{Time: state.getTime(now), Quality: state.quality, TimeOfDayFloor: Timestamp(c.timeOfDayFloor.Load())}
	if state.quality == QualitySynchronized {
		reading.Era, reading.Notice, reading.MayLag, reading.Pause = state.era, state.steadyUntil.Sub(now), state.mayLag, state.pause
		if state.mayLag {
			reading.WallJump = state.wallJump
		}
	}
	return reading
}

func (c *ClusterClock) getEstimate(now Instant, minUptime time.Duration) Reading {
	present := c.source.ReadMonotonic()
	wall, uptime := c.source.ReadWall().Add(now.Sub(present)), present.Sub(c.startedAt)
	reading := Reading{Time: max(wall, c.savedTime.Add(now.Sub(c.startedAt))), TimeOfDayFloor: Timestamp(c.timeOfDayFloor.Load())}
	if c.savedTime != 0 && c.resumedOrigin == 0 {
		// During a reboot, the wall clock can have lost the downtime, or have been corrected.
		reading.TimeOfDayFloor = max(reading.TimeOfDayFloor, reading.Time.Add(c.startedAt.Sub(now)))
		return reading
	}
	// A wall clock that is behind the saved time says nothing about the downtime. Each may be off by the clock bound.
	if uptime >= minUptime && reading.Time.Sub(wall) <= 2*c.maxOffset {
		reading.Quality = QualityEstimated
	}
	return reading
}

// ReadAgeClock returns the cluster time plus any time for which this copy may have stood still, or zero if the length of that is unknown.
// Unlike a reading, it relies on a plausible wall clock from the start of the process.
func (c *ClusterClock) ReadAgeClock() Timestamp {
	now := c.ReadMonotonic()
	c.DetectSuspension(now)
	reading := c.GetReading(now).AddWallJump()
	if reading.Era == 0 {
		reading = c.getEstimate(now, 0)
	}
	if reading.MayLag || reading.Quality == QualityUnknown {
		return 0
	}
	return reading.Time
}

// GetOneWayDelay returns half of the shortest round trip of a sample, or zero before the first.
func (c *ClusterClock) GetOneWayDelay() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getOneWayDelayLocked()
}

func (c *ClusterClock) getOneWayDelayLocked() time.Duration {
	if c.shortestRoundTrip == MaxSampleError {
		return 0
	}
	return c.shortestRoundTrip / 2
}

// Synchronize takes a sample that has arrived at now, unless the clock knows better.
//
// A slow round trip may have been delayed in either direction. So a sample only bounds the
// cluster time, and corrects the clock no further than to those bounds.
func (c *ClusterClock) Synchronize(sample Sample, now Instant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if sample.SentAt < c.ignoredUntil {
		return
	}
	if c.spansSuspensionLocked(sample, now) {
		c.takeLowerBoundLocked(sample, now)
		return
	}
	roundTrip := max(now.Sub(sample.SentAt)-sample.Held, 0)
	c.shortestRoundTrip = min(c.shortestRoundTrip, roundTrip)
	earliest, latest := sample.Time.Add(c.shortestRoundTrip/2), sample.Time.Add(roundTrip-c.getOneWayDelayLocked())
	previous, steadyUntil := c.state.Load(), sample.SentAt.Add(sample.Notice)

	next := clockState{origin: earliest.Add(-now.Sub(0)), correctedAt: now, quality: sample.Quality, steadyUntil: -Never / 2}
	if previous != nil && previous.quality == QualitySynchronized {
		if sample.Quality != QualitySynchronized {
			// The node has restarted. If all have, the time may start with a step, which waits for no client's notice.
			next = *previous
			next.steadyUntil = min(next.steadyUntil, sample.SentAt)
			c.state.Store(&next)
			return
		}
		// An announced step shortens the notice of a newer sample.
		own := previous.origin.Add(now.Sub(0))
		isNewer := steadyUntil > previous.steadyUntil || previous.isFarBehind(sample, now) || previous.mayLag && sample.Era >= previous.era && sample.Notice > 0
		if !isNewer || c.isFromStoppedClock(sample, latest, now) {
			return
		}
		c.suspectUntil, next = 0, previous.correctTo(min(max(own, earliest), latest), now)
	} else if previous != nil && sample.Quality < previous.quality {
		return
	}
	c.SetTimeOfDayFloor(sample.TimeOfDayFloor)
	// A step can hide in a long round trip, unless the sample says that there was none.
	// Unlike latest, this bound does not assume that the request took half of the shortest round trip.
	isAccurate := !next.mayLag && sample.Era == next.era || sample.Time.Add(roundTrip).Sub(next.getTime(now)) <= MaxSampleError
	if !isAccurate && c.mayRunAhead {
		next.origin, isAccurate = latest.Add(-now.Sub(0)), true
	}
	if isAccurate {
		next.era, next.steadyUntil, next.mayLag, next.pause = sample.Era, steadyUntil, false, sample.Pause
	}
	c.state.Store(&next)
}

// isFromStoppedClock reports whether a sample that would set a client back may come from a machine that was suspended.
// Such a node repeats its old notice, whereas the system group renews the notice of a time that is really behind.
func (c *ClusterClock) isFromStoppedClock(sample Sample, latest Timestamp, now Instant) bool {
	state := c.state.Load()
	tolerance := MaxSampleError + now.Sub(state.correctedAt)/rateErrorDivisor
	if !c.mayRunAhead || sample.Era > state.era || state.getTime(now).Sub(latest) <= tolerance {
		return false
	}
	if c.suspectUntil == 0 {
		c.suspectUntil = now.Add(max(sample.Notice, 0) + MaxSampleError)
	}
	return sample.SentAt < c.suspectUntil || sample.Notice <= 0
}

// Confirm takes a sample of this clock itself, which the system group's leader gets in answer to its own heartbeat.
func (c *ClusterClock) Confirm(sample Sample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.checkWallLocked()
	next := *c.state.Load()
	if sample.SentAt >= c.resumedAt {
		if next.mayLag {
			next.steadyUntil = -Never / 2 // An earlier notice may have ended while the monotonic clock stood still.
		}
		next.mayLag, next.pause = false, sample.Pause
	}
	next.steadyUntil = max(next.steadyUntil, sample.SentAt.Add(sample.Notice))
	c.state.Store(&next)
}

// IgnorePendingSamples refuses the answers to the requests before now. A new leader calls it, because
// a late answer of its predecessor would change the time that it keeps.
func (c *ClusterClock) IgnorePendingSamples(now Instant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ignoredUntil = now
}

// SetTime makes target the cluster time at now. Only the system group's leader calls it.
func (c *ClusterClock) SetTime(target Timestamp, now Instant) {
	c.SetTimeInEra(target, NewEra(target), now)
}

// SetTimeInEra is SetTime with the era that begins if target starts or steps the time.
func (c *ClusterClock) SetTimeInEra(target Timestamp, era Era, now Instant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := clockState{origin: target.Add(-now.Sub(0)), quality: QualitySynchronized, era: era, steadyUntil: -Never / 2}
	if previous := c.state.Load(); previous != nil && previous.era != 0 && target.Sub(previous.getTime(now)).Abs() <= c.maxOffset {
		next = previous.correctTo(target, now)
	} else if previous != nil {
		next.steadyUntil, next.mayLag, next.pause = previous.steadyUntil, previous.mayLag, previous.pause
	}
	c.state.Store(&next)
}

// RaiseEra begins era without a step, unless the present one is later. Only the system group's leader calls it, once it has the time.
func (c *ClusterClock) RaiseEra(era Era) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.state.Load(); era > previous.era {
		next := *previous
		next.era = era
		c.state.Store(&next)
	}
}

// correctTo returns a copy that has the time target at now.
func (s *clockState) correctTo(target Timestamp, now Instant) clockState {
	next := *s
	next.origin, next.floor, next.correctedAt = target.Add(-now.Sub(0)), s.getTime(now), now
	if next.floor.Sub(target) > MaxSampleError {
		next.floor = 0
	}
	return next
}

// MeasureWallOffset returns the local wall clock minus the cluster time, and whether that is within the clock bound.
func (c *ClusterClock) MeasureWallOffset() (offset time.Duration, isWithinBound bool) {
	offset = c.source.ReadWall().Sub(ReadTime(c))
	return offset, offset.Abs() <= c.maxOffset
}
