package protocol

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	"github.com/tidemark-db/tidemark/internal/testing/golden"
)

var sampleRanges = []meta.RangeInfo{{
	Descriptor:  &meta.Descriptor{RangeID: 1, Version: 1, Span: meta.Span{End: []byte("m")}, Replicas: []meta.Replica{{NodeID: 1, ID: 1}}},
	Leaseholder: 1,
}}

func FuzzDecodeRequest(f *testing.F) {
	golden.FuzzCodec(f, (*Request).EncodeRequest, DecodeRequest,
		&Request{Origin: 2, ViewVersion: 3, IsHeartbeat: true, Heartbeat: state.HeartbeatCommand{NodeID: 2, Heartbeat: liveness.Heartbeat{Incarnation: 3, Counter: 5}, Address: "a"},
			Hints:     PlacementHints{HotRanges: []meta.RangeLoad{{RangeID: 1, RequestsPerSecond: 2}}, Degradation: &peerhealth.Degradation{Measured: 1}},
			EpochEnds: []EpochEndRequest{{1, 2, true}}},
		&Request{Origin: 2, Batch: DirectoryBatch{ID: 5, Update: state.UpdateDirectoryCommand{Ranges: sampleRanges, AllocatesRangeIDs: true}, Lookups: []RangeLookup{{1, 2}}}})
}

func FuzzDecodeReply(f *testing.F) {
	golden.FuzzCodec(f, (*Reply).EncodeReply, DecodeReply, &Reply{
		Destination: 1, Leader: 2, Term: 3, View: system.ViewUpdate{BaseVersion: 1, Version: 2, Nodes: []meta.NodeRecord{{ID: 2, Region: "b"}}}, Outcome: OutcomeStaleDisk, Incarnation: 4,
		Record:  liveness.Record{Epoch: 5, IsLive: true, Expiration: 6, EndedExpiration: 7, Incarnation: 8, Counter: 9},
		BatchID: 10, FirstRangeID: 11, OmittedCount: 12, UnchangedIDs: []meta.RangeID{13},
		Entries: sampleRanges, Assignments: []meta.Assignment{{RangeID: 1, Replicas: []meta.NodeID{1, 2}, Leaseholder: 2}},
	})
}

func FuzzDecodeMemberMessage(f *testing.F) {
	golden.FuzzCodec(f, (*MemberMessage).EncodeMessage, DecodeMemberMessage,
		&MemberMessage{
			Kind: MessageChunk, Incarnation: 3, Nonce: 4, ChunkIndex: 5, Chunk: []byte("chunk"), Absences: Absences{{1, 2, 3}},
			Report: MemberReport{Voters: state.VoterConfig{Current: []state.MemberID{6}, Previous: []state.MemberID{1}}, Promotions: []Promotion{{7, 8}}, Standings: []Standing{StandingEnded}},
		},
		&MemberMessage{Raft: raftpb.Message{Type: raftpb.MsgApp, From: 1, To: 2, Term: 3, Entries: []raftpb.Entry{{Index: 4, Data: []byte("data")}}}})
}
