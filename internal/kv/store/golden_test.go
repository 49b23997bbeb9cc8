package store

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/kv/nodelog"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
	"github.com/tidemark-db/tidemark/internal/testing/golden"
)

func TestGoldenFormats(t *testing.T) {
	f := golden.Open(t)
	for kind := range envelopeKindCount {
		golden.AddFormat(f, fmt.Sprintf("envelope %d", kind), func(e *envelope) []byte {
			e.kind, e.message.Type, e.verifier.status.Phase = kind, raftpb.MsgApp, restartcheck.PhaseUnknown
			return e.appendTo(nil)
		})
	}
	for phase := restartcheck.PhaseCollecting; phase <= restartcheck.PhaseDestroyed; phase++ {
		golden.AddFormat(f, fmt.Sprintf("verifier status %d", phase), func(status *restartcheck.VerifierStatus) []byte {
			status.Phase = phase
			return status.AppendTo(nil)
		})
	}
	for kind := range nodelog.KindIncarnations + 1 {
		golden.AddFormat(f, fmt.Sprintf("log record %d", kind), func(record *nodelog.Record) []byte {
			record.Kind = kind
			return record.AppendTo(nil)
		})
	}
	golden.AddFormat(f, "peer update with closed timestamps", (*peers.Update).Encode)
	for kind := range inquiryRedirect + 1 {
		golden.AddFormat(f, fmt.Sprintf("inquiry %d", kind), func(m *inquiryMessage) []byte {
			m.kind, m.origin, m.vote.StampedThrough = kind, 0, 0
			return m.appendTo(nil)
		})
	}
	golden.AddFormat(f, "relayed inquiry", func(m *inquiryMessage) []byte {
		m.kind = inquiryQuery
		return m.appendTo(nil)
	})
}
