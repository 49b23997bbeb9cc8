package hlc

import (
	"testing"
	"time"
)

const testStartTime = Timestamp(1_800_000_000 * time.Second)

// recordTimes records a mark every interval for duration, and returns the last time and instant.
func recordTimes(log *AgeLog, timestamp Timestamp, now Instant, interval, duration time.Duration) (Timestamp, Instant) {
	for range duration / interval {
		timestamp, now = timestamp.Add(interval), now.Add(interval)
		log.RecordTime(timestamp, now)
	}
	return timestamp, now
}

func TestAgeLogIsAccurateAndSmall(t *testing.T) {
	var log AgeLog
	present, now := recordTimes(&log, testStartTime, 1, 5*time.Second, 48*time.Hour)
	for _, age := range []time.Duration{time.Minute, 10 * time.Minute, 24 * time.Hour} {
		if actual := present.Sub(log.GetAgedTimestamp(age, now)); actual < age+age/rateMargin || actual > age+age/20+5*time.Second {
			t.Errorf("the timestamp for age %v is %v old, expected 3%% to 5%% more", age, actual)
		}
	}
	if aged := log.GetAgedTimestamp(48*time.Hour, now); aged != 0 {
		t.Errorf("the timestamp for an age beyond the first mark is %d, expected 0", aged)
	}
	if len(log.marks) > 1000 {
		t.Errorf("two days take %d marks, expected at most 1000", len(log.marks))
	}
}

func TestAgeLogCountsNeitherStepsNorDowntime(t *testing.T) {
	var log AgeLog
	stoppedAt, _ := recordTimes(&log, testStartTime, Instant(time.Hour), time.Second, time.Minute)
	log, err := DecodeAgeLog(log.Encode())
	if err != nil || log.GetLastTime() != stoppedAt {
		t.Fatalf("the decoded log ends at %d with error %v, expected %d", log.GetLastTime(), err, stoppedAt)
	}
	_, now := recordTimes(&log, stoppedAt.Add(24*time.Hour), 1, time.Second, 21*time.Second)
	if aged, expected := log.GetAgedTimestamp(32*time.Second, now), stoppedAt.Add(-13*time.Second); aged != expected {
		t.Errorf("20 s after a restart a day later, the timestamp for age 32 s is %d, expected %d", aged, expected)
	}
	if _, err := DecodeAgeLog(log.Encode()[1:]); err == nil {
		t.Error("a truncated log decodes without an error")
	}
}
