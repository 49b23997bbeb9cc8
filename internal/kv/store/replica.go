package store

import (
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/election"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/reader/readview"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/store/localstate"
)

// readyPhase says where a replica's Ready is. A replica has at most one.
type readyPhase uint8

const (
	phaseIdle readyPhase = iota
	// phasePersisting lasts from taking a Ready until it is finished.
	phasePersisting
	// phaseAdopting precedes phasePersisting while a staged snapshot waits for its installation. The replica takes no input.
	phaseAdopting
)

// membership says whether a replica is part of its range. It only increases.
type membership uint8

const (
	membershipActive membership = iota
	// membershipRemoved takes no more input, and becomes membershipDestroyed in phaseIdle.
	membershipRemoved
	membershipDestroyed
)

// localReplica is this node's replica of a range. Only view and loadUnits are shared with readers.
// The fields are in the order of how often they are used, because prefetchForWork loads only a prefix.
// A feature has one field: an embedded struct, or a pointer that is nil while the feature is inactive on the range.
type localReplica struct {
	// view is nil before the replica's data is installed and after it is destroyed.
	view      readview.Pointer[localReplica]
	loadUnits atomic.Uint32
	// undecidedSlot is one more than the index in undecidedSet.slots, or zero.
	undecidedSlot int32

	// Membership of the store's work lists, which hold each replica at most once.
	isQueued, isChanged, isDirty, isRetaining, isMaintained, isThrottled bool

	needsReconcile bool
	// hasLaggingMember means that the last entries dropped from the log were missing on some member.
	hasLaggingMember bool
	// hasPartialApply is true until pipeline.delayed has applied the rest of a Ready. The replica takes no other, so it acknowledges no further entries.
	hasPartialApply bool
	phase           readyPhase
	membership      membership
	wakeReason      wakeReason
	wakeTick        tick

	state *replica.State // &machine.State
	// leader is not nil while the replica leads its group.
	leader  *leadership
	waiting *waitingRequests
	// check is nil unless the replica may have forgotten a vote or an acknowledgement.
	check *restartCheck
	// announced is the descriptor to whose nodes this node has announced the range, or nil.
	announced *meta.Descriptor
	// followed is the peer whose stream history follows, or nil.
	followed *peers.Peer
	// compactableIndex is what the leader knows all replicas to have applied.
	compactableIndex meta.LogIndex
	heldUntil        hlc.Instant

	history         closedts.History
	loggedWatermark loggedWatermark
	machine         replica.Machine
	search          election.Search
	// offeredLease is a lease whose holder has been offered the leadership. This replica makes no second offer.
	offeredLease meta.LeaseSequence
	group        raftdriver.Group

	// A write touches none of the remaining fields.

	sizeState
	moveState
	splitOffState
	mergeEligibility
	// incomingDescriptor is that of the accepted snapshot that is about to replace the replica, or nil.
	incomingDescriptor *meta.Descriptor
	savedRequests      localstate.SavedRequests
	sampler            *loadSampler
}

func (r *localReplica) getRangeID() meta.RangeID { return r.state.Descriptor.RangeID }

func (r *localReplica) isInstalled() bool { return r.view.Load() != nil }

func (r *localReplica) isPersisting() bool { return r.phase >= phasePersisting }
func (r *localReplica) isAdopting() bool   { return r.phase == phaseAdopting }
func (r *localReplica) isRemoved() bool    { return r.membership != membershipActive }
func (r *localReplica) isDestroyed() bool  { return r.membership == membershipDestroyed }
