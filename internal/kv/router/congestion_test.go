package router

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// congestionFixture is a client that knows 20 nodes in each of three regions, and has no connection.
type congestionFixture struct {
	*Client
	now hlc.Instant
}

func newCongestionFixture() *congestionFixture {
	f := &congestionFixture{Client: newClient(Config{Region: "a"}, hlc.NewSystemSource())}
	topology := &tidemarkv1.Topology{}
	for index := range uint32(60) {
		topology.Nodes = append(topology.Nodes, &tidemarkv1.Node{Id: index + 1, Region: string(rune('a' + index/20))})
	}
	f.nodes.applyTopology(topology)
	f.advanceTime(time.Second, func(NodeID) time.Duration { return 0 })
	return f
}

// advanceTime has each node answer pings with getDelay for duration.
func (f *congestionFixture) advanceTime(duration time.Duration, getDelay func(NodeID) time.Duration) {
	for end := f.now.Add(duration); f.now < end; f.now = f.now.Add(estimateInterval) {
		for _, member := range f.nodes.getAll() {
			sentAt := f.now.Add(-time.Millisecond - getDelay(member.id))
			member.recordPong(hlc.Reading{Time: 1}, sentAt, f.now)
			member.recordDelay(sentAt, f.now)
		}
		f.congestion.recordActivity(activity{hasReceived: true}, f.now)
	}
}

func TestOnlyADelayInEveryRegionIsCongestion(t *testing.T) {
	const delay = 160 * time.Millisecond
	for name, test := range map[string]struct {
		isSlow                  func(NodeID) bool
		ownDelay, writeInterval time.Duration
	}{
		"a tenth of each region": {isSlow: func(id NodeID) bool { return id%10 == 0 }},
		"the local region":       {isSlow: func(id NodeID) bool { return id <= 20 }},
		"both other regions":     {isSlow: func(id NodeID) bool { return id > 20 }},
		"a fifth of each region": {isSlow: func(id NodeID) bool { return id%5 == 0 }, ownDelay: delay},
		"all nodes":              {isSlow: func(NodeID) bool { return true }, ownDelay: delay, writeInterval: delay / 2},
	} {
		f := newCongestionFixture()
		f.advanceTime(time.Second, func(id NodeID) time.Duration {
			if test.isSlow(id) {
				return delay
			}
			return 0
		})
		if ownDelay, interval := f.congestion.getOwnDelay(), f.congestion.getWriteInterval(); ownDelay != test.ownDelay || interval != test.writeInterval {
			t.Errorf("%s: the own delay is %s and the write interval %s, expected %s and %s", name, ownDelay, interval, test.ownDelay, test.writeInterval)
		}
	}
}

func TestWritesStaySpacedOnlyAfterALastingDelay(t *testing.T) {
	for duration, isSpaced := range map[time.Duration]bool{400 * time.Millisecond: false, 5 * time.Second: true} {
		f := newCongestionFixture()
		f.advanceTime(duration, func(NodeID) time.Duration { return 200 * time.Millisecond })
		f.advanceTime(time.Second, func(NodeID) time.Duration { return 0 })
		if interval := f.congestion.getWriteInterval(); (interval > 0) != isSpaced {
			t.Errorf("1 s after a delay that lasted %s, the write interval is %s, expected a positive one: %t", duration, interval, isSpaced)
		}
	}
}

func TestRetriesHaveABudgetUntilCongestionEnds(t *testing.T) {
	f := newCongestionFixture()
	countRetries := func() (count int) {
		for count < 2*maxRetryTokens && f.congestion.tryRetry() {
			count++
		}
		return count
	}
	f.advanceTime(time.Second, func(NodeID) time.Duration { return time.Second })
	countRetries()
	f.congestion.recordActivity(activity{hasReceived: true, requestCount: 50 * requestsPerRetry}, f.now)
	if count := countRetries(); count != 51 {
		t.Errorf("%d requests in one monitor interval permit %d retries, expected 51", 50*requestsPerRetry, count)
	}
	f.advanceTime(2*time.Minute, func(NodeID) time.Duration { return 0 })
	if count, interval := countRetries(), f.congestion.getWriteInterval(); count != 2*maxRetryTokens || interval != 0 {
		t.Errorf("after 2 minutes without delay, %d retries are permitted and the write interval is %s, expected no limit and 0", count, interval)
	}
}
