package peerhealth

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestFollowerLagIsJudgedByTimeAtAnyWriteRate(t *testing.T) {
	const step, duration = time.Millisecond, 10 * time.Second
	for _, writeInterval := range []time.Duration{step, 20 * step, 300 * step} {
		progress := NewFollowerProgress(0, start)
		getIndex := func(elapsed time.Duration) meta.LogIndex { return meta.LogIndex(max(elapsed, 0) / writeInterval) }
		shortLag, longLag := maxFollowerLag-step, 2*(maxFollowerLag+writeInterval)
		for elapsed := step; elapsed < duration; elapsed += step {
			now := start.Add(elapsed)
			progress.RecordReport(getIndex(elapsed), now)
			if progress.IsLagging(getIndex(elapsed-shortLag), now) {
				t.Fatalf("with a write per %v, a follower that is %v behind lags at %v", writeInterval, shortLag, elapsed)
			}
			if elapsed > longLag && !progress.IsLagging(getIndex(elapsed-longLag), now) {
				t.Fatalf("with a write per %v, a follower that is %v behind does not lag at %v", writeInterval, longLag, elapsed)
			}
		}
		if last := getIndex(duration - step); !progress.IsLagging(last-1, start.Add(duration+maxFollowerLag)) {
			t.Errorf("with a write per %v, a follower without the last entry of an idle range does not lag", writeInterval)
		}
	}
}
