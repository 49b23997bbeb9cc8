package flowcontrol

import (
	"cmp"
	"math"
	"time"
)

// Slow syncs leave 1/minSyncLimitDivisor of a limit's usual minimum, since they may have another cause.
const minSyncLimitDivisor = 32

// SyncLimit lowers a limit on log entries until the syncs that write them are short enough. The zero value lowers nothing.
type SyncLimit struct {
	// limitBytes is zero unless syncs have been slow.
	limitBytes int64
}

// GetBytes returns the limit that replaces usualBytes.
func (l *SyncLimit) GetBytes(usualBytes int64) int64 { return cmp.Or(l.limitBytes, usualBytes) }

// SyncSample describes one sync of the log, and the limit at its end.
type SyncSample struct {
	Duration, TargetDuration time.Duration
	// UsedBytes is the part of the limit that is in use. Without slow syncs, the limit is UsualBytes, and never below MinBytes.
	UsedBytes, UsualBytes, MinBytes int64
}

// RecordSync corrects the limit by the square root of the error, because a change shows only two syncs later.
func (l *SyncLimit) RecordSync(sample SyncSample) {
	limitBytes := l.limitBytes
	if sample.Duration > sample.TargetDuration {
		limitBytes = min(l.GetBytes(sample.UsualBytes), sample.UsedBytes)
	} else if limitBytes == 0 {
		return
	}
	scaledBytes := float64(limitBytes) * math.Sqrt(float64(sample.TargetDuration)/float64(max(sample.Duration, time.Millisecond)))
	if l.limitBytes = max(int64(scaledBytes), sample.MinBytes/minSyncLimitDivisor, 1); l.limitBytes >= sample.UsualBytes {
		l.limitBytes = 0
	}
}
