package store

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

var (
	seedEntries = []raftpb.Entry{{Index: 5, Term: 2, Data: []byte("data")}, {Index: 6, Term: 2}}
	seedState   = replica.NewState(meta.RangeInfo{Leaseholder: 1, Descriptor: &meta.Descriptor{
		RangeID: 3, Span: meta.Span{Start: []byte("a"), End: []byte("b")}, Replicas: []meta.Replica{{NodeID: 1, ID: 1}},
	}})
)

func FuzzEnvelope(f *testing.F) {
	var seeds [][]byte
	for kind := range envelopeKindCount {
		e := envelope{
			kind: kind, rangeID: 3, from: 1, to: 2, applied: 4, maxClosed: 99, origin: 5, destination: 6,
			splitKey: []byte("m"), splits: []replica.EntryID{{Index: 3, Term: 2}},
			message:     raftpb.Message{Type: raftpb.MsgApp, Term: 2, Index: 4, Entries: seedEntries},
			verifier:    &restartCheckMessage{startEpoch: 2, applied: seedState.Descriptor, logged: []*meta.Descriptor{seedState.Descriptor}},
			certificate: &certificateMessage{},
			assignment:  meta.Assignment{Replicas: []meta.NodeID{1, 2}, Leaseholder: 2},
		}
		seeds = append(seeds, e.appendTo(nil))
	}
	testkit.FuzzRoundTrip(f, func(encoded []byte) ([]byte, error) {
		var e envelope
		decoder := wire.NewDecoder(encoded)
		if err := e.decodeFrom(decoder); err != nil {
			return nil, err
		}
		return e.appendTo(nil), decoder.Finish()
	}, seeds...)
}
