package store

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/kv/flowcontrol"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

// A request waits only for the nearer of two followers. So envelopes to the farther one, and its acknowledgements,
// are deferred: they leave with the next urgent envelope to the same peer, with the next update, or after a delay.
const (
	// periodsPerDeferral makes that delay 48 ms at the longest pacing period.
	periodsPerDeferral = 12
	// From minDeferralWriteRate applied writes a second, the delay is at least minDeferral, so that several writes share
	// the farther follower's sync and messages. A quieter node on a local network defers nothing.
	minDeferralWriteRate = 200
	minDeferral          = 16 * time.Millisecond
	// A follower is late if it takes lateMargin longer than its round trip. For lateDuration, nothing then relies on it alone.
	lateMargin   = 50 * time.Millisecond
	lateDuration = 500 * time.Millisecond
)

// outboxSet addresses envelopes, and decides who may get them and how soon.
type outboxSet struct {
	*environment
	admission  *flowcontrol.Controller
	health     *health
	exclusions *restartcheck.Exclusions
	peers      *peerSet

	peers.Outboxes
}

// sendEnvelope sends e at the end of this pass.
func (ob *outboxSet) sendEnvelope(to meta.NodeID, e *envelope) {
	ob.queueEnvelope(to, e, peers.UrgencyRequest)
}

func (ob *outboxSet) queueEnvelope(to meta.NodeID, e *envelope, level peers.Urgency) {
	if ob.err != nil || !ob.canExchange(to, e.kind) {
		return
	}
	p := ob.peers.GetOrCreate(to)
	message := ob.ReserveItem(p, level, e.estimateSize())
	ob.SpendCredit(p, raftdriver.GetCreditBytes(e.message.Entries))
	*message = e.appendTo(*message)
	prefetch.LoadSpare(*message)
}

// getUrgency classifies an envelope from this replica to another.
func (ob *outboxSet) getUrgency(r *localReplica, to meta.ReplicaID, e *envelope) peers.Urgency {
	isRaft := e.kind == envelopeRaft
	switch {
	case e.kind == envelopeTerm && !e.hasHigherTerm, isRaft && e.message.Type == raftpb.MsgAppResp && !e.message.Reject:
		return peers.UrgencyReply
	case isRaft && e.message.Type == raftpb.MsgApp && ob.canDeferFollower(r, to):
		return peers.UrgencyDeferred
	}
	return peers.UrgencyRequest
}

// canDeferFollower reports whether the range is in its steady state, and gets its majority sooner without the given follower.
func (ob *outboxSet) canDeferFollower(r *localReplica, id meta.ReplicaID) bool {
	near, nearPeer := ob.peers.findNearFollower(r)
	if near == nil || near.ID == id || ob.Deferral == 0 || !nearPeer.IsLive() || nearPeer.Status.IsDegraded || ob.now < nearPeer.LateUntil {
		return false
	}
	// Under overload, flow control waits for every voter.
	if r.leader.handover != nil || r.state.Descriptor.IsJoint() || ob.admission.IsLimiting(ob.now) {
		return false
	}
	for i := range r.leader.followers {
		follower := &r.leader.followers[i]
		if follower.IsNonVoter() && follower.ID != id {
			continue
		}
		if follower.IsLearner() || follower.Applied < max(r.leader.controlIndex, r.group.Log.GetCompactedIndex(), 1) {
			return false
		}
	}
	return true
}

// sendToReplica addresses e from this replica to another. The applied index must be visible in storage.
func (ob *outboxSet) sendToReplica(r *localReplica, to meta.Replica, e *envelope) {
	if r.isAwaitingVerifiers() && (e.kind == envelopeRaft || e.kind == envelopeApplied) {
		return
	}
	e.rangeID, e.from, e.to, e.applied = r.getRangeID(), r.group.GetID(), to.ID, r.state.AppliedIndex
	ob.queueEnvelope(to.NodeID, e, ob.getUrgency(r, to.ID, e))
}

// sendToNode sends e to the range's replica on another node, if there is one.
func (ob *outboxSet) sendToNode(r *localReplica, nodeID meta.NodeID, e *envelope) {
	if member, isMember := r.state.Descriptor.FindNode(nodeID); isMember && member.ID != r.group.GetID() {
		ob.sendToReplica(r, member, e)
	}
}

func (ob *outboxSet) sendRemovalNotice(r *localReplica, to meta.Replica) {
	ob.sendToReplica(r, to, &envelope{kind: envelopeRemoved, splits: r.state.ListSplitEntries(), spanEnd: r.state.Descriptor.Span.End})
}

// canExchange reports whether an envelope may pass between this node and another, in either direction.
// An unverified disk is no verifier: it may be an outdated copy or belong to another history, while the current one still exists.
func (ob *outboxSet) canExchange(nodeID meta.NodeID, kind envelopeKind) bool {
	return ob.health.isVerified() && (envelopeTypes[kind].ignoresExclusion || !ob.exclusions.IsExcluded(nodeID))
}
