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

// Each pause is within the tolerance for the wall clock's rate, so the clock stays trusted, and MaxLag counts only MaxSampleError of their sum.
func TestExpiredReadingIsForwardedOnlyWhileItsLagIsBounded(t *testing.T) {
	const interval, pause = time.Second, 30 * time.Millisecond
	source := &manualSource{now: 1}
	clock := NewClusterClock(source, testBound, 0)
	clock.Synchronize(Sample{Reading: Reading{Time: testStartTime, StepID: 1, Expiration: testStartTime.Add(3 * time.Second)}, SentAt: source.now}, source.now)
	sampledAt := source.now
	for pauseSum := time.Duration(0); pauseSum < 2*MaxSampleError; pauseSum += pause {
		source.now = source.now.Add(interval)
		forwarded := GetForwardedReading(clock, source.now)
		if expected := pauseSum < MaxSampleError; forwarded.IsTrusted() != expected {
			t.Fatalf("after pauses of %v, IsTrusted is %t, expected %t", pauseSum, !expected, expected)
		}
		if lag := testStartTime.Add(source.now.Sub(sampledAt) + pauseSum).Sub(forwarded.Time); forwarded.IsTrusted() && lag > MaxSampleError {
			t.Fatalf("after pauses of %v, the forwarded reading lags by %v, expected at most %v", pauseSum, lag, MaxSampleError)
		}
		source.wallOffset += pause
		source.now = source.now.Add(interval)
		clock.CompareWithWall()
	}
}

// The leader's time lags by all of the uncertainty that it has inherited.
func TestInaccurateReadingIsForwardedOnlyAfterItsExpiration(t *testing.T) {
	const livenessTTL = 3 * time.Second
	for name, test := range map[string]struct {
		leaderLag, elapsed, pause time.Duration
		isTrusted                 bool
	}{
		"expired":          {700 * time.Millisecond, time.Minute, 0, true},
		"live":             {700 * time.Millisecond, time.Second, 0, false},
		"suspended":        {700 * time.Millisecond, time.Minute, time.Minute, false},
		"large excess lag": {time.Second, time.Minute, 0, false},
	} {
		source := &manualSource{now: 1}
		clock := NewClusterClock(source, testBound, 0)
		reading := Reading{Time: testStartTime, StepID: 1, Expiration: testStartTime.Add(livenessTTL)}
		clock.Synchronize(Sample{Reading: reading, SentAt: source.now, Uncertainty: Uncertainty{MaxLag: test.leaderLag}}, source.now)
		// A backward step of the wall clock does not undo the sign of a suspension.
		source.wallOffset += test.pause
		clock.CompareWithWall()
		source.now, source.wallOffset = source.now.Add(test.elapsed), source.wallOffset-test.pause
		forwarded := GetForwardedReading(clock, source.now)
		lag := testStartTime.Add(test.leaderLag + test.elapsed + test.pause).Sub(forwarded.Time)
		if forwarded.IsTrusted() != test.isTrusted || test.isTrusted && lag > MaxSampleError {
			t.Errorf("%s: IsTrusted is %t with a lag of %v, expected %t", name, forwarded.IsTrusted(), lag, test.isTrusted)
		}
	}
}
