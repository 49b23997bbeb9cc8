package member

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/agent"
	"github.com/tidemark-db/tidemark/internal/storage/raftlog/memlog"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func (c *testCluster) runCommand(call func(*Member, func(error))) error {
	c.t.Helper()
	_, err := callLeader(c, func(m *Member, done func(struct{}, error)) { call(m, func(err error) { done(struct{}{}, err) }) })
	return err
}

func (c *testCluster) callJoin(request system.JoinRequest) (system.JoinResult, error) {
	c.t.Helper()
	return callLeader(c, func(m *Member, done func(system.JoinResult, error)) { m.Join(request, done) })
}

// splitRange returns both halves of info, split at its start key plus one byte.
func splitRange(info meta.RangeInfo, rightID meta.RangeID) (left, right meta.RangeInfo) {
	left, right = info, info
	left.Descriptor, right.Descriptor = info.Descriptor.CloneNextVersion(), info.Descriptor.CloneNextVersion()
	key := append(slices.Clone(info.Descriptor.Span.Start), 1)
	left.Descriptor.Span.End, right.Descriptor.Span.Start, right.Descriptor.RangeID = key, key, rightID
	return left, right
}

func TestInitializeRefusesBadRequests(t *testing.T) {
	first, second := system.JoinRequest{StoreID: system.StoreID{1}, Region: "a"}, system.JoinRequest{StoreID: system.StoreID{2}, Region: "a"}
	for name, request := range map[string]system.InitRequest{
		"no nodes":            {FirstMember: 1},
		"unknown member":      {Nodes: []system.JoinRequest{first, second}, FirstMember: 3},
		"duplicate store ID":  {Nodes: []system.JoinRequest{first, first}, FirstMember: 1},
		"no region":           {Nodes: []system.JoinRequest{{StoreID: system.StoreID{1}}}, FirstMember: 1},
		"unsorted split keys": {Nodes: []system.JoinRequest{first}, FirstMember: 1, SplitKeys: [][]byte{{2}, {1}}},
	} {
		t.Run(name, func(t *testing.T) {
			log := memlog.New()
			var failure error
			Initialize(log, request, func(_ system.JoinResult, err error) { failure = err })
			requireCode(t, failure, meta.CodeInvalidArgument)
			requireEqual(t, "the number of records written", log.GetUnsyncedCount(), 0)
		})
	}
}

func TestInitializeRefusesALogThatIsInUse(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1, nil)
	log := c.nodes[0].copyDisk().systemLog
	var failure error
	Initialize(log, system.InitRequest{Nodes: []system.JoinRequest{c.nodes[0].identity}, FirstMember: 1}, func(_ system.JoinResult, err error) { failure = err })
	if failure == nil || log.GetUnsyncedCount() > 0 {
		t.Fatalf("the error is %v and %d records were written, expected an error and none", failure, log.GetUnsyncedCount())
	}
}

func TestJoinKeepsInitialRangesUntilTheFirstHeartbeat(t *testing.T) {
	c := newTestCluster(t, 1, 6, 60, nil)
	late := c.nodes[5]
	for _, node := range c.nodes[1:5] {
		node.startProcess()
	}
	c.waitUntilHealthy()
	first, err := c.callJoin(late.identity)
	testkit.RequireNoError(t, err)
	requireEqual(t, "the node ID", first.NodeID, late.id)
	requireEqual(t, "the cluster ID", first.ClusterID, "test")
	ranges, err := first.DecodeRanges()
	testkit.RequireNoError(t, err)
	requireEqual(t, "the initial range count", len(ranges), 30)

	// The answer is the same from another leader, and after one of the ranges has split.
	left, _ := splitRange(ranges[0], 1000)
	c.nodes[1].runOnStore(func(agent *agent.Agent) { agent.PublishRange(left) })
	c.runFor(time.Second)
	c.getLeaderNode().killProcess()
	second, err := c.callJoin(late.identity)
	testkit.RequireNoError(t, err)
	if second.NodeID != late.id || !bytes.Equal(second.EncodedRanges, first.EncodedRanges) {
		t.Fatalf("the repeated join returned node %d and other ranges", second.NodeID)
	}

	late.startProcess()
	c.waitUntilHealthy()
	requireEqual(t, "the number of initial ranges kept", c.getState().CountInitialRanges(), 0)
	_, err = c.callJoin(late.identity)
	requireErrorIs(t, err, system.ErrStaleDisk)
}

