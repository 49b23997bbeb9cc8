package hlc

// A staleness may miss the writes of one second: MaxSampleError for the lead of the writer's clock, and as much for the lag of the reader's.
// Between samples a clock can exceed its share. The writer then delays its acknowledgement, and the reader advances its timestamp.

// GetAcknowledgementLimit returns the highest commit timestamp that the node of source may acknowledge at now.
func GetAcknowledgementLimit(source ClusterSource, now Instant) Timestamp {
	return source.GetReading(now).Time.Add(-max(source.MeasureUncertainty(now).MaxLead-MaxSampleError, 0))
}

// GetForwardedReading returns the reading at now for another process, which assumes that a trusted one lags by at most MaxSampleError.
func GetForwardedReading(source ClusterSource, now Instant) Reading {
	source.DetectSuspension(now)
	reading := source.GetReading(now)
	reading.MayLag = reading.MayLag || source.MeasureUncertainty(now).MaxLag > MaxSampleError
	return reading
}
