package flowcontrol

import (
	"maps"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// A caller is in a streak from its minStreakLength-th operation without a gap of maxStreakGap.
	minStreakLength, maxStreakGap = 3, 50 * time.Millisecond
	// A caller is occasional after minOccasionalGap without a read, which is longer than the usual pause after a refusal.
	minOccasionalGap = 200 * time.Millisecond
	// streakRetention exceeds the usual wait of an operation.
	streakRetention = 5 * time.Second
)

// callerStreaks finds the callers that send one operation right after the other, as the connections of a saturated pool do.
// Their further requests wait in that pool, where no node sees them until they have nearly timed out. Only refusals drain it.
// The zero value is ready.
type callerStreaks struct {
	streaks  map[any]streak
	prunedAt hlc.Instant
}

type streak struct {
	length   int
	activeAt hlc.Instant
}

// recordArrival takes the operation of a caller that has no other, and classifies that caller.
func (s *callerStreaks) recordArrival(caller any, now hlc.Instant) (isInStreak, isOccasional bool) {
	if s.streaks == nil {
		s.streaks = map[any]streak{}
	}
	if now.Sub(s.prunedAt) >= streakRetention {
		s.prunedAt = now
		maps.DeleteFunc(s.streaks, func(_ any, old streak) bool { return now.Sub(old.activeAt) >= streakRetention })
	}
	current, isKnown := s.streaks[caller]
	if now.Sub(current.activeAt) > maxStreakGap {
		current.length = 0
	}
	s.streaks[caller] = streak{length: current.length + 1, activeAt: now}
	return current.length+1 >= minStreakLength, !isKnown || now.Sub(current.activeAt) >= minOccasionalGap
}

// recordActivity follows each read of a caller.
func (s *callerStreaks) recordActivity(caller any, now hlc.Instant) {
	if current, isKnown := s.streaks[caller]; isKnown {
		s.streaks[caller] = streak{length: current.length, activeAt: now}
	}
}
