package recovery

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

var errUnreachable = errors.New("unreachable")

// fakeNode is a node without storage. It implements Disk.
type fakeNode struct {
	report    Report
	suspended *SuspendedNode
	plan      []byte
	// applied is the last plan that the node has committed.
	applied *NodePlan
}

func (n *fakeNode) GetGeneration() meta.ClusterGeneration { return n.report.Generation }
func (n *fakeNode) ReadPlan() ([]byte, error)             { return n.plan, nil }
func (n *fakeNode) RemovePlan() error                     { return errors.ErrUnsupported }
func (n *fakeNode) WriteNodes([]byte) error               { return errors.ErrUnsupported }
func (n *fakeNode) ReadOutcome() ([]byte, error)          { return nil, errors.ErrUnsupported }
func (n *fakeNode) WriteOutcome([]byte) error             { return errors.ErrUnsupported }
func (n *fakeNode) RemoveOutcome() error                  { return errors.ErrUnsupported }

func (n *fakeNode) CommitRecovery(_ string, generation meta.ClusterGeneration) (err error) {
	n.applied, err = LoadPlan(n)
	n.report.Generation, n.report.View, n.plan, n.suspended = generation, n.applied.View, nil, nil
	return err
}

func (n *fakeNode) WritePlan(encoded []byte) error {
	n.plan = slices.Clone(encoded)
	return nil
}

// fakeCluster implements Endpoints. Reports pass through their encoding.
type fakeCluster struct {
	nodes map[string]*fakeNode
	// beforeCommit, if set, can fail the commit of a node.
	beforeCommit func(address string) error
	// inspectErrors has the answers of processes that give no report.
	inspectErrors map[string]error
}

func newFakeCluster(reports ...*Report) *fakeCluster {
	c := &fakeCluster{nodes: map[string]*fakeNode{}}
	for _, report := range reports {
		c.nodes[report.Self.Address] = &fakeNode{report: *report}
	}
	return c
}

func (c *fakeCluster) Inspect(address string, _ bool) (*Report, error) {
	n := c.nodes[address]
	if n == nil {
		return nil, cmp.Or(c.inspectErrors[address], ErrNoNode)
	}
	report := &n.report
	if n.suspended != nil {
		report = n.suspended.GetReport()
	}
	return Decode[Report](Encode(report))
}

func (c *fakeCluster) Suspend(address string, attempt AttemptID, generation meta.ClusterGeneration) (*Report, error) {
	n := c.nodes[address]
	if n.suspended == nil {
		n.suspended = NewSuspendedNode(&n.report, n, nil)
	}
	return n.suspended.Suspend(attempt, generation)
}

func (c *fakeCluster) Stage(address string, attempt AttemptID, chunk PlanChunk) error {
	return c.nodes[address].suspended.Stage(attempt, chunk)
}

func (c *fakeCluster) Commit(address string, attempt AttemptID, generation meta.ClusterGeneration) error {
	if c.beforeCommit != nil {
		if err := c.beforeCommit(address); err != nil {
			return err
		}
	}
	return c.nodes[address].suspended.Commit(attempt, generation)
}

func (c *fakeCluster) RemoveOutcome(string, meta.ClusterGeneration) error {
	return errors.ErrUnsupported
}

func (c *fakeCluster) RunAll(count int, task func(int)) {
	for index := range count {
		task(index)
	}
}

func (c *fakeCluster) recoverFrom(attempt AttemptID, request Request) (*Plan, error) {
	request.Addresses = []string{"node-1"}
	coordinator, err := NewCoordinator(c, attempt, request)
	if err != nil {
		return nil, err
	}
	return coordinator.Recover(coordinator.Preview(), func(*Plan) error { return nil })
}

// newTwoSurvivors returns nodes 1 and 2 of five.
func newTwoSurvivors() (*fakeCluster, Request) {
	view := newView(5)
	return newFakeCluster(newTestReport(view, 1), newTestReport(view, 2)), Request{LostNodes: []meta.NodeID{3, 4, 5}}
}

func TestEveryNodeMustAnswerOrBeNamedAsLost(t *testing.T) {
	for expected, request := range map[string]Request{
		"node 5 in region-1 does not answer":    {LostNodes: []meta.NodeID{3, 4}},
		"node 2 is named as lost, but runs":     {LostNodes: []meta.NodeID{4}, LostRegions: []meta.Region{"region-1", "region-2"}},
		"no survivor has a record of node 6":    {LostNodes: []meta.NodeID{3, 4, 5, 6}},
		`no node is in region "not-any-region"`: {LostNodes: []meta.NodeID{3, 4, 5}, LostRegions: []meta.Region{"not-any-region"}},
	} {
		cluster, _ := newTwoSurvivors()
		if _, err := cluster.recoverFrom(1, request); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
		if cluster.nodes["node-1"].suspended != nil {
			t.Errorf("%q: node 1 is suspended", expected)
		}
	}
}