func TestGroupFinishesFormingAfterANodeIsRemovedBeforeItsFirstHeartbeat(t *testing.T) {
	c := newTestCluster(t, 1, 3, 10, nil)
	// The join precedes the heartbeats of nodes 2 and 3, so the state still has the initial ranges.
	joined := c.joinNode("us-east", "new:7400")
	joined.killProcess()
	for _, node := range c.nodes[1:3] {
		node.startProcess()
	}
	c.waitUntilHealthy()
	requireEqual(t, "the initial range count before the removal", c.getState().CountInitialRanges(), 10)

	_, err := c.setMembership(joined, meta.MembershipDecommissioning)
	testkit.RequireNoError(t, err)
	c.waitUntilRemoved(joined)
	c.waitUntilHealthy()
	requireEqual(t, "the initial range count after the removal", c.getState().CountInitialRanges(), 0)
	requireEqual(t, "IsGroupForming", c.getLeaderNode().process.member.IsGroupForming(), false)
}

func TestFollowerNamesTheLeaderAndAnswersReads(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	follower, other := c.listFollowers()[0].process.member, c.listNonMembers()[0].process.member
	var joinErr, summaryErr error
	var summary system.Summary
	follower.Join(c.newIdentity("us-east", "new:7400"), func(_ system.JoinResult, err error) { joinErr = err })
	other.GetSummary(func(_ system.Summary, err error) { summaryErr = err })
	c.nodes[8].process.store.load = meta.NodeLoad{LeaseCount: 7, RequestsPerSecond: 1234}
	c.runFor(2 * time.Second)
	follower.GetSummary(func(result system.Summary, _ error) { summary = result })
	c.runFor(time.Millisecond)

	if requestErr, _ := errors.AsType[*system.NotLeaderError](joinErr); requestErr == nil || requestErr.Leader != c.getLeaderNode().id {
		t.Fatalf("the error is %v, expected one that names node %d", joinErr, c.getLeaderNode().id)
	}
	requireEqual(t, "whether a non-member refuses a summary", isNotLeader(summaryErr), true)
	requireEqual(t, "the range count", summary.RangeCount, 10)
	requireEqual(t, "the reported request rate", summary.Nodes[8].Load.RequestsPerSecond, 1234)
}

func TestPublishedRangesSurviveLossAndFailover(t *testing.T) {
	const rangeCount = 6000 // several batches
	c := startTestCluster(t, 9, rangeCount, nil)
	ranges, _ := c.getState().Directory.ListPage(nil, rangeCount)
	publisher := c.listNonMembers()[0]
	c.lossFraction = 0.1
	publisher.runOnStore(func(agent *agent.Agent) {
		for i, info := range ranges {
			left, right := splitRange(info, meta.RangeID(100_000+i))
			agent.PublishRange(right)
			agent.PublishRange(left)
			agent.PublishRange(info)
		}
		agent.LookUpRange(1)
	})
	c.runFor(300 * time.Millisecond)
	c.getLeaderNode().killProcess()
	c.waitUntil("all batches are acknowledged", time.Minute, func() bool { return !publisher.process.agent.HasDirectoryWork() })
	requireEqual(t, "the range count", c.getSummary().RangeCount, 2*rangeCount)
	c.getState().Directory.VisitRanges(nil, func(info meta.RangeInfo) bool {
		requireEqual(t, "the descriptor version", info.Descriptor.Version, 2)
		return true
	})
	if entries := publisher.process.store.entries; len(entries) != 1 || entries[0].Descriptor.Version != 2 {
		t.Fatalf("the lookup returned %+v, expected one entry of descriptor version 2", entries)
	}
}

func TestLeasePreferenceMovesLeases(t *testing.T) {
	c := startTestCluster(t, 9, 90, nil)
	c.enableRanges()
	setPreference := func(region meta.Region) error {
		return c.runCommand(func(m *Member, done func(error)) {
			m.SetLeasePreference(placement.LeasePreference{Prefix: []byte("shipment/"), Region: region}, done)
		})
	}
	requireCode(t, setPreference("nowhere"), meta.CodeInvalidArgument)
	c.runFor(10 * time.Second)
	testkit.RequireNoError(t, setPreference("eu-west"))
	c.lossFraction = 0.2 // Assignments are repeated.
	c.waitUntil("the prefix has its own ranges, with all leases in the region", time.Minute, func() bool {
		return len(c.ranges) == 92 && !slices.ContainsFunc(c.ranges, func(info meta.RangeInfo) bool {
			return meta.NewPrefixSpan([]byte("shipment/")).ContainsKey(info.Descriptor.Span.Start) && c.getNode(info.Leaseholder).identity.Region != "eu-west"
		})
	})
	testkit.RequireNoError(t, setPreference(""))
	requireEqual(t, "the preference count", len(c.getSummary().LeasePreferences), 0)
}
