package leader

import (
	"maps"
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// maxQueuedChanges bounds the directory changes that wait for the planner. Beyond it, the index is rebuilt.
const maxQueuedChanges = 1 << 16

// controller runs the placement planner in the background, and delivers its assignments.
// It does nothing while no input has changed and no assignment is unfinished.
type controller struct {
	leader *Leader
	merges mergePlanner
	// index is nil before the first run. It belongs to the background task while isRunning.
	index                      *placement.RangeIndex
	isRunning                  bool
	nextRun, nextLoadBalancing hlc.Instant
	// changes holds the directory entries that index lacks, unless needsRebuild.
	changes      []meta.RangeInfo
	needsRebuild bool

	// The inputs and the result of the last run.
	policy      placement.ReplicationPolicy
	nodes       []placement.Node
	preferences []placement.LeasePreference
	colocations []placement.Colocation
	assignments []meta.Assignment
	deliveries  map[meta.RangeID]delivery
	// hasBalancedLoad is true if it may have changed the extra non-voters that the next run places.
	hasBalancedLoad bool
	meter           placement.AssignmentMeter
}

type delivery struct {
	assignment meta.Assignment
	to         meta.NodeID
	sentAt     hlc.Instant
}

func (c *controller) recordChanges(changes []meta.RangeInfo) {
	c.merges.recordChanges(changes)
	if c.index == nil || c.needsRebuild {
		return
	}
	if c.changes = append(c.changes, changes...); len(c.changes) > maxQueuedChanges {
		c.changes, c.needsRebuild = nil, true
	}
}

func (c *controller) handleTick(now hlc.Instant) {
	if c.isRunning || now < c.nextRun {
		return
	}
	l := c.leader
	c.nextRun = now.Add(l.config.PlanInterval)
	if c.hasChangedPreferences() {
		c.merges.reviewAllReports()
	}
	colocations := c.merges.advanceMerges(now)
	isRebuild, isLoadDue := c.index == nil || c.needsRebuild || c.hasChangedPreferences(), c.isLoadBalancingDue(now)
	policy := l.state.GetReplicationPolicy()
	isUnchanged := len(c.changes) == 0 && !c.hasBalancedLoad && policy == c.policy && slices.Equal(colocations, c.colocations)
	if !isRebuild && !isLoadDue && isUnchanged && len(c.assignments) == 0 && !c.hasChangedNodes() {
		return
	}
	if isRebuild {
		c.index, c.changes = placement.NewRangeIndex(l.state.Preferences), nil
	}
	c.nodes, c.preferences = make([]placement.Node, len(l.state.Nodes)), l.state.Preferences
	for i, node := range l.state.Nodes {
		c.nodes[i] = c.describeNode(node)
	}
	index, nodes, assignments, changes := c.index, c.nodes, c.assignments, c.changes
	c.policy, c.colocations, c.hasBalancedLoad = policy, colocations, isLoadDue
	snapshot := l.replica.GetPublishedDirectory()
	c.isRunning, c.changes, c.needsRebuild = true, nil, false
	l.deps.Executor.Go(func() {
		if isRebuild {
			snapshot.VisitRanges(nil, func(info meta.RangeInfo) bool {
				index.UpdateRange(info)
				return true
			})
		}
		for _, info := range changes {
			if state.IsRemoval(info) {
				index.RemoveRange(info.Descriptor.RangeID)
			} else {
				index.UpdateRange(info)
			}
		}
		index.SetColocations(colocations)
		planned := placement.Plan(policy, index, nodes, assignments)
		if isLoadDue {
			planned = placement.BalanceLoad(policy, index, nodes, planned)
		}
		l.deps.Executor.Post(func() {
			c.meter.RecordPlan(c.assignments, planned, l.deps.Time.ReadMonotonic())
			c.isRunning, c.assignments = false, planned
			if l.isCurrent {
				c.deliverAssignments(l.deps.Time.ReadMonotonic())
			}
		})
	})
}

// isLoadBalancingDue is true once per placement.LoadInterval, unless no range is hot or large, or has been lately.
func (c *controller) isLoadBalancingDue(now hlc.Instant) bool {
	if now < c.nextLoadBalancing {
		return false
	}
	c.nextLoadBalancing = now.Add(placement.LoadInterval)
	return c.index != nil && c.index.HasLoadHistory() || slices.ContainsFunc(c.leader.sessions, func(s *session) bool { return s.hints.HasMovableLoad() })
}

func (c *controller) describeNode(node *state.Node) placement.Node {
	described := placement.Node{Record: node.GetRecord(), IsDead: node.IsDead, IsRejoining: c.leader.mayRejoin(node), Load: node.Report.Load}
	described.FinishedAssignmentCount = c.meter.GetCount(node.ID)
	history := c.leader.deps.History.outages.getOutage(node.ID)
	described.HasFailed, described.IsReturning = history.hasFailed, history.wasDead && !node.IsDead
	hints := &c.leader.getSession(node.ID).hints
	if hints.AddToLoad(&described.Load); !hints.IsReceived || !described.Load.IsDiskLow {
		described.Load.KeptReplicaCount = math.MaxInt
	}
	return described
}

func (c *controller) hasChangedPreferences() bool {
	return !slices.EqualFunc(c.preferences, c.leader.state.Preferences, func(a, b placement.LeasePreference) bool {
		return a.Region == b.Region && slices.Equal(a.Prefix, b.Prefix)
	})
}

func (c *controller) hasChangedNodes() bool {
	return !slices.EqualFunc(c.nodes, c.leader.state.Nodes, func(planned placement.Node, node *state.Node) bool {
		current := c.describeNode(node)
		hasSameWaits := slices.Equal(planned.Load.AwaitedNodes, current.Load.AwaitedNodes) &&
			slices.Equal(planned.Load.Health.WritableRanges, current.Load.Health.WritableRanges) &&
			(len(current.Load.AwaitedNodes) == 0 || slices.Equal(planned.Load.Health.Faults, current.Load.Health.Faults))
		return hasSameWaits && planned.Record == current.Record && planned.IsDead == current.IsDead && planned.IsReturning == current.IsReturning &&
			planned.HasFailed == current.HasFailed && planned.IsRejoining == current.IsRejoining && planned.Load.IsDiskLow == current.Load.IsDiskLow &&
			planned.Load.IsBelowPlacementReserve == current.Load.IsBelowPlacementReserve && planned.Load.IsDegraded == current.Load.IsDegraded &&
			planned.Load.KeptReplicaCount == current.Load.KeptReplicaCount
	})
}

// deliverAssignments sends each assignment that is new, has a new leaseholder or is due to be repeated, in one message per node.
func (c *controller) deliverAssignments(now hlc.Instant) {
	l := c.leader
	deliveries := make(map[meta.RangeID]delivery, len(c.assignments))
	assignmentsByNode := make(map[meta.NodeID][]meta.Assignment)
	for _, assignment := range c.assignments {
		info, _ := l.state.Directory.FindID(assignment.RangeID)
		if l.state.GetNode(info.Leaseholder) == nil {
			continue
		}
		last := c.deliveries[assignment.RangeID]
		isSent := last.to == info.Leaseholder && last.assignment.Leaseholder == assignment.Leaseholder && slices.Equal(last.assignment.Replicas, assignment.Replicas) &&
			slices.Equal(last.assignment.NonVoters, assignment.NonVoters) && slices.Equal(last.assignment.SplitKey, assignment.SplitKey)
		if !isSent || now.Sub(last.sentAt) >= l.config.AssignmentRepeatInterval {
			last = delivery{assignment: assignment, to: info.Leaseholder, sentAt: now}
			assignmentsByNode[last.to] = append(assignmentsByNode[last.to], assignment)
		}
		deliveries[assignment.RangeID] = last
	}
	c.deliveries = deliveries
	for _, nodeID := range slices.Sorted(maps.Keys(assignmentsByNode)) {
		// The records travel with the assignments, so that the leaseholder knows every node that they name.
		session := l.getSession(nodeID)
		l.sendReply(session.route, &protocol.Reply{Destination: nodeID, Assignments: assignmentsByNode[nodeID]}, session.sentVersion)
	}
}
