package store

import (
	"math"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/election"
	"github.com/tidemark-db/tidemark/internal/kv/witness"
)

// maxNewSpanCount bounds witnessChecks.newSpans. A forgotten span costs only a check.
const maxNewSpanCount = 1024

// witnessChecks tracks the replicas that may have forgotten a vote or an acknowledgement; see package witness.
// After a restart those are all recovered replicas, and also the ones that the lost part of the log may have created.
type witnessChecks struct {
	// startEpoch is the first epoch of this process. It orders the processes of a node.
	startEpoch meta.Epoch
	// replicas are those with a check.
	replicas map[meta.RangeID]*localReplica
	// newSpans were split off in splits that this process has missed, so no earlier one had their replicas.
	newSpans []newSpan
	// isOverdue means that a voter has been waiting for longer than PeerTimeout.
	isOverdue bool
}

type newSpan struct {
	span      meta.Span
	replicaID meta.ReplicaID
}

// witnessCheck lasts until the replica has applied everything that its witnesses have reported.
type witnessCheck struct {
	floor witness.Floor
	// applied is the newest descriptor that any replica is known to have applied, and logged holds the later ones in their logs.
	applied *meta.Descriptor
	logged  []*meta.Descriptor
	// isRecovered means that the replica, or the one that it was split from, was on the disk at the start.
	isRecovered bool
	// hasPassed is true once no witness is awaited. Until then the replica takes no part in Raft.
	hasPassed bool

	startedAt, requestedAt hlc.Instant
	retryInterval          time.Duration
	// deferred is the last Raft message that arrived while the replica waited. Its sender would repeat it only after a timeout.
	deferred       *envelope
	deferredSender meta.Replica
	// deferredStartEpoch identifies the sender's process. A later one may rely on a report that lacks the message's entries.
	deferredStartEpoch meta.Epoch
}

// startWitnessChecks runs at the first epoch of the process.
func (s *Store) startWitnessChecks() {
	s.checks.startEpoch, s.checks.replicas = s.health.liveness.Epoch, map[meta.RangeID]*localReplica{}
	s.excludeAbsentNodes()
	s.replicas.visitAll(func(r *localReplica) { r.startCheck(true) })
}

func (r *localReplica) startCheck(isRecovered bool) {
	s := r.store
	if s.checks.startEpoch <= 1 {
		return // No earlier process had an epoch, so none took part in Raft.
	}
	term, _ := r.group.GetRole()
	r.check = &witnessCheck{floor: witness.NewFloor(term), applied: r.state.Descriptor, isRecovered: isRecovered, startedAt: s.now}
	s.checks.replicas[r.getRangeID()] = r
	r.addCheckedDescriptors(r.state.Descriptor, r.group.ListLoggedDescriptors())
	r.requestReconcile()
}

func (r *localReplica) endCheck() {
	r.check = nil
	delete(r.store.checks.replicas, r.getRangeID())
}

// checkRightHalf takes the replica that a split of r has just created.
func (r *localReplica) checkRightHalf(right *localReplica) {
	if r.check != nil {
		right.startCheck(r.check.isRecovered)
	}
}

// recordMissedSplits takes the span of r before it installed a snapshot.
func (r *localReplica) recordMissedSplits(previous meta.Span) {
	c, end := &r.store.checks, r.state.Descriptor.Span.End
	if c.startEpoch > 1 && r.check == nil && !slices.Equal(end, previous.End) {
		c.newSpans = append(c.newSpans[max(len(c.newSpans)-maxNewSpanCount+1, 0):], newSpan{meta.Span{Start: end, End: previous.End}, r.group.GetID()})
	}
}

// checkCreatedReplica runs on a replica that a snapshot creates.
func (r *localReplica) checkCreatedReplica() {
	isNew := slices.ContainsFunc(r.store.checks.newSpans, func(split newSpan) bool {
		return split.replicaID == r.group.GetID() && split.span.ContainsKey(r.state.Descriptor.Span.Start)
	})
	if !isNew {
		r.startCheck(false)
	}
}

// isAwaitingWitnesses reports whether the replica must stay out of Raft.
func (r *localReplica) isAwaitingWitnesses() bool { return r.check != nil && !r.check.hasPassed }

// isBehindWitness reports whether the replica must not campaign.
func (r *localReplica) isBehindWitness() bool {
	return r.check != nil && len(r.check.floor.ListAhead(r.group.GetLastPosition())) > 0
}

