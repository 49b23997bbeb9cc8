package liveness

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// The former leader has committed a step of 10 s, and died before any node learned its era.
func TestLeaderThatMissedAPartialStepSetsAStalenessFloor(t *testing.T) {
	const step = 10 * time.Second
	for pauseDuration, expected := range map[time.Duration]bool{step: false, time.Minute: true} {
		clock := hlc.NewClusterClock(stoppedSource{}, time.Second, 0)
		clock.SetTime(floor.Add(-step), 1)
		clock.Confirm(hlc.Sample{Reading: hlc.Reading{Pause: hlc.Pause{Floor: floor.Add(-time.Minute), Duration: pauseDuration}}, SentAt: 1})
		keeper := NewTimekeeper(clock, time.Second, ttl, 1, map[meta.NodeID]hlc.Timestamp{1: floor.Add(ttl)})
		recordDelayedReport(keeper, 1, ClockReport{Wall: floor}, 1, 0)
		keeper.Update(1, 1)
		if hasFloor := clock.GetLastEra().GetStalenessFloor() != 0; !keeper.IsRunning() || hasFloor != expected {
			t.Errorf("after a pause of %v, IsRunning is %t and hasFloor is %t, expected true and %t", pauseDuration, keeper.IsRunning(), hasFloor, expected)
		}
	}
}
