package restartcheck

import (
	"math"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// GetNodeFunc returns the last known record of a node. Node IDs are dense, and start at 1.
type GetNodeFunc func(meta.NodeID) (record meta.NodeRecord, isKnown bool)

func (getNode GetNodeFunc) visitAll(visit func(meta.NodeRecord)) {
	for record, isKnown := getNode(1); isKnown; record, isKnown = getNode(record.ID + 1) {
		visit(record)
	}
}

// Check decides which verifiers the replica of a range waits for, and when it asks them.
// The voters that the replica knows may have been replaced, so it collects the descriptors that the verifiers report.
type Check struct {
	Bounds
	self meta.Replica
	// applied is the newest descriptor that any replica is known to have applied, and logged holds the later ones in their logs.
	applied *meta.Descriptor
	logged  []*meta.Descriptor
	// destroyedIDs are the members that have answered in PhaseDestroyed.
	destroyedIDs []meta.ReplicaID

	// requestedAt is when the verifiers were last asked, or zero if they have changed since.
	requestedAt   hlc.Instant
	retryInterval time.Duration
}

// NewCheck starts the check of self, which is in term and has applied descriptor.
func NewCheck(self meta.Replica, term meta.Term, descriptor *meta.Descriptor) Check {
	c := Check{Bounds: NewBounds(term), self: self, applied: descriptor}
	c.updateVoters()
	return c
}

// GetDescriptorVersion returns that of the newest descriptor that is known to be applied.
func (c *Check) GetDescriptorVersion() meta.DescriptorVersion { return c.applied.Version }

// AddDescriptors takes a descriptor that some replica has applied, or nil, and the later ones in its log. It returns the result of SetVoters.
func (c *Check) AddDescriptors(applied *meta.Descriptor, logged []*meta.Descriptor) (hasRemovedVoter bool) {
	hasChanged := false
	if applied != nil && applied.Version > c.applied.Version {
		c.applied, hasChanged = applied, true
	}
	for _, descriptor := range logged {
		isKnown := descriptor.Version <= c.applied.Version || slices.ContainsFunc(c.logged, func(other *meta.Descriptor) bool {
			return other.Version == descriptor.Version && slices.Equal(other.Replicas, descriptor.Replicas)
		})
		if !isKnown {
			c.logged, hasChanged = append(c.logged, descriptor), true
		}
	}
	c.logged = slices.DeleteFunc(c.logged, func(descriptor *meta.Descriptor) bool { return descriptor.Version <= c.applied.Version })
	if !hasChanged {
		return false
	}
	c.requestedAt = 0
	return c.updateVoters()
}

func (c *Check) updateVoters() (hasRemovedVoter bool) {
	voters := make([]meta.NodeID, 0, len(c.applied.Replicas))
	for _, descriptor := range c.listDescriptors() {
		for _, member := range descriptor.Replicas {
			if member.IsVoter() && !slices.Contains(voters, member.NodeID) {
				voters = append(voters, member.NodeID)
			}
		}
	}
	return c.SetVoters(voters)
}

// GetDescriptorsToRelay returns the arguments of AddDescriptors for a verifier without a replica, or nil if its first answer is final.
func (c *Check) GetDescriptorsToRelay() (applied *meta.Descriptor, logged []*meta.Descriptor) {
	if !c.hasLargeQuorum() {
		return nil, nil
	}
	return c.applied, slices.Clone(c.logged)
}

func (c *Check) listDescriptors() []*meta.Descriptor {
	return append([]*meta.Descriptor{c.applied}, c.logged...)
}

// IsVoter reports whether a node votes in the newest applied descriptor.
func (c *Check) IsVoter(nodeID meta.NodeID) bool {
	member, isMember := c.applied.FindNode(nodeID)
	return isMember && member.IsVoter()
}

// MayVote reports whether the replica is a voter in any descriptor that may be in force.
func (c *Check) MayVote() bool {
	return slices.ContainsFunc(c.listDescriptors(), func(descriptor *meta.Descriptor) bool {
		member, isMember := descriptor.FindReplica(c.self.ID)
		return isMember && member.IsVoter()
	})
}

// ListVerifiers returns the other voters and promotion candidates, apart from the excluded ones and those that an operator has ruled out.
func (c *Check) ListVerifiers(getNode GetNodeFunc, isExcluded func(meta.NodeID) bool) (verifiers []meta.Replica) {
	add := func(member meta.Replica) {
		record, isKnown := getNode(member.NodeID)
		isRuledOut := isKnown && !record.CanBeVerifier() || isExcluded(member.NodeID)
		if member.NodeID != c.self.NodeID && !isRuledOut && !containsNode(verifiers, member.NodeID) {
			verifiers = append(verifiers, member)
		}
	}
	for _, descriptor := range c.listDescriptors() {
		for _, member := range descriptor.Replicas {
			if member.IsVoter() {
				add(member)
			}
		}
	}
	// A sole voter adds other voters alone, so any node may have become one.
	if own, _ := c.applied.FindReplica(c.self.ID); c.applied.CountVoters() == 1 && own.IsVoter() {
		getNode.visitAll(func(record meta.NodeRecord) { add(meta.Replica{NodeID: record.ID, ID: math.MaxUint64}) })
	}
	for _, member := range c.listPromotionCandidates(getNode) {
		add(member)
	}
	return verifiers
}

// HasOtherCandidate reports whether a node that may be a verifier is no voter in the newest applied descriptor.
func (c *Check) HasOtherCandidate(getNode GetNodeFunc) bool {
	for record, isKnown := getNode(1); isKnown; record, isKnown = getNode(record.ID + 1) {
		if record.CanBeVerifier() && !c.IsVoter(record.ID) {
			return true
		}
	}
	return false
}

func containsNode(members []meta.Replica, nodeID meta.NodeID) bool {
	return slices.ContainsFunc(members, func(member meta.Replica) bool { return member.NodeID == nodeID })
}

// RestrictReports drops the reports of nodes other than verifiers, and ignores the logs of those that cannot be elected.
func (c *Check) RestrictReports(verifiers []meta.Replica) {
	c.RemoveReports(func(nodeID meta.NodeID) bool { return !containsNode(verifiers, nodeID) })
	c.IgnoreLogs(func(nodeID meta.NodeID) bool { return !c.IsVoter(nodeID) && c.applied.CountVoters() > 1 })
}

// HasAllReports reports whether every verifier has answered, in any phase.
func (c *Check) HasAllReports(verifiers []meta.Replica) bool {
	return !slices.ContainsFunc(verifiers, func(member meta.Replica) bool { return !c.HasReport(member.NodeID) })
}

// ListAwaited returns the verifiers that have given no answer and the voters that have given no final one, or none if the others suffice.
func (c *Check) ListAwaited(verifiers []meta.Replica, getNode GetNodeFunc, hasUnappliedEntries bool) (awaited []meta.NodeID) {
	for _, member := range verifiers {
		if !c.HasReport(member.NodeID) || member.IsVoter() && !c.HasFinalAnswer(member.NodeID) {
			awaited = append(awaited, member.NodeID)
		}
	}
	// A learner has never counted, unless the voters that are awaited or may have lost their state can have promoted it among themselves.
	// But a leader that counts on its forgotten acknowledgement could make it commit unapplied entries of another term.
	mayHaveBeenPromoted := slices.ContainsFunc(c.listDescriptors(), func(descriptor *meta.Descriptor) bool {
		return descriptor.HasQuorum(func(member meta.Replica) bool {
			return slices.Contains(awaited, member.NodeID) || c.mayHaveLostState(member.NodeID, getNode)
		})
	})
	if c.MayVote() || mayHaveBeenPromoted || hasUnappliedEntries {
		return awaited
	}
	return nil
}

// StartRequest reports whether the verifiers must be asked now, and returns when it must be called next. The interval doubles
// from minInterval to maxInterval. It starts over once the verifiers have changed, or an awaited one has returned, at returnedAt.
func (c *Check) StartRequest(now, returnedAt hlc.Instant, minInterval, maxInterval time.Duration) (isDue bool, nextAt hlc.Instant) {
	if !c.HasRequestedSince(returnedAt) {
		c.retryInterval = 0
	}
	if isDue = now.Sub(c.requestedAt) >= c.retryInterval; isDue {
		c.requestedAt, c.retryInterval = now, min(max(2*c.retryInterval, minInterval), maxInterval)
	}
	return isDue, c.requestedAt.Add(c.retryInterval)
}

// HasRequestedSince reports whether the current verifiers have been asked at or after instant.
func (c *Check) HasRequestedSince(instant hlc.Instant) bool {
	return c.requestedAt != 0 && c.requestedAt >= instant
}
