package hlc

import (
	"sync/atomic"
	"time"
)

// Source supplies physical time. Implementations are safe for concurrent use.
type Source interface {
	// ReadWall returns the wall clock, which may step in either direction.
	ReadWall() Timestamp
	// ReadMonotonic returns the monotonic clock, which never steps.
	ReadMonotonic() Instant
}

// SystemSource is the operating system's time plus an adjustable wall clock offset.
type SystemSource struct {
	origin time.Time
	offset atomic.Int64
	// floor is nil, or the lowest reading of the wall clock at Instant zero.
	floor atomic.Pointer[Timestamp]
}

// NewSystemSource returns a source with no offset.
func NewSystemSource() *SystemSource {
	// An origin in the past makes the zero Instant older than any timeout.
	return &SystemSource{origin: time.Now().Add(-time.Hour)}
}

// SetOffset steps the wall clock to the operating system's time plus offset.
func (s *SystemSource) SetOffset(offset time.Duration) { s.offset.Store(int64(offset)) }

// SetWallFloor keeps the wall clock at or above present plus the time that elapses, until ClearWallFloor.
func (s *SystemSource) SetWallFloor(present Timestamp) {
	s.floor.Store(new(present.Add(-s.ReadMonotonic().Sub(0))))
}

// ClearWallFloor undoes SetWallFloor.
func (s *SystemSource) ClearWallFloor() { s.floor.Store(nil) }

// ReadTimeOfDay is ReadWall without the floor. It is never negative, so no difference from a timestamp overflows.
func (s *SystemSource) ReadTimeOfDay() Timestamp {
	return max(Timestamp(time.Now().UnixNano()+s.offset.Load()), 0)
}

// ReadWall implements Source.
func (s *SystemSource) ReadWall() Timestamp {
	wall := s.ReadTimeOfDay()
	if floor := s.floor.Load(); floor != nil {
		return max(wall, floor.Add(s.ReadMonotonic().Sub(0)))
	}
	return wall
}

// ReadMonotonic implements Source.
func (s *SystemSource) ReadMonotonic() Instant { return Instant(time.Since(s.origin)) }
