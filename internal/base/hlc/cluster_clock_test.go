package hlc

import (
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
	sample.Reading = Reading{Time: origin.Add(source.now.Sub(0)), Quality: QualitySynchronized, Era: Era(origin), Notice: 3 * time.Second}
	source.now = source.now.Add(inbound)
	c.Synchronize(sample, source.now)
	reading = c.GetReading(source.now)
	return reading, reading.Time.Sub(origin.Add(source.now.Sub(0)))
}

func TestClockEstimatesUntilItIsSynchronized(t *testing.T) {
	source := &manualSource{now: 1}
	savedTime := source.ReadWall().Add(testBound)
	clock, slowClock := NewClusterClock(source, testBound, savedTime), NewClusterClock(source, testBound, testStartTime)
	clock.SetResumedOrigin(savedTime)
	slowClock.SetResumedOrigin(savedTime)
	if reading := clock.GetReading(1); reading != (Reading{Time: savedTime}) {
		t.Errorf("the first reading is %+v, expected the saved time and an unknown quality", reading)
	}
	source.now = source.now.Add(estimateDelay)
	if reading := clock.GetReading(source.now); reading.Quality != QualityEstimated || reading.CanMeasure(time.Hour) {
		t.Errorf("the reading is %+v, expected an estimate that measures no staleness", reading)
	}
	if reading := slowClock.GetReading(source.now); reading != (Reading{Time: testStartTime.Add(estimateDelay)}) {
		t.Errorf("with a wall clock that is an hour behind the saved time the reading is %+v, expected that time and an unknown quality", reading)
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

func TestSlowSampleConfirmsOnlyTheSameEra(t *testing.T) {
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
		reading := Reading{Time: testStartTime.Add(source.now.Sub(0) + pause), Quality: QualitySynchronized, Era: Era(testStartTime), Notice: 3 * time.Second}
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
	clock.SetTime(testStartTime, 1000)
	clock.SetTime(testStartTime-100, 1000)
	if stopped, resumed := clock.GetReading(1050).Time, clock.GetReading(1200).Time; stopped != testStartTime || resumed != testStartTime+100 {
		t.Errorf("the clock shows %+d and then %+d, expected +0 and +100", stopped-testStartTime, resumed-testStartTime)
	}
}

func TestClientFollowsAnEarlierTimeOnlyAfterItsNoticeIsRenewed(t *testing.T) {
	const pause = 6 * time.Second
	source := &manualSource{now: 1}
	clock := NewClientClock(source)
	exchangeSample(clock, 0, 0, 0)
	source.now = source.now.Add(pause)
	sampleAt := func(notice time.Duration) time.Duration {
		present := testStartTime.Add(source.now.Sub(0))
		reading := Reading{Time: present.Add(-pause), Quality: QualitySynchronized, Era: Era(testStartTime), Notice: notice}
		clock.Synchronize(Sample{Reading: reading, SentAt: source.now}, source.now)
		return present.Sub(clock.GetReading(source.now).Time)
	}
	for notice := 3 * time.Second; notice > -3*time.Second; notice, source.now = notice-time.Second, source.now.Add(time.Second) {
		if lag := sampleAt(notice); lag != 0 {
			t.Fatalf("a suspended node with a notice of %v sets the clock back by %v", notice, lag)
		}
	}
	if lag := sampleAt(3 * time.Second); lag != pause {
		t.Errorf("after a renewed notice the clock is set back by %v, expected %v", lag, pause)
	}
}

func TestRestartedNodeEndsAClientsNotice(t *testing.T) {
	source := &manualSource{now: 1}
	clock := NewClientClock(source)
	before, _ := exchangeSample(clock, 0, 0, 0)
	clock.Synchronize(Sample{Reading: Reading{Time: 1}, SentAt: source.now}, source.now)
	if after := clock.GetReading(source.now); after.Notice != 0 || after.Time != before.Time {
		t.Errorf("the reading is %+v, expected the time %d and no notice", after, before.Time)
	}
}

func TestResumedClockFollowsASampleWithAShorterNotice(t *testing.T) {
	source := &manualSource{now: 1}
	clock := NewClusterClock(source, testBound, 0)
	expected, _ := exchangeSample(clock, 0, 0, 0)
	expected.Time, expected.Notice = expected.Time.Add(4*time.Second), time.Second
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
	reading := Reading{Time: testStartTime, Quality: QualitySynchronized, Era: Era(testStartTime), Notice: 3 * time.Second}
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
		t.Error("a slow sample of the same era confirms the clock")
	}
}

func TestWallJumpsAddUpUntilTheClockIsConfirmed(t *testing.T) {
	source := &manualSource{now: 1}
	clock := NewClusterClock(source, testBound, 0)
	checkJump := func(step, expected time.Duration) {
		t.Helper()
		source.wallOffset += step
		clock.DetectSuspension(source.now)
		if reading := clock.GetReading(source.now); !reading.MayLag || reading.WallJump != expected {
			t.Errorf("the reading is %+v, expected MayLag and a WallJump of %v", reading, expected)
		}
		source.now++
	}
	for range 2 {
		exchangeSample(clock, 0, 0, 0)
		checkJump(2*time.Second, 2*time.Second)
		checkJump(3*time.Second, 5*time.Second)
	}
	// This sample shows a suspension of unknown length.
	clock.Synchronize(Sample{SentAt: source.now, Held: time.Minute}, source.now)
	checkJump(time.Second, 0)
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
