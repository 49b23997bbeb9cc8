package store

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

var (
	seedEntries = []raftpb.Entry{{Index: 5, Term: 2, Data: []byte("data")}, {Index: 6, Term: 2}}
	seedState   = replica.NewState(meta.RangeInfo{Leaseholder: 1, Descriptor: &meta.Descriptor{
		RangeID: 3, Span: meta.Span{Start: []byte("a"), End: []byte("b")}, Replicas: []meta.Replica{{NodeID: 1, ID: 1}},
	}})
)

// fuzzRoundTrip requires the seeds to survive recode unchanged, and recode to be idempotent on any input that it accepts.
func fuzzRoundTrip(f *testing.F, recode func([]byte) ([]byte, error), seeds ...[]byte) {
	for _, seed := range seeds {
		if recoded, err := recode(seed); err != nil || !bytes.Equal(recoded, seed) {
			f.Fatalf("seed %x became %x: %v", seed, recoded, err)
		}
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		canonical, err := recode(encoded)
		if err != nil {
			return
		}
		if again, err := recode(canonical); err != nil || !bytes.Equal(again, canonical) {
			t.Fatalf("%x became %x: %v", canonical, again, err)
		}
	})
}

func FuzzEnvelope(f *testing.F) {
	var seeds [][]byte
	for kind := range envelopeKindCount {
		e := envelope{
			kind: kind, rangeID: 3, from: 1, to: 2, applied: 4, floor: 99, origin: 5, destination: 6,
			splitKey: []byte("m"), splits: []replica.EntryID{{Index: 3, Term: 2}},
			message: raftpb.Message{Type: raftpb.MsgApp, Term: 2, Index: 4, Entries: seedEntries},
			witness: &witnessMessage{startEpoch: 2, applied: seedState.Descriptor, logged: []*meta.Descriptor{seedState.Descriptor}},
			order:   meta.Order{Replicas: []meta.NodeID{1, 2}, Leaseholder: 2},
		}
		seeds = append(seeds, e.appendTo(nil))
	}
	fuzzRoundTrip(f, func(encoded []byte) ([]byte, error) {
		var e envelope
		decoder := wire.NewDecoder(encoded)
		e.decodeFrom(decoder)
		return e.appendTo(nil), decoder.Finish()
	}, seeds...)
}

func FuzzBeacon(f *testing.F) {
	seed := beacon{
		status: beaconStatus{isAvailable: true, needsFullUpdate: true, sentAt: 77, clockLead: 5},
		update: closedts.Update{Epoch: 1, Sequence: 2, Closed: 70, Indexes: []closedts.RangeIndex{{RangeID: 3, Index: 4}}},
	}
	fuzzRoundTrip(f, func(encoded []byte) ([]byte, error) {
		b, err := decodeBeacon(encoded)
		return b.encodeBeacon(), err
	}, seed.encodeBeacon())
}

func FuzzLogRecord(f *testing.F) {
	var seeds [][]byte
	for _, kind := range []recordKind{recordAppend, recordSnapshot, recordDestroy} {
		record := logRecord{kind: kind, rangeID: 3, replicaID: 1, hardState: raftpb.HardState{Term: 2, Vote: 1, Commit: 5}, entries: seedEntries, snapshot: []byte("x")}
		seeds = append(seeds, record.AppendTo(nil))
	}
	watermarks := logRecord{kind: recordWatermarks, watermarks: closedts.Record{
		Streams:  []closedts.StreamTimestamp{{ID: closedts.StreamID{Sender: 2, Epoch: 4}, Closed: 70}},
		Replicas: []closedts.ReplicaWatermark{{RangeID: 3, ReplicaID: 1}},
	}}
	seeds = append(seeds, watermarks.AppendTo(nil))
	fuzzRoundTrip(f, func(encoded []byte) ([]byte, error) {
		record, err := decodeLogRecord(encoded)
		return record.AppendTo(nil), err
	}, seeds...)
}

func FuzzSnapshotMessage(f *testing.F) {
	offer := snapshotMessage{kind: snapshotOffer, transferID: 1 << 33, offer: snapshotHeader{from: 1, to: 2, leaderTerm: 3, state: seedState}}
	piece := snapshotMessage{kind: snapshotLastPiece, transferID: 1 << 33, sequence: 1, piece: []byte("piece")}
	fuzzRoundTrip(f, func(encoded []byte) ([]byte, error) {
		m, err := decodeSnapshotMessage(encoded)
		return m.encodeMessage(), err
	}, offer.encodeMessage(), piece.encodeMessage())
}

func FuzzSnapshot(f *testing.F) {
	fuzzRoundTrip(f, func(encoded []byte) ([]byte, error) {
		decoded, err := decodeSnapshot(encoded)
		if err != nil {
			return nil, err
		}
		recoded := wire.AppendBytes(decoded.state.AppendTo(nil), decoded.requests)
		for _, chunk := range decoded.chunks {
			recoded = wire.AppendBytes(recoded, chunk)
		}
		return recoded, decoded.validateSnapshot()
	}, wire.AppendBytes(wire.AppendBytes(seedState.AppendTo(nil), ""), ""))
}
