package hlc

import "time"

// MaxUnannouncedLead is how far above its last expiration a node knows that no step is pending. The closed timestamps of
// its peers can exceed that expiration by a heartbeat interval. A restart with a pending step skips this much.
const MaxUnannouncedLead = 2 * time.Second

// PendingStep is a step of the cluster time that waits for an operator, because it would end rows with a TTL.
// The zero value is none.
type PendingStep struct {
	// From is the timestamp since which the cluster time may be behind.
	From Timestamp
	// Lead is the time of most wall clocks minus the cluster time.
	Lead time.Duration
}

// ConvertTimeOfDay returns the timestamp of the time of day t. offset is a result of GetTimeOfDayOffset. A positive t stays positive.
func (t Timestamp) ConvertTimeOfDay(offset time.Duration) Timestamp {
	return max(t.Add(-offset), min(t, 1))
}

// GetPendingStep returns that of the last sample.
func (c *ClusterClock) GetPendingStep() PendingStep { return c.state.Load().pendingStep }

// GetUndecidedThrough returns the highest expiry that may have passed when the cluster time was at, or zero if that is at itself.
// It is MaxTimestamp if the node can have missed a pending step, because neither a heartbeat nor RecordClosed excludes one near at.
func (c *ClusterClock) GetUndecidedThrough(at Timestamp) Timestamp {
	switch s := c.state.Load(); {
	case at.Sub(max(s.sampled.Expiration, c.savedTime, Timestamp(c.lastCurrentClosed.Load()))) > MaxUnannouncedLead:
		return MaxTimestamp
	case s.pendingStep.Lead != 0 && at > s.pendingStep.From:
		return at.Add(s.pendingStep.Lead)
	}
	return 0
}

// RecordClosed takes a peer's closed timestamp on its arrival, on one goroutine. A pending step would leave that behind the wall clock.
// So a node whose heartbeats are lost, as in a one-way partition or a disk stall, keeps serving rows with a TTL.
func (c *ClusterClock) RecordClosed(closed Timestamp) {
	if closed > max(c.state.Load().sampled.Expiration, Timestamp(c.lastCurrentClosed.Load())) && c.source.ReadWall().Sub(closed).Abs() <= MaxUnannouncedLead {
		c.lastCurrentClosed.Store(int64(closed))
	}
}

// GetTimeOfDayOffset returns what to subtract from a time of day to get its timestamp. That is the lead of a pending step,
// if the local wall clock agrees with it, and otherwise zero.
func (c *ClusterClock) GetTimeOfDayOffset() time.Duration {
	lead := c.GetPendingStep().Lead
	if offset, _ := c.MeasureWallOffset(); (offset - lead).Abs() > c.maxOffset {
		return 0
	}
	return lead
}
