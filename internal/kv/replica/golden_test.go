package replica

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/golden"
)

func TestGoldenFormats(t *testing.T) {
	f := golden.Open(t)
	for kind := range CommandKind(len(commandTypes)) {
		if commandTypes[kind].appendBody != nil {
			golden.AddFormat(f, fmt.Sprintf("command %d", kind), func(c *Command) []byte {
				if c.Kind = kind; kind != CommandWrite {
					c.Writes = nil // They would change the encoded kind.
				}
				for i := range c.Writes {
					removeAdditions(&c.Writes[i].Step.Part)
				}
				return c.AppendTo(nil)
			})
		}
	}
	golden.AddFormat(f, "write with a request ID", func(w *StampedWrite) []byte {
		w.Nonce, w.Step = 0, nil
		return w.appendTo(nil)
	})
	put := StampedWrite{Write: meta.Write{Key: []byte("k"), Value: []byte("v")}, Timestamp: 5}
	f.AddLine("plain put: %x", (&Command{Kind: CommandWrite, Writes: []StampedWrite{put}}).AppendTo(nil))
	golden.AddFormat(f, "state", func(s *State) []byte { return s.AppendTo(nil) })
	golden.AddFormat(f, "retry record", func(r *retryRecord) []byte { return r.appendTo(nil) })
	golden.AddFormat(f, "records", func(transactions *Transactions) []byte {
		return (&Machine{Transactions: transactions, Requests: RequestState{MaxExpiredIssueTime: 2, Oldest: 3}}).AppendAllRecords(nil, clusterversion.First)
	})
	f.AddLine("transactions with Unmarked: %x", (&Transactions{bounds: CommitBounds{MultiKey: 4, Unmarked: 3}}).AppendTo(nil, clusterversion.UnmarkedCommitBounds))
}
