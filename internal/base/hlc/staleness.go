package hlc

// A staleness may miss the writes of one second: MaxSampleError for the lead of the writer's clock, and as much for the lag of the reader's.
// Between samples a clock can exceed its share. The writer then delays its acknowledgement, and the reader advances its timestamp.

// maxForwardedAdvance limits what GetForwardedReading adds to the lead of a clock that does not lag.
const maxForwardedAdvance = MaxSampleError

// GetAcknowledgementLimit returns the highest commit timestamp that the node of source may acknowledge at now.
func GetAcknowledgementLimit(source ClusterSource, now Instant) Timestamp {
	return source.GetReading(now).Time.Add(-max(source.MeasureUncertainty(now).MaxLead-MaxSampleError, 0))
}

// GetForwardedReading returns the reading at now for another process, which assumes that a trusted one lags by at most MaxSampleError.
// If it can lag further, that process should ask another node. After its expiration there may be none, so it advances by the excess instead.
func GetForwardedReading(source ClusterSource, now Instant) Reading {
	source.DetectSuspension(now)
	reading := source.GetReading(now)
	if source.MeasureUncertainty(now).MaxLag <= MaxSampleError {
		return reading
	}
	if advanced := source.AdvanceExpiredReading(now); advanced.IsTrusted() {
		return advanced
	}
	reading.MayLag = true
	return reading
}

// AdvanceExpiredReading implements ClusterSource. All values come from one state, because a new sample must not vouch for an earlier reading.
func (c *ClusterClock) AdvanceExpiredReading(now Instant) Reading {
	s := c.state.Load()
	reading, wallLead := s.sampled, s.measureWallLead(c.source)
	reading.Time = s.getTime(now)
	excessLag := max(s.measureUncertainty(now, wallLead).MaxLag-MaxSampleError, 0)
	// MaxLag omits a detected suspension, and the part of wallLead above MaxSampleError.
	isLagBounded := (reading.IsTrusted() || s.isOnlyInaccurate) && wallLead <= MaxSampleError
	if !isLagBounded || reading.Time <= reading.Expiration || excessLag > maxForwardedAdvance {
		return Reading{}
	}
	reading.Time, reading.MayLag = reading.Time.Add(excessLag), false
	return reading
}