func TestLostNodeWithoutAReportMayStillRun(t *testing.T) {
	for _, address := range []string{"node-3", "elsewhere"} {
		cluster, request := newTwoSurvivors()
		cluster.nodes["node-2"].report.PeerAddresses = map[meta.NodeID]string{3: address}
		cluster.inspectErrors = map[string]error{address: meta.NewError(meta.CodeUnavailable, "the node is starting")}
		if _, err := cluster.recoverFrom(1, request); !errors.Is(err, &meta.Error{Code: meta.CodeConditionFailed}) {
			t.Errorf("the error with a starting node at %s is %v, expected condition_failed", address, err)
		}
	}
}

func TestFullDiskIsRefusedBeforeTheSuspension(t *testing.T) {
	cluster, request := newTwoSurvivors()
	cluster.nodes["node-2"].report.IsDiskFull = true
	if _, err := cluster.recoverFrom(1, request); err == nil || cluster.nodes["node-1"].suspended != nil {
		t.Errorf("the recovery has started (error %v)", err)
	}
}

func TestSurvivorsAreFoundInTheNewestRecords(t *testing.T) {
	newer := newView(4)
	newer.Version++
	cluster := newFakeCluster(newTestReport(newView(3), 1), newTestReport(newer, 2), newTestReport(newer, 4))
	plan, err := cluster.recoverFrom(1, Request{LostNodes: []meta.NodeID{3}})
	testkit.RequireNoError(t, err)
	if !slices.Equal(plan.Survivors, []meta.NodeID{1, 2, 4}) {
		t.Errorf("the survivors are %v, expected 1, 2 and 4", plan.Survivors)
	}
}

func TestSurvivorsAreFoundAmongThePeers(t *testing.T) {
	newer := newView(4)
	newer.Version++
	first, moved := newTestReport(newView(3), 1), newTestReport(newView(3), 2)
	moved.Self.Address, first.PeerAddresses = "elsewhere", map[meta.NodeID]string{2: "elsewhere", 3: "node-3", 4: "node-4"}
	plan, err := newFakeCluster(first, moved, newTestReport(newer, 4)).recoverFrom(1, Request{LostNodes: []meta.NodeID{3}})
	testkit.RequireNoError(t, err)
	if record, _ := plan.nodePlans[1].View.GetNode(2); !slices.Equal(plan.Survivors, []meta.NodeID{1, 2, 4}) || record.Address != "elsewhere" {
		t.Errorf("the survivors are %v and node 2 is at %q, expected 1, 2 and 4, and its new address", plan.Survivors, record.Address)
	}
}

func TestLaterAttemptFencesAnEarlierOne(t *testing.T) {
	cluster, request := newTwoSurvivors()
	cluster.beforeCommit = func(address string) error {
		_, err := cluster.Suspend(address, 2, 0)
		return err
	}
	if _, err := cluster.recoverFrom(1, request); err == nil || cluster.nodes["node-1"].applied != nil || cluster.nodes["node-2"].applied != nil {
		t.Errorf("the first attempt commits after the second has suspended the nodes (error %v)", err)
	}
}

func TestPlanThatOnlyALostNodeCommittedHasItsOwnGeneration(t *testing.T) {
	cluster, request := newTwoSurvivors()
	cluster.beforeCommit = func(address string) error { return map[string]error{"node-1": errUnreachable}[address] }
	if _, err := cluster.recoverFrom(1, request); !errors.Is(err, errUnreachable) {
		t.Fatalf("the error is %v, expected %v", err, errUnreachable)
	}
	lostGeneration := cluster.nodes["node-2"].applied.Generation
	delete(cluster.nodes, "node-2")
	cluster.beforeCommit, request.LostNodes = nil, append(request.LostNodes, 2)
	plan, err := cluster.recoverFrom(2, request)
	testkit.RequireNoError(t, err)
	if plan.Generation <= lostGeneration {
		t.Errorf("the generation is %d, expected above the lost node's, %d", plan.Generation, lostGeneration)
	}
}

