package dataprotocol

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/golden"
)

func TestGoldenFormats(t *testing.T) {
	const callID = 9
	f := golden.Open(t)
	golden.AddFormat(f, "hello", func(h *Hello) []byte { return h.AppendTo(nil) })
	golden.AddFormat(f, "pong", func(p *Pong) []byte {
		return AppendPong(nil, Pong{Reading: p.Reading, IsCold: p.IsCold, Version: p.Version})
	})
	golden.AddFormat(f, "recorded pong", func(p *Pong) []byte { return AppendPong(nil, *p) })
	golden.AddFormat(f, "read", func(r *ReadRequest) []byte { return r.AppendTo(nil, callID) })
	golden.AddFormat(f, "rows", func(result *meta.ReadResult) []byte {
		rows := AppendRow(AppendRow(BeginRows(nil, callID), []byte("a"), []byte("v"), 5, 0), []byte("b"), nil, 6, 7)
		return EndRows(rows, 0, *result, sampleRanges)
	})
	golden.AddFormat(f, "write", func(w *WriteRequest) []byte { return w.AppendTo(nil, callID) })
	f.AddLine("put: %x", sampleWrite.AppendTo(nil, callID))
	golden.AddFormat(f, "write reply", func(w *WriteRequest) []byte { return AppendWriteReply(nil, callID, 5, -6, w.IsIncrement) })
	golden.AddFormat(f, "resolve", func(r *meta.Resolve) []byte { return AppendResolve(nil, callID, r) })
	golden.AddFormat(f, "resolved", func(r *meta.ResolveResult) []byte { return AppendResolved(nil, callID, *r) })
	golden.AddFormat(f, "step", func(r *meta.StepRequest) []byte {
		r.Part.AbsentSince = 0 // It would replace the checks.
		r.Sharing, r.Part.Writes[0].IsAddition, r.Part.Writes[1].IsAddition = meta.SharingNone, false, false
		return AppendStep(nil, callID, 5, r)
	})
	golden.AddFormat(f, "step with shared locks", func(r *meta.StepRequest) []byte { return AppendStep(nil, callID, 5, r) })
	golden.AddFormat(f, "vote", func(v *meta.Vote) []byte {
		v.StampedThrough = 0
		return AppendVote(nil, callID, v)
	})
	golden.AddFormat(f, "error", func(requestErr *meta.Error) []byte { return AppendError(nil, callID, requestErr) })
	f.AddLine("reply size: %x", AppendReplySize(nil, callID, 500))
	f.AddLine("degraded nodes: %x", AppendDegradedNodes(nil, []meta.NodeID{2, 300}))
	f.AddLine("signals: %x", AppendSignal(AppendSignal(AppendSignal(nil, KindPing), KindGoAway), KindProgress))
}
