package hlc

import (
	"math"
	"testing"
	"time"
)

const testBound = 500 * time.Millisecond

// manualSource has a wall clock that is an hour slow, plus wallOffset.
type manualSource struct {
	now        Instant
	wallOffset time.Duration
}

func (s *manualSource) ReadWall() Timestamp {
	return testStartTime.Add(s.now.Sub(0) - time.Hour + s.wallOffset)
}
func (s *manualSource) ReadMonotonic() Instant { return s.now }

// exchangeSample runs a round trip to a leader whose time is testStartTime plus offset at Instant zero.
// It returns the clock's reading, and its error.
func exchangeSample(c *ClusterClock, offset, outbound, inbound time.Duration) (reading Reading, clockError time.Duration) {
	source, origin := c.source.(*manualSource), testStartTime.Add(offset)
	sample := Sample{SentAt: source.now, Held: 100 * time.Millisecond}
	source.now = source.now.Add(outbound + sample.Held)
	sample.Reading = newReading(origin.Add(source.now.Sub(0)), origin)
	source.now = source.now.Add(inbound)
	c.Synchronize(sample, source.now)
	reading = c.GetReading(source.now)
	return reading, reading.Time.Sub(origin.Add(source.now.Sub(0)))
}

// newReading returns a leader's reading at present.
func newReading(present, stepTime Timestamp) Reading {
	return Reading{Time: present, StepID: StepID(stepTime), Expiration: present.Add(3 * time.Second)}
}

func TestUnsynchronizedClockStartsAtTheSavedTimeAndMeasuresNoStaleness(t *testing.T) {
	source := &manualSource{now: 1}
	clock := NewClusterClock(source, testBound, testStartTime)
	source.now = source.now.Add(time.Second)
	if reading := clock.GetReading(source.now); reading != (Reading{Time: testStartTime.Add(time.Second)}) || reading.CanMeasure(math.MaxInt64) {
		t.Errorf("the reading is %+v, expected only the saved time plus the uptime", reading)
	}
}

func TestRestoredClockNeedsTheAgreementOfTheWallClock(t *testing.T) {
	const downtime = time.Minute
	source := &manualSource{now: 1}
	clock := NewClusterClock(source, testBound, 0)
	last, _ := exchangeSample(clock, 0, 0, 0)
	source.now = source.now.Add(time.Second)
	restoreClock := func(wallJump time.Duration) Reading {
		next := NewClusterClock(&manualSource{wallOffset: source.now.Sub(0) + source.wallOffset + downtime + wallJump}, testBound, 0)
		next.RestoreState(clock.SaveState(), downtime)
		return next.GetReading(0)
	}
	expected := last
	expected.Time, expected.IsRestored = last.Time.Add(time.Second+downtime), true
	if actual := restoreClock(0); actual != expected || actual.CanMeasure(downtime/2) {
		t.Errorf("the restored reading is %+v, expected %+v", actual, expected)
	}
	for _, wallJump := range []time.Duration{-5 * time.Second, 5 * time.Second} {
		if restoreClock(wallJump).IsSynchronized() {
			t.Errorf("the clock is restored after a wallJump of %v", wallJump)
		}
	}
	if source.wallOffset += time.Minute; restoreClock(0).IsSynchronized() {
		t.Error("the clock is restored after a suspension of the previous process")
	}
}

func TestDelayedSamplesDoNotMoveTheClock(t *testing.T) {
	const ms = time.Millisecond
	clock := NewClusterClock(&manualSource{now: 1}, testBound, 0)
	for _, delays := range [][2]time.Duration{{30 * ms, 30 * ms}, {2000 * ms, 30 * ms}, {30 * ms, 2000 * ms}} {
		if reading, clockError := exchangeSample(clock, 0, delays[0], delays[1]); clockError != 0 || !reading.CanMeasure(0) {
			t.Errorf("after delays of %v the reading is %+v with error %v, expected a confirmed and exact one", delays, reading, clockError)
		}
	}
}

func TestSlowSampleConfirmsNoClockAfterAStep(t *testing.T) {
	clock := NewClusterClock(&manualSource{now: 1}, testBound, 0)
	exchangeSample(clock, 0, 0, 0)
	exchangeSample(clock, 2*time.Second, 0, 2*time.Second)
	if reading, clockError := exchangeSample(clock, 2*time.Second, 0, 2*time.Second); reading.CanMeasure(0) {
		t.Errorf("the reading %+v measures staleness with an error of %v", reading, clockError)
	}
	if reading, clockError := exchangeSample(clock, 2*time.Second, 0, 0); clockError != 0 || !reading.CanMeasure(0) {
		t.Errorf("after a prompt sample the reading is %+v with error %v, expected a confirmed and exact one", reading, clockError)
	}
}

