package member

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/testing/golden"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestGoldenFormats(t *testing.T) {
	f := golden.Open(t)
	initial, err := state.NewInitial(system.InitRequest{
		ClusterID:   "test",
		Nodes:       []system.JoinRequest{{StoreID: system.StoreID{1}, Region: "a", Address: "one"}, {StoreID: system.StoreID{2}, Region: "b", Address: "two"}},
		FirstMember: 1,
		SplitKeys:   [][]byte{[]byte("m")},
	})
	testkit.RequireNoError(t, err)
	chunk, _ := state.NewSnapshotEncoder(initial).EncodeChunk(1 << 20)
	f.AddLine("chunk record: %x", encodeChunkRecord(0, chunk))
	f.AddLine("member record: %x", encodeMemberRecord(2, true))
	f.AddLine("exclusion record: %x", encodeExclusionRecord(protocol.Absences{{NodeID: 2, Epoch: 3, Version: 4}}, []meta.NodeID{6}))
	entries := []raftpb.Entry{{Index: 6, Term: 7, Data: []byte("data")}}
	f.AddLine("raft record: %x", encodeRaftRecord(snapshotInstall, raftpb.HardState{Term: 3, Vote: 4, Commit: 5}, entries))
}
