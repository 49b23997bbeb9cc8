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

// scheduleSteal stops node as CPU steal does: 20 times a second for 2 to 25 ms, but one time in 50 for 70 to 130 ms.
func (m *routingModel) scheduleSteal(node *modelNode, duration time.Duration) {
	for startAt := time.Duration(0); startAt < duration; {
		stall := m.random.drawDuration(2*time.Millisecond, 25*time.Millisecond)
		if m.random.Float64() < 0.02 {
			stall = m.random.drawDuration(70*time.Millisecond, 130*time.Millisecond)
		}
		m.scheduleEvent(startAt, func() { node.busyUntil = max(node.busyUntil, m.now) + stall })
		startAt += stall + m.random.drawDuration(0, 100*time.Millisecond)
	}
}

func TestBriefStallsSendNoReadsAway(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const secondCount = 20
	for seed := range Seed(4) {
		m := newRoutingModel(seed, 3, fastServiceTime)
		for _, node := range m.listNodes() {
			node.delay = drawElement(m.random, 0, 3*time.Millisecond)
			m.scheduleSteal(node, secondCount*time.Second)
		}
		m.runLoad(10_000, secondCount)
		total := m.sumSeconds(0, secondCount*time.Second)
		t.Logf("seed %d: %d of %d reads were local, and %d hedged; the p99 is %s", seed, total.localCount, total.readCount, total.hedgeCount, total.getLatency(0.99))
		if 1000*total.localCount < 995*total.readCount || total.getLatency(1) > 250*time.Millisecond {
			t.Errorf("seed %d: expected 99.5%% of local reads and none over 250 ms; the longest took %s", seed, total.getLatency(1))
		}
	}
}

// Reads that miss the cache keep a busy node's queue at tens of milliseconds, which is still faster than the detour.
func TestBusyNodeRegainsItsReadsAfterAStall(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const secondCount, readsPerSecond, stall = 10, 10_000, 200 * time.Millisecond
	m := newRoutingModel(1, 1, fastServiceTime)
	node := m.regions[0][0]
	for startAt := time.Duration(0); startAt < secondCount*time.Second; startAt += 60 * time.Millisecond {
		m.scheduleEvent(startAt, func() { node.busyUntil = max(node.busyUntil, m.now+40*time.Millisecond) })
	}
	m.scheduleEvent(960*time.Millisecond, func() { node.busyUntil = m.now + stall }) // It replaces a brief one.
	m.runLoad(readsPerSecond, secondCount)
	if total := m.sumSeconds(0, secondCount*time.Second); total.readCount-total.localCount > int(1.25*readsPerSecond*stall.Seconds()) {
		t.Errorf("%d reads left the region, expected at most a quarter more than those of the stall of %s", total.readCount-total.localCount, stall)
	}
}

// Nodes that share a disk stall together, and then need long for their queues. Another region is then no faster.
func TestReadsStayLocalWhileAllNodesHaveQueues(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const secondCount, readsPerSecond = 12, 10_000
	m := newRoutingModel(1, 1, time.Second/(readsPerSecond*3/2))
	for _, node := range m.listNodes() {
		node.isDiskBound = true
		for startAt := time.Second; startAt < secondCount*time.Second; startAt += time.Second {
			// The other regions' own clients leave a queue there too.
			stall := []time.Duration{200, 350, 350}[node.region] * time.Millisecond
			m.scheduleEvent(startAt, func() { node.busyUntil = max(node.busyUntil, m.now) + stall })
		}
	}
	m.runLoad(readsPerSecond, secondCount)
	if total := m.sumSeconds(2*time.Second, secondCount*time.Second); 100*total.localCount < 98*total.readCount {
		t.Errorf("%d of %d reads were local, expected 98%%: all but the probes of the other regions", total.localCount, total.readCount)
	}
}
