package member

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/agent"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/codec"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func useSmallCheckpoints(config *system.Config) {
	config.CheckpointBytes, config.RetainedEntryCount, config.ChunkBytes = 4<<10, 5, 1<<10
}

func (n *testNode) listRecords() (records [][]byte) {
	log := n.disk.systemLog
	testkit.RequireNoError(n.cluster.t, log.Replay(log.GetOldestSegment(), func(record []byte) error {
		records = append(records, bytes.Clone(record))
		return nil
	}))
	return records
}

func (n *testNode) encodeDirectory() []byte {
	snapshot, _ := n.process.member.GetDirectory()
	ranges, _ := snapshot.ListPage(nil, snapshot.CountRanges())
	return codec.AppendList(nil, ranges, meta.RangeInfo.AppendTo)
}

func TestLogStaysBounded(t *testing.T) {
	testkit.SkipIfShort(t)
	c := startTestCluster(t, 3, 100, useSmallCheckpoints)
	c.runFor(10 * time.Minute)
	for _, node := range c.nodes {
		if sizeBytes := len(bytes.Join(node.listRecords(), nil)); sizeBytes > 32<<10 {
			t.Errorf("the log of node %d has %d bytes, expected at most 32 KiB", node.id, sizeBytes)
		}
		firstIndex := uint64(node.getReplica().group.Log.GetCompactedIndex()) + 1
		if entryCount := node.getReplica().getLastIndex() - firstIndex; entryCount > 200 {
			t.Errorf("node %d keeps %d entries in memory, expected at most 200", node.id, entryCount)
		}
	}
}

func TestEntriesStayInMemoryOnlyWhileAFollowerLacksThem(t *testing.T) {
	c := startTestCluster(t, 3, 100, nil)
	follower := c.listFollowers()[0]
	lastIndex := follower.getReplica().getLastIndex()
	follower.pausedUntil = c.now.Add(time.Minute)
	c.runFor(time.Minute)
	if firstIndex := uint64(c.getLeaderNode().getReplica().group.Log.GetCompactedIndex()) + 1; firstIndex > lastIndex+1 {
		t.Errorf("the leader's log starts at index %d, and a follower's ends at %d", firstIndex, lastIndex)
	}
	c.runFor(5 * time.Second)
	for _, node := range c.nodes {
		r := node.getReplica()
		if firstIndex := uint64(r.group.Log.GetCompactedIndex()) + 1; r.state.AppliedIndex-firstIndex > uint64(r.config.RetainedEntryCount) {
			t.Errorf("node %d keeps the entries from index %d, and has applied %d", node.id, firstIndex, r.state.AppliedIndex)
		}
	}
}

func TestFollowerCatchesUpBySnapshotDespiteLossAndCrashes(t *testing.T) {
	testkit.SkipIfShort(t)
	c := startTestCluster(t, 3, 500, useSmallCheckpoints)
	leader, follower := c.getLeaderNode(), c.listFollowers()[0]
	follower.killProcess()
	ranges, _ := c.getState().Directory.ListPage(nil, 100)
	leader.runOnStore(func(agent *agent.Agent) {
		for i, info := range ranges {
			left, right := splitRange(info, meta.RangeID(100_000+i))
			agent.PublishRange(left)
			agent.PublishRange(right)
		}
	})
	c.runFor(5 * time.Minute)
	c.lossFraction = 0.05
	follower.startProcess()
	c.waitUntil("a part of the snapshot has arrived", time.Minute, func() bool { return follower.getReplica().snapshots.chunkCount > 3 })
	follower.killProcess()
	follower.startProcess()
	c.waitUntil("the follower has the directory", time.Minute, func() bool { return bytes.Equal(follower.encodeDirectory(), leader.encodeDirectory()) })
	c.runFor(time.Second)
	follower.killProcess()
	follower.startProcess()
	if !bytes.Equal(follower.encodeDirectory(), leader.encodeDirectory()) {
		t.Fatal("the directory differs after a restart")
	}
}

func TestLargeDirectoryTravelsInBoundedMessages(t *testing.T) {
	c := startTestCluster(t, 3, 50_000, nil)
	if c.largestMessageBytes > 1<<20 {
		t.Fatalf("the largest message has %d bytes, expected at most 1 MiB", c.largestMessageBytes)
	}
	c.requireContinuousLiveness(time.Second)
	snapshot, _ := c.listFollowers()[0].process.member.GetDirectory()
	requireEqual(t, "the range count on a follower", snapshot.CountRanges(), 50_000)
}

func TestFailedSyncStopsTheNode(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	node, failure := c.getLeaderNode(), errors.New("injected failure")
	node.disk.systemLog.FailSyncs(failure)
	c.requireContinuousLiveness(5*time.Second, node)
	requireErrorIs(t, node.exitError, failure)
}

func TestReplayRefusesALogWithAMissingRecord(t *testing.T) {
	c := startTestCluster(t, 1, 10, nil)
	c.runFor(5 * time.Second)
	records := c.nodes[0].listRecords()
	for name, isDropped := range map[string]func(index int) bool{
		"snapshot": func(index int) bool { return recordKind(records[index][0]) == recordChunk },
		"entries":  func(index int) bool { return index > 10 && index < 20 },
	} {
		var replayed replayedLog
		var err error
		for index, record := range records {
			if !isDropped(index) {
				err = errors.Join(err, replayed.replayRecord(record))
			}
		}
		if errors.Join(err, replayed.checkConsistency()) == nil {
			t.Errorf("a log without its %s was accepted", name)
		}
	}
}
