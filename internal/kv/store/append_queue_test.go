package store

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	creditTestRangeCount = 30
	creditTestValueBytes = 4000
	// creditTestIntakeBytes covers the puts of half a second.
	creditTestIntakeBytes = 2 << 20
)

// creditTest writes to the ranges of node 1, whose near follower is node 2.
type creditTest struct {
	*virtualCluster
	leader, slowFollower            *virtualNode
	startedCount, acknowledgedCount int
}

func startCreditTest(t *testing.T, configure func(*Config)) *creditTest {
	t.Helper()
	c := startVirtualCluster(t, creditTestRangeCount, clusterversion.Latest, func(config *Config) {
		config.IntakeBytes, config.BufferBytes = creditTestIntakeBytes, 32<<20
		configure(config)
	})
	c.nodes[2].raftBytes = 0
	return &creditTest{virtualCluster: c, leader: c.nodes[0], slowFollower: c.nodes[2]}
}

// writeFor starts one put per step.
func (c *creditTest) writeFor(duration time.Duration) {
	for range duration / virtualStep {
		c.startPut(c.startedCount*3%creditTestRangeCount, c.startedCount, make([]byte, creditTestValueBytes), func(_ hlc.Timestamp, requestErr *meta.Error) {
			if c.acknowledgedCount++; requestErr != nil {
				c.tb.Fatalf("a put failed: %v", requestErr)
			}
		})
		c.startedCount++
		c.runStep()
	}
}

func (c *creditTest) waitForCatchUp() {
	c.tb.Helper()
	c.runUntil("the catch-up of the slow follower", func() bool {
		for rangeID := meta.RangeID(1); rangeID <= creditTestRangeCount; rangeID++ {
			if c.slowFollower.store.replicas.GetReplica(rangeID).state.AppliedIndex < c.leader.store.replicas.GetReplica(rangeID).group.GetLastIndex() {
				return false
			}
		}
		return c.acknowledgedCount == c.startedCount
	})
}

// requireSingleTransmission also requires that entries have waited for credit, and that the cluster is silent afterwards.
func (c *creditTest) requireSingleTransmission() {
	c.tb.Helper()
	c.waitForCatchUp()
	if c.leader.store.counts.DelayedAppendCount == 0 {
		c.tb.Error("no append has waited for credit")
	}
	if valueBytes := c.startedCount * creditTestValueBytes; c.slowFollower.raftBytes > valueBytes+valueBytes/20 {
		c.tb.Errorf("the follower received %d bytes for values of %d bytes, expected at most 5%% more", c.slowFollower.raftBytes, valueBytes)
	}
	if count := c.slowFollower.store.counts.SnapshotCount; count > 0 {
		c.tb.Errorf("the follower installed %d snapshots, expected none", count)
	}
	c.runFor(2 * time.Second)
	c.isLost = func(from, to meta.NodeID, channel meta.Channel) bool {
		if channel == meta.ChannelRaft {
			c.tb.Fatalf("idle node %d sent node %d a Raft message", from, to)
		}
		return false
	}
	c.runFor(2 * time.Second)
}

func TestFollowerWithASlowSyncGetsEachEntryOnceAndWithinItsCredit(t *testing.T) {
	c := startCreditTest(t, func(*Config) {})
	c.slowFollower.isSyncStalled = true
	c.writeFor(1200 * time.Millisecond)
	if actual, expected := c.slowFollower.raftBytes, creditTestIntakeBytes/2+64<<10; actual > expected {
		t.Errorf("the follower received %d bytes during one sync, expected at most %d", actual, expected)
	}
	c.slowFollower.isSyncStalled = false
	c.writeFor(time.Second)
	c.requireSingleTransmission()
}

func TestFollowerWithAFullWriteBufferGetsEachEntryOnce(t *testing.T) {
	c := startCreditTest(t, func(config *Config) {
		if config.NodeID == 3 {
			config.BufferBytes = 256 << 10
		}
	})
	c.slowFollower.isBackgroundStalled = true
	c.writeFor(900 * time.Millisecond)
	if !c.slowFollower.store.storage.versions.IsFull() {
		t.Fatal("the follower's write buffer is not full")
	}
	if actual, expected := c.slowFollower.raftBytes, creditTestIntakeBytes; actual > expected {
		t.Errorf("the follower received %d bytes during one flush, expected at most %d", actual, expected)
	}
	c.slowFollower.isBackgroundStalled = false
	c.requireSingleTransmission()
}

func TestLostGrantIsRequestedAgain(t *testing.T) {
	c := startCreditTest(t, func(*Config) {})
	c.slowFollower.isSyncStalled = true
	c.writeFor(600 * time.Millisecond)
	c.runFor(200 * time.Millisecond)
	c.slowFollower.isSyncStalled = false
	c.isLost = func(from, _ meta.NodeID, channel meta.Channel) bool { return from == 3 && channel == meta.ChannelRaft }
	c.runFor(200 * time.Millisecond)
	c.isLost = nil
	receivedBytes := c.slowFollower.raftBytes
	if c.runFor(300 * time.Millisecond); c.slowFollower.raftBytes < receivedBytes+creditTestIntakeBytes/8 {
		t.Errorf("the follower received %d bytes within 300 ms of the lost grants, expected entries", c.slowFollower.raftBytes-receivedBytes)
	}
	c.requireSingleTransmission()
}

