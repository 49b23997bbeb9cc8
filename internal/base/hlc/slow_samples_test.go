package hlc

import (
	"testing"
	"time"
)

// exchangeDuringSlew calls check after each of 300 samples of a cluster time that slews by slewPercent of the elapsed time.
func exchangeDuringSlew(clock *ClusterClock, slewPercent, outbound, inbound time.Duration, check func(reading Reading, clockError time.Duration)) {
	source := clock.source.(*manualSource)
	readLeader := func() Timestamp { return testStartTime.Add(source.now.Sub(0) * (100 + slewPercent) / 100) }
	exchangeSample(clock, 0, 0, 0)
	for range 300 {
		sample := Sample{SentAt: source.now}
		source.now = source.now.Add(outbound)
		sample.Reading = newReading(readLeader(), testStartTime)
		source.now = source.now.Add(inbound)
		clock.Synchronize(sample, source.now)
		reading := clock.GetReading(source.now)
		check(reading, reading.Time.Sub(readLeader()))
	}
}

// A reader that lags hides writes, and so does a writer that leads.
func TestSlowSamplesHideNoSlew(t *testing.T) {
	delays := []time.Duration{0, 450 * time.Millisecond, 900 * time.Millisecond, 2 * time.Second}
	for _, slewPercent := range []time.Duration{-2, 0, 2} {
		for _, outbound := range delays {
			for _, inbound := range delays {
				roundTrip := outbound + inbound
				limit := GetMaxClockError(roundTrip)
				clock := NewClusterClock(&manualSource{now: 1}, testBound, 0)
				exchangeDuringSlew(clock, slewPercent, outbound, inbound, func(reading Reading, clockError time.Duration) {
					isTrusted := reading.IsTrusted()
					if clockError > limit || isTrusted && clockError < -limit || !isTrusted && roundTrip <= 2*MaxSampleError {
						t.Fatalf("with slewPercent %d, outbound %v and inbound %v, clockError is %v and IsTrusted is %t",
							slewPercent, outbound, inbound, clockError, isTrusted)
					}
				})
			}
		}
	}
}

func TestSlowSamplesDoNotLeaveAClientBehindASlew(t *testing.T) {
	const inbound = 2 * time.Second
	exchangeDuringSlew(NewClientClock(&manualSource{now: 1}), 2, 0, inbound, func(reading Reading, clockError time.Duration) {
		if !reading.IsTrusted() || clockError < -GetMaxClockError(inbound) {
			t.Fatalf("the reading is %+v with clockError %v, expected a trusted one that is not behind", reading, clockError)
		}
	})
}

func TestUncertaintyCoversTheDriftDuringARoundTrip(t *testing.T) {
	for _, inbound := range []time.Duration{100 * time.Millisecond, 900 * time.Millisecond, 2 * time.Second} {
		for _, clock := range []*ClusterClock{NewClusterClock(&manualSource{now: 1}, testBound, 0), NewClientClock(&manualSource{now: 1})} {
			exchangeDuringSlew(clock, 2, 0, inbound, func(_ Reading, clockError time.Duration) {
				if maxLag := clock.MeasureUncertainty(clock.ReadMonotonic()).MaxLag; -clockError > maxLag {
					t.Fatalf("with inbound %v, the clock lags by %v, expected at most MaxLag %v", inbound, -clockError, maxLag)
				}
			})
		}
	}
}