func TestSlowSampleDoesNotConfirmAClockThatHasStoodStill(t *testing.T) {
	const pause, delay = 4 * time.Second, 2 * time.Second
	source := &manualSource{now: 1}
	clock := NewClusterClock(source, testBound, 0)
	exchangeSample(clock, 0, 0, 0)
	for _, inbound := range []time.Duration{delay, delay, 0} {
		source.now = source.now.Add(time.Second)
		reading := newReading(testStartTime.Add(source.now.Sub(0)+pause), testStartTime)
		sample := Sample{Reading: reading, SentAt: source.now}
		source.now = source.now.Add(inbound)
		clock.Synchronize(sample, source.now)
		if canMeasure := clock.GetReading(source.now).CanMeasure(0); canMeasure != (inbound == 0) {
			t.Errorf("after a sample that was delayed by %v, CanMeasure is %t", inbound, canMeasure)
		}
	}
}

func TestSlowFirstSampleConfirmsNoClockThatIsFarBehind(t *testing.T) {
	for inbound := time.Duration(0); inbound < 2*time.Second; inbound += 50 * time.Millisecond {
		clock := NewClusterClock(&manualSource{now: 1}, testBound, 0)
		if reading, clockError := exchangeSample(clock, 0, 0, inbound); reading.CanMeasure(0) && clockError < -MaxSampleError {
			t.Errorf("after a delay of %v the clock is confirmed with an error of %v", inbound, clockError)
		}
	}
}

func TestClientClockIsNeverBehindAfterASlowSample(t *testing.T) {
	clock := NewClientClock(&manualSource{now: 1})
	if reading, clockError := exchangeSample(clock, 0, 0, 2*time.Second); clockError < -testBound/2 || !reading.CanMeasure(0) {
		t.Errorf("the reading is %+v with error %v, expected a confirmed one that is not behind", reading, clockError)
	}
}

func TestSmallCorrectionNeverRunsTheClockBackward(t *testing.T) {
	clock := NewClusterClock(&manualSource{}, testBound, 0)
	clock.Synchronize(Sample{Reading: Reading{Time: testStartTime, StepID: 1}, SentAt: 1000}, 1000)
	clock.Synchronize(Sample{Reading: Reading{Time: testStartTime - 100, StepID: 1}, SentAt: 1000}, 1000)
	if stopped, resumed := clock.GetReading(1050).Time, clock.GetReading(1200).Time; stopped != testStartTime || resumed != testStartTime+100 {
		t.Errorf("the clock shows %+d and then %+d, expected +0 and +100", stopped-testStartTime, resumed-testStartTime)
	}
}

func TestClientFollowsAnEarlierTimeOnlyAfterItsExpirationIsRenewed(t *testing.T) {
	const pause = 6 * time.Second
	for _, stepTime := range []Timestamp{testStartTime, testStartTime - 1} {
		source := &manualSource{now: 1}
		clock := NewClientClock(source)
		first, _ := exchangeSample(clock, 0, 0, 0)
		source.now = source.now.Add(pause)
		measureLag := func(expiration Timestamp) time.Duration {
			present := testStartTime.Add(source.now.Sub(0))
			reading := Reading{Time: present.Add(-pause), StepID: StepID(stepTime), Expiration: expiration}
			clock.Synchronize(Sample{Reading: reading, SentAt: source.now}, source.now)
			return present.Sub(clock.GetReading(source.now).Time)
		}
		for range 6 {
			if lag := measureLag(first.Expiration); lag != 0 {
				t.Fatalf("a suspended node sets the clock back by %v", lag)
			}
			source.now = source.now.Add(time.Second)
		}
		if lag := measureLag(first.Expiration.Add(6 * time.Second)); lag != pause {
			t.Errorf("after a renewed expiration the clock is set back by %v, expected %v", lag, pause)
		}
	}
}

func TestUntrustedSampleDoesNotChangeASynchronizedClock(t *testing.T) {
	source := &manualSource{now: 1}
	clock := NewClientClock(source)
	expected, _ := exchangeSample(clock, 0, 0, 0)
	lagging := newReading(expected.Time+1, expected.Time)
	lagging.MayLag = true
	for _, reading := range []Reading{{Time: 1}, lagging} {
		clock.Synchronize(Sample{Reading: reading, SentAt: source.now}, source.now)
		if actual := clock.GetReading(source.now); actual != expected {
			t.Errorf("the reading is %+v, expected %+v", actual, expected)
		}
	}
}

