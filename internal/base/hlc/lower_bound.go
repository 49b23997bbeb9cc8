package hlc

import "sync/atomic"

// LowerBound is a time that the source of its samples has provably reached. Unlike a Reading, it assumes neither
// a symmetric round trip nor the absence of a slew. The zero value has no sample. It is safe for concurrent use.
type LowerBound struct {
	last atomic.Pointer[boundSample]
}

type boundSample struct {
	time       Timestamp
	receivedAt Instant
}

// RecordSample takes a sample that has arrived at now. The previous bound stays if the round trip can explain a lower sample.
func (b *LowerBound) RecordSample(sample Sample, now Instant) {
	latest := sample.Time.Add(now.Sub(sample.SentAt) - sample.Held)
	b.last.Store(&boundSample{time: max(sample.Time, min(b.GetTime(now), latest)), receivedAt: now})
}

// GetTime returns the bound at now, or zero before the first sample.
func (b *LowerBound) GetTime(now Instant) Timestamp {
	last := b.last.Load()
	if last == nil {
		return 0
	}
	age := now.Sub(last.receivedAt)
	return last.time.Add(age - max(age, 0)/rateErrorDivisor)
}

// RecordLowerBound takes a sample for GetLowerBound that has arrived at now.
func (c *ClusterClock) RecordLowerBound(sample Sample, now Instant) {
	c.lowerBound.RecordSample(sample, now)
}

// GetLowerBound implements ClusterSource.
func (c *ClusterClock) GetLowerBound(now Instant) Timestamp { return c.lowerBound.GetTime(now) }
