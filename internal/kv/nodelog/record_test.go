package nodelog

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func FuzzRecord(f *testing.F) {
	var seeds [][]byte
	for _, kind := range []Kind{KindAppend, KindSnapshot, KindDestroy} {
		record := Record{
			Kind: kind, RangeID: 3, ReplicaID: 1,
			HardState: raftpb.HardState{Term: 2, Vote: 1, Commit: 5}, Entries: []raftpb.Entry{{Term: 2, Index: 5, Data: []byte("entry")}},
			Snapshot: []byte("x"), SnapshotAfter: 7,
		}
		seeds = append(seeds, record.AppendTo(nil))
	}
	watermarks := Record{Kind: KindWatermarks, Watermarks: closedts.Record{
		Streams:  []closedts.StreamTimestamp{{ID: closedts.StreamID{Sender: 2, Epoch: 4}, Closed: 70}},
		Replicas: []closedts.ReplicaWatermark{{RangeID: 3, ReplicaID: 1}},
	}}
	seeds = append(seeds, watermarks.AppendTo(nil))
	testkit.FuzzRoundTrip(f, func(encoded []byte) ([]byte, error) {
		record, err := DecodeRecord(encoded)
		return record.AppendTo(nil), err
	}, seeds...)
}