func (r *localReplica) addCheckedDescriptors(applied *meta.Descriptor, logged []*meta.Descriptor) {
	c := r.check
	if applied != nil && applied.Generation > c.applied.Generation {
		c.applied, c.requestedAt = applied, 0
	}
	for _, descriptor := range logged {
		isKnown := descriptor.Generation <= c.applied.Generation || slices.ContainsFunc(c.logged, func(other *meta.Descriptor) bool {
			return other.Generation == descriptor.Generation && slices.Equal(other.Replicas, descriptor.Replicas)
		})
		if !isKnown {
			c.logged, c.requestedAt = append(c.logged, descriptor), 0
		}
	}
	c.logged = slices.DeleteFunc(c.logged, func(descriptor *meta.Descriptor) bool { return descriptor.Generation <= c.applied.Generation })
	if !c.isRecovered && c.mayVote(r.group.GetID()) {
		r.store.withdrawExclusions()
	}
}

func (c *witnessCheck) listDescriptors() []*meta.Descriptor {
	return append([]*meta.Descriptor{c.applied}, c.logged...)
}

func (c *witnessCheck) isVoter(nodeID meta.NodeID) bool {
	member, isMember := c.applied.FindNode(nodeID)
	return isMember && !member.IsLearner
}

// mayVote reports whether id is a voter in any descriptor that may be in force.
func (c *witnessCheck) mayVote(id meta.ReplicaID) bool {
	return slices.ContainsFunc(c.listDescriptors(), func(descriptor *meta.Descriptor) bool {
		member, isMember := descriptor.FindReplica(id)
		return isMember && !member.IsLearner
	})
}

// listWitnesses returns the other voters, apart from those that evidence or an operator has ruled out.
func (r *localReplica) listWitnesses() (witnesses []meta.Replica) {
	s, c := r.store, r.check
	add := func(member meta.Replica) {
		record, isKnown := s.deps.Cluster.GetNode(member.NodeID)
		isRuledOut := isKnown && !record.CanBeWitness() || c.isRecovered && s.exclusions.wasExcluded(member.NodeID)
		isListed := slices.ContainsFunc(witnesses, func(other meta.Replica) bool { return other.NodeID == member.NodeID })
		if !member.IsLearner && member.NodeID != s.config.NodeID && !isRuledOut && !isListed {
			witnesses = append(witnesses, member)
		}
	}
	for _, descriptor := range c.listDescriptors() {
		for _, member := range descriptor.Replicas {
			add(member)
		}
	}
	// A sole voter adds other voters alone, so any node may have become one.
	if own, _ := c.applied.FindReplica(r.group.GetID()); c.applied.CountVoters() == 1 && !own.IsLearner {
		for record, isKnown := s.deps.Cluster.GetNode(1); isKnown; record, isKnown = s.deps.Cluster.GetNode(record.ID + 1) {
			add(meta.Replica{NodeID: record.ID, ID: math.MaxUint64})
		}
	}
	return witnesses
}

// listAwaited returns the witnesses that have not answered, or none if the others suffice.
func (r *localReplica) listAwaited(witnesses []meta.Replica) (awaited []meta.NodeID) {
	c := r.check
	for _, member := range witnesses {
		if !c.floor.HasReport(member.NodeID) {
			awaited = append(awaited, member.NodeID)
		}
	}
	// A learner has never counted, unless the silent voters can have promoted it among themselves. But a leader that
	// counts on its forgotten acknowledgement could make it commit unapplied entries of another term.
	mayHaveBeenPromoted := slices.ContainsFunc(c.listDescriptors(), func(descriptor *meta.Descriptor) bool {
		return descriptor.HasQuorum(func(member meta.Replica) bool { return slices.Contains(awaited, member.NodeID) })
	})
	if c.mayVote(r.group.GetID()) || mayHaveBeenPromoted || r.group.GetLastIndex() > r.state.AppliedIndex {
		return awaited
	}
	return nil
}

// advanceCheck reports whether the replica may take part in Raft.
func (r *localReplica) advanceCheck() bool {
	c := r.check
	r.addCheckedDescriptors(r.state.Descriptor, nil)
	witnesses := r.listWitnesses()
	c.floor.RemoveReports(func(nodeID meta.NodeID) bool {
		return !slices.ContainsFunc(witnesses, func(member meta.Replica) bool { return member.NodeID == nodeID })
	})
	c.floor.IgnoreLogs(func(nodeID meta.NodeID) bool { return !c.isVoter(nodeID) && c.applied.CountVoters() > 1 })
	if !c.hasPassed {
		if len(r.listAwaited(witnesses)) > 0 {
			r.requestReports(witnesses)
			return false
		}
		r.passCheck()
	}
	r.group.EnterTerm(c.floor.GetTerm())
	r.observeRole()
	if c.floor.IsReached(&r.group) {
		r.endCheck()
	} else if r.wakeAfter(retransmitTimeout); r.isBehindWitness() {
		r.requestReports(witnesses) // A witness that has restarted may have lost the unsynced end of its log.
	}
	return true
}

