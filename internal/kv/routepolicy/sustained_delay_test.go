package routepolicy

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

func TestOnlyARecentRepeatedPingDelayIsSustained(t *testing.T) {
	const now = hlc.Instant(time.Hour)
	var node Node
	for index, step := range []struct{ delay, expected time.Duration }{
		{time.Minute, 0}, {0, 0}, {time.Second, 0}, {time.Minute, time.Second}, {time.Minute, 2 * maxOwnDelay},
	} {
		node.RecordPingDelay(step.delay, false, now)
		if actual := node.GetSustainedDelay(now); actual != step.expected {
			t.Errorf("after ping %d the delay is %v, expected %v", index, actual, step.expected)
		}
	}
	if actual := node.GetSustainedDelay(now.Add(sampleLifetime)); actual != 0 {
		t.Errorf("after sampleLifetime the delay is %v, expected 0", actual)
	}
}
