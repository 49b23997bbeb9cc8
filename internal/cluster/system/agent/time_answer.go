package agent

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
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
	r, err := protocol.DecodeReply(payload)
	return TimeAnswer{Sample: r.Time, Leader: r.Leader, Destination: r.Destination, Term: r.Term, Expiration: r.Record.Expiration}, err == nil && r.Outcome == protocol.OutcomeApplied
}
