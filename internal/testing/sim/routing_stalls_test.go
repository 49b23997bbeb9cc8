package sim

import (
	"math"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// scheduleRandomStalls stops node for stalledFraction of the time until end. The stalls' durations are log-normal around medianStall.
// It returns the time in which the remaining stall exceeds the round trip to the next region.
func (m *routingModel) scheduleRandomStalls(node *modelNode, medianStall time.Duration, stalledFraction float64, end time.Duration) (slowerDuration time.Duration) {
	const maxStall = 400 * time.Millisecond
	meanInterval := float64(medianStall) * math.Sqrt(math.E) * (1/stalledFraction - 1)
	for start := time.Duration(0); start < end; {
		stall := min(time.Duration(float64(medianStall)*math.Exp(m.random.NormFloat64())), maxStall)
		m.scheduleEvent(start, func() { node.busyUntil = max(node.busyUntil, m.now) + stall })
		slowerDuration += max(stall-nextRegionRoundTrip, 0)
		start += stall + time.Duration(meanInterval*m.random.ExpFloat64())
	}
	return slowerDuration
}

// CPU steal stops each node independently, mostly for less than the round trip to the next region.
func TestReadsReturnAsSoonAsAStallEnds(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const secondCount, nodeCount = 10, 5
	m := newRoutingModel(1, nodeCount, fastServiceTime)
	var slowerDuration time.Duration
	for _, node := range m.regions[0] {
		slowerDuration += m.scheduleRandomStalls(node, 8*time.Millisecond, 0.2, secondCount*time.Second)
	}
	m.runLoad(6000*nodeCount, secondCount)
	total := m.sumSeconds(0, secondCount*time.Second)
	optimalCount := int(float64(total.readCount) * slowerDuration.Seconds() / (secondCount * nodeCount))
	if remoteCount := total.readCount - total.localCount; remoteCount > 3*optimalCount {
		t.Errorf("%d of %d reads left the region, which was faster for only %d", remoteCount, total.readCount, optimalCount)
	}
}
