package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/routepolicy"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const (
	// A routing fault lasts from routingFaultStart to routingFaultEnd, plus less than a second that the seed draws.
	routingFaultStart, routingFaultEnd = 2 * time.Second, 6 * time.Second
	routingSecondCount                 = 11
	fastServiceTime                    = 10 * time.Microsecond
)

func getRoutingSeedCount() Seed {
	if testing.Short() {
		return 2
	}
	return 8
}

// scheduleFault calls begin and end, for each of nodes.
func (m *routingModel) scheduleFault(nodes []*modelNode, begin, end func(*modelNode)) {
	offset := m.random.drawDuration(0, time.Second)
	for _, node := range nodes {
		m.scheduleEvent(routingFaultStart+offset, func() { begin(node) })
		m.scheduleEvent(routingFaultEnd+offset, func() { end(node) })
	}
}

func restoreNode(node *modelNode) {
	node.serviceTime, node.delay, node.stallPercent = fastServiceTime, 0, 0
}

func (m *routingModel) sumSeconds(from, to time.Duration) (total routingSecond) {
	for _, second := range m.seconds[from/time.Second : to/time.Second] {
		total.readCount, total.attemptCount = total.readCount+second.readCount, total.attemptCount+second.attemptCount
		total.hedgeCount, total.localCount = total.hedgeCount+second.hedgeCount, total.localCount+second.localCount
		total.latencies = append(total.latencies, second.latencies...)
	}
	return total
}

func TestOneDegradedNodeCostsAReaderOneRoundTrip(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	for name, degrade := range map[string]func(*routingModel, *modelNode){
		"pause":         func(m *routingModel, n *modelNode) { n.busyUntil = m.now + routingFaultEnd - routingFaultStart },
		"150 ms delay":  func(_ *routingModel, n *modelNode) { n.delay = 150 * time.Millisecond },
		"1 s delay":     func(_ *routingModel, n *modelNode) { n.delay = time.Second },
		"packet loss":   func(_ *routingModel, n *modelNode) { n.stallPercent = 0.25 },
		"a slow server": func(_ *routingModel, n *modelNode) { n.serviceTime = 2 * time.Millisecond },
		"a cold return": func(m *routingModel, n *modelNode) {
			n.busyUntil, n.serviceTime = m.now+time.Second, 5*time.Millisecond
		},
	} {
		for seed := range getRoutingSeedCount() {
			m := newRoutingModel(seed, []int{1, 3, 10}[seed%3], fastServiceTime)
			m.scheduleFault(m.regions[0][:1], func(n *modelNode) { degrade(m, n) }, restoreNode)
			m.runLoad(drawElement(m.random, 3000, 20_000), routingSecondCount)
			for index := range m.seconds {
				second := &m.seconds[index]
				if p99, longest := second.getLatency(0.99), second.getLatency(1); p99 > nextRegionRoundTrip+30*time.Millisecond || longest > 250*time.Millisecond {
					t.Errorf("%s, seed %d, second %d: the p99 is %s and the longest read took %s", name, seed, index, p99, longest)
				}
			}
			// Reads avoid the node, so that only a part of its reads needs a hedge.
			if total := m.sumSeconds(routingFaultStart, routingFaultEnd); total.hedgeCount*len(m.regions[0]) > total.readCount/5 {
				t.Errorf("%s, seed %d: %d of %d reads were hedged", name, seed, total.hedgeCount, total.readCount)
			}
			if last := m.seconds[routingSecondCount-1]; last.localCount != last.readCount || last.hedgeCount != 0 {
				t.Errorf("%s, seed %d: after the recovery, %d of %d reads were local, and %d hedged", name, seed, last.localCount, last.readCount, last.hedgeCount)
			}
		}
	}
}

func TestReadsLeaveAnUnresponsiveNodeWithinTwoDetours(t *testing.T) {
	t.Parallel()
	const readsPerSecond = 2000
	m := newRoutingModel(1, 1, fastServiceTime)
	m.scheduleEvent(time.Second, func() { m.regions[0][0].busyUntil = 3 * time.Second })
	m.runLoad(readsPerSecond, 2)
	if hedgeCount := m.seconds[1].hedgeCount; hedgeCount > readsPerSecond*150/1000 {
		t.Errorf("%d reads were hedged, expected only those of the first 150 ms", hedgeCount)
	}
}

