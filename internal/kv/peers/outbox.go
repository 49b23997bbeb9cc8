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

// outbox holds the next ChannelRaft message to one peer: the highest urgency of its items in one byte,
// the sender's Update.StartEpoch, its peerhealth.MessageSequence, and the items of any number of ranges, in order.
type outbox struct {
	message []byte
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
	// Deferral is the longest that an item waits, or zero if none is deferred.
	Deferral time.Duration

	// pending lists the peers whose outbox is not empty.
	pending []*Peer
	// flushAt is when the deferred items of all peers leave, in one wake-up. It is zero if there are none.
	flushAt hlc.Instant
}

// ReserveItem returns the next message to p, with capacity for sizeBytes. The caller appends one item to it.
func (ob *Outboxes) ReserveItem(p *Peer, level Urgency, sizeBytes int, startEpoch meta.Epoch, now hlc.Instant) *[]byte {
	o := &p.outbox
	if len(o.message) == 0 {
		ob.pending = append(ob.pending, p)
	} else if len(o.message) >= maxOutboxBytes {
		ob.sendMessage(p)
	}
	if len(o.message) == 0 {
		o.message = wire.AppendInt(append(bufferpool.TakeBuffer(bufferpool.RoundSize(o.averageBytes)), byte(UrgencyDeferred)), startEpoch)
		o.message = wire.AppendInt(o.message, p.RaftStream.GetSentSequence()+1)
	}
	if level == UrgencyReply && ob.Deferral > 0 && now >= o.promptUntil {
		level = UrgencyDeferred
	}
	o.message[0] = max(o.message[0], byte(level))
	o.message = bufferpool.GrowBuffer(o.message, sizeBytes)
	return &o.message
}

// FlushMessages sends the messages that are due, and returns when the next will be.
func (ob *Outboxes) FlushMessages(now hlc.Instant, includesDeferred bool) hlc.Instant {
	if includesDeferred = includesDeferred || ob.flushAt != 0 && now >= ob.flushAt; includesDeferred {
		ob.flushAt = 0
	}
	deferred := ob.pending[:0]
	for _, p := range ob.pending {
		if message := p.outbox.message; includesDeferred || Urgency(message[0]) != UrgencyDeferred || len(message) >= MaxDeferredBytes {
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
	if len(message) < minBackgroundBytes && o.sender.IsIdle() {
		ob.Network.Send(p.ID, meta.ChannelRaft, message)
	} else {
		o.sender.Submit(ob.Executor.Go, func() { ob.Network.Send(p.ID, meta.ChannelRaft, message) })
	}
	p.RaftStream.RecordSend()
	o.message, o.averageBytes = nil, (o.averageBytes+len(o.message))/2
}

// ReadUrgency consumes the first byte of a message from p.
func (p *Peer) ReadUrgency(decoder *wire.Decoder, now hlc.Instant) {
	if wire.ReadInt[Urgency](decoder) == UrgencyRequest {
		p.outbox.promptUntil = now.Add(promptDuration)
	}
}
