package peers

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
)

// Header is the start of a ChannelRaft message: one byte with the highest Urgency of its items and the flags, a creditHeader
// from clusterversion.PeerCredits on, StartEpoch, a sequence number and perhaps Epoch. The items of any number of ranges follow, in order.
type Header struct {
	// StartEpoch is the sender's Update.StartEpoch.
	StartEpoch meta.Epoch
	// Epoch is one that the sender had started when it sent the message. From clusterversion.ExclusionCertificates on, it is the last that the sender knows of.
	Epoch meta.Epoch

	flags     uint8
	credit    creditHeader
	sequence  peerhealth.MessageSequence
	sizeBytes int
}

// DecodeHeader consumes the header from the decoder of a whole message.
func DecodeHeader(decoder *wire.Decoder) (header Header) {
	header.sizeBytes, header.flags = decoder.GetRemainingSize(), wire.ReadInt[uint8](decoder)
	if header.flags&flagCredit != 0 {
		header.credit = decodeCreditHeader(decoder)
	}
	header.StartEpoch, header.sequence = wire.ReadInt[meta.Epoch](decoder), wire.ReadInt[peerhealth.MessageSequence](decoder)
	if header.Epoch = header.StartEpoch; header.flags&flagEpoch != 0 {
		header.Epoch = wire.ReadInt[meta.Epoch](decoder)
	}
	return header
}

// RecordHeader takes the header of a message from the current process of p.
func (p *Peer) RecordHeader(header *Header, now hlc.Instant) {
	if Urgency(header.flags&urgencyMask) == UrgencyRequest {
		p.outbox.promptUntil = now.Add(promptDuration)
	}
	p.RaftStream.RecordReceipt(header.sequence, header.sizeBytes)
	if header.flags&flagCredit != 0 {
		p.credit.recordHeader(header)
	}
}