func TestRecoversOneRegionOfALargeCluster(t *testing.T) {
	const nodeCount = 450
	rangeCount := 250_000
	if testing.Short() {
		rangeCount /= 10
	}
	cluster := newFakeCluster(newRegionReports(t, nodeCount, rangeCount)...)
	plan, err := cluster.recoverFrom(1, Request{LostRegions: []meta.Region{"region-1", "region-2"}})
	testkit.RequireNoError(t, err)
	replicaCount := 0
	for _, n := range cluster.nodes {
		replicaCount += len(n.applied.Store.Ranges)
	}
	directory := cluster.nodes["node-1"].applied.System.Ranges
	if len(plan.LostNodes) != nodeCount*2/3 || len(plan.ListEmptyRanges()) > 0 || replicaCount != rangeCount || len(directory) != rangeCount {
		t.Errorf("%d nodes are lost and %d ranges empty; the survivors have %d replicas and the directory %d entries, expected %d",
			len(plan.LostNodes), len(plan.ListEmptyRanges()), replicaCount, len(directory), rangeCount)
	}
}

// A disk that was rolled back to the stored plan may have voted in the plan's generation.
func TestStoredPlanDoesNotCountAsReceived(t *testing.T) {
	if NewSuspendedNode(&Report{}, nil, &NodePlan{View: newView(1), Generation: 1}).HasReceivedPlan() {
		t.Error("HasReceivedPlan is true without a call of Stage")
	}
}

func TestRangeWhoseMajorityIsRemovedNeedsARecovery(t *testing.T) {
	view := newView(4)
	view.Nodes[1].Membership, view.Nodes[2].Membership = meta.MembershipRemoved, meta.MembershipRemoved
	previewPlan := func(otherReplicas ...store.ReplicaInventory) *Plan {
		first := newTestReport(view, 1, newReplica(1, 2, newCopy(1, 1, "", "", 5, 50)))
		coordinator, err := NewCoordinator(newFakeCluster(first, newTestReport(view, 4, otherReplicas...)), 1, Request{Addresses: []string{first.Self.Address}})
		testkit.RequireNoError(t, err)
		return coordinator.Preview()
	}
	const expected = "r1 [,) [1] minority 50; through 50"
	if plan := previewPlan(); plan == nil || describePlan(plan) != expected {
		t.Errorf("the plan is %+v, expected %q", plan, expected)
	}
	moved := newCopy(1, 9, "", "", 20, 90)
	moved.Info.Descriptor.Replicas = []meta.Replica{{NodeID: 4, ID: 4}}
	if plan := previewPlan(newReplica(4, 2, moved)); plan != nil {
		t.Errorf("an outdated replica causes the plan %q, expected none", describePlan(plan))
	}
}

// Node 2 announces its new address only to nodes of its own generation.
func TestUncommittedNodeNamesTheAddressesOfItsPlan(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		view := newView(3)
		first, moved := newTestReport(view, 1), newTestReport(view, 2)
		moved.Self.Address = "elsewhere"
		cluster := newFakeCluster(first, moved)
		cluster.beforeCommit = func(address string) error { return map[string]error{"node-1": errUnreachable}[address] }
		coordinator, err := NewCoordinator(cluster, 1, Request{Addresses: []string{"node-1", "elsewhere"}, LostNodes: []meta.NodeID{3}})
		testkit.RequireNoError(t, err)
		if _, err := coordinator.Recover(coordinator.Preview(), func(*Plan) error { return nil }); !errors.Is(err, errUnreachable) {
			t.Fatalf("the error is %v, expected %v", err, errUnreachable)
		}
		if uncommitted := cluster.nodes["node-1"]; isRestarted {
			staged, err := LoadPlan(uncommitted)
			testkit.RequireNoError(t, err)
			uncommitted.suspended = NewSuspendedNode(&uncommitted.report, uncommitted, staged)
		}
		cluster.beforeCommit = nil
		if _, err := NewCoordinator(cluster, 2, Request{Addresses: []string{"node-1"}, LostNodes: []meta.NodeID{2, 3}}); err == nil {
			t.Errorf("with isRestarted %t, the running node 2 is accepted as lost", isRestarted)
		}
		coordinator, err = NewCoordinator(cluster, 3, Request{Addresses: []string{"node-1"}, LostNodes: []meta.NodeID{3}})
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, coordinator.FinishCommit())
		if applied := cluster.nodes["node-1"].applied; applied == nil || applied.Generation != cluster.nodes["elsewhere"].applied.Generation {
			t.Errorf("with isRestarted %t, node 1 has not committed the plan of node 2", isRestarted)
		}
	}
}
