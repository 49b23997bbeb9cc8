package placement

import (
	"math"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Bounds on the assignments in flight. The bound on a node's replica assignments follows Node.FinishedAssignmentCount:
// the move of a small range is mostly round trips, whereas a repair must not queue behind thousands of large ones.
const (
	minReplicaAssignmentsPerNode = 128
	maxReplicaAssignmentsPerNode = 2048
	maxReplicaAssignments        = 4096
	maxLeaseAssignmentsPerNode   = 2048
	maxLeaseAssignments          = 4096
	// A role change promotes or demotes replicas that exist, and so costs two commits and no snapshot.
	maxRoleChangesPerNode = 2048
	maxRoleChanges        = 32768
)

// tolerance is the relative distance from its share within which a node counts as balanced.
const tolerance = 0.05

// Plan returns all the assignments that should be in flight now, at most one per range: those of
// inFlight that are unfinished and still valid, followed by new ones. It modifies no argument.
//
// The caller passes the result back as inFlight, a few times a second. It sends each new assignment to
// the range's leaseholder, and repeats it while Plan returns it. nodes lists every node record.
//
// Each step sees the cluster as it will be once all earlier assignments have finished,
// and an earlier step has priority for the bounded number of assignments.
func Plan(policy ReplicationPolicy, index *RangeIndex, nodes []Node, inFlight []meta.Assignment) []meta.Assignment {
	p := newPlanner(policy, index, nodes, inFlight)
	p.markRetiringCopysets()
	p.findStandbys()
	p.promoteStandbys()
	p.repairRanges()
	p.relieveFullNodes()
	p.restoreHomeVoters()
	p.emptyRetiringCopysets()
	p.colocateRanges()
	p.balanceReplicas()
	p.moveMisplacedLeases()
	p.placeNonVoters()
	p.balanceLeases()
	p.assignSplits()
	return p.assignments
}

// isOutsideTolerance reports whether count is worth correcting, given the count of an even distribution.
func isOutsideTolerance(count int, evenCount float64) bool {
	return math.Abs(float64(count)-evenCount) >= max(1, tolerance*evenCount)
}
