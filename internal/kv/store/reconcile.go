package store

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/kv/election"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
)

// reconciler starts the work that a replica's state calls for.
type reconciler struct {
	*environment
	scheduler    *scheduler
	health       *health
	peers        *peerSet
	availability *availability
	views        *viewPublisher
	closing      *closer
	proposer     *proposer
	roles        *roleTracker
	merger       *rangeMerger
	mergeReports *mergeReporter
	splitter     *splitter
	elector      *elector
	leases       *leaseManager
	mover        *replicaMover
	replicator   *replicator
	checks       *restartChecks
	resolver     *transactionResolver
}

func (rc *reconciler) reconcileLeader(r *localReplica) {
	leader := r.leader
	if rc.health.isCutOff || rc.isBlockingElection(r) {
		rc.roles.stepDown(r)
		return
	}
	if rc.health.isDiskStalled {
		rc.proposer.abandonProposals(r, "the disk is stalled")
	} else if !rc.peers.HasLiveQuorum(r.state.Descriptor) {
		rc.proposer.abandonProposals(r, "a majority of the replicas became unreachable")
	}
	rc.replicator.superviseFollowers(r)
	isServing := rc.availability.isServing(r)
	if isServing && !leader.isCounted {
		rc.views.publishOnServing(r)
	}
	rc.roles.countLease(r, isServing || leader.handover != nil, isServing && r.state.Lease.IsSettled())
	if isServing {
		rc.resolver.superviseTransactions(r)
		rc.merger.superviseMerge(r)
	}
	if isServing != (r.announced != nil) {
		rc.closing.markChanged(r)
	}
	switch {
	case leader.handover != nil:
		rc.leases.continueHandover(r)
	case rc.leases.canAcquireEarly(r):
		rc.leases.acquireLease(r)
	case r.state.AppliedTerm != leader.term || leader.controlIndex > r.state.AppliedIndex:
		rc.awaitCommit(r)
		rc.leases.shedLeadership(r)
	case !isServing:
		rc.leases.acquireLease(r)
	case !r.state.Lease.IsSettled():
		rc.leases.settleLease(r)
	case r.state.IsFrozen():
		rc.awaitCommit(r)
	default:
		leader.settlement, leader.lookUpAt = nil, 0
		rc.mover.executeAssignment(r)
		rc.leases.shedLease(r)
		rc.splitter.checkSize(r)
		rc.mergeReports.reviewRange(r)
	}
}

// isBlockingElection reports whether this leader has no quorum but reaches another voter, which takes more than
// three voters. That voter ignores candidates while it hears the leader, and their quorum may need it.
func (rc *reconciler) isBlockingElection(r *localReplica) bool {
	return !rc.peers.HasLiveQuorum(r.state.Descriptor) && slices.ContainsFunc(r.leader.followers, func(follower raftdriver.Follower) bool {
		return follower.IsVoter() && rc.peers.IsReplicaLive(follower.NodeID, r.getRangeID())
	})
}

// awaitCommit consults the directory periodically: the range may have removed this replica,
// and all the members that it knows.
func (rc *reconciler) awaitCommit(r *localReplica) {
	leader := r.leader
	if rc.now >= leader.lookUpAt {
		if leader.lookUpAt != 0 {
			rc.deps.Cluster.LookUpNewerRange(r.getRangeID(), r.listedVersion)
		}
		leader.lookUpAt = rc.now.Add(election.MaxBackoff)
	}
	rc.scheduler.wakeAfter(r, retransmitTimeout)
}

// reconcileState compares the replica with its surroundings, starts whatever is missing, and sets a timer
// if work remains. It is idempotent, so any event that may matter can ask for it.
func (rc *reconciler) reconcileState(r *localReplica) {
	r.needsReconcile = false
	if !rc.health.isVerified() || r.check != nil && !rc.checks.advanceCheck(r) {
		return
	}
	rc.splitter.measureUnevenHalf(r)
	if r.leader != nil {
		rc.reconcileLeader(r)
	} else {
		rc.elector.reconcileFollower(r)
	}
}
