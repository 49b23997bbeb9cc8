package recovery

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/server/node"
)

// AttemptID is a random, nonzero identifier of one run of a coordinator.
type AttemptID uint64

// Disk is the part of a data directory that a recovery changes directly. Every change is atomic and durable.
type Disk interface {
	GetGeneration() meta.ClusterGeneration
	CommitRecovery(clusterID string, generation meta.ClusterGeneration) error
	// ReadPlan returns nil if no plan is stored.
	ReadPlan() ([]byte, error)
	WritePlan(encoded []byte) error
	RemovePlan() error
	// ReadOutcome returns nil if no outcome is stored, and RemoveOutcome then succeeds.
	ReadOutcome() ([]byte, error)
	WriteOutcome(encoded []byte) error
	RemoveOutcome() error
	WriteNodes(encodedView []byte) error
}

// OpenStopped opens a node whose threads never run. It sets the Network and the executors of dependencies.
func OpenStopped(config node.Config, dependencies node.Dependencies) (*node.Node, error) {
	dependencies.Network, dependencies.StoreExecutor, dependencies.SystemExecutor = discarder{}, discarder{}, discarder{}
	return node.Open(config, dependencies)
}

// discarder is a meta.Network and an eventloop.Executor that drops every message and task.
type discarder struct{}

func (discarder) Send(meta.NodeID, meta.Channel, []byte) {}
func (discarder) Post(func())                            {}
func (discarder) Dispatch(func())                        {}
func (discarder) PostPriorityTask(func())                {}
func (discarder) GetQueueDelay() time.Duration           { return 0 }
func (discarder) Go(func())                              {}

// LoadPlan returns the plan on disk, or nil. A node that has one must not run: it applies
// the plan if that has its own generation, and is suspended otherwise.
func LoadPlan(disk Disk) (*NodePlan, error) { return loadRecord[NodePlan](disk.ReadPlan) }

func loadRecord[T NodePlan | Outcome](read func() ([]byte, error)) (*T, error) {
	encoded, err := read()
	if encoded == nil || err != nil {
		return nil, err
	}
	return Decode[T](encoded)
}

// Apply rebuilds the storage of a node from OpenStopped, and removes the committed plan from its disk.
// After a crash it can be repeated with the same result.
func (p *NodePlan) Apply(stopped *node.Node, disk Disk) error {
	if err := stopped.Store.Rebuild(&p.Store); err != nil {
		return fmt.Errorf("rebuild the ranges for cluster generation %d: %w", p.Generation, err)
	}
	if err := stopped.Member.Rebuild(p.System); err != nil {
		return fmt.Errorf("rebuild the system group for cluster generation %d: %w", p.Generation, err)
	}
	// The restarts of the former generation let a client notice a rollback to it.
	view := *p.View
	view.ObservedRestarts = stopped.GetView().ObservedRestarts
	if err := disk.WriteNodes(view.Encode()); err != nil {
		return err
	}
	if err := p.storeOutcome(disk); err != nil {
		return err
	}
	return disk.RemovePlan()
}

func (p *NodePlan) storeOutcome(disk Disk) error {
	if p.Outcome == nil {
		return nil
	}
	return disk.WriteOutcome(Encode(p.Outcome))
}

// SuspendedNode is a survivor's side of the two-phase commit. It is not safe for concurrent use.
type SuspendedNode struct {
	disk   Disk
	report Report
	// attempt is the last one that has called Suspend. It is not stored, because a node that restarts
	// without a plan runs again, which outdates its report.
	attempt AttemptID
	// received holds the chunks that the attempt has staged so far.
	received        []byte
	hasReceivedPlan bool
}

// NewSuspendedNode takes the report of a node from OpenStopped. staged may be nil.
func NewSuspendedNode(report *Report, disk Disk, staged *NodePlan) *SuspendedNode {
	n := &SuspendedNode{disk: disk, report: *report}
	if n.report.IsSuspended = true; staged != nil {
		n.reportStagedPlan(staged)
	}
	return n
}

// GetStagedClusterID returns the NewClusterID of the staged plan, or the empty string.
func (n *SuspendedNode) GetStagedClusterID() string { return n.report.StagedClusterID }

