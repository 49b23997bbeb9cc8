package clients

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestWritesHaveTheClusterTimeOfTheirSending(t *testing.T) {
	runConnectionCases(t, map[string]connectionCase{
		"steady time":  {"put-large-without-id", "ok", requireSendTimestamp(0)},
		"forward step": {"put-large-without-id", "ok", requireSendTimestamp(24 * time.Hour)},
		"only an outdated node": {"put-large-without-id", "ok", func(n *fakeNode) {
			requireSendTimestamp(0)(n)
			n.isOutdated = func(*fakeStream) bool { return true }
			n.getTopologyFields = func() *v1.Topology { return &v1.Topology{Clock: n.readClock()} }
		}},
	})
}

// requireSendTimestamp steps the cluster time at the first put. The time is ahead of the client's wall clock, which so explains no send_timestamp.
func requireSendTimestamp(step time.Duration) func(*fakeNode) {
	const wallClockLag, tolerance = 100 * time.Hour, time.Hour
	return func(n *fakeNode) {
		var stepped atomic.Int64
		n.readClock = func() int64 { return time.Now().Add(wallClockLag).UnixNano() + stepped.Load() }
		n.interceptCall = func(stream *fakeStream, call *v1.Call) (bool, error) {
			if call.GetPut() == nil {
				return false, nil
			}
			stepped.Store(step.Nanoseconds())
			switch delay := time.Duration(n.readClock() - call.GetSendTimestamp()); {
			case delay.Abs() < tolerance:
				return false, nil
			case (delay - step).Abs() < tolerance:
				stream.sendError(call, meta.CodeUnavailable)
			default:
				stream.sendError(call, meta.CodeInvalidArgument)
			}
			return true, nil
		}
	}
}