func TestReadsLeaveANodeThatWasSlowFromTheStart(t *testing.T) {
	t.Parallel()
	const delay = 400 * time.Millisecond
	for _, nodesPerRegion := range []int{1, 3} {
		m := newRoutingModel(1, nodesPerRegion, fastServiceTime)
		m.regions[0][0].delay, m.regions[0][0].measuredRoundTrip = delay, delay
		m.runLoad(200, 3)
		if total := m.sumSeconds(0, 3*time.Second); total.getLatency(1) > nextRegionRoundTrip+30*time.Millisecond {
			t.Errorf("with %d nodes per region, the longest read took %s", nodesPerRegion, total.getLatency(1))
		}
	}
}

func TestSaturatedNodeGetsWhatItServesWithFewHedges(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const capacity = 2000
	m := newRoutingModel(1, 1, fastServiceTime)
	m.regions[0][0].serviceTime = time.Second / capacity
	m.runLoad(3*capacity, 6)
	total := m.sumSeconds(time.Second, 6*time.Second)
	if total.localCount < 5*capacity*3/4 || total.hedgeCount > total.localCount/8 {
		t.Errorf("in 5 s, the node served %d reads, and %d were hedged", total.localCount, total.hedgeCount)
	}
}

// A node that takes 40 ms is still better than the next region, and a hedge could not beat it.
func TestSteadilySlowNodeKeepsItsReadsWithoutHedges(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	m := newRoutingModel(1, 3, fastServiceTime)
	m.regions[0][0].delay = 40 * time.Millisecond
	m.runLoad(10_000, 4)
	if total := m.sumSeconds(time.Second, 4*time.Second); total.localCount != total.readCount || total.hedgeCount > total.readCount/1000 {
		t.Errorf("%d of %d reads were local, and %d hedged", total.localCount, total.readCount, total.hedgeCount)
	}
}

func TestReturningNodeGetsItsReadsGradually(t *testing.T) {
	t.Parallel()
	m := newRoutingModel(1, 1, 10*time.Millisecond)
	for _, node := range m.listNodes()[1:] {
		restoreNode(node)
	}
	m.regions[0][0].policy.RecordReturn(m.getInstant())
	m.runLoad(20_000, 1)
	if first := m.seconds[0]; first.hedgeCount > 200 {
		t.Errorf("the cold node, which serves 100 reads a second, has made %d late", first.hedgeCount)
	}
}

func TestWindowGrowsAlthoughItsNodeHasBecomeSlower(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{12 * time.Millisecond, 40 * time.Millisecond} {
		m := newRoutingModel(1, 1, fastServiceTime)
		node := m.regions[0][0]
		// The pause leaves a window of one.
		node.busyUntil = 300 * time.Millisecond
		m.scheduleEvent(250*time.Millisecond, func() { node.delay = delay })
		m.runLoad(5000, 5)
		if last := m.seconds[4]; last.localCount != last.readCount {
			t.Errorf("with a delay of %s, %d of %d reads were local in the last second", delay, last.localCount, last.readCount)
		}
	}
}

const sharedFaultReadsPerSecond = 20_000

// runSharedFault degrades all nodes alike, and checks that all reads are local again afterwards.
func runSharedFault(t *testing.T, seed Seed, isHedgingOff bool, degrade func(*modelNode)) *routingModel {
	t.Helper()
	m := newRoutingModel(seed, 3, fastServiceTime)
	m.isHedgingOff = isHedgingOff
	m.scheduleFault(m.listNodes(), degrade, restoreNode)
	m.runLoad(sharedFaultReadsPerSecond, routingSecondCount)
	if last := m.seconds[routingSecondCount-1]; last.localCount != last.readCount {
		t.Errorf("seed %d: after the recovery, %d of %d reads were local", seed, last.localCount, last.readCount)
	}
	return m
}

