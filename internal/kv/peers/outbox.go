package peers

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

const (
	// promptDuration is how long acknowledgements to a peer stay urgent after its last urgent request.
	promptDuration = 200 * time.Millisecond
	// MaxDeferredBytes bounds the work that one deferred message causes, and maxOutboxBytes that of any message.
	MaxDeferredBytes = 128 << 10
	maxOutboxBytes   = 1 << 20
	// minBackgroundBytes is the size from which another thread encrypts a message and writes it to the socket.
	minBackgroundBytes = 192 << 10
)

// Urgency says who waits for an item of a message.
type Urgency uint8

// The levels of Urgency.
const (
	// UrgencyDeferred leaves with the next urgent item to the same peer, with the next Update, or after Outboxes.Deferral.
	UrgencyDeferred Urgency = iota
	// UrgencyReply is that of an acknowledgement for which the receiver may be waiting.
	UrgencyReply
	// UrgencyRequest asks the receiver not to defer its acknowledgements.
	UrgencyRequest
)

// outbox holds the next ChannelRaft message to one peer: a Header, and the items.
type outbox struct {
	message []byte
	// urgency is the highest of the items.
	urgency Urgency
	// averageBytes is a moving average of the size of the messages, and the first capacity of the next.
	averageBytes int
	// promptUntil is promptDuration after the peer's last message of UrgencyRequest.
	promptUntil hlc.Instant
	sender      eventloop.Stage
}

// Outboxes combines the items for each peer into one message per pass, or per Deferral.
type Outboxes struct {
	Network  meta.Network
	Executor eventloop.Executor
	// Now, StartEpoch and Epoch point to the owner's time, its Update.StartEpoch and its last epoch.
	Now               *hlc.Instant
	StartEpoch, Epoch *meta.Epoch
	// ReadmittedEpoch is the highest of this node that a peer has reported as started.
	ReadmittedEpoch meta.Epoch
	// HasEpochs is true once clusterversion.ExclusionCertificates is active.
	HasEpochs bool
	// HasCredits is true once clusterversion.PeerCredits is active. While IsIntakePaused is true, no credit is granted.
	HasCredits, IsIntakePaused bool
	// Deferral is the longest that an item waits, or zero if none is deferred.
	Deferral time.Duration

	// baseShareBytes is the lowest share of a peer.
	baseShareBytes int64
	// pending lists the peers whose outbox is not empty.
	pending []*Peer
	// flushAt is when the deferred items of all peers leave, in one wake-up. It is zero if there are none.
	flushAt hlc.Instant
}

// ReserveItem returns the next message to p, with capacity for sizeBytes. The caller appends one item to it.
func (ob *Outboxes) ReserveItem(p *Peer, level Urgency, sizeBytes int) *[]byte {
	o := &p.outbox
	if len(o.message) == 0 {
		ob.pending = append(ob.pending, p)
	} else if len(o.message) >= maxOutboxBytes {
		ob.sendMessage(p)
	}
	if len(o.message) == 0 {
		o.message, o.urgency = append(bufferpool.TakeBuffer(bufferpool.RoundSize(o.averageBytes)), 0), UrgencyDeferred
		if ob.HasCredits {
			o.message[0] = flagCredit
			o.message = append(o.message, make([]byte, creditHeaderBytes)...)
		}
		o.message = wire.AppendInt(wire.AppendInt(o.message, *ob.StartEpoch), p.RaftStream.GetSentSequence()+1)
		if ob.HasEpochs && ob.getLastEpoch() != *ob.StartEpoch {
			o.message[0] |= flagEpoch
			o.message = wire.AppendInt(o.message, ob.getLastEpoch())
		}
	}
	if level == UrgencyReply && ob.Deferral > 0 && *ob.Now >= o.promptUntil {
		level = UrgencyDeferred
	}
	o.urgency = max(o.urgency, level)
	o.message = bufferpool.GrowBuffer(o.message, sizeBytes)
	return &o.message
}

func (ob *Outboxes) getLastEpoch() meta.Epoch { return max(*ob.Epoch, ob.ReadmittedEpoch) }

// FlushMessages sends the messages that are due, and returns when the next will be.
func (ob *Outboxes) FlushMessages(now hlc.Instant, includesDeferred bool) hlc.Instant {
	if includesDeferred = includesDeferred || ob.flushAt != 0 && now >= ob.flushAt; includesDeferred {
		ob.flushAt = 0
	}
	deferred := ob.pending[:0]
	for _, p := range ob.pending {
		if includesDeferred || p.outbox.urgency != UrgencyDeferred || len(p.outbox.message) >= MaxDeferredBytes {
			ob.sendMessage(p)
		} else {
			deferred = append(deferred, p)
		}
	}
	if ob.pending = deferred; len(deferred) == 0 {
		ob.flushAt = 0
		return hlc.Never
	}
	if ob.flushAt == 0 {
		ob.flushAt = now.Add(ob.Deferral)
	}
	return ob.flushAt
}

func (ob *Outboxes) sendMessage(p *Peer) {
	o, message := &p.outbox, p.outbox.message
	if message[0] |= byte(o.urgency); UsesCredit(message) {
		ob.writeCreditHeader(p, message)
	}
	if len(message) < minBackgroundBytes && o.sender.IsIdle() {
		ob.Network.Send(p.ID, meta.ChannelRaft, message)
	} else {
		o.sender.Submit(ob.Executor.Go, func() { ob.Network.Send(p.ID, meta.ChannelRaft, message) })
	}
	p.RaftStream.RecordSend()
	o.message, o.averageBytes = nil, (o.averageBytes+len(o.message))/2
}
