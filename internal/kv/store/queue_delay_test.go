package store

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestTimersWaitForTheQueueOfTheThread(t *testing.T) {
	c := startVirtualCluster(t, 3, clusterversion.Latest, func(*Config) {})
	n := c.nodes[0]
	r, startedAt := n.store.replicas.GetReplica(1), c.now
	n.queueDelay = time.Second
	n.store.scheduler.scheduleWake(r, startedAt.Add(retransmitTimeout))
	c.runUntil("the timer", func() bool { return !r.hasTimer() })
	if elapsed, expected := c.now.Sub(startedAt), retransmitTimeout+n.queueDelay; elapsed < expected || elapsed > expected+2*tickInterval {
		t.Errorf("the timer expired after %v, expected %v", elapsed, expected)
	}
}

func TestReadsThatWaitForALeaseShareOneVisitOfTheirReplica(t *testing.T) {
	c := startVirtualCluster(t, 3, clusterversion.Latest, func(*Config) {})
	n := c.nodes[0]
	r, answerCount := n.store.replicas.GetReplica(1), 0
	startRead := func() {
		read := &meta.Read{RangeID: 1, Mode: meta.ReadExact, Timestamp: c.ReadWall(), Keys: [][]byte{formatVirtualKey(0, 0)}}
		n.store.CloseTimestamp(read, func(_ hlc.Timestamp, requestErr *meta.Error) {
			if answerCount++; requestErr == nil || requestErr.Code != meta.CodeUnavailable {
				t.Errorf("read %d ended with %v, expected unavailable", answerCount, requestErr)
			}
		})
	}
	c.isLost = func(_, _ meta.NodeID, channel meta.Channel) bool { return channel == meta.ChannelRaft }
	n.store.roles.stepDown(r)
	startRead()
	c.runStep()
	startRead()
	n.tasks[0]()
	if n.tasks = nil; r.isQueued || len(r.waiting.operations) != 2 {
		t.Fatalf("isQueued is %v with %d waiting reads, expected false with 2", r.isQueued, len(r.waiting.operations))
	}
	c.runUntil("both answers", func() bool { return answerCount == 2 })
}
