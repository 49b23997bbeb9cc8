package directory

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

func TestRefreshesBackOffDuringAnOutage(t *testing.T) {
	task, now := backgroundTask{minInterval: rangeRefreshInterval, maxInterval: maxRangeRefreshInterval}, hlc.Instant(time.Hour)
	countRuns := func(duration time.Duration) (runCount int) {
		for end := now.Add(duration); now < end; now = now.Add(10 * time.Millisecond) {
			if task.tryStart(now) {
				runCount++
				task.markFinished()
			}
		}
		return runCount
	}
	initialCount := countRuns(time.Second)
	countRuns(20 * time.Second)
	lateCount := countRuns(20 * time.Second)
	now = now.Add(time.Minute)
	if nextCount := countRuns(time.Second); initialCount < 8 || lateCount != 5 || nextCount != initialCount {
		t.Fatalf("%d runs in the first second, %d in 20 later ones, and %d in the first of the next outage", initialCount, lateCount, nextCount)
	}
}
