package store

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
)

// confirmer runs the confirmations of all leaders.
type confirmer struct {
	*environment
	scheduler    *scheduler
	peers        *peerSet
	availability *availability
	outboxes     *outboxSet
}

// confirmations holds the strong reads that wait for proof that their leader had not been replaced when they began.
//
// The leader asks its voters for their term, in a round that starts after the read has. If a quorum has seen no
// higher term, no other leader existed when the read began. No clock takes part, and nothing is written.
// The reads of one pass share a round, and the rounds of all ranges share one message per peer.
// A round asks only the nearer of two followers, unless that one is late.
type confirmations struct {
	// waiting is in ascending order of round.
	waiting []pendingConfirmation
	// sentRound is the last round that has started, at sentAt.
	sentRound raftdriver.ConfirmationRound
	sentAt    hlc.Instant
	// soleRecipient is the only node that sentRound has asked, or zero if it has asked all voters.
	soleRecipient meta.NodeID
}

type pendingConfirmation struct {
	round   raftdriver.ConfirmationRound
	addedAt hlc.Instant
	done    func(*meta.Error)
}

// confirmLeadership calls done with nil once a quorum has confirmed that this replica led the range at the time of the call.
func (cf *confirmer) confirmLeadership(r *localReplica, done func(*meta.Error)) {
	c := &r.leader.confirmations
	c.waiting = append(c.waiting, pendingConfirmation{round: c.sentRound + 1, addedAt: cf.now, done: done})
	cf.scheduler.enqueueReplica(r)
}

// serveConfirmations starts a round if a read needs one or the last is overdue, and fails the reads that have waited too long.
func (cf *confirmer) serveConfirmations(r *localReplica) {
	if r.leader == nil || len(r.leader.confirmations.waiting) == 0 {
		return
	}
	c, now := &r.leader.confirmations, cf.now
	isLate := cf.detectLateRecipient(c)
	if c.waiting[len(c.waiting)-1].round > c.sentRound || now.Sub(c.sentAt) >= retransmitTimeout || isLate {
		if c.sentRound, c.sentAt, c.soleRecipient = c.sentRound+1, now, 0; !isLate {
			c.soleRecipient = cf.chooseSoleRecipient(r)
		}
		for i := range r.leader.followers {
			follower := &r.leader.followers[i]
			if follower.NodeID == c.soleRecipient || c.soleRecipient == 0 && follower.IsVoter() && cf.peers.IsLive(follower.NodeID) {
				cf.outboxes.sendToReplica(r, follower.Replica, &envelope{kind: envelopeTermRequest, term: r.leader.term, round: c.sentRound})
			}
		}
		r.finishConfirmedReads() // A sole voter is its own quorum.
	}
	for len(c.waiting) > 0 && (now.Sub(c.waiting[0].addedAt) >= waitTimeout || cf.availability.mayBeReplaced(r)) {
		c.finishOldest(cf.availability.newUnavailableError(r))
	}
	if len(c.waiting) > 0 {
		cf.scheduler.scheduleWake(r, min(now.Add(retransmitTimeout), cf.getAnswerDeadline(c)))
	}
}

// chooseSoleRecipient returns the node of the nearer follower if its answer alone makes a quorum and can be expected, or zero.
func (cf *confirmer) chooseSoleRecipient(r *localReplica) meta.NodeID {
	near, p := cf.peers.findNearFollower(r)
	if near == nil || !near.IsVoter() || r.state.Descriptor.IsJoint() || !p.IsLive() || cf.now < p.LateUntil {
		return 0
	}
	return near.NodeID
}

// getAnswerDeadline returns when the sole recipient becomes late for the oldest waiting read.
func (cf *confirmer) getAnswerDeadline(c *confirmations) hlc.Instant {
	if p := cf.peers.GetPeer(c.soleRecipient); p != nil {
		return c.waiting[0].addedAt.Add(p.GetRoundTrip() + lateMargin)
	}
	return hlc.Never
}

// detectLateRecipient marks the sole recipient as late if its deadline has passed, and reports that.
func (cf *confirmer) detectLateRecipient(c *confirmations) bool {
	isLate := cf.now >= cf.getAnswerDeadline(c)
	if isLate {
		cf.peers.GetPeer(c.soleRecipient).LateUntil = cf.now.Add(lateDuration)
	}
	return isLate
}

// reportTerm answers without a sync. Every vote that has left this node was synced first, and so is part of its term.
func (cf *confirmer) reportTerm(r *localReplica, leader meta.Replica, request *envelope) {
	term, _ := r.group.GetRole()
	cf.outboxes.sendToReplica(r, leader, &envelope{kind: envelopeTerm, term: request.term, round: request.round, hasHigherTerm: term > request.term})
}

func (r *localReplica) finishConfirmedReads() {
	c := &r.leader.confirmations
	for len(c.waiting) > 0 && r.leader.followers.HasConfirmed(r.state.Descriptor, c.waiting[0].round) {
		c.finishOldest(nil)
	}
}

// abandonConfirmations fails all waiting reads, at the end of the term.
func (cf *confirmer) abandonConfirmations(r *localReplica) {
	for c := &r.leader.confirmations; len(c.waiting) > 0; {
		c.finishOldest(cf.newNotLeaseholderError(r))
	}
}

func (c *confirmations) finishOldest(requestErr *meta.Error) {
	done := c.waiting[0].done
	if c.waiting[0], c.waiting = (pendingConfirmation{}), c.waiting[1:]; len(c.waiting) == 0 {
		c.waiting = nil
	}
	done(requestErr)
}
