package hlc

import "time"

// StepID identifies the last step of the cluster time, which has been continuous since. It is the timestamp at which
// the time continued, so a later step has a higher ID. The start of a new cluster is its first step.
type StepID Timestamp

// Reading is the cluster time at one instant, with what is known about its accuracy.
type Reading struct {
	Time Timestamp
	// StepID is zero if the clock has never been synchronized. Time then comes from a wall clock.
	StepID StepID
	// Expiration is the liveness expiration of the last sample. No write follows a later step before Time has reached it.
	Expiration Timestamp
	// MinStalenessTimestamp is above every write from before the last pause or downtime of unknown length. Without one, it is near zero.
	MinStalenessTimestamp Timestamp
	// MinTimeOfDay is the end of the last large correction of the cluster time, or zero.
	// A lower timestamp does not tell the time of day.
	MinTimeOfDay Timestamp
	// MayLag is true if Time can be more than MaxSampleError behind, as after a sign of a suspension.
	MayLag bool
	// IsRestored is true if the clock continues a SavedClock, and has had no sample since. It is not encoded.
	IsRestored bool
}

// IsSynchronized reports whether Time comes from the system group.
func (r Reading) IsSynchronized() bool { return r.StepID != 0 }

// HasSample reports whether this process has been synchronized, and so knows of any step during its downtime.
func (r Reading) HasSample() bool { return r.StepID != 0 && !r.IsRestored }

// IsTrusted reports whether the clock has counted all time that has elapsed since the step with StepID.
func (r Reading) IsTrusted() bool { return r.StepID != 0 && !r.MayLag }

// CanMeasure reports whether every write that is older than staleness has a timestamp below the higher of
// Time minus staleness and MinStalenessTimestamp.
func (r Reading) CanMeasure(staleness time.Duration) bool {
	return r.IsTrusted() && r.Time.Sub(r.Expiration) <= staleness
}

// Sample is the answer to a request for the cluster time.
type Sample struct {
	Reading
	// SentAt is when the request left, on the requester's monotonic clock.
	SentAt Instant
	// Held is the time from the request's arrival to the Reading.
	Held time.Duration
	// Uncertainty is that of Time at the sender. Only a system leader sets it.
	Uncertainty Uncertainty
	// PendingStep is set only by a system leader too.
	PendingStep PendingStep
}

// ClusterSource supplies the cluster time. Implementations are safe for concurrent use.
type ClusterSource interface {
	// ReadMonotonic returns the monotonic clock, which never steps.
	ReadMonotonic() Instant
	// GetReading returns the cluster time at now, a present or earlier value of the monotonic clock.
	GetReading(now Instant) Reading
	// DetectSuspension sets Reading.MayLag if the wall clock has advanced further than the monotonic clock.
	// now is a recent value of the latter.
	DetectSuspension(now Instant)
	// MeasureUncertainty returns that of the time at now, with the drift since the last sample and any pause too short to be detected.
	// It omits the drift after Reading.Expiration, for which the tolerance of a staleness grows.
	MeasureUncertainty(now Instant) Uncertainty
	// AdvanceExpiredReading returns the reading at now, advanced by the part of its Uncertainty.MaxLag above MaxSampleError.
	// It returns the zero value through Reading.Expiration, or if that part is too large or unknown.
	AdvanceExpiredReading(now Instant) Reading
}

// ReadTime returns the present cluster time of source.
func ReadTime(source ClusterSource) Timestamp { return source.GetReading(source.ReadMonotonic()).Time }
