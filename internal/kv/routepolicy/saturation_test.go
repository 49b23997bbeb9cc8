package routepolicy

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

func TestOverloadedRegionAvoidsOnlySlowRemoteNodes(t *testing.T) {
	var slow, healthy Node
	var shared Congestion
	now := hlc.Instant(time.Hour)
	hasCapacity := func(node *Node) bool {
		return HasCapacity(node.GetCost(Distance{RoundTrip: AssumedRoundTrip}, func() int { return 0 }, &shared, now))
	}
	slow.RecordOverload()
	slow.Update(Distance{RoundTrip: AssumedRoundTrip}, &shared, now)
	if !hasCapacity(&slow) {
		t.Error("a slow node has no capacity within its window, although the client's region is not overloaded")
	}
	shared.RecordLocalOverload(now)
	if hasCapacity(&slow) || !hasCapacity(&healthy) {
		t.Errorf("the slow node has capacity: %t, and the healthy one: %t; expected false and true", hasCapacity(&slow), hasCapacity(&healthy))
	}
	if cost := slow.GetCost(Distance{RoundTrip: AssumedRoundTrip}, func() int { return 0 }, &shared, now); !AcceptsRefusedRead(cost) {
		t.Error("the slow node takes no refused read within its window")
	}
	now = now.Add(sampleLifetime)
	shared.RecordLocalOverload(now)
	if !hasCapacity(&slow) {
		t.Errorf("the slow node is not probed again after %s", sampleLifetime)
	}
}
