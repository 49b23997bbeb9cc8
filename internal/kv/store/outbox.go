package store

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
)

// A request waits only for the nearer of two followers. So envelopes to the farther one, and its acknowledgements,
// are deferred: they leave with the next urgent envelope to the same peer, with the next beacon, or after a delay.
const (
	// periodsPerDeferral makes that delay 48 ms at the longest pacing period, and nothing on a quiet local network.
	periodsPerDeferral = 12
	// A follower is late if it takes lateMargin longer than its round trip. For lateDuration, nothing then relies on it alone.
	lateMargin   = 50 * time.Millisecond
	lateDuration = 500 * time.Millisecond
	// promptDuration is how long acknowledgements to a peer stay urgent after its last urgent request.
	promptDuration = 200 * time.Millisecond

	minOutboxBytes = 256
	// maxDeferredBytes bounds the work that one deferred message causes, and maxOutboxBytes that of any message.
	maxDeferredBytes = 128 << 10
	maxOutboxBytes   = 1 << 20
	// minBackgroundBytes is the size from which another thread encrypts a message and writes it to the socket.
	minBackgroundBytes = 192 << 10
)

// urgency says who waits for an envelope.
type urgency uint8

const (
	urgencyDeferred urgency = iota
	// urgencyReply is that of an acknowledgement for which the receiver may be waiting.
	urgencyReply
	// urgencyRequest asks the receiver not to defer its acknowledgements.
	urgencyRequest
)

// outbox holds the next ChannelRaft message to one peer: the highest urgency of its envelopes in one byte,
// the sender's witnessChecks.startEpoch, and the envelopes of any number of ranges, in order.
type outbox struct {
	message []byte
	// averageBytes is a moving average of the size of the messages, which sizes the next.
	averageBytes int
	// promptUntil is promptDuration after the peer's last message of urgencyRequest.
	promptUntil hlc.Instant
	// lateUntil is lateDuration after the peer was last found late.
	lateUntil hlc.Instant
	sender    eventloop.Stage
}

// outboxSet lists the peers whose outbox is not empty.
type outboxSet struct {
	pending []*peer
	// deferral is the longest that an envelope waits, or zero if none is deferred.
	deferral time.Duration
	// flushAt is when the deferred envelopes of all peers leave, in one wake-up. It is zero if there are none.
	flushAt hlc.Instant
}

// flushMessages sends the messages that are due, and returns when the next will be.
func (o *outboxSet) flushMessages(deps *Dependencies, now hlc.Instant, includesDeferred bool) hlc.Instant {
	if includesDeferred = includesDeferred || o.flushAt != 0 && now >= o.flushAt; includesDeferred {
		o.flushAt = 0
	}
	deferred := o.pending[:0]
	for _, p := range o.pending {
		if message := p.outbox.message; includesDeferred || urgency(message[0]) != urgencyDeferred || len(message) >= maxDeferredBytes {
			p.flushOutbox(deps)
		} else {
			deferred = append(deferred, p)
		}
	}
	if o.pending = deferred; len(deferred) == 0 {
		o.flushAt = 0
		return hlc.Never
	}
	if o.flushAt == 0 {
		o.flushAt = now.Add(o.deferral)
	}
	return o.flushAt
}

func (p *peer) flushOutbox(deps *Dependencies) {
	o, message := &p.outbox, p.outbox.message
	if len(message) < minBackgroundBytes && o.sender.IsIdle() {
		deps.Network.Send(p.id, meta.ChannelRaft, message)
	} else {
		o.sender.Submit(deps.Executor.Go, func() { deps.Network.Send(p.id, meta.ChannelRaft, message) })
	}
	o.message, o.averageBytes = nil, (o.averageBytes+len(o.message))/2
}

// sendEnvelope sends e at the end of this pass.
func (s *Store) sendEnvelope(to meta.NodeID, e *envelope) { s.queueEnvelope(to, e, urgencyRequest) }

func (s *Store) queueEnvelope(to meta.NodeID, e *envelope, level urgency) {
	if s.err != nil || !s.canExchange(to, e.kind) {
		return
	}
	p := s.peers.getOrCreate(to)
	o := &p.outbox
	if len(o.message) == 0 {
		s.outboxes.pending = append(s.outboxes.pending, p)
	} else if len(o.message) >= maxOutboxBytes {
		p.flushOutbox(&s.deps)
	}
	if len(o.message) == 0 {
		o.message = wire.AppendInt(append(bufferpool.TakeBuffer(o.averageBytes+o.averageBytes/4+minOutboxBytes), byte(urgencyDeferred)), s.checks.startEpoch)
	}
	if level == urgencyReply && s.outboxes.deferral > 0 && s.now >= o.promptUntil {
		level = urgencyDeferred
	}
	o.message[0] = max(o.message[0], byte(level))
	o.message = e.appendTo(o.message)
}

// readUrgency consumes the first byte of a peer's message.
func (o *outbox) readUrgency(decoder *wire.Decoder, now hlc.Instant) {
	if wire.ReadInt[urgency](decoder) == urgencyRequest {
		o.promptUntil = now.Add(promptDuration)
	}
}

// getUrgency classifies an envelope from this replica to another.
func (r *localReplica) getUrgency(to meta.ReplicaID, e *envelope) urgency {
	isRaft := e.kind == envelopeRaft
	switch {
	case e.kind == envelopeTerm && !e.hasHigherTerm, isRaft && e.message.Type == raftpb.MsgAppResp && !e.message.Reject:
		return urgencyReply
	case (e.kind == envelopeTermRequest || isRaft && e.message.Type == raftpb.MsgApp) && r.canDeferFollower(to):
		return urgencyDeferred
	}
	return urgencyRequest
}

// canDeferFollower reports whether the range is in its steady state, and gets its majority sooner without the given follower.
func (r *localReplica) canDeferFollower(id meta.ReplicaID) bool {
	s := r.store
	near, nearPeer := r.findNearFollower()
	if near == nil || near.ID == id || s.outboxes.deferral == 0 || !nearPeer.isLive || s.now < nearPeer.outbox.lateUntil {
		return false
	}
	// Under overload, flow control waits for every voter.
	if r.leader.handover != nil || r.state.Descriptor.IsJoint() || s.admission.isLimiting(s.now) {
		return false
	}
	for i := range r.leader.followers {
		follower := &r.leader.followers[i]
		if follower.IsLearner || follower.Applied < max(r.leader.controlIndex, r.group.Log.GetCompactedIndex(), 1) {
			return false
		}
	}
	return true
}

// findNearFollower returns the follower with the shorter round trip, or nil unless this replica leads two.
func (r *localReplica) findNearFollower() (*raftdriver.Follower, *peer) {
	if r.leader == nil || len(r.leader.followers) != 2 {
		return nil, nil
	}
	followers := r.leader.followers
	first, second := r.store.peers.getPeer(followers[0].NodeID), r.store.peers.getPeer(followers[1].NodeID)
	if first.baseRoundTrip <= second.baseRoundTrip {
		return &followers[0], first
	}
	return &followers[1], second
}

// detectLateFollower runs before a report that some follower has applied an index is recorded.
func (r *localReplica) detectLateFollower(applied meta.LogIndex) {
	now := r.store.now
	near, p := r.findNearFollower()
	if near != nil && near.Applied != 0 && near.Applied < applied && now.Sub(near.WaitingSince) > p.baseRoundTrip+lateMargin {
		p.outbox.lateUntil = now.Add(lateDuration)
	}
}
