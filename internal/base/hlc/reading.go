package hlc

import "time"

// Quality says where a reading of the cluster time comes from.
type Quality uint8

const (
	// QualityUnknown is a wall clock on a node that has just started, and expects to be synchronized soon.
	QualityUnknown Quality = iota
	// QualityEstimated is a wall clock on a node that has not reached the system group since it started.
	QualityEstimated
	// QualitySynchronized is the system group's time, carried forward on monotonic clocks.
	QualitySynchronized
)

// Era identifies a period in which the cluster time did not step. It is the time at which that period began.
type Era Timestamp

// Reading is the cluster time at one instant, with what is known about its accuracy.
type Reading struct {
	Time    Timestamp
	Quality Quality
	// Era and Notice are zero unless Quality is QualitySynchronized. The cluster time does not step within Notice
	// of the reading. A negative Notice means that it may have stepped during that long, unknown to the reader.
	Era    Era
	Notice time.Duration
}

// CanMeasure reports whether every write that is older than staleness has a timestamp below Time minus staleness.
// A step that the reader has missed affects only the writes that follow it.
func (r Reading) CanMeasure(staleness time.Duration) bool {
	return r.Quality == QualitySynchronized && staleness >= -r.Notice
}

// Sample is the answer to a request for the cluster time.
type Sample struct {
	Reading
	// SentAt is when the request left, on the requester's monotonic clock.
	SentAt Instant
	// Held is the time from the request's arrival to the Reading.
	Held time.Duration
}

// ClusterSource supplies the cluster time. Implementations are safe for concurrent use.
type ClusterSource interface {
	// ReadMonotonic returns the monotonic clock, which never steps.
	ReadMonotonic() Instant
	// GetReading returns the cluster time at now, a present or earlier value of the monotonic clock.
	GetReading(now Instant) Reading
}

// ReadTime returns the present cluster time of source.
func ReadTime(source ClusterSource) Timestamp { return source.GetReading(source.ReadMonotonic()).Time }
