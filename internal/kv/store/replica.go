package store

import (
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/election"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// localReplica is this node's replica of a range. Only view and loadUnits are shared with readers.
// The fields are in the order of how often they are used, because prefetchForWork loads only a prefix.
type localReplica struct {
	// view is nil before the replica's data is installed and after it is destroyed.
	view      atomic.Pointer[view]
	loadUnits atomic.Uint32

	// Membership of the store's work lists, which hold each replica at most once.
	isQueued, isChanged, isDirty, isRetaining, isMaintained, isThrottled bool

	needsReconcile bool
	// isSplitOff marks the right half of a split until a member first reports it missing.
	isSplitOff bool
	// isPersisting is true from taking a Ready until it is finished.
	isPersisting bool
	// isAdopting is true while a staged snapshot waits for its installation. The replica takes no input meanwhile.
	isAdopting bool
	// isRemoved replicas take no more input, and are destroyed once their Ready is finished.
	isRemoved   bool
	isDestroyed bool

	store *Store
	state *replica.State // &machine.State
	// leader is not nil while the replica leads its group.
	leader  *leadership
	waiting *waitingRequests
	// check is nil unless the replica may have forgotten a vote or an acknowledgement.
	check *witnessCheck
	// announced is the descriptor to whose nodes this node has announced the range, or nil.
	announced *meta.Descriptor
	// followed is the peer whose stream history follows, or nil.
	followed *peer
	// compactableIndex is what the leader knows all replicas to have applied.
	compactableIndex meta.LogIndex
	heldUntil        hlc.Instant
	wakeTick         tick

	history         closedts.History
	loggedWatermark loggedWatermark
	machine         replica.Machine
	search          election.Search
	// failedHandover is a lease whose holder did not take over the leadership when offered.
	failedHandover meta.LeaseSequence
	group          raftdriver.Group

	// A write touches none of the remaining fields.

	order *activeOrder
	// unlistedSenders are senders that the applied descriptor does not list yet, so that replies can reach them.
	unlistedSenders []meta.Replica
	// unmeasuredBytes is how far merges may have left state.SizeBytes too high.
	unmeasuredBytes int64
	savedRequests   savedRequests
	sampler         *loadSampler
}

// addReplica registers a replica, which reserves its span. It is not readable until it publishes a view.
func (s *Store) addReplica(id meta.ReplicaID, machine *replica.Machine) *localReplica {
	r := &localReplica{store: s, machine: *machine}
	r.state = &r.machine.State
	r.group.Init(id, r.state, &s.retention.logBytes)
	s.replicas.insertReplica(r)
	s.peers.linkReplica(r, r.state.Descriptor)
	return r
}

func (r *localReplica) getRangeID() meta.RangeID { return r.state.Descriptor.RangeID }

func (r *localReplica) isInstalled() bool { return r.view.Load() != nil }

// handleDescriptorChange updates what depends on the set of replicas.
func (r *localReplica) handleDescriptorChange(previous *meta.Descriptor) {
	r.store.peers.unlinkReplica(previous)
	r.store.peers.linkReplica(r, r.state.Descriptor)
	r.unlistedSenders = nil
	if r.leader != nil {
		r.updateFollowers()
	}
	r.markChanged()
	r.requestReconcile()
}

// requestReconcile makes the pipeline call reconcile.
func (r *localReplica) requestReconcile() {
	r.needsReconcile = true
	r.store.pipeline.enqueueReplica(r)
}

// reconcileState compares the replica with its surroundings, starts whatever is missing, and sets a timer
// if work remains. It is idempotent, so any event that may matter can ask for it.
func (r *localReplica) reconcileState() {
	r.needsReconcile = false
	if !r.store.health.isVerified() || r.check != nil && !r.advanceCheck() {
		return
	}
	if r.leader != nil {
		r.reconcileLeader()
	} else {
		r.reconcileFollower()
	}
}
