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

func TestRemoteNodeTakesRefusedReadsBeyondItsWindowOnlyWhileItIsTimely(t *testing.T) {
	var node Node
	var shared Congestion
	now, distance := hlc.Instant(time.Hour), Distance{RoundTrip: AssumedRoundTrip}
	expectAcceptance := func(state string, isExpected bool) {
		t.Helper()
		cost := node.GetCost(distance, func() int { return maxWindow }, &shared, now)
		if AcceptsRefusedRead(cost) != isExpected || HasCapacity(cost) {
			t.Errorf("a full, %s node accepts a refused read: %t, and a hedge: %t; expected %t and false", state, AcceptsRefusedRead(cost), HasCapacity(cost), isExpected)
		}
	}
	shared.RecordLocalOverload(now)
	node.RecordOverload()
	node.Update(distance, &shared, now)
	expectAcceptance("slow", false)

	now = now.Add(controlInterval)
	node.Update(distance, &shared, now)
	expectAcceptance("unresponsive", false)

	node.exchangeReport(observation{onTimeCount: 1, replyCount: 1, totalLatency: AssumedRoundTrip, worstLatency: AssumedRoundTrip}, distance, &shared)
	node.Update(distance, &shared, now)
	expectAcceptance("timely", true)

	node.RecordCold(now)
	expectAcceptance("cold", false)
}
