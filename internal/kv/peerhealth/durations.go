package peerhealth

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// EstimateDuration returns the age of an operation in progress. Unless that is very low, the duration of one that
// has ended just before counts too, so that a series of slow operations is slow in every interval.
func EstimateDuration(startedAt, now, lastEndedAt hlc.Instant, lastDuration time.Duration) time.Duration {
	const minAge = 20 * time.Millisecond
	age := now.Sub(startedAt)
	if age < minAge || startedAt.Sub(lastEndedAt) > lastDuration {
		return age
	}
	return max(age, lastDuration)
}
