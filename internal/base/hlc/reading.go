package hlc

import "time"

// Quality says where a reading of the cluster time comes from.
type Quality uint8

const (
	// QualityUnknown is a wall clock on a node that has just started and expects to be synchronized soon, or one that may have lost the downtime of a reboot.
	QualityUnknown Quality = iota
	// QualityEstimated is a wall clock, raised to what the boot clock has measured, on a node that has not reached the system group since it started.
	QualityEstimated
	// QualitySynchronized is the system group's time, carried forward on monotonic clocks.
	QualitySynchronized
)

// Era identifies a period in which the cluster time did not step. A later period has a higher value.
//
// A multiple of four is the time at which the period began. Any other value is above the timestamps of all writes from before a downtime
// that no monotonic clock or boot clock has measured.
type Era Timestamp

const eraKindMask = 3

// NewEra returns the era that begins at start.
func NewEra(start Timestamp) Era { return Era(start &^ eraKindMask) }

// NewUnmeasuredEra returns an era after a downtime of unknown length. No earlier write or era is above highestTimestamp.
func NewUnmeasuredEra(highestTimestamp Timestamp) Era { return Era((highestTimestamp + 1) | 1) }

// GetStalenessFloor returns the timestamp below which a write may be older than its distance from the cluster time, or zero.
func (e Era) GetStalenessFloor() Timestamp {
	if e&eraKindMask == 0 {
		return 0
	}
	return Timestamp(e)
}

// GetSuccessor returns the era of a time that continues at start, with no more knowledge of a downtime than e has.
func (e Era) GetSuccessor(start Timestamp) Era {
	if floor := e.GetStalenessFloor(); floor != 0 {
		return NewUnmeasuredEra(floor)
	}
	return NewEra(start)
}

// NoNotice is the Notice of a reading that measures no staleness.
const NoNotice = time.Duration(-Never / 2)

// Reading is the cluster time at one instant, with what is known about its accuracy.
type Reading struct {
	Time    Timestamp
	Quality Quality
	// Era and Notice are zero unless Quality is QualitySynchronized. The cluster time does not step within Notice
	// of the reading. A negative Notice means that it may have stepped during that long, unknown to the reader.
	Era    Era
	Notice time.Duration
	// MayLag is true from any sign that the monotonic clock has stood still, until a prompt answer to a later request. It is not encoded.
	MayLag bool
	// WallJump is the sum of the wall clock's jumps if they are the only reason for MayLag, and otherwise zero. It is not encoded.
	WallJump time.Duration
	// Pause is zero unless most wall clocks are ahead of the cluster time.
	Pause Pause
	// TimeOfDayFloor is the end of the last correction of the cluster time by more than the clock bound, or of a reboot that may hide one, or zero.
	// A lower timestamp does not tell the time of day.
	TimeOfDayFloor Timestamp
}

// Pause is a possible standstill of the cluster time. A write at or below Floor may be up to Duration older than its timestamp says.
type Pause struct {
	Floor    Timestamp
	Duration time.Duration
}

// ExceedsStep reports whether a step of the cluster time by step, at present, leaves more of the pause uncounted
// than MaxSampleError and the drift of the clocks since Floor explain.
func (p Pause) ExceedsStep(step time.Duration, present Timestamp) bool {
	return p.Duration-max(step, 0) > MaxSampleError+max(present.Sub(p.Floor), 0)/rateErrorDivisor
}

// AddWallJump returns the reading that is correct if WallJump was a suspension, and ahead by that much if it was a step.
func (r Reading) AddWallJump() Reading {
	if r.WallJump > 0 {
		r.Time, r.Notice, r.MayLag, r.WallJump = r.Time.Add(r.WallJump), r.Notice-r.WallJump, false, 0
	}
	return r
}

// CanMeasure reports whether every write that is older than staleness has a timestamp below Time minus staleness.
// A step that the reader has missed affects only the writes that follow it. The caller also checks Pause and the floor of Era.
func (r Reading) CanMeasure(staleness time.Duration) bool {
	return r.Quality == QualitySynchronized && !r.MayLag && staleness >= -r.Notice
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
	// GetLowerBound returns a time that the cluster time has reached by now, without any slew that a live node can have missed.
	// It is zero before the first heartbeat.
	GetLowerBound(now Instant) Timestamp
	// DetectSuspension sets Reading.MayLag if the wall clock has advanced further than the monotonic clock. now is a recent value of the latter.
	DetectSuspension(now Instant)
}

// ReadTime returns the present cluster time of source.
func ReadTime(source ClusterSource) Timestamp { return source.GetReading(source.ReadMonotonic()).Time }
