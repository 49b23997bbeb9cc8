package hlc

import (
	"testing"
	"time"
)

// slewWithoutSamples gives a clock slow samples during a slew, and then none until its expiration. It returns the cluster time then.
func slewWithoutSamples(clock *ClusterClock, slewPercent, outbound, inbound time.Duration) Timestamp {
	source := clock.source.(*manualSource)
	exchangeDuringSlew(clock, slewPercent, outbound, inbound, func(Reading, time.Duration) {})
	reading := clock.GetReading(source.now)
	source.now = source.now.Add(reading.Expiration.Sub(reading.Time))
	return testStartTime.Add(source.now.Sub(0) * (100 + slewPercent) / 100)
}

func TestWriterAtTheLimitOfItsLeadAcknowledgesWithinItsShare(t *testing.T) {
	source := &manualSource{now: 1}
	clock := NewClusterClock(source, testBound, 0)
	present := slewWithoutSamples(clock, -2, time.Second, 0)
	if lead := ReadTime(clock).Sub(present); lead <= MaxSampleError {
		t.Fatalf("the clock leads by %v, expected more than %v", lead, MaxSampleError)
	}
	if lead := GetAcknowledgementLimit(clock, source.now).Sub(present); lead > MaxSampleError {
		t.Errorf("the acknowledgement limit leads by %v, expected at most %v", lead, MaxSampleError)
	}
}

func TestUncertaintyCoversTheDriftAndAShortPause(t *testing.T) {
	const pause = 9 * time.Millisecond
	source := &manualSource{now: 1}
	clock := NewClusterClock(source, testBound, 0)
	present := slewWithoutSamples(clock, 2, 0, time.Second).Add(pause)
	drifted := clock.MeasureUncertainty(source.now).MaxLag
	source.wallOffset += pause
	lag, maxLag := present.Sub(ReadTime(clock)), clock.MeasureUncertainty(source.now).MaxLag
	if lag <= MaxSampleError || lag > maxLag || maxLag != drifted+pause {
		t.Errorf("the lag is %v and MaxLag %v, expected %v, and a lag from %v to that", lag, maxLag, drifted+pause, MaxSampleError)
	}
	if !clock.GetReading(source.now).IsTrusted() || GetForwardedReading(clock, source.now).IsTrusted() {
		t.Error("expected a reading that is trusted here, but not by another process")
	}
}
