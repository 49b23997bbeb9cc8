package store

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/nodelog"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const (
	virtualStep              = time.Millisecond
	virtualHeartbeatInterval = 500 * time.Millisecond
)

// virtualCluster runs three stores on the caller's goroutine, in virtual time, without a system group.
type virtualCluster struct {
	tb         testing.TB
	now        hlc.Instant
	nodes      [3]*virtualNode
	rangeCount int
	// threadTime is the elapsed time of the work on the stores' threads.
	threadTime   time.Duration
	messageBytes int
	// isLost, if not nil, selects the messages to drop.
	isLost func(from, to meta.NodeID, channel meta.Channel) bool
}

// virtualNode is all dependencies of one store. Its log keeps nothing, and a sync takes one virtualStep.
type virtualNode struct {
	Cluster
	nodelog.Log

	cluster           *virtualCluster
	id                meta.NodeID
	store             *Store
	tasks, background []func()
	deadline          hlc.Instant
	inbound           []virtualMessage
	logBuffer         []byte
	finishSync        func(meta.DiskCounter, error)
	// raftBytes is the size of all ChannelRaft messages to the node.
	raftBytes int
	// queueDelay is only reported. It delays no task.
	queueDelay time.Duration
	// These postpone the end of a sync, and the background tasks.
	isSyncStalled, isBackgroundStalled bool
}

type virtualMessage struct {
	dueAt   hlc.Instant
	from    meta.NodeID
	channel meta.Channel
	payload []byte
}

// getVirtualDelay makes node 1 the near follower of both other nodes, as with the three regions of the benchmarks.
func getVirtualDelay(from, to meta.NodeID) time.Duration {
	return map[meta.NodeID]time.Duration{3: 32, 4: 33, 5: 73}[from+to] * time.Millisecond
}

func (c *virtualCluster) ReadMonotonic() hlc.Instant { return c.now }
func (c *virtualCluster) ReadWall() hlc.Timestamp    { return 1<<60 + hlc.Timestamp(c.now) }

func (n *virtualNode) Post(task func())             { n.tasks = append(n.tasks, task) }
func (n *virtualNode) Dispatch(task func())         { n.Post(task) }
func (n *virtualNode) PostPriorityTask(task func()) { n.Post(task) }
func (n *virtualNode) GetQueueDelay() time.Duration { return n.queueDelay }
func (n *virtualNode) Go(task func())               { n.background = append(n.background, task) }

func (n *virtualNode) Send(to meta.NodeID, channel meta.Channel, payload []byte) {
	receiver := n.cluster.nodes[to-1]
	n.cluster.messageBytes += len(payload)
	if n.cluster.isLost != nil && n.cluster.isLost(n.id, to, channel) {
		return
	}
	if channel == meta.ChannelRaft {
		receiver.raftBytes += len(payload)
	}
	receiver.inbound = append(receiver.inbound, virtualMessage{n.cluster.now.Add(getVirtualDelay(n.id, to)), n.id, channel, payload})
}

func (*virtualNode) Replay(uint64, func([]byte) error) error { return nil }
func (*virtualNode) GetCounter() meta.DiskCounter            { return 1 }
func (*virtualNode) Rotate() uint64                          { return 1 }
func (*virtualNode) RemoveBefore(uint64) error               { return nil }
func (n *virtualNode) Sync(done func(meta.DiskCounter, error)) {
	n.logBuffer, n.finishSync = n.logBuffer[:0], done
}

func (n *virtualNode) AppendEncoded(record wire.Appender) int {
	start := len(n.logBuffer)
	n.logBuffer = record.AppendTo(n.logBuffer)
	return len(n.logBuffer) - start
}

func (n *virtualNode) GetLiveness() meta.Liveness {
	return meta.Liveness{Epoch: 1, Expiration: n.cluster.ReadWall().Add(3 * time.Second), ValidUntil: n.cluster.now.Add(3 * time.Second)}
}

func (*virtualNode) GetNode(id meta.NodeID) (meta.NodeRecord, bool) {
	return meta.NodeRecord{ID: id, Region: meta.Region(fmt.Sprint(id)), Membership: meta.MembershipActive, Epoch: 1, IsLive: true}, id >= 1 && id <= 3
}

func (*virtualNode) GetHistoryHold() hlc.Timestamp                         { return hlc.MaxTimestamp }
func (*virtualNode) GetPermittedThreshold() hlc.Timestamp                  { return 0 }
func (*virtualNode) GetRetention() time.Duration                           { return time.Hour }
func (*virtualNode) GetAgedTimestamp(time.Duration) hlc.Timestamp          { return 0 }
func (*virtualNode) GetRedundancy() meta.Redundancy                        { return meta.RedundancyOfSystemGroup }
func (*virtualNode) PublishRange(meta.RangeInfo)                           {}
func (*virtualNode) ReportMergeEligibility(meta.MergeReport)               {}
func (*virtualNode) LookUpNewerRange(meta.RangeID, meta.DescriptorVersion) {}
func (*virtualNode) AllocateRangeID() (meta.RangeID, bool)                 { return 0, false }

