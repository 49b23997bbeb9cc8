package peers

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
)

// Update is the one message that a node sends each peer per interval: its closed timestamp update,
// and everything that failure detection needs.
type Update struct {
	Status peerhealth.Status
	// StartEpoch is the first epoch of the sender's process, or zero.
	StartEpoch  meta.Epoch
	WaitVersion WaitVersion
	// Closed has epoch zero until the sender has an epoch.
	Closed closedts.Update
}

// Encode returns the message.
func (u *Update) Encode() []byte {
	buffer := u.Status.AppendTo(make([]byte, 0, 96+8*len(u.Closed.Indexes)))
	return u.Closed.AppendTo(wire.AppendInt(wire.AppendInt(buffer, u.StartEpoch), u.WaitVersion))
}

// DecodeUpdate reverses Encode.
func DecodeUpdate(payload []byte) (Update, error) {
	decoder := wire.NewDecoder(payload)
	u := Update{Status: peerhealth.DecodeStatus(decoder), StartEpoch: wire.ReadInt[meta.Epoch](decoder)}
	u.WaitVersion, u.Closed = wire.ReadInt[WaitVersion](decoder), closedts.DecodeUpdate(decoder)
	return u, decoder.Finish()
}
