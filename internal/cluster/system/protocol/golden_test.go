package protocol

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/testing/golden"
)

func TestGoldenFormats(t *testing.T) {
	f := golden.Open(t)
	f.IgnoreExportOf("protocol.", "state.", "system.ViewUpdate")
	golden.AddFormat(f, "heartbeat request", func(r *Request) []byte {
		r.Origin, r.IsHeartbeat, r.Batch, r.Hints.IsReceived = r.Heartbeat.NodeID, true, DirectoryBatch{}, true
		clearHints(&r.Heartbeat.Report.Load)
		return golden.RequireRoundTrip(t, r, (*Request).EncodeRequest, DecodeRequest)
	})
	golden.AddFormat(f, "directory request", func(batch *DirectoryBatch) []byte {
		return golden.RequireRoundTrip(t, &Request{Origin: 1, ViewVersion: 2, Batch: *batch}, (*Request).EncodeRequest, DecodeRequest)
	})
	golden.AddFormat(f, "reply", func(r *Reply) []byte {
		r.Time.IsRestored = false
		return golden.RequireRoundTrip(t, r, (*Reply).EncodeReply, DecodeReply)
	})
	golden.AddFormat(f, "member message", func(report *MemberReport) []byte {
		return golden.RequireRoundTrip(t, &MemberMessage{
			Kind: MessageDiverged, Incarnation: 1, Overridden: []meta.NodeID{2}, Raft: raftpb.Message{From: 3, To: 4, Term: 5},
			Nonce: 6, ChunkIndex: 7, Chunk: []byte("chunk"), Absences: Absences{{9, 10, 11}}, Report: *report,
			Address: "address", BootCounter: 12, StoreID: system.StoreID{13},
		}, (*MemberMessage).EncodeMessage, DecodeMemberMessage)
	})
	message := raftpb.Message{Type: raftpb.MsgAppResp, From: 1, To: 2, Term: 3, LogTerm: 5, Index: 6, Commit: 7, Reject: true, RejectHint: 8}
	f.AddLine("raft message: %x", golden.RequireRoundTrip(t, &MemberMessage{Raft: message}, (*MemberMessage).EncodeMessage, DecodeMemberMessage))
}

// clearHints removes what a heartbeat sends as PlacementHints.
func clearHints(load *meta.NodeLoad) { new(PlacementHints).AddToLoad(load) }
