package client

import (
	"testing"
	"time"
)

func TestLatePongOnlyBoundsTheClock(t *testing.T) {
	const roundTrip, delay = 2 * time.Millisecond, 1500 * time.Millisecond
	f := newCongestionFixture()
	member := f.nodes.getAll()[1]
	member.roundTrip.Store(int64(roundTrip))
	// The node's clock is the monotonic clock plus offset.
	expectOffset := func(expected, offset, outboundDelay, returnDelay time.Duration) {
		t.Helper()
		sentAt := f.now
		answeredAt := sentAt.Add(roundTrip/2 + outboundDelay)
		f.now = answeredAt.Add(roundTrip/2 + returnDelay)
		member.recordPong(Timestamp(answeredAt).Add(offset), sentAt, f.now)
		if actual := time.Duration(member.clock.Load().getClockAt(0)); actual != expected {
			t.Fatalf("after delays of %v and %v, the offset is %v, expected %v", outboundDelay, returnDelay, actual, expected)
		}
	}
	expectOffset(time.Hour, time.Hour, 0, 0)
	expectOffset(time.Hour, time.Hour, 0, delay)
	expectOffset(time.Hour, time.Hour, delay, 0)
	expectOffset(time.Minute+delay, time.Minute, delay, 0)
	expectOffset(time.Minute, time.Minute, 0, 0)
}