func TestEntriesThatWaitForCreditBeyondTheLogBudgetGoToACatchUpQueue(t *testing.T) {
	c := startCreditTest(t, func(config *Config) { config.RetainedLogBytes = creditTestIntakeBytes })
	c.slowFollower.isSyncStalled = true
	c.writeFor(1200 * time.Millisecond)
	c.slowFollower.isSyncStalled = false
	c.writeFor(time.Second)
	c.waitForCatchUp()
	if counts := c.slowFollower.store.counts; counts.SnapshotCount > 0 || counts.CatchUpEntryCount == 0 {
		t.Errorf("the follower got %d snapshots and %d entries from a catch-up queue, expected only entries", counts.SnapshotCount, counts.CatchUpEntryCount)
	}
}

func TestLostDelayedAppendIsRetransmitted(t *testing.T) {
	c := startCreditTest(t, func(*Config) {})
	c.slowFollower.isSyncStalled = true
	c.writeFor(400 * time.Millisecond)
	c.runFor(800 * time.Millisecond)
	if c.leader.store.replicas.GetReplica(1).hasTimer() {
		t.Error("a range has a timer while it waits for credit")
	}
	c.slowFollower.isSyncStalled = false
	c.isLost = func(_, to meta.NodeID, channel meta.Channel) bool { return to == 3 && channel == meta.ChannelRaft }
	c.runUntil("the end of the queue", func() bool { return len(c.leader.store.appends.blocked) == 0 })
	if !c.leader.store.replicas.GetReplica(1).hasTimer() {
		t.Error("a range has no timer after it has sent its delayed append")
	}
	c.isLost = nil
	c.waitForCatchUp()
}

// Each round trip between nodes 2 and 3 carries more than the share of node 2.
func TestDistantFollowerThatKeepsUpGetsCreditForTheEntriesInTransit(t *testing.T) {
	c := startCreditTest(t, func(config *Config) { config.IntakeBytes = 1200 << 10 })
	writeFor := func(duration time.Duration) {
		for i := range int(duration / virtualStep) {
			c.startPut(1, i, make([]byte, creditTestValueBytes), func(hlc.Timestamp, *meta.Error) {})
			c.runStep()
		}
	}
	writeFor(2 * time.Second)
	delayedCount := c.nodes[1].store.counts.DelayedAppendCount
	if writeFor(time.Second); c.nodes[1].store.counts.DelayedAppendCount > delayedCount || len(c.nodes[1].store.appends.blocked) > 0 {
		t.Error("entries still wait for credit after 2 s at a steady rate")
	}
}

func TestEntriesThatNeedNoSyncReturnTheirCredit(t *testing.T) {
	c := startCreditTest(t, func(*Config) {})
	leader, r := c.leader.store, c.leader.store.replicas.GetReplica(1)
	// The follower rejects this append, which follows an entry that it lacks.
	index := uint64(r.group.GetLastIndex()) + 10
	leader.outboxes.sendToNode(r, 3, &envelope{kind: envelopeRaft, message: raftpb.Message{
		Type: raftpb.MsgApp, Term: uint64(r.leader.term), Index: index, LogTerm: uint64(r.leader.term),
		Entries: []raftpb.Entry{{Index: index + 1, Term: uint64(r.leader.term), Data: make([]byte, creditTestIntakeBytes)}},
	}})
	if leader.outboxes.HasCredit(leader.peers.GetPeer(3)) {
		t.Fatal("the append has not used up the credit")
	}
	c.writeFor(virtualStep)
	c.waitForCatchUp()
}

func TestEntryAboveTheWholeBudgetIsReplicated(t *testing.T) {
	c := startCreditTest(t, func(config *Config) { config.IntakeBytes = creditTestValueBytes / 4 })
	c.writeFor(5 * virtualStep)
	c.waitForCatchUp()
}

func TestReplicatedWriteLeavesNoTimer(t *testing.T) {
	c := startCreditTest(t, func(*Config) {})
	c.writeFor(virtualStep)
	c.runFor(retransmitTimeout * 3 / 4)
	for _, n := range c.nodes {
		if n.store.replicas.GetReplica(1).hasTimer() {
			t.Errorf("node %d has a timer for a write that all replicas have applied", n.id)
		}
	}
}

func TestLostAppendToTheFarFollowerIsRetransmittedByItsLeader(t *testing.T) {
	c := startCreditTest(t, func(*Config) {})
	c.isLost = func(_, to meta.NodeID, channel meta.Channel) bool { return to == 3 && channel == meta.ChannelRaft }
	c.writeFor(virtualStep)
	c.runFor(retransmitTimeout * 3 / 4)
	for _, n := range []*virtualNode{c.leader, c.slowFollower} {
		if !n.store.replicas.GetReplica(1).hasTimer() {
			t.Errorf("node %d has no timer for a write that node 3 lacks", n.id)
		}
	}
	c.isLost = nil
	c.waitForCatchUp()
}
