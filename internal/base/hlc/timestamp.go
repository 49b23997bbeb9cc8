// Package hlc defines timestamps, monotonic instants and the hybrid logical clock.
package hlc

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Timestamp is a point on the database's time axis, in Unix nanoseconds.
// Zero is below every write.
type Timestamp int64

// MaxTimestamp is above every write.
const MaxTimestamp Timestamp = math.MaxInt64

// FromTime converts a wall clock time to a Timestamp.
func FromTime(t time.Time) Timestamp { return Timestamp(t.UnixNano()) }

// ParseTimestamp accepts decimal Unix nanoseconds or RFC 3339.
func ParseTimestamp(text string) (Timestamp, error) {
	if nanoseconds, err := strconv.ParseInt(text, 10, 64); err == nil && nanoseconds >= 0 {
		if unit := FindCoarserUnit(Timestamp(nanoseconds)); unit != "" {
			return 0, fmt.Errorf("the number looks like Unix %s, expected Unix nanoseconds or an RFC 3339 time", unit)
		}
		return Timestamp(nanoseconds), nil
	}
	parsed, err := time.Parse(time.RFC3339Nano, text)
	if err != nil || parsed.Before(time.Unix(0, 0)) || parsed.After(MaxTimestamp.Time()) {
		return 0, errors.New("expected Unix nanoseconds or an RFC 3339 time from 1970 to 2262")
	}
	return FromTime(parsed), nil
}

// FindCoarserUnit returns "seconds", "milliseconds" or "microseconds" if timestamp is a Unix time between the years 2001 and 2286 in that unit.
// Otherwise it returns "".
func FindCoarserUnit(timestamp Timestamp) string {
	lowest := Timestamp(1e9)
	for _, unit := range []string{"seconds", "milliseconds", "microseconds"} {
		if lowest <= timestamp && timestamp < 10*lowest {
			return unit
		}
		lowest *= 1000
	}
	return ""
}

// IsTimeOfDay reports whether text, which ParseTimestamp accepts, is in RFC 3339.
func IsTimeOfDay(text string) bool { return strings.Contains(text, ":") }

// Add returns t+d.
func (t Timestamp) Add(d time.Duration) Timestamp { return t + Timestamp(d) }

// Sub returns t-other.
func (t Timestamp) Sub(other Timestamp) time.Duration { return time.Duration(t - other) }

// Time converts t to a wall clock time in UTC.
func (t Timestamp) Time() time.Time { return time.Unix(0, int64(t)).UTC() }

// String formats t as decimal Unix nanoseconds.
func (t Timestamp) String() string { return strconv.FormatInt(int64(t), 10) }

// Instant is a reading of one process's monotonic clock, in nanoseconds.
// Readings are positive, so zero can mean "never".
type Instant int64

// Never is later than every reading.
const Never Instant = math.MaxInt64

// Add returns i+d.
func (i Instant) Add(d time.Duration) Instant { return i + Instant(d) }

// Sub returns i-other.
func (i Instant) Sub(other Instant) time.Duration { return time.Duration(i - other) }
