package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// measureOvercountDuration returns for how long the range of key 0 counts as unavailable after it has acknowledged a put.
func (s *scenario) measureOvercountDuration() (duration time.Duration) {
	const sampleInterval = 20 * time.Millisecond
	var puts []*writer
	for deadline := s.now + availabilityTimeout; !slices.ContainsFunc(puts, func(w *writer) bool { return w.acknowledgedAt != 0 }); s.runFor(sampleInterval) {
		oracle.Require(s.now < deadline, "no put was acknowledged within %v", availabilityTimeout)
		puts = append(puts, s.startPut(s.getLeaseholder(0), 0))
	}
	for start := s.now; s.now < start+2*time.Second; s.runFor(sampleInterval) {
		if s.getSummary().UnavailableCount > 0 {
			duration = s.now - start
		}
	}
	return duration
}

// The phase of the heartbeats decides whether a report from before the end of the pause outlasts the first put.
func TestKnownIssueRecoveredRangeStillCountsAsUnavailable(t *testing.T) {
	t.Parallel()
	const pauseDuration, maxReportAge = 4 * time.Second, 500 * time.Millisecond
	var violation error
	for phase := time.Duration(0); phase < maxReportAge; phase += 125 * time.Millisecond {
		runScenario(t, newParameters(3), func(s *scenario) {
			s.findSystemFollower().pausedUntil = s.now + time.Minute
			s.runFor(2*pauseDuration + phase)
			s.findSystemLeader().machine.pausedUntil = s.now + pauseDuration
			s.runFor(pauseDuration)
			duration := s.measureOvercountDuration()
			oracle.Require(duration <= maxReportAge, "the range counts as unavailable %v after a put, expected at most %v", duration, maxReportAge)
			if duration > 0 {
				violation = fmt.Errorf("the range counts as unavailable %v after it has acknowledged a put", duration)
			}
		})
	}
	testkit.RequireKnownIssue(t, violation)
}

// countUnacknowledgedPuts sends a put to the leaseholder of each range of newManyRangeParameters, and waits for timeout.
func (s *scenario) countUnacknowledgedPuts(timeout time.Duration) int {
	var puts []*writer
	for key := range oracle.KeyIndex(degradedRangeCount) {
		puts = append(puts, s.startPut(s.getLeaseholder(key), key))
	}
	s.runFor(timeout)
	return len(slices.DeleteFunc(puts, func(w *writer) bool { return w.acknowledgedAt != 0 }))
}

// The first puts make the leases leave the stalled nodes. The second puts show which ranges are unavailable.
func TestStalledMajorityIsCountedAfterALeaseTransfer(t *testing.T) {
	t.Parallel()
	const putTimeout = 9 * time.Second // It exceeds the documented 5 s, and twice as much is within degradationDuration.
	runScenario(t, newManyRangeParameters(6), func(s *scenario) {
		s.holder.stallApplies()
		s.follower.stallApplies()
		s.countUnacknowledgedPuts(putTimeout)
		firstCount := s.getSummary().UnavailableCount
		expectedCount := s.countUnacknowledgedPuts(putTimeout)
		secondCount := s.getSummary().UnavailableCount
		oracle.Require(secondCount == expectedCount, "%d ranges count as unavailable after the second puts, expected %d", secondCount, expectedCount)
		oracle.Require(firstCount > 0 && firstCount == expectedCount, "%d ranges count as unavailable %v after a put to each, expected %d", firstCount, putTimeout, expectedCount)
	})
}
