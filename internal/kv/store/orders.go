package store

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// orderTimeout is how long an order stays in force without being repeated.
const orderTimeout = 20 * time.Second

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
}

type activeOrder struct {
	meta.Order
	expiresAt hlc.Instant
}

// reducesRedundancy is true for a delayed order from when the cluster had fewer than three nodes.
func (o *activeOrder) reducesRedundancy(descriptor *meta.Descriptor) bool {
	return len(o.Replicas) > 0 && len(o.Replicas) < min(descriptor.CountVoters(), meta.MinRedundantVoterCount)
}

// HandleOrder starts moving a range, if this node is, or is about to be, its leaseholder.
func (s *Store) HandleOrder(order meta.Order) {
	s.readClock()
	r := s.replicas.GetReplica(order.RangeID)
	if r == nil || !r.isInstalled() {
		return
	}
	if r.leader == nil && r.state.Lease.Holder.NodeID != s.config.NodeID {
		// The order went by an outdated directory entry.
		s.deps.Cluster.PublishRange(r.state.GetInfo())
		return
	}
	s.mover.acceptOrder(r, order)
}

func (mv *replicaMover) acceptOrder(r *localReplica, order meta.Order) {
	r.order = &activeOrder{Order: order, expiresAt: mv.now.Add(orderTimeout)}
	mv.scheduler.requestReconcile(r)
}

// executeOrder takes the next step of the order. Replicas change one at a time, and are added before
// others are removed, so the range never has fewer copies than it started with.
func (mv *replicaMover) executeOrder(r *localReplica) {
	if r.state.Descriptor.IsJoint() {
		mv.leaveJointConfiguration(r)
		return
	}
	if r.order == nil || mv.now >= r.order.expiresAt || r.order.reducesRedundancy(r.state.Descriptor) {
		r.order = nil
		return
	}
	order := r.order.Order
	mv.scheduler.wakeAfter(r, retransmitTimeout)
	if !mv.availability.canProposeControl(r) {
		return
	}
	self := mv.config.NodeID
	isSurplus := len(order.Replicas) > 0 && !slices.Contains(order.Replicas, self)
	isTarget := func(nodeID meta.NodeID) bool { return slices.Contains(order.Replicas, nodeID) }
	// A holder cannot swap itself out. Promoting its replacement would put two of four voters
	// in its region, whose loss would then stop the range, so a remaining voter does the swap.
	isSwapPending := isSurplus && slices.ContainsFunc(order.Replicas, func(nodeID meta.NodeID) bool {
		member, isMember := r.state.Descriptor.FindNode(nodeID)
		return !isMember || member.IsLearner
	})
	if successor := mv.peers.chooseSuccessor(r, isTarget); isSwapPending && successor != nil {
		mv.passOrder(r, successor.Replica)
		return
	}
	if len(order.Replicas) > 0 {
		if next, isBlocked := mv.planReplicaChange(r, order.Replicas); next != nil {
			mv.proposeDescriptor(r, next)
			return
		} else if isBlocked {
			return
		}
	}
	if !isSurplus && (order.Leaseholder == 0 || order.Leaseholder == self) {
		r.order = nil
		mv.views.publishToDirectory(r, r.state.GetInfo())
		return
	}
	successor := mv.peers.findEligibleFollower(r, order.Leaseholder)
	if successor != nil && !isSurplus && mv.peers.getPeer(successor.NodeID).IsWarmingUp(mv.now) {
		return
	}
	if successor == nil && isSurplus {
		successor = mv.peers.chooseSuccessor(r, isTarget)
	}
	if successor != nil {
		mv.passOrder(r, successor.Replica)
	}
}

// passOrder gives the lease, and the rest of the order, to successor.
func (mv *replicaMover) passOrder(r *localReplica, successor meta.Replica) {
	mv.outboxes.sendToReplica(r, successor, &envelope{kind: envelopeOrder, order: r.order.Order})
	r.order = nil
	mv.leases.startTransfer(r, successor, nil)
}