func TestResumedClockNeedsASecondSample(t *testing.T) {
	source := &manualSource{now: 1}
	clock := NewClusterClock(source, testBound, 0)
	expected, _ := exchangeSample(clock, 0, 0, 0)
	expected = newReading(expected.Time.Add(4*time.Second), testStartTime)
	clock.Synchronize(Sample{Reading: expected, SentAt: source.now}, source.now)
	if actual := clock.GetReading(source.now); actual.Time != expected.Time || actual.CanMeasure(time.Hour) {
		t.Errorf("the reading is %+v, expected the unconfirmed time %d", actual, expected.Time)
	}
	source.now, expected.Time = source.now+1, expected.Time+1
	clock.Synchronize(Sample{Reading: expected, SentAt: source.now}, source.now)
	if actual := clock.GetReading(source.now); actual != expected {
		t.Errorf("the reading is %+v, expected %+v", actual, expected)
	}
}

// A restarted node is suspended while a leader with a stalled disk holds its first heartbeat, and the answer takes a second.
func TestSampleThatWasHeldLongerThanItsRoundTripConfirmsNoClock(t *testing.T) {
	source := &manualSource{now: 1}
	clock := NewClusterClock(source, testBound, 0)
	reading := newReading(testStartTime, testStartTime)
	sample := Sample{Reading: reading, SentAt: source.now, Held: 5784 * time.Millisecond}
	source.now = source.now.Add(3416 * time.Millisecond)
	clock.Synchronize(sample, source.now)
	if actual := clock.GetReading(source.now); actual.Time != reading.Time || actual.CanMeasure(time.Hour) {
		t.Errorf("the reading is %+v, expected the unconfirmed time %d", actual, reading.Time)
	}
	// The answer to a later heartbeat is as slow.
	sample.Time, sample.SentAt, sample.Held = sample.Time.Add(time.Second), source.now+1, 0
	source.now = source.now.Add(1009 * time.Millisecond)
	if clock.Synchronize(sample, source.now); clock.GetReading(source.now).CanMeasure(time.Hour) {
		t.Error("a slow sample of the same StepID confirms the clock")
	}
}

func TestOnlyARequestAfterAWallJumpConfirmsTheClock(t *testing.T) {
	source := &manualSource{now: 1}
	clock := NewClusterClock(source, testBound, 0)
	reading, _ := exchangeSample(clock, 0, 0, 0)
	source.wallOffset += time.Second
	for _, expected := range []bool{false, true} {
		clock.Synchronize(Sample{Reading: reading, SentAt: source.now}, source.now)
		if isTrusted := clock.GetReading(source.now).IsTrusted(); isTrusted != expected {
			t.Errorf("IsTrusted is %t, expected %t", isTrusted, expected)
		}
		source.now++
	}
}

func TestSlowShortestRoundTripConfirmsNoClockThatIsFarBehind(t *testing.T) {
	for inbound := time.Duration(0); inbound < 2*time.Second; inbound += 50 * time.Millisecond {
		source := &manualSource{now: 1}
		clock := NewClusterClock(source, testBound, 0)
		exchangeSample(clock, 0, 200*time.Millisecond, 200*time.Millisecond)
		source.now = source.now.Add(4 * time.Second)
		if reading, clockError := exchangeSample(clock, time.Minute, 0, inbound); reading.CanMeasure(0) && clockError < -MaxSampleError {
			t.Errorf("after a step and a delay of %v the clock is confirmed with an error of %v", inbound, clockError)
		}
	}
}

// With the lead of a writer's clock, a larger lag would exceed the tolerance of a staleness.
func TestPauseAndSlowSampleShareOneErrorBound(t *testing.T) {
	for _, inbound := range []time.Duration{0, 100 * time.Millisecond, 600 * time.Millisecond, 730 * time.Millisecond} {
		for _, pause := range []time.Duration{0, 100 * time.Millisecond, 400 * time.Millisecond, 490 * time.Millisecond} {
			source := &manualSource{now: 1}
			clock := NewClusterClock(source, testBound, 0)
			_, clockError := exchangeSample(clock, 0, 0, inbound)
			source.wallOffset += pause
			clock.DetectSuspension(source.now)
			if lag, isTrusted := pause-clockError, clock.GetReading(source.now).IsTrusted(); isTrusted != (lag <= MaxSampleError) {
				t.Errorf("IsTrusted is %t with a lag of %v, of which %v are a pause", isTrusted, lag, pause)
			}
		}
	}
}
