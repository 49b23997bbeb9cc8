package system

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// version4Snapshot is what commit 0114cf0 wrote for newFuzzState with a hold of 7, and an expiration of one hour for node 2.
const version4Snapshot = "01010474657374050302010000000000000000000000000000000161036f6e6500000100000000000000818080802001030200000000000000000000" +
	"000000000001620161016200010180c0e285e36800030500000000040001010000000000000000000000000000000780b09dc2df0102010100016d03" +
	"00000201000102000201000201016d000300000201000102000202000001"

func applyCommands(t *testing.T, s *state, commands ...command) {
	t.Helper()
	for _, c := range commands {
		testkit.RequireNoError(t, decodeCommand(wire.NewDecoder(c.appendTo(nil))).applyTo(s))
	}
}

func TestSnapshotOfVersion4OpensWithoutACollectionBound(t *testing.T) {
	chunk, err := hex.DecodeString(version4Snapshot)
	testkit.RequireNoError(t, err)
	var decoder snapshotDecoder
	testkit.RequireNoError(t, decoder.decodeChunk(chunk))
	requireEqual(t, "isComplete", decoder.isComplete, true)
	s, heartbeat := copyState(t, decoder.state), fuzzHeartbeat
	requireEqual(t, "the applied index", s.appliedIndex, 1)
	requireEqual(t, "the range count", s.directory.CountRanges(), 2)
	requireEqual(t, "the hold", s.getHistoryHold(), 7)
	requireEqual(t, "the expiration", s.getNode(2).liveness.Expiration, hlc.Timestamp(time.Hour))
	heartbeat.heartbeat.Counter++
	applyCommands(t, s, heartbeat)
	requireEqual(t, "the bound after a heartbeat of version 4", s.getNode(2).collection, nodeCollectionBound{})
	heartbeat.heartbeat.Counter++
	applyCommands(t, s, raiseCollectionBoundCommand{meta.CollectionReport{HighestThreshold: 9}}, heartbeat)
	requireEqual(t, "the bound after a report", copyState(t, s).getNode(2).collection, nodeCollectionBound{9, true})
}

func TestCollectionBoundFollowsTheLowestHold(t *testing.T) {
	s := newFuzzState(t)
	requireBound := func(description string, permittedThreshold, maxThreshold hlc.Timestamp, commands ...command) {
		t.Helper()
		applyCommands(t, s, commands...)
		requireEqual(t, "the bound after "+description, copyState(t, s).collection, collectionBound{permittedThreshold, maxThreshold, true})
	}
	requireBound("a request", 50, 50, raiseCollectionBoundCommand{meta.CollectionReport{RequestedThreshold: 50}})
	requireBound("a request above a hold", 50, 50,
		setHoldCommand{historyHold{HoldID{1}, 20, time.Minute}}, raiseCollectionBoundCommand{meta.CollectionReport{RequestedThreshold: 60}})
	requireBound("reports for an earlier view", 50, 50, lowerMaxThresholdCommand{10, s.viewVersion - 1})
	requireBound("reports below the hold", 50, 20, lowerMaxThresholdCommand{10, s.viewVersion})
	requireBound("the release", 50, 50, setHoldCommand{historyHold{id: HoldID{1}}})
}

// stopUnreportedNode gives the first non-member the state of a node that has not started since an upgrade. It returns the time of its stop.
func (c *testCluster) stopUnreportedNode() hlc.Timestamp {
	stopped := c.listNonMembers()[0]
	stoppedAt := stopped.ReadWall()
	stopped.killProcess()
	c.runFor(10 * time.Second)
	for _, voter := range c.listVoters() {
		voter.getReplica().state.getNode(stopped.id).collection = nodeCollectionBound{}
	}
	clear(c.checker.stateHashes)
	return stoppedAt
}

func TestHoldCountsANodeWithoutAHeartbeatSinceTheUpgrade(t *testing.T) {
	c := startTestCluster(t, 9, 10, func(config *Config) { config.DeadNodeTimeout = 30 * time.Second })
	stopped, stoppedAt := c.listNonMembers()[0], c.stopUnreportedNode()
	setHold := func(id byte, timestamp hlc.Timestamp) error {
		return c.runCommand(func(m *Member, done func(error)) { m.SetHistoryHold(HoldID{id}, timestamp, time.Hour, done) })
	}
	testkit.RequireNoError(t, setHold(1, stoppedAt))
	requireCode(t, setHold(2, stoppedAt.Add(-time.Minute)), meta.CodeUnavailable)
	requireEqual(t, "the lowest hold after the failure", c.getState().getHistoryHold(), stoppedAt)
	oldest, err := callLeader(c, func(m *Member, done func(hlc.Timestamp, error)) {
		m.SetPartialHistoryHold(HoldID{3}, stoppedAt.Add(-time.Minute), 5*time.Second, done)
	})
	testkit.RequireNoError(t, err)
	requireEqual(t, "whether the hold is partial", oldest > stoppedAt.Add(-time.Minute), true)
	c.runFor(30 * time.Second)
	requireCode(t, setHold(2, stoppedAt.Add(-time.Minute)), meta.CodeHistoryCollected)
	stopped.startProcess()
	c.waitUntilHealthy()
	testkit.RequireNoError(t, setHold(2, stoppedAt.Add(-time.Minute)))
}
