package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// planChunkBytes keeps each message small. The plan of a system voter includes the whole directory.
const planChunkBytes = 1 << 20

// ErrNoNode means that no node of the cluster runs at an address. After any other error, one may.
var ErrNoNode = errors.New("no node of the cluster runs there")

// Endpoints calls the nodes by their addresses. Its methods block, and are safe for concurrent use.
type Endpoints interface {
	// Inspect returns the report of a running or suspended node, and changes nothing. If isAnswerExpected,
	// it waits for a node that is starting. Otherwise it fails with ErrNoNode if the address has no process, or one without a node ID.
	Inspect(address string, isAnswerExpected bool) (*Report, error)
	// Suspend stops a running node. Then these three call the methods of its SuspendedNode.
	Suspend(address string, attempt AttemptID, generation meta.ClusterGeneration) (*Report, error)
	Stage(address string, attempt AttemptID, chunk PlanChunk) error
	// Commit also succeeds on a node that is in the generation already.
	Commit(address string, attempt AttemptID, generation meta.ClusterGeneration) error
	// RemoveOutcome calls that method of the Disk of a node in the generation.
	RemoveOutcome(address string, generation meta.ClusterGeneration) error
	// RunAll calls task with each index below count, possibly concurrently, and waits for all.
	RunAll(count int, task func(index int))
}

// Request is what the operator states.
type Request struct {
	// Addresses has at least one survivor. The others are found in its node records, unless they have moved.
	Addresses []string
	// A node is lost if it is in LostNodes or in one of LostRegions.
	LostNodes   []meta.NodeID
	LostRegions []meta.Region
}

// Coordinator is one attempt at a recovery.
type Coordinator struct {
	endpoints Endpoints
	attempt   AttemptID
	request   Request
	// survivors is in ascending order of node ID, and lostNodes omits the nodes that have been removed already.
	survivors []*Report
	lostNodes []meta.NodeRecord
	// unwritableRanges is nil before the first call of CountUnwritableRanges.
	unwritableRanges map[meta.RangeID]bool
}

// NewCoordinator inspects the cluster, and changes nothing. It fails unless every node either answers or is named as lost.
func NewCoordinator(endpoints Endpoints, attempt AttemptID, request Request) (*Coordinator, error) {
	c := &Coordinator{endpoints: endpoints, attempt: attempt, request: request}
	return c, c.inspectCluster()
}

// GetGeneration returns the highest generation of a survivor.
func (c *Coordinator) GetGeneration() meta.ClusterGeneration {
	return slices.MaxFunc(c.survivors, func(a, b *Report) int { return cmp.Compare(a.Generation, b.Generation) }).Generation
}

// IsCommitUnfinished reports whether an earlier attempt has committed its plan on only some survivors.
func (c *Coordinator) IsCommitUnfinished() bool { return len(c.listUncommitted()) > 0 }

func (c *Coordinator) listUncommitted() []*Report {
	generation := c.GetGeneration()
	return slices.DeleteFunc(slices.Clone(c.survivors), func(report *Report) bool { return report.Generation == generation })
}

// FinishCommit commits that plan on the other survivors, and inspects the cluster again.
func (c *Coordinator) FinishCommit() error {
	uncommitted, generation := c.listUncommitted(), c.GetGeneration()
	for _, report := range uncommitted {
		if report.StagedGeneration != generation {
			return meta.NewError(meta.CodeConditionFailed, "node %d is not part of cluster generation %d; stop it, and name it as lost", report.NodeID, generation)
		}
	}
	if _, err := c.suspendNodes(uncommitted); err != nil {
		return err
	}
	if err := c.commitNodes(uncommitted, generation); err != nil {
		return err
	}
	return c.inspectCluster()
}

// Preview returns the plan that the reports give now, or nil if there is nothing to recover from.
// The caller has finished any unfinished commit.
func (c *Coordinator) Preview() *Plan {
	if len(c.lostNodes) == 0 && !slices.ContainsFunc(c.survivors, (*Report).needsRecovery) && !needsRemovedVoter(c.survivors) {
		return nil
	}
	return makePlan(c.survivors, 0)
}

// GetUnreportedOutcome returns the outcome of an earlier attempt that has not called RemoveOutcome, or nil.
func (c *Coordinator) GetUnreportedOutcome() *Outcome { return findUnreportedOutcome(c.survivors) }

// RemoveOutcome is called once the operator has been shown outcome, so that a later recovery does not repeat it.
func (c *Coordinator) RemoveOutcome(outcome *Outcome) error {
	return c.callNodes(c.survivors, func(_ int, node *Report) error {
		return c.endpoints.RemoveOutcome(node.Self.Address, outcome.Generation)
	})
}