func formatVirtualKey(rangeIndex, keyIndex int) []byte {
	return fmt.Appendf(nil, "shipment/%07d/%04d", rangeIndex, keyIndex)
}

// startVirtualCluster returns once every range is served. Range i+1 has its lease on node i%3+1.
func startVirtualCluster(tb testing.TB, rangeCount int, version clusterversion.Version, configure func(*Config)) *virtualCluster {
	tb.Helper()
	c := &virtualCluster{tb: tb, now: hlc.Instant(time.Hour), rangeCount: rangeCount}
	ranges := make([]meta.RangeInfo, rangeCount)
	for i := range ranges {
		ranges[i] = meta.RangeInfo{Leaseholder: meta.NodeID(i%3 + 1), Descriptor: &meta.Descriptor{
			RangeID: meta.RangeID(i + 1), Version: 1, NextReplicaID: 4, Span: meta.Span{Start: formatVirtualKey(i, 0), End: formatVirtualKey(i+1, 0)},
			Replicas: []meta.Replica{{NodeID: 1, ID: 1}, {NodeID: 2, ID: 2}, {NodeID: 3, ID: 3}},
		}}
	}
	for i := range c.nodes {
		n, storage := &virtualNode{cluster: c, id: meta.NodeID(i + 1)}, memengine.New()
		testkit.RequireNoError(tb, Bootstrap(storage, n.id, ranges))
		config, clock := NewConfig(n.id), hlc.NewClusterClock(c, time.Second, 0)
		config.BufferBytes, config.CheckpointBytes = 1<<30, 1<<30
		configure(&config)
		var err error
		n.store, err = Open(config, Dependencies{
			Time: clock, Engine: storage, Log: n, Network: n, Cluster: n, Executor: n, Logger: slog.New(slog.DiscardHandler),
			Versions: clusterversion.NewTracker(clusterversion.Range{Min: version, Max: clusterversion.Latest}, nil),
		})
		testkit.RequireNoError(tb, err)
		c.nodes[i] = n
		n.synchronizeClock()
	}
	c.runUntil("all leases", func() bool {
		return c.nodes[0].store.counts.WritableLeaseCount+c.nodes[1].store.counts.WritableLeaseCount+c.nodes[2].store.counts.WritableLeaseCount == rangeCount
	})
	c.runFor(2 * time.Second)
	return c
}

func (c *virtualCluster) runFor(duration time.Duration) {
	for range duration / virtualStep {
		c.runStep()
	}
}

func (c *virtualCluster) runUntil(event string, hasOccurred func() bool) {
	c.tb.Helper()
	for deadline := c.now.Add(time.Minute); !hasOccurred(); c.runStep() {
		if c.now > deadline {
			c.tb.Fatalf("timed out waiting for %s", event)
		}
	}
}

func (c *virtualCluster) runStep() {
	c.now = c.now.Add(virtualStep)
	for _, n := range c.nodes {
		startedAt := time.Now()
		if n.runThread(); c.now%hlc.Instant(virtualHeartbeatInterval) == 0 {
			n.synchronizeClock()
			n.store.GetLoad()
			n.store.GetCollectionReport()
		}
		c.threadTime += time.Since(startedAt)
		for ; len(n.background) > 0 && !n.isBackgroundStalled; n.background = n.background[1:] {
			n.background[0]()
		}
	}
}

func (n *virtualNode) synchronizeClock() {
	reading := hlc.Reading{Time: n.cluster.ReadWall(), StepID: 1, Expiration: n.GetLiveness().Expiration}
	n.store.deps.Time.Synchronize(hlc.Sample{Reading: reading, SentAt: n.cluster.now}, n.cluster.now)
}

func (n *virtualNode) runThread() {
	now := n.cluster.now
	if finishSync := n.finishSync; finishSync != nil && !n.isSyncStalled {
		n.finishSync = nil
		finishSync(1, nil)
	}
	n.inbound = slices.DeleteFunc(n.inbound, func(m virtualMessage) bool {
		if m.dueAt <= now {
			n.store.HandleMessage(m.from, m.channel, m.payload)
			n.deadline = now
		}
		return m.dueAt <= now
	})
	for isDue := n.deadline <= now; isDue || len(n.tasks) > 0; isDue = false {
		for ; len(n.tasks) > 0; n.tasks = n.tasks[1:] {
			n.tasks[0]()
		}
		var err error
		if n.deadline, err = n.store.Process(); err != nil {
			n.cluster.tb.Fatal(err)
		}
	}
}

func (c *virtualCluster) startPut(rangeIndex, keyIndex int, value []byte, done func(hlc.Timestamp, *meta.Error)) {
	write := &meta.Write{Key: formatVirtualKey(rangeIndex, keyIndex), Value: value, Nonce: meta.Nonce(rand.Uint64()), Expiration: c.ReadWall().Add(2 * time.Second)}
	callback := meta.NewWriteCallback(func(result meta.WriteResult) { done(result.Timestamp, result.Err) })
	c.nodes[rangeIndex%3].store.StartWrites([]meta.WriteCall{{RangeID: meta.RangeID(rangeIndex + 1), Write: *write, Callback: callback}})
}
