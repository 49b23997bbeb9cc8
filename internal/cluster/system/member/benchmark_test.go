package member

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// BenchmarkGroup runs five real members against real agents whose stores, disks and network are stand-ins.
// Times in seconds are simulated. CPU is the real time spent in the leader's code, without system calls.
func BenchmarkGroup(b *testing.B) {
	for _, size := range []struct{ agentCount, rangeCount int }{{45, 25_000}, {150, 83_000}, {450, 250_000}, {1000, 1_000_000}} {
		b.Run(fmt.Sprintf("agents=%d/ranges=%d", size.agentCount, size.rangeCount), func(b *testing.B) {
			for b.Loop() {
				c := newTestCluster(b, 1, size.agentCount, size.rangeCount, nil)
				c.checker = nil
				measureStart(b, c)
				measureLookups(b, c)
				measureRepublication(b, c)
				measureIdle(b, c)
				measureFailover(b, c)
				measureRestart(b, c)
			}
		})
	}
}

func measureStart(b *testing.B, c *testCluster) {
	start := c.now
	for _, node := range c.nodes[1:] {
		c.scheduleEvent(c.now.Add(c.drawDuration(time.Second)), node.startProcess)
	}
	peakCount := 0
	for c.now.Sub(start) < 2*time.Second || len(c.listVoters()) < 5 {
		c.messageCounts = [meta.ChannelCount]int{}
		c.runFor(500 * time.Millisecond)
		peakCount = max(peakCount, sumCounts(c.messageCounts))
	}
	b.ReportMetric(c.now.Sub(start).Seconds(), "s-to-five-voters")
	b.ReportMetric(float64(2*peakCount), "start-peak-msgs/s")
	c.waitUntilHealthy()
}

// measureLookups looks up every replica at once, as a restart of the whole cluster does.
func measureLookups(b *testing.B, c *testCluster) {
	leader := c.getLeaderNode().process
	leader.systemLoop.cpu, leader.systemLoop.longestStep = 0, 0
	c.getState().Directory.VisitRanges(nil, func(info meta.RangeInfo) bool {
		for _, replica := range info.Descriptor.Replicas {
			c.getNode(replica.NodeID).process.agent.LookUpNewerRange(info.Descriptor.RangeID, info.Descriptor.Version)
		}
		return true
	})
	b.ReportMetric(c.waitUntilPublished().Seconds(), "s-to-look-up")
	b.ReportMetric(leader.systemLoop.cpu.Seconds(), "lookup-cpu-s")
	b.ReportMetric(leader.systemLoop.longestStep.Seconds()*1000, "lookup-step-ms")
}

// waitUntilPublished waits until no running agent has directory work, and returns the simulated time that passed.
func (c *testCluster) waitUntilPublished() time.Duration {
	c.t.Helper()
	return c.waitUntil("all directory batches are acknowledged", 5*time.Minute, func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.process.agent.HasDirectoryWork() })
	})
}

// measureRepublication changes every lease at once, as a restart of the whole cluster does.
func measureRepublication(b *testing.B, c *testCluster) {
	leader := c.getLeaderNode().process
	leader.systemLoop.cpu, leader.systemLoop.longestStep, c.byteCounts = 0, 0, [meta.ChannelCount]int{}
	c.getState().Directory.VisitRanges(nil, func(info meta.RangeInfo) bool {
		info.LeaseSequence++
		c.getNode(info.Leaseholder).process.agent.PublishRange(info)
		return true
	})
	elapsed := c.waitUntilPublished()
	b.ReportMetric(elapsed.Seconds(), "s-to-republish")
	b.ReportMetric(leader.systemLoop.cpu.Seconds(), "republish-cpu-s")
	b.ReportMetric(float64(c.byteCounts[meta.ChannelSystemRaft])/(1<<20), "republish-raft-MiB")
	c.runFor(10 * time.Second)
	b.ReportMetric(leader.systemLoop.longestStep.Seconds()*1000, "longest-step-ms")
	b.ReportMetric(float64(c.largestMessageBytes)/1024, "largest-msg-KiB")
}

func measureIdle(b *testing.B, c *testCluster) {
	const seconds = 30
	runtime.GC()
	leader := c.getLeaderNode().process
	leader.systemLoop.cpu, leader.backgroundCPU = 0, 0
	c.messageCounts, c.byteCounts = [meta.ChannelCount]int{}, [meta.ChannelCount]int{}
	c.runFor(seconds * time.Second)
	b.ReportMetric((leader.systemLoop.cpu+leader.backgroundCPU).Seconds()/seconds, "idle-leader-cores")
	b.ReportMetric(float64(sumCounts(c.messageCounts))/seconds, "idle-msgs/s")
	b.ReportMetric(float64(sumCounts(c.byteCounts))/seconds/1024, "idle-KiB/s")
}

func measureFailover(b *testing.B, c *testCluster) {
	former, killedAt := c.getLeaderNode(), c.now
	former.killProcess()
	c.getLeaderNode()
	b.ReportMetric(c.now.Sub(killedAt).Seconds(), "s-to-new-leader")
	c.requireContinuousLiveness(5*time.Second, former)
}

// measureRestart reboots all nodes at once. The leader then starts all epochs in one entry.
func measureRestart(b *testing.B, c *testCluster) {
	for _, node := range c.nodes {
		node.killProcess()
	}
	c.runFor(10 * time.Second)
	start := time.Now()
	c.nodes[0].startProcess()
	b.ReportMetric(time.Since(start).Seconds()*1000, "member-open-ms")
	c.startAll()
	elapsed := c.waitUntil("all nodes are live", time.Minute, func() bool {
		return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return !node.process.agent.IsLive() })
	})
	b.ReportMetric(elapsed.Seconds(), "s-to-restart")
	c.runFor(2 * time.Second)
	b.ReportMetric(c.getLeaderNode().process.systemLoop.longestStep.Seconds()*1000, "restart-step-ms")
}

// BenchmarkBuildJoinResult is the leader's work for one node that joins a new cluster.
func BenchmarkBuildJoinResult(b *testing.B) {
	initial := newTestCluster(b, 1, 450, 250_000, nil).nodes[0].getReplica().state
	for nodeID := meta.NodeID(0); b.Loop(); nodeID++ {
		initial.BuildJoinResult(1 + nodeID%450)
	}
}