// reportStagedPlan includes the plan's addresses, because the nodes that have committed it announce none to an earlier generation.
func (n *SuspendedNode) reportStagedPlan(plan *NodePlan) {
	n.report.StagedGeneration, n.report.StagedClusterID = plan.Generation, plan.NewClusterID
	n.report.PeerAddresses = map[meta.NodeID]string{}
	for _, record := range plan.View.Nodes {
		n.report.PeerAddresses[record.ID] = record.Address
	}
}

// GetReport returns the node's report. The caller must not modify what it refers to.
func (n *SuspendedNode) GetReport() *Report {
	report := n.report
	report.Generation = n.disk.GetGeneration()
	return &report
}

// Suspend makes the node refuse all earlier attempts. It fails unless the node is in the given generation.
func (n *SuspendedNode) Suspend(attempt AttemptID, generation meta.ClusterGeneration) (*Report, error) {
	if err := CheckGeneration(n.GetReport().Identity, generation); err != nil {
		return nil, err
	}
	n.attempt, n.received = attempt, nil
	return n.GetReport(), nil
}

// IsInRecovery reports whether a recover command may rely on the node's data.
func (n *SuspendedNode) IsInRecovery() bool { return n.attempt != 0 || n.report.StagedGeneration != 0 }

// PlanChunk is a part of an encoded NodePlan.
type PlanChunk struct {
	Offset uint64
	Bytes  []byte
	IsLast bool
}

// Stage takes the chunks of a plan in order, and then stores it in place of any other. A chunk may be repeated.
func (n *SuspendedNode) Stage(attempt AttemptID, chunk PlanChunk) error {
	if err := cmp.Or(n.checkAttempt(attempt), CheckGeneration(n.GetReport().Identity, n.report.Generation)); err != nil {
		return err
	}
	if chunk.Offset > uint64(len(n.received)) {
		return meta.NewError(meta.CodeInvalidArgument, "the chunk has offset %d, expected at most %d", chunk.Offset, len(n.received))
	}
	if n.received = append(n.received[:chunk.Offset], chunk.Bytes...); !chunk.IsLast {
		return nil
	}
	plan, err := Decode[NodePlan](n.received)
	if err != nil {
		return meta.NewError(meta.CodeInvalidArgument, "%v", err)
	}
	if plan.NodeID != n.report.NodeID || plan.Generation <= n.report.Generation || plan.View == nil {
		return meta.NewError(meta.CodeInvalidArgument, "the plan is for node %d and generation %d, expected node %d and a generation above %d",
			plan.NodeID, plan.Generation, n.report.NodeID, n.report.Generation)
	}
	if err := n.disk.WritePlan(n.received); err != nil {
		return err
	}
	n.reportStagedPlan(plan)
	n.hasReceivedPlan = true
	return nil
}

// HasReceivedPlan reports whether the staged plan has come through Stage, and not from the disk; see node.Dependencies.IsGenerationNew.
func (n *SuspendedNode) HasReceivedPlan() bool { return n.hasReceivedPlan }

// Commit makes the staged plan final. The caller then applies it.
func (n *SuspendedNode) Commit(attempt AttemptID, generation meta.ClusterGeneration) error {
	if err := n.checkAttempt(attempt); err != nil {
		return err
	}
	if generation == 0 || generation != n.report.StagedGeneration {
		return meta.NewError(meta.CodeConditionFailed, "node %d has no plan for cluster generation %d", n.report.NodeID, generation)
	}
	return n.disk.CommitRecovery(cmp.Or(n.report.StagedClusterID, n.report.ClusterID), generation)
}

func (n *SuspendedNode) checkAttempt(attempt AttemptID) error {
	if attempt == 0 || attempt != n.attempt {
		return NewSupersededAttemptError(n.report.NodeID)
	}
	return nil
}

// NewSupersededAttemptError is the answer of a node that the calling attempt has not suspended.
func NewSupersededAttemptError(nodeID meta.NodeID) error {
	return meta.NewError(meta.CodeConditionFailed, "node %d has restarted, or another recover command has suspended it", nodeID)
}

// CheckGeneration refuses to suspend a node that has changed its generation since the coordinator inspected it.
func CheckGeneration(identity Identity, expected meta.ClusterGeneration) error {
	if identity.Generation != expected {
		return meta.NewError(meta.CodeConditionFailed, "node %d is in cluster generation %d, expected %d", identity.NodeID, identity.Generation, expected)
	}
	return nil
}
