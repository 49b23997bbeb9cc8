package sim

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// maxEventsPerSecond is far above any real activity. More events in one simulated second are a livelock.
const maxEventsPerSecond = 200_000

type event struct {
	at time.Duration
	// sequence orders the events of one instant by creation.
	sequence uint64
	run      func()
}

func (e *event) isBefore(other *event) bool {
	return e.at < other.at || e.at == other.at && e.sequence < other.sequence
}

// scheduler runs events in order of true time, which is the duration since the start of the run.
// An event may itself call waitUntil: that suspends it, like a thread that is descheduled.
type scheduler struct {
	now time.Duration
	// heap is a binary min-heap. It is the hottest structure of a run, so it avoids container/heap's boxing.
	heap       []event
	eventCount uint64

	windowEnd        time.Duration
	windowEventCount int
}

func (s *scheduler) scheduleEvent(delay time.Duration, run func()) {
	s.eventCount++
	s.heap = append(s.heap, event{at: s.now + max(delay, 0), sequence: s.eventCount, run: run})
	for i := len(s.heap) - 1; i > 0 && s.heap[i].isBefore(&s.heap[(i-1)/2]); i = (i - 1) / 2 {
		s.heap[i], s.heap[(i-1)/2] = s.heap[(i-1)/2], s.heap[i]
	}
}

func (s *scheduler) popEvent() event {
	first, last := s.heap[0], len(s.heap)-1
	s.heap[0], s.heap = s.heap[last], s.heap[:last]
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && s.heap[child+1].isBefore(&s.heap[child]) {
			child++
		}
		if !s.heap[child].isBefore(&s.heap[i]) {
			break
		}
		s.heap[i], s.heap[child] = s.heap[child], s.heap[i]
	}
	return first
}

// waitUntil runs events until condition holds or timeout has passed, and reports whether it holds.
func (s *scheduler) waitUntil(timeout time.Duration, condition func() bool) bool {
	deadline := s.now + timeout
	for !condition() {
		if len(s.heap) == 0 || s.heap[0].at > deadline {
			s.now = max(s.now, deadline)
			return false
		}
		next := s.popEvent()
		if s.now = next.at; s.now >= s.windowEnd {
			s.windowEnd, s.windowEventCount = s.now+time.Second, 0
		}
		if s.windowEventCount++; s.windowEventCount > maxEventsPerSecond {
			oracle.Fail("livelock: more than %d events in one second", maxEventsPerSecond)
		}
		next.run()
	}
	return true
}

func (s *scheduler) runFor(duration time.Duration) {
	s.waitUntil(duration, func() bool { return false })
}