// CountUnwritableRanges returns the number of ranges that have refused writes in this call and in all earlier ones.
// A range needs a lease, and with three or more survivors a second copy.
func (c *Coordinator) CountUnwritableRanges() (int, error) {
	reports, err := c.inspectNodes(c.survivors)
	if err != nil {
		return 0, err
	}
	unwritable := map[meta.RangeID]bool{}
	for rangeID, replicas := range indexSurvivors(reports).replicas {
		isWritable := slices.ContainsFunc(replicas, func(r survivingReplica) bool { return !r.RefusesWrites })
		if !isWritable && (c.unwritableRanges == nil || c.unwritableRanges[rangeID]) {
			unwritable[rangeID] = true
		}
	}
	c.unwritableRanges = unwritable
	return len(unwritable), nil
}

// Recover suspends the survivors, and commits the plan that their disks give, unless checkPlan returns an error.
// It returns when all have started in the new generation. The plan can differ from preview, because the nodes have run since.
func (c *Coordinator) Recover(preview *Plan, checkPlan func(*Plan) error) (*Plan, error) {
	reports, err := c.suspendNodes(c.survivors)
	if err != nil {
		return nil, err
	}
	// A running node has reported its own expiration, which its disk lacks.
	plan := makePlan(reports, preview.WriteLowerBound)
	if !slices.Equal(plan.LostNodes, preview.LostNodes) {
		return nil, meta.NewError(meta.CodeConditionFailed, "the cluster's nodes have changed during the recovery")
	}
	if err := checkPlan(plan); err != nil {
		return nil, err
	}
	err = c.callNodes(reports, func(_ int, node *Report) error { return c.stagePlan(node.Self.Address, plan.nodePlans[node.NodeID]) })
	if err != nil {
		return nil, err
	}
	return plan, c.commitNodes(reports, plan.Generation)
}

func (c *Coordinator) stagePlan(address string, plan *NodePlan) error {
	var err error
	encoded := Encode(plan)
	for offset := 0; err == nil && offset < len(encoded); offset += planChunkBytes {
		end := min(offset+planChunkBytes, len(encoded))
		err = c.endpoints.Stage(address, c.attempt, PlanChunk{Offset: uint64(offset), Bytes: encoded[offset:end], IsLast: end == len(encoded)})
	}
	return err
}

func (c *Coordinator) suspendNodes(nodes []*Report) ([]*Report, error) {
	reports := make([]*Report, len(nodes))
	return reports, c.callNodes(nodes, func(index int, node *Report) (err error) {
		reports[index], err = c.endpoints.Suspend(node.Self.Address, c.attempt, node.Generation)
		if err == nil && reports[index].Identity != node.Identity {
			return meta.NewError(meta.CodeConditionFailed, "node %d answers in its place", reports[index].NodeID)
		}
		return err
	})
}

// commitNodes returns when the nodes have rebuilt their storage and started.
func (c *Coordinator) commitNodes(nodes []*Report, generation meta.ClusterGeneration) error {
	err := c.callNodes(nodes, func(_ int, node *Report) error { return c.endpoints.Commit(node.Self.Address, c.attempt, generation) })
	if err != nil {
		return err
	}
	_, err = c.inspectNodes(nodes)
	return err
}

func (c *Coordinator) inspectNodes(nodes []*Report) ([]*Report, error) {
	reports := make([]*Report, len(nodes))
	return reports, c.callNodes(nodes, func(index int, node *Report) (err error) {
		reports[index], err = c.endpoints.Inspect(node.Self.Address, true)
		return err
	})
}

// callNodes calls all nodes, also if some fail.
func (c *Coordinator) callNodes(nodes []*Report, call func(index int, node *Report) error) error {
	failures := make([]error, len(nodes))
	c.endpoints.RunAll(len(nodes), func(index int) {
		if err := call(index, nodes[index]); err != nil {
			failures[index] = fmt.Errorf("node %d at %s: %w", nodes[index].NodeID, nodes[index].Self.Address, err)
		}
	})
	return joinFirstErrors(failures)
}

// joinFirstErrors keeps the message short if a whole region fails. It ignores nil elements.
func joinFirstErrors(failures []error) error {
	const maxListedCount = 10
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	if omittedCount := len(failures) - maxListedCount; omittedCount > 0 {
		failures = append(failures[:maxListedCount], fmt.Errorf("and %d more", omittedCount))
	}
	return errors.Join(failures...)
}
