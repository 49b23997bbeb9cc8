package routepolicy

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

func TestWindowOfADistantNodeLastsWhileTheLocalRegionIsOverloaded(t *testing.T) {
	var node Node
	var shared Congestion
	distance, now := Distance{RoundTrip: 64 * time.Millisecond}, hlc.Instant(time.Hour)
	node.RecordReturn(now)
	shared.RecordLocalOverload(now)
	reportTimelyReply := func(elapsed time.Duration) {
		observed := observation{onTimeCount: 1, replyCount: 1, totalLatency: distance.RoundTrip, worstLatency: distance.RoundTrip}
		node.exchangeReport(observed, distance, &shared)
		node.Update(distance, &shared, now.Add(elapsed))
	}
	if reportTimelyReply(controlInterval); node.window.Load() == 0 {
		t.Error("the window was lifted during the local overload")
	}
	if reportTimelyReply(sampleLifetime); node.window.Load() != 0 {
		t.Errorf("the window is %d after the local overload, expected none", node.window.Load())
	}
}