func (r *localReplica) passCheck() {
	c := r.check
	c.hasPassed = true
	r.group.EnterTerm(c.floor.GetTerm())
	if !c.isRecovered && r.search.Leader.ID != 0 {
		r.sendToReplica(r.search.Leader, &envelope{kind: envelopeApplied})
	}
	if sender := c.deferredSender.NodeID; c.deferred != nil && !r.store.exclusions.isExcluded(sender) && r.store.peers.getPeer(sender).startEpoch == c.deferredStartEpoch {
		r.handleEnvelope(c.deferredSender, c.deferred)
	}
	c.deferred = nil
}

// requestReports asks with a growing interval, and at once when a witness has returned.
func (r *localReplica) requestReports(witnesses []meta.Replica) {
	s, c := r.store, r.check
	hasReturned := slices.ContainsFunc(witnesses, func(member meta.Replica) bool {
		return !c.floor.HasReport(member.NodeID) && s.peers.isLive(member.NodeID) && s.peers.getPeer(member.NodeID).liveSince > c.requestedAt
	})
	if c.requestedAt == 0 || hasReturned {
		c.retryInterval = 0
	}
	if s.now.Sub(c.requestedAt) >= c.retryInterval {
		c.requestedAt, c.retryInterval = s.now, min(max(2*c.retryInterval, retransmitTimeout), election.MaxBackoff)
		for _, member := range witnesses {
			r.requestReport(member)
		}
		if c.retryInterval == election.MaxBackoff && s.canLead() {
			s.deps.Cluster.LookUpRange(r.getRangeID()) // The range may have replaced every voter that this replica knows.
		}
	}
	s.timers.scheduleWake(r, c.requestedAt.Add(c.retryInterval))
}

// handleCheckedDescriptor takes a descriptor that some replica has applied.
func (r *localReplica) handleCheckedDescriptor(applied *meta.Descriptor) {
	if r.check != nil {
		r.addCheckedDescriptors(applied, nil)
		r.requestReconcile()
	}
}

// admitEnvelope reports whether a replica with a check may handle e now.
func (r *localReplica) admitEnvelope(sender meta.Replica, e *envelope) bool {
	c := r.check
	if c.hasPassed {
		return e.kind != envelopeRaft || !c.floor.IsForbiddenVote(&e.message, &r.group)
	}
	if !c.isVoter(sender.NodeID) {
		r.requestReport(sender) // It may be the only one left that knows the newer voters.
	}
	if e.kind == envelopeRaft {
		deferred := *e
		deferred.message.Entries = slices.Clone(e.message.Entries)
		c.deferred, c.deferredSender, c.deferredStartEpoch = &deferred, sender, r.store.peers.getPeer(sender.NodeID).startEpoch
	}
	return e.kind == envelopeRemoved
}

// hasVoterCheck reports whether a replica that may be a voter has a check for which isMatch holds.
func (c *witnessChecks) hasVoterCheck(isMatch func(*witnessCheck) bool) bool {
	for _, r := range c.replicas {
		if isMatch(r.check) && r.check.mayVote(r.group.GetID()) {
			return true
		}
	}
	return false
}

// updateWitnessChecks runs once per interval.
func (s *Store) updateWitnessChecks() {
	s.checks.isOverdue = s.checks.hasVoterCheck(func(c *witnessCheck) bool { return !c.hasPassed && s.now.Sub(c.startedAt) > s.config.PeerTimeout })
	s.updateExclusions()
}

// listAwaitedNodes returns the nodes without which some replica cannot vote or campaign, in ascending order.
// It omits the round trip that the check of a new replica takes.
func (s *Store) listAwaitedNodes() (nodeIDs []meta.NodeID) {
	for _, r := range s.checks.replicas {
		if c := r.check; c.hasPassed {
			nodeIDs = append(nodeIDs, slices.DeleteFunc(c.floor.ListAhead(r.group.GetLastPosition()), s.peers.isLive)...)
		} else if c.isRecovered || s.now.Sub(c.startedAt) > s.config.PeerTimeout {
			nodeIDs = append(nodeIDs, r.listAwaited(r.listWitnesses())...)
		}
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}
