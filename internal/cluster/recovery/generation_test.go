package recovery

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestRepeatedRestoreRaisesTheGenerationWhileTheClusterTimeIsAhead(t *testing.T) {
	start := hlc.Timestamp(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC).UnixNano())
	savedTime := start.Add(time.Hour)
	// In the second case, the copies follow a recovery whose wall clocks were ahead.
	for _, stored := range []meta.ClusterGeneration{0, meta.ClusterGeneration(savedTime / hlc.Timestamp(time.Second))} {
		planGeneration := func(wallTime hlc.Timestamp, uptime time.Duration) meta.ClusterGeneration {
			report := newTestReport(newView(3), 1, newReplica(1, 2, newCopy(1, 1, "", "", 5, 50)))
			report.Generation, report.WallTime, report.MaxExpiration = stored, wallTime, savedTime.Add(uptime)
			return makePlan([]*Report{report}, 0).Generation
		}
		first, second, third := planGeneration(start, 9*time.Second), planGeneration(start.Add(20*time.Second), 9*time.Second), planGeneration(start.Add(30*time.Second), time.Second)
		if first <= stored || second <= first || third <= second {
			t.Errorf("three restores of generation %d have the generations %d, %d and %d, expected ascending ones", stored, first, second, third)
		}
	}
}
