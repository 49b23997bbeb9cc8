package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/routepolicy"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestReadsStayInTheRegionAfterARecovery(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const recoverySecond = 3
	m := newRoutingModel(1, 1, fastServiceTime)
	m.scheduleEvent(time.Second, func() { m.regions[0][0].busyUntil = recoverySecond * time.Second })
	m.runLoad(20_000, recoverySecond+1)
	if second := m.seconds[recoverySecond]; 100*second.localCount < 99*second.readCount {
		t.Errorf("%d of %d reads were local in the second after the recovery", second.localCount, second.readCount)
	}
}

func TestColdOrFlappingNodeRecoversWithFewReads(t *testing.T) {
	t.Parallel()
	m := newRoutingModel(1, 2, fastServiceTime)
	cold, flapping := m.regions[0][0], m.regions[0][1]
	cold.policy.RecordCold(m.getInstant())
	flapping.policy.RecordRecovery(m.getInstant())
	for node, window := range map[*modelNode]int{cold: 1, flapping: 16} {
		node.policy.RecordRecovery(m.getInstant())
		if routepolicy.HasCapacity(node.policy.GetCost(node.getDistance(), func() int { return window }, &m.congestion, m.getInstant().Add(time.Second))) {
			t.Errorf("a node accepts more than its expected window of %d reads", window)
		}
	}
}

func TestSlowNodeGetsItsReadsGraduallyAfterASecondRecovery(t *testing.T) {
	t.Parallel()
	m := newRoutingModel(1, 1, 10*time.Millisecond)
	for _, node := range m.listNodes()[1:] {
		restoreNode(node)
	}
	for range 2 {
		m.regions[0][0].policy.RecordRecovery(m.getInstant())
	}
	m.runLoad(20_000, 1)
	if first := m.seconds[0]; first.hedgeCount > 200 {
		t.Errorf("the node, which serves 100 reads a second, has made %d late, expected at most 200", first.hedgeCount)
	}
}

func TestReadsStayInTheRegionAfterARestart(t *testing.T) {
	t.Parallel()
	m := newRoutingModel(1, 1, fastServiceTime)
	m.regions[0][0].policy.RecordReturn(m.getInstant())
	m.runLoad(20_000, 1)
	if second := m.seconds[0]; 100*second.localCount < 99*second.readCount {
		t.Errorf("%d of %d reads were local in the second after the restart", second.localCount, second.readCount)
	}
}

// The delay keeps about 150 reads in flight, so the initial window does not suffice.
func TestWindowOfAReturningNodeGrowsWithItsAnswers(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const readsPerSecond, maxRemoteCount = 50_000, 5000
	for name, recordReturn := range map[string]func(*routepolicy.Node, hlc.Instant){
		"restart":         func(n *routepolicy.Node, now hlc.Instant) { n.RecordCold(now); n.RecordWarm() },
		"second recovery": func(n *routepolicy.Node, now hlc.Instant) { n.RecordRecovery(now); n.RecordRecovery(now) },
	} {
		m := newRoutingModel(1, 1, fastServiceTime)
		m.regions[0][0].delay = 3 * time.Millisecond
		recordReturn(&m.regions[0][0].policy, m.getInstant())
		m.runLoad(readsPerSecond, 1)
		if remoteCount := m.seconds[0].readCount - m.seconds[0].localCount; remoteCount > maxRemoteCount {
			t.Errorf("%d reads left the region after a %s, expected at most %d", remoteCount, name, maxRemoteCount)
		}
	}
}

func TestReadsStayInTheRegionAfterASecondRecovery(t *testing.T) {
	t.Parallel()
	m := newRoutingModel(1, 1, fastServiceTime)
	for range 2 {
		m.regions[0][0].policy.RecordRecovery(m.getInstant())
	}
	m.runLoad(20_000, 1)
	if second := m.seconds[0]; 100*second.localCount < 99*second.readCount {
		t.Errorf("%d of %d reads were local in the second after the recovery", second.localCount, second.readCount)
	}
}
