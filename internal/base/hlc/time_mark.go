package hlc

// maxFloorOffset is in nanoseconds. It is far below the liveness TTL, by which the floors of successive restarts differ.
const maxFloorOffset = 1 << 16

// ChooseFloorOffset returns what a start or restart at now adds to MinStalenessTimestamp.
// So two restarts from one snapshot have different values, and so have two new clusters.
func ChooseFloorOffset(now Instant) Timestamp { return 1 + Timestamp(uint64(now)%(maxFloorOffset-1)) }

// TimeMark is the part of a Reading that lets a later one expose a rollback of the system group's disks. The zero value exposes none.
type TimeMark struct {
	MinStalenessTimestamp, Expiration Timestamp
	// IsRecorded is true if the system group had recorded the restart of the reading, or an earlier one.
	IsRecorded bool
}

// GetTimeMark returns the mark of r, which is zero unless r is synchronized.
func (r Reading) GetTimeMark() TimeMark {
	if !r.IsSynchronized() {
		return TimeMark{}
	}
	return TimeMark{MinStalenessTimestamp: r.MinStalenessTimestamp, Expiration: r.Expiration}
}

// IsRolledBackFrom reports whether the system group has restarted without the heartbeat of mark, which is of the same cluster generation.
//
// That heartbeat had committed, so a later restart sets MinStalenessTimestamp to at least its expiration.
// A second restart, or a step after a pause or a jump of the wall clocks, hides the first from later readings, but not from Restarts.
func (r Reading) IsRolledBackFrom(mark TimeMark) bool {
	floor := r.MinStalenessTimestamp
	// A step towards the wall clocks keeps the floor. A node that has missed a restart has a step from before the floor of mark.
	hasRestarted := floor != mark.MinStalenessTimestamp && Timestamp(r.StepID) > mark.MinStalenessTimestamp-maxFloorOffset
	return hasRestarted && 0 < floor && floor < mark.Expiration
}

// HasPassedFloorOf reports whether m ends after the floor of other, although it has an earlier floor.
// That proves a rollback only if both are of the same cluster generation, because a recovery can lose heartbeats.
func (m TimeMark) HasPassedFloorOf(other TimeMark) bool {
	return m.MinStalenessTimestamp < other.MinStalenessTimestamp && other.MinStalenessTimestamp < min(m.Expiration, other.Expiration)
}
