package store

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// assignmentTimeout is how long an assignment stays in force without being repeated.
const assignmentTimeout = 20 * time.Second

// replicaMover changes the replicas of the ranges that this node leads.
type replicaMover struct {
	*environment
	scheduler    *scheduler
	peers        *peerSet
	availability *availability
	views        *viewPublisher
	outboxes     *outboxSet
	proposer     *proposer
	leases       *leaseManager
	sources      *snapshotSource
}

type activeAssignment struct {
	meta.Assignment
	expiresAt hlc.Instant
}

// reducesRedundancy is true for a delayed assignment from when the cluster had fewer than three nodes.
func (a *activeAssignment) reducesRedundancy(descriptor *meta.Descriptor) bool {
	return len(a.Replicas) > 0 && len(a.Replicas) < min(descriptor.CountVoters(), meta.MinRedundantVoterCount)
}

// HandleAssignment starts moving a range, if this node is, or is about to be, its leaseholder.
func (s *Store) HandleAssignment(assignment meta.Assignment) {
	s.readClock()
	r := s.replicas.GetReplica(assignment.RangeID)
	if r == nil || !r.isInstalled() {
		return
	}
	if r.leader == nil && r.state.Lease.Holder.NodeID != s.config.NodeID {
		// The assignment is based on an outdated directory entry.
		s.deps.Cluster.PublishRange(r.state.GetInfo())
		return
	}
	if len(assignment.SplitKey) > 0 {
		s.splitter.splitAtKey(r, assignment.SplitKey, func(*meta.Error) {}) // After an error, the assignment is repeated.
		return
	}
	s.mover.acceptAssignment(r, assignment)
}

func (mv *replicaMover) acceptAssignment(r *localReplica, assignment meta.Assignment) {
	r.assignment = &activeAssignment{Assignment: assignment, expiresAt: mv.now.Add(assignmentTimeout)}
	mv.scheduler.requestReconcile(r)
}

// executeAssignment takes the next step of the assignment. Replicas change one at a time, and are added before
// others are removed, so the range never has fewer copies than it started with.
func (mv *replicaMover) executeAssignment(r *localReplica) {
	if r.state.Descriptor.IsJoint() {
		mv.leaveJointConfiguration(r)
		return
	}
	if r.assignment == nil || mv.now >= r.assignment.expiresAt || r.assignment.reducesRedundancy(r.state.Descriptor) {
		r.assignment = nil
		return
	}
	assignment := r.assignment.Assignment
	mv.scheduler.wakeAfter(r, retransmitTimeout)
	if !mv.availability.canProposeControl(r) {
		return
	}
	self := mv.config.NodeID
	isSurplus := len(assignment.Replicas) > 0 && !slices.Contains(assignment.Replicas, self)
	isTarget := func(nodeID meta.NodeID) bool { return slices.Contains(assignment.Replicas, nodeID) }
	// A holder can begin its own swap, but not end it, so a remaining voter does the swap if one can take the lease.
	isSwapPending := isSurplus && slices.ContainsFunc(assignment.Replicas, func(nodeID meta.NodeID) bool {
		member, isMember := r.state.Descriptor.FindNode(nodeID)
		return !isMember || !member.IsVoter()
	})
	if successor := mv.peers.chooseSuccessor(r, isTarget); isSwapPending && successor != nil {
		mv.passAssignment(r, successor.Replica)
		return
	}
	if len(assignment.Replicas) > 0 {
		mv.requestListing(r)
		if next, isBlocked := mv.planReplicaChange(r, assignment); next != nil {
			if !slices.ContainsFunc(next.Replicas, func(member meta.Replica) bool { return member.IsVoter() && r.isUnlistedCandidate(member) }) {
				mv.proposeDescriptor(r, next)
			}
			return
		} else if isBlocked {
			return
		}
	}
	if !isSurplus && (assignment.Leaseholder == 0 || assignment.Leaseholder == self) {
		r.assignment = nil
		mv.views.publishToDirectory(r, r.state.GetInfo())
		return
	}
	successor := mv.peers.findEligibleFollower(r, assignment.Leaseholder)
	if successor != nil && (!mv.peers.IsFit(successor.NodeID) || mv.peers.GetPeer(successor.NodeID).IsOnProbation(mv.now) || mv.sources.owesThirdCopy(r)) {
		successor = nil
	}
	if successor == nil && isSurplus {
		successor = mv.peers.chooseSuccessor(r, isTarget)
	}
	if successor != nil && mv.leases.admitTransfer(r) {
		mv.passAssignment(r, successor.Replica)
	}
}

// isUnlistedCandidate reports whether a member is no voter, and may be missing from the directory. It must not be promoted:
// voters that boot on disks from before its addition would not ask it; see package restartcheck.
func (r *localReplica) isUnlistedCandidate(member meta.Replica) bool {
	current, isMember := r.state.Descriptor.FindReplica(member.ID)
	return isMember && !current.IsVoter() && member.ID >= r.listedNextReplicaID
}

// requestListing overlaps the directory's answer with the catch-up of a learner.
func (mv *replicaMover) requestListing(r *localReplica) {
	if slices.ContainsFunc(r.state.Descriptor.Replicas, r.isUnlistedCandidate) {
		mv.deps.Cluster.PublishRange(r.state.GetInfo())
		mv.deps.Cluster.LookUpRange(r.getRangeID())
	}
}

func (mv *replicaMover) recordListedDescriptor(r *localReplica, listed *meta.Descriptor) {
	if own := r.state.Descriptor; listed.Version >= own.Version {
		if r.listedNextReplicaID = own.NextReplicaID; r.assignment != nil {
			mv.scheduler.requestReconcile(r)
		}
	}
}

// passAssignment gives the lease, and the rest of the assignment, to successor.
func (mv *replicaMover) passAssignment(r *localReplica, successor meta.Replica) {
	mv.outboxes.sendToReplica(r, successor, &envelope{kind: envelopeAssignment, assignment: r.assignment.Assignment})
	r.assignment = nil
	mv.leases.startTransfer(r, successor, nil)
}
