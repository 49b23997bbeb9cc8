package hlc

// A staleness may miss the writes of one second: MaxSampleError for the lead of the writer's clock, and as much for the lag of the reader's.
// Between samples a clock can exceed its share. The writer then delays its acknowledgement, and the reader advances its timestamp.

// MaxForwardedLag is the part of the reader's share that the node which gives it the time may use.
const MaxForwardedLag = MaxSampleError / 2

// GetAcknowledgementLimit returns the highest commit timestamp that the node of source may acknowledge at now.
func GetAcknowledgementLimit(source ClusterSource, now Instant) Timestamp {
	return source.GetReading(now).Time.Add(-max(source.MeasureUncertainty(now).MaxLead-MaxSampleError, 0))
}

// GetForwardedReading returns the reading at now for another process, which measures a staleness against it.
func GetForwardedReading(source ClusterSource, now Instant) Reading {
	source.DetectSuspension(now)
	reading := source.GetReading(now)
	if reading.IsTrusted() {
		reading.Time = reading.Time.Add(max(source.MeasureUncertainty(now).MaxLag-MaxForwardedLag, 0))
	}
	return reading
}
