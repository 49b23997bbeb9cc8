package routepolicy

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// congestionFixture has 20 nodes in each of three regions.
type congestionFixture struct {
	Congestion
	nodes   [60]Node
	regions [3]Region
	now     hlc.Instant
}

func newCongestionFixture() *congestionFixture {
	f := &congestionFixture{now: 1}
	for index := range f.nodes {
		f.regions[index/20].Nodes = append(f.regions[index/20].Nodes, &f.nodes[index])
	}
	f.advanceTime(time.Second, func(int) time.Duration { return 0 })
	return f
}

// advanceTime has each node answer pings with getDelay for duration.
func (f *congestionFixture) advanceTime(duration time.Duration, getDelay func(index int) time.Duration) {
	for end := f.now.Add(duration); f.now < end; f.now = f.now.Add(controlInterval) {
		for index := range f.nodes {
			f.nodes[index].RecordPingDelay(getDelay(index), false, f.now)
		}
		f.Update(slices.Values(f.regions[:]), f.now)
	}
}

func TestOnlyADelayInEveryRegionIsCongestion(t *testing.T) {
	const delay = 160 * time.Millisecond
	for name, test := range map[string]struct {
		isSlow                  func(index int) bool
		ownDelay, writeInterval time.Duration
	}{
		"a tenth of each region": {isSlow: func(index int) bool { return index%10 == 0 }},
		"the local region":       {isSlow: func(index int) bool { return index < 20 }},
		"both other regions":     {isSlow: func(index int) bool { return index >= 20 }},
		"a fifth of each region": {isSlow: func(index int) bool { return index%5 == 0 }, ownDelay: delay},
		"all nodes":              {isSlow: func(int) bool { return true }, ownDelay: delay, writeInterval: delay / 2},
	} {
		f := newCongestionFixture()
		f.advanceTime(time.Second, func(index int) time.Duration {
			if test.isSlow(index) {
				return delay
			}
			return 0
		})
		if ownDelay, interval := f.GetOwnDelay(), f.GetWriteInterval(); ownDelay != test.ownDelay || interval != test.writeInterval {
			t.Errorf("%s: the own delay is %s and the write interval %s, expected %s and %s", name, ownDelay, interval, test.ownDelay, test.writeInterval)
		}
	}
}

func TestWritesStaySpacedOnlyAfterALastingDelay(t *testing.T) {
	for duration, isSpaced := range map[time.Duration]bool{400 * time.Millisecond: false, 5 * time.Second: true} {
		f := newCongestionFixture()
		f.advanceTime(duration, func(int) time.Duration { return 200 * time.Millisecond })
		f.advanceTime(time.Second, func(int) time.Duration { return 0 })
		if interval := f.GetWriteInterval(); (interval > 0) != isSpaced {
			t.Errorf("1 s after a delay that lasted %s, the write interval is %s, expected a positive one: %t", duration, interval, isSpaced)
		}
		if f.advanceTime(2*time.Minute, func(int) time.Duration { return 0 }); f.GetWriteInterval() != 0 || f.IsCongested() {
			t.Errorf("2 minutes after a delay, the write interval is %s and the own delay %s, expected 0", f.GetWriteInterval(), f.GetOwnDelay())
		}
	}
}
