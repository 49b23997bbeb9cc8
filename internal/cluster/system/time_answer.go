package system

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// TimeAnswer is what the answer to a committed heartbeat says of the cluster time. The simulation checks it against real time.
type TimeAnswer struct {
	hlc.Sample
	Leader, Destination meta.NodeID
	Term                meta.Term
	Expiration          hlc.Timestamp
}

// DecodeTimeAnswer returns false unless payload, a message on ChannelSystemReply, is such an answer.
func DecodeTimeAnswer(payload []byte) (TimeAnswer, bool) {
	r, err := decodeReply(payload)
	return TimeAnswer{Sample: r.time, Leader: r.leader, Destination: r.destination, Term: r.term, Expiration: r.record.Expiration}, err == nil && r.outcome == outcomeApplied
}
