package hlc

import "time"

// The monotonic clock stands still while a machine sleeps or is paused. The cluster time that it carries forward is then behind,
// and a round trip across the suspension looks shorter than it was. Three signs show that: the wall clock has advanced further,
// a sample is far ahead without a step, or a request was held for longer than its whole round trip.

// wallMark is a pair of simultaneous readings.
type wallMark struct {
	wall Timestamp
	at   Instant
}

// readWallMark reads the wall clock first, so that a delay between the two readings is not taken for a suspension.
func readWallMark(source Source) *wallMark {
	return &wallMark{wall: source.ReadWall(), at: source.ReadMonotonic()}
}

// hasWallJumped cannot tell a suspension between m and later from a forward step of the wall clock.
func (m *wallMark) hasWallJumped(later wallMark) bool {
	elapsed := later.at.Sub(m.at)
	return later.wall.Sub(m.wall) > elapsed+elapsed/rateErrorDivisor+MaxSampleError
}

// DetectSuspension implements ClusterSource.
func (c *ClusterClock) DetectSuspension(now Instant) {
	if c.lastWall.Load().hasWallJumped(wallMark{wall: c.source.ReadWall(), at: now}) {
		c.RenewWallMark()
	}
}

// RenewWallMark is DetectSuspension, and starts the interval of the next comparison. A node calls it for every heartbeat:
// within one interval, a backward step of the wall clock and the tolerance for its rate are subtracted from a suspension.
func (c *ClusterClock) RenewWallMark() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.checkWallLocked()
}

func (c *ClusterClock) checkWallLocked() {
	mark := readWallMark(c.source)
	if previous := c.lastWall.Swap(mark); previous.hasWallJumped(*mark) {
		c.recordSuspensionLocked(mark.at, mark.wall.Sub(previous.wall)-mark.at.Sub(previous.at))
	}
}

// recordSuspensionLocked distrusts the clock, and the answers to all requests up to now. wallJump is zero for a sign of unknown length.
func (c *ClusterClock) recordSuspensionLocked(now Instant, wallJump time.Duration) {
	c.resumedAt = max(c.resumedAt, now+1)
	if state := c.state.Load(); state != nil {
		next := *state
		next.mayLag = true
		switch {
		case !state.mayLag || wallJump == 0:
			next.wallJump = wallJump
		case state.wallJump > 0:
			next.wallJump += wallJump
		}
		c.state.Store(&next)
	}
}

func (s *clockState) isFarBehind(sample Sample, now Instant) bool {
	return sample.Era >= s.era && sample.Time.Sub(s.getTime(now)) > MaxSampleError
}

// spansSuspensionLocked reports whether the monotonic clock may have stood still since the request of sample.
func (c *ClusterClock) spansSuspensionLocked(sample Sample, now Instant) bool {
	c.checkWallLocked()
	state := c.state.Load()
	lagsWithoutStep := state != nil && state.era != 0 && !state.mayLag && state.isFarBehind(sample, now) && (sample.Era == state.era || now < state.steadyUntil)
	if lagsWithoutStep || now.Sub(sample.SentAt) < sample.Held-sample.Held/rateErrorDivisor {
		c.recordSuspensionLocked(now, 0)
	}
	return sample.SentAt < c.resumedAt
}

// takeLowerBoundLocked takes a sample of unknown age. It renews the node's liveness, so the clock must not stay far from it.
func (c *ClusterClock) takeLowerBoundLocked(sample Sample, now Instant) {
	state := c.state.Load()
	if sample.Quality == QualitySynchronized && (state == nil || state.quality != QualitySynchronized || state.isFarBehind(sample, now)) {
		c.SetTimeOfDayFloor(sample.TimeOfDayFloor)
		c.state.Store(&clockState{origin: sample.Time.Add(-now.Sub(0)), correctedAt: now, quality: sample.Quality, era: sample.Era, steadyUntil: -Never / 2, mayLag: true})
	}
}
