package hlc

import "time"

// SavedClock carries a ClusterClock to the node's next process, for which the restart is then like a network partition.
type SavedClock struct {
	Reading Reading
	// Wall is the wall clock at the instant of Reading, less its accumulated lead. SampleAge is the time since the last sample.
	Wall      Timestamp
	SampleAge time.Duration
	// Uncertainty is that at the last sample.
	Uncertainty Uncertainty
	// PendingStep is zero before cluster version 9, so the time anchor keeps its format until then.
	PendingStep PendingStep `json:",omitzero"`
}

// SaveState returns the clock's present state.
func (c *ClusterClock) SaveState() (saved SavedClock) {
	c.updateState(func(s *clockState) {
		saved = SavedClock{Reading: s.sampled, Wall: s.wall, SampleAge: s.wallReadAt.Sub(s.sampledAt), Uncertainty: s.uncertainty}
		saved.Reading.Time, saved.PendingStep = s.getTime(s.wallReadAt), s.pendingStep
	})
	return saved
}

// RestoreState continues saved, whose age the operating system's boot clock has measured. It precedes the first sample.
// It has no effect unless saved is trusted and the wall clock agrees on age, because a paused machine's boot clock stands still.
func (c *ClusterClock) RestoreState(saved SavedClock, age time.Duration) {
	c.updateState(func(s *clockState) {
		if saved.Reading.IsTrusted() && (s.wall.Sub(saved.Wall)-age).Abs() <= GetMaxClockError(age) {
			s.sampled, s.sampledAt, s.uncertainty = saved.Reading, s.wallReadAt.Add(-age-saved.SampleAge), saved.Uncertainty
			s.sampled.Time, s.sampled.IsRestored = saved.Reading.Time.Add(-saved.SampleAge), true
			s.sampledWall, s.pendingStep = saved.Wall.Add(-saved.SampleAge), saved.PendingStep
			s.carryWallLead(saved.Wall, age)
		}
	})
}
