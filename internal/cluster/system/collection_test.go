package system

import (
	"encoding/hex"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// version4Snapshot is what commit 0114cf0 wrote for newFuzzState with a hold of 7, and an expiration of one hour for node 2.
const version4Snapshot = "01010474657374050302010000000000000000000000000000000161036f6e6500000100000000000000818080802001030200000000000000000000" +
	"000000000001620161016200010180c0e285e36800030500000000040001010000000000000000000000000000000780b09dc2df0102010100016d03" +
	"00000201000102000201000201016d000300000201000102000202000001"

// Commit 5fbf26e wrote these.
const (
	// version5Core has the bound 50, hold 1 of timestamp 60, and the partial hold 2.
	version5Core = "0001010474657374050302010000000000000000000000000000000161036f6e650000010000000000000081808080200103" +
		"0200000000000000000000000000000001620374776f00000100000000000000000002000200000000000000010000000000" +
		"0000003c80c0e285e368000000000000000200000000000000021480b09dc2df0132320100000000"
	// version5Entry releases hold 2, confirms and releases hold 3, requests the bound 90, adds the partial hold 4
	// of timestamp 30, and leaves a replacement of hold 1 unconfirmed.
	version5Entry = "0800000000000000020000000000000000000008000000000000000300000000000000013780c0e285e36812370508000000" +
		"000000000300000000000000003780c0e285e3680800000000000000030000000000000000000011005a0800000000000000" +
		"0400000000000000021e80b09dc2df0108000000000000000100000000000000014680c0e285e368"
	// version5LaterCore is the result of both.
	version5LaterCore = "0001010474657374090302010000000000000000000000000000000161036f6e650000010000000000000081808080200103" +
		"0200000000000000000000000000000001620374776f00000100000000000000000002000300000000000000010000000000" +
		"0000003c80c0e285e368000000000000000400000000000000021e80b09dc2df010000000000000001000000000000000146" +
		"80c0e285e3683c3c0100000000"
)

func applyCommands(t *testing.T, s *state, commands ...encodableCommand) {
	t.Helper()
	for _, c := range commands {
		applyEncodedEntry(t, s, appendCommand(nil, c))
	}
}

func applyEncodedEntry(t *testing.T, s *state, entry []byte) {
	t.Helper()
	commands, err := decodeEntry(entry)
	testkit.RequireNoError(t, err)
	for _, c := range commands {
		testkit.RequireNoError(t, c.applyTo(s))
	}
}

func wrapOperation(operation collection.Operation) encodableCommand {
	return collectionCommand{collection.Command{Operation: operation}}
}

func decodeHex(t *testing.T, text string) []byte {
	t.Helper()
	data, err := hex.DecodeString(text)
	testkit.RequireNoError(t, err)
	return data
}

// proposeHold starts a change of the view.
func proposeHold(m *Member) {
	m.CreateHold(collection.CreateHold{Timestamp: 7, AllowsPartial: true}, func(collection.HoldStatus, error) {})
}

func (c *testCluster) createHold(timestamp hlc.Timestamp) collection.HoldID {
	hold, err := callLeader(c, func(m *Member, done func(collection.HoldStatus, error)) {
		m.CreateHold(collection.CreateHold{Timestamp: timestamp}, done)
	})
	testkit.RequireNoError(c.t, err)
	return hold.ID
}

func (c *testCluster) renewHold(id collection.HoldID, ttl time.Duration) error {
	_, err := callLeader(c, func(m *Member, done func(collection.HoldStatus, error)) { m.RenewHold(id, ttl, done) })
	return err
}

func TestSnapshotOfVersion4OpensWithoutACollectionBound(t *testing.T) {
	var decoder snapshotDecoder
	testkit.RequireNoError(t, decoder.decodeChunk(decodeHex(t, version4Snapshot)))
	requireEqual(t, "isComplete", decoder.isComplete, true)
	s := copyState(t, decoder.state)
	requireEqual(t, "the applied index", s.appliedIndex, 1)
	requireEqual(t, "the range count", s.directory.CountRanges(), 2)
	requireEqual(t, "the expiration", s.getHighestExpiration(), hlc.Timestamp(time.Hour))
	applyCommands(t, s, wrapOperation(s.collection.PlanUpgrade(1000)))
	requireEqual(t, "the bound", s.collection.GetBound(), 1000)
	requireEqual(t, "the hold", s.collection.GetLowestHold(), 7)
	requireEqual(t, "the next leader's upgrade", copyState(t, s).collection.PlanUpgrade(2000), nil)
}

func TestHoldsOfVersion5SurviveFromAnyCheckpoint(t *testing.T) {
	s, later := decodeCore(wire.NewDecoder(decodeHex(t, version5Core))), decodeCore(wire.NewDecoder(decodeHex(t, version5LaterCore)))
	applyEncodedEntry(t, s, decodeHex(t, version5Entry))
	upgrade := wrapOperation(s.collection.PlanUpgrade(1000))
	applyCommands(t, s, upgrade)
	applyCommands(t, later, upgrade)
	requireEqual(t, "the replayed state", hex.EncodeToString(s.encodeCore()), hex.EncodeToString(later.encodeCore()))

	raise := collection.RaiseBound{RequestedThreshold: 100}
	applyCommands(t, s, collectionCommand{collection.Command{Elapsed: 10 * time.Second, Operation: raise}})
	requireEqual(t, "the bound", s.collection.GetBound(), 60)
	requireEqual(t, "the hold count", len(s.collection.ListHolds()), 2)
	requireEqual(t, "hold 1", s.collection.FindHold(1),
		collection.HoldStatus{Hold: collection.Hold{ID: 1, Timestamp: 60, TTL: time.Hour - 10*time.Second}})
	requireEqual(t, "hold 4", s.collection.FindHold(4),
		collection.HoldStatus{Hold: collection.Hold{ID: 4, Timestamp: 30, TTL: 50 * time.Second}, IsPartial: true})
}

func TestLeaderEstimatesTheBoundOfALogWithoutOne(t *testing.T) {
	c := startTestCluster(t, 3, 1, nil)
	for _, voter := range c.listVoters() {
		voter.getReplica().state.collection = collection.RecoverState(0, nil, hlc.MaxTimestamp)
	}
	clear(c.checker.stateHashes)
	leader := c.getLeaderNode()
	stoppedAt := leader.ReadWall()
	leader.killProcess()
	_, err := callLeader(c, func(m *Member, done func(collection.HoldStatus, error)) {
		m.CreateHold(collection.CreateHold{Timestamp: stoppedAt.Add(-time.Minute)}, done)
	})
	requireCode(t, err, meta.CodeHistoryCollected)
	c.createHold(stoppedAt)
}

func TestHistoryHoldIsRenewedReleasedAndExpires(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	agent := c.listNonMembers()[0].process.agent
	first, second := c.createHold(100), c.createHold(200)
	requireCode(t, c.renewHold(first, 2*collection.MaxHoldTTL), meta.CodeInvalidArgument)
	testkit.RequireNoError(t, c.renewHold(first, time.Minute))
	testkit.RequireNoError(t, c.renewHold(first, time.Second))
	for range 5 {
		c.runFor(3 * time.Second)
		testkit.RequireNoError(t, c.renewHold(second, 5*time.Second))
	}
	requireEqual(t, "the lowest of two holds", agent.GetHistoryHold(), 100)
	testkit.RequireNoError(t, c.runCommand(func(m *Member, done func(error)) { m.ReleaseHold(first, done) }))
	requireCode(t, c.renewHold(first, time.Minute), meta.CodeConditionFailed)
	testkit.RequireNoError(t, c.renewHold(second, 5*time.Second))
	c.getLeaderNode().killProcess()
	c.runFor(4900 * time.Millisecond)
	requireEqual(t, "the hold after a failover", agent.GetHistoryHold(), 200)
	c.waitUntil("the hold expires", 3*time.Second, func() bool { return agent.GetHistoryHold() == hlc.MaxTimestamp })
}

func TestHoldWhoseReplyIsLostExpiresSoon(t *testing.T) {
	c := startTestCluster(t, 3, 1, nil)
	c.createHold(7)
	c.runFor(collection.InitialHoldTTL - 100*time.Millisecond)
	requireEqual(t, "the hold within its TTL", c.getState().collection.GetLowestHold(), 7)
	c.runFor(time.Second)
	requireEqual(t, "the hold after its TTL", c.getState().collection.GetLowestHold(), hlc.MaxTimestamp)
}

func TestFailoversDoNotRestartTheTTLOfAHold(t *testing.T) {
	c := startTestCluster(t, 3, 1, nil)
	testkit.RequireNoError(t, c.renewHold(c.createHold(7), time.Minute))
	for range 3 {
		requireEqual(t, "the hold within its TTL", c.getState().collection.GetLowestHold(), 7)
		leader := c.getLeaderNode()
		leader.killProcess()
		c.runFor(3 * time.Second)
		leader.startProcess()
		c.runFor(19 * time.Second)
	}
	requireEqual(t, "the hold after 66 s", c.getState().collection.GetLowestHold(), hlc.MaxTimestamp)
}

// A range without a majority closes no later timestamp, so its last one is the only snapshot of all keys.
func TestKnownIssueBoundPassesARangeWithoutAMajority(t *testing.T) {
	c := startTestCluster(t, 9, 30, nil)
	leader := c.getLeaderNode()
	var lost []*testNode
	ranges, _ := c.getState().directory.ListPage(nil, 30)
	for _, info := range ranges {
		voters := info.Descriptor.GetVoterSet().ListNodes()
		if pair := []*testNode{c.getNode(voters[1]), c.getNode(voters[2])}; !slices.Contains(pair, leader) {
			lost = pair
		}
	}
	// requestThreshold returns the bound after the request.
	requestThreshold := func(threshold hlc.Timestamp) hlc.Timestamp {
		c.runFor(3 * leader.process.member.config.LivenessTTL)
		leader.process.store.collectionReport = meta.CollectionReport{RequestedThreshold: threshold, Retention: time.Hour, FlagRetention: time.Hour}
		c.runFor(5 * time.Second)
		return c.getState().collection.GetBound()
	}
	for _, node := range c.nodes {
		node.process.store.collectionReport = meta.CollectionReport{FlagRetention: time.Hour}
	}
	lost[0].killProcess()
	requireEqual(t, "the bound with a majority", requestThreshold(1), 1)
	lost[1].killProcess()
	lossTimestamp := c.getState().getHighestExpiration()
	var violation error
	if bound := requestThreshold(lossTimestamp + 1); bound > lossTimestamp {
		violation = fmt.Errorf("the bound is %d, although a range has had no majority since %d", bound, lossTimestamp)
	}
	testkit.RequireKnownIssue(t, violation)
}
