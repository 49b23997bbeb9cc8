package server

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/storage/datadir"
)

// A process that has yet to learn the cluster time relies on its wall clock, to bound a staleness and to start the time of
// a restarted cluster. A wall clock that is behind would hide writes. So until then, the time that an earlier process
// has saved, plus the downtime, is the floor of the wall clock.

const (
	// timeAnchorCheckInterval bounds how long a step of the cluster time stays unsaved.
	timeAnchorCheckInterval = time.Second
	// maxTimeAnchorError is the drift from which the anchor is replaced.
	maxTimeAnchorError = 100 * time.Millisecond
)

// estimateClusterTime returns the cluster time at the readings present, or zero if only its wall clock can tell.
func estimateClusterTime(saved, present datadir.TimeAnchor) hlc.Timestamp {
	switch {
	case isSameBoot(saved, present):
		return saved.ClusterTime.Add(present.SinceBoot - saved.SinceBoot)
	case saved.Wall < present.Wall && present.Wall < saved.ClusterTime:
		// The wall clock was behind before, and still is. Any other change may be its correction.
		return saved.ClusterTime.Add(present.Wall.Sub(saved.Wall))
	}
	return 0
}

func isSameBoot(saved, present datadir.TimeAnchor) bool {
	return saved.BootID != "" && saved.BootID == present.BootID
}

func (p *process) readMachineClocks() datadir.TimeAnchor {
	readings := datadir.TimeAnchor{Wall: p.time.ReadWall()}
	readings.BootID, readings.SinceBoot = readBootClock()
	return readings
}

// resumeClusterTime precedes the opening of the node, and a recovery.
func (p *process) resumeClusterTime() {
	p.time.ClearWallFloor()
	saved, err := p.directory.ReadTimeAnchor()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.config.Logger.Warn("cannot read the time anchor; the wall clock measures the downtime", "error", err)
	}
	if present := estimateClusterTime(saved, p.readMachineClocks()); present != 0 {
		p.time.SetWallFloor(present)
	}
}

// loadEra returns zero if the anchor is unreadable, which resumeClusterTime logs.
func (p *process) loadEra() hlc.Era {
	saved, _ := p.directory.ReadTimeAnchor()
	return saved.Era
}

// restoreClock gives clock what the anchor says beyond the era. It precedes the node's threads.
func (p *process) restoreClock(clock *hlc.ClusterClock) {
	saved, _ := p.directory.ReadTimeAnchor()
	clock.SetTimeOfDayFloor(saved.TimeOfDayFloor)
	wall := p.time.ReadTimeOfDay() // It is read first, so that a delay is no jump.
	if present := p.readMachineClocks(); isSameBoot(saved, present) {
		resumed := estimateClusterTime(saved, present)
		clock.SetResumedOrigin(resumed.Add(-clock.ReadMonotonic().Sub(0)))
		// The boot clock stands still while a hypervisor pauses the machine.
		wallJump := wall.Sub(saved.Wall) - resumed.Sub(saved.ClusterTime)
		clock.SetSavedWallJump(getUncoveredWallJump(hlc.Reading{Time: resumed, WallJump: wallJump}, wall.Sub(resumed)))
	}
}

// maintainTimeAnchor saves an anchor once clock is synchronized, and again whenever it has stepped or drifted from that.
func (p *process) maintainTimeAnchor(ctx context.Context, clock hlc.ClusterSource) {
	var anchor datadir.TimeAnchor
	var savedOrigin, savedPauseFloor hlc.Timestamp
	var savedEra hlc.Era
	var savedWallJump time.Duration
	for interval, isRunning := minStartupSampleInterval, true; isRunning; {
		isRunning = retry.SleepFor(ctx, interval) == nil // The last check follows the end of ctx.
		now := clock.ReadMonotonic()
		clock.DetectSuspension(now)
		reading := clock.GetReading(now)
		origin := reading.Time.Add(-now.Sub(0))
		// In a sleep of all machines, the boot clock gains on the cluster time, but origin stays.
		isUnchanged := reading.Era == savedEra && reading.TimeOfDayFloor == anchor.TimeOfDayFloor && reading.Pause.Floor == savedPauseFloor
		isUnchanged = isUnchanged && origin.Sub(savedOrigin).Abs() < maxTimeAnchorError
		wallLead := p.time.ReadWall().Sub(reading.Time)
		// An unsaved backward step of the wall clock would mask a later pause from the next process.
		isUnchanged = isUnchanged && anchor.Wall.Sub(anchor.ClusterTime)-wallLead <= hlc.MaxSampleError
		wallJump := getUncoveredWallJump(reading, wallLead)
		if reading.Era == 0 || isUnchanged && wallJump == savedWallJump {
			continue
		}
		if !isUnchanged {
			p.time.ClearWallFloor()
			anchor = p.readMachineClocks()
			anchor.TimeOfDayFloor, savedPauseFloor = reading.TimeOfDayFloor, reading.Pause.Floor
			anchor.ClusterTime, anchor.Era, savedOrigin, interval = reading.Time, reading.Era, origin, timeAnchorCheckInterval
			savedEra, wallLead = reading.Era, anchor.Wall.Sub(reading.Time)
			if savedPauseFloor != 0 && (wallLead <= hlc.MaxSampleError || reading.Pause.ExceedsStep(wallLead, reading.Time)) {
				// No step to the wall clocks will add all of this pause, so to the next process it is a downtime of unknown length.
				anchor.Era = hlc.NewUnmeasuredEra(max(savedPauseFloor, hlc.Timestamp(reading.Era)))
			}
		}
		// A jump alone keeps the anchor's earlier readings, from which the boot clock measures a sleep.
		written := anchor
		if savedWallJump = wallJump; wallJump != 0 {
			written.Era = hlc.NewUnmeasuredEra(max(reading.Time, hlc.Timestamp(anchor.Era)))
		}
		if err := p.directory.WriteTimeAnchor(written); err != nil {
			p.config.Logger.Warn("cannot persist the time anchor", "error", err)
		}
	}
}

// getUncoveredWallJump returns reading.WallJump, which no leader has evaluated yet. It returns zero if
// the wall clock has returned to the cluster time, or if a step by wallLead would add the jump.
func getUncoveredWallJump(reading hlc.Reading, wallLead time.Duration) time.Duration {
	if wallLead.Abs() > hlc.MaxSampleError && (hlc.Pause{Floor: reading.Time, Duration: reading.WallJump}).ExceedsStep(wallLead, reading.Time) {
		return reading.WallJump
	}
	return 0
}

// measureExcessClockOffset returns the wall clock without its floor minus the cluster time, or zero if that is within the clock bound.
func (p *process) measureExcessClockOffset(clock *hlc.ClusterClock) time.Duration {
	// Until the first sample, the reading follows the wall clock, and only the resumed time can differ from it.
	readTime := func() hlc.Timestamp { return cmp.Or(clock.GetResumedTime(clock.ReadMonotonic()), hlc.ReadTime(clock)) }
	// A delay between two readings is no offset.
	before, wall, after := readTime(), p.time.ReadTimeOfDay(), readTime()
	if offset := wall.Sub(min(max(wall, before), after)); offset.Abs() > p.config.MaxClockOffset {
		return offset
	}
	return 0
}