func TestHedgesDoNotWorsenAnOverload(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	// The nine nodes together serve three quarters of the reads.
	const serviceTime = 9 * time.Second / (sharedFaultReadsPerSecond * 3 / 4)
	for seed := range getRoutingSeedCount() {
		overload := func(n *modelNode) { n.serviceTime, n.isDiskBound = serviceTime, seed%2 == 1 }
		reference := runSharedFault(t, seed, true, overload).sumSeconds(routingFaultStart+2*time.Second, routingFaultEnd)
		hedged := runSharedFault(t, seed, false, overload).sumSeconds(routingFaultStart+2*time.Second, routingFaultEnd)
		t.Logf("seed %d: %d of %d reads were answered, with %d hedges; %d without hedging", seed, len(hedged.latencies), hedged.readCount, hedged.hedgeCount, len(reference.latencies))
		if len(hedged.latencies) < len(reference.latencies)*98/100 || hedged.hedgeCount > hedged.readCount/100 {
			t.Errorf("seed %d: expected at most 2%% fewer answers, and at most 1%% of hedges", seed)
		}
	}
}

func TestCongestedClientStaysLocalWithoutHedges(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	for seed := range getRoutingSeedCount() {
		m := runSharedFault(t, seed, false, func(n *modelNode) { n.delay = 300 * time.Millisecond })
		if lasting := m.sumSeconds(routingFaultStart+3*time.Second, routingFaultEnd); lasting.hedgeCount > 0 || lasting.localCount < lasting.readCount {
			t.Errorf("seed %d: %d of %d reads were local, and %d hedged", seed, lasting.localCount, lasting.readCount, lasting.hedgeCount)
		}
	}
}

// A CPU quota stops every node for most of each period. Each seems slow for a moment, and fast for the next.
func TestReadsStayLocalWhileAllNodesStall(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const secondCount, period = 10, 100 * time.Millisecond
	for seed := range getRoutingSeedCount() {
		m := newRoutingModel(seed, 3, fastServiceTime)
		for index := range secondCount * time.Second / period {
			// Some periods are lost altogether, as when the machine is busy.
			stall := period*9/10 + drawElement(m.random, 0, 0, 0, period, 2*period)
			for _, node := range m.listNodes() {
				m.scheduleEvent(index*period, func() { node.busyUntil = max(node.busyUntil, m.now+stall) })
			}
		}
		m.runLoad(sharedFaultReadsPerSecond, secondCount)
		total := m.sumSeconds(time.Second, secondCount*time.Second)
		if total.localCount < total.readCount*9/10 || total.hedgeCount > total.readCount/50 {
			t.Errorf("seed %d: %d of %d reads were local, and %d hedged", seed, total.localCount, total.readCount, total.hedgeCount)
		}
	}
}

func TestClientOnASlowNetworkStillLeavesAPausedNode(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const delay = 40 * time.Millisecond
	m := newRoutingModel(1, 3, fastServiceTime)
	for _, node := range m.listNodes() {
		node.delay = delay
	}
	m.scheduleEvent(4*time.Second, func() { m.regions[0][0].busyUntil = m.now + 2*time.Second })
	m.runLoad(5000, 6)
	if total := m.sumSeconds(4*time.Second, 6*time.Second); total.getLatency(1) > 250*time.Millisecond {
		t.Errorf("the longest read took %s", total.getLatency(1))
	}
}

// The node's stalls end before a hedge can win. Its estimate is erased before each, so that only the budget is left.
func TestBudgetBoundsHedgesThatNeverWin(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const secondCount, stallInterval, stall = 20, 100 * time.Millisecond, 60 * time.Millisecond
	m := newRoutingModel(1, 1, fastServiceTime)
	node := m.regions[0][0]
	for index := range secondCount * time.Second / stallInterval {
		m.scheduleEvent(index*stallInterval, func() { node.policy, node.busyUntil = routepolicy.Node{}, m.now+stall })
	}
	m.runLoad(sharedFaultReadsPerSecond, secondCount)
	// The limit is a tenth of the answers and 1,000 a second. Four tenths are late.
	if last := m.sumSeconds(10*time.Second, secondCount*time.Second); last.hedgeCount < last.readCount/10 || last.hedgeCount > last.attemptCount/10+10_500 {
		t.Errorf("%d of %d reads were hedged in the last 10 s, expected about 33,000", last.hedgeCount, last.readCount)
	}
}
