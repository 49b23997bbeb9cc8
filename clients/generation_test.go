package clients

import (
	"strings"
	"sync/atomic"
	"testing"

	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// The action's first run has two gets and a scan. Two more reads confirm it.
func TestReadOnlyTransactionRunsAgainAfterARecovery(t *testing.T) {
	runConnectionCases(t, map[string]connectionCase{
		"before a get":                {"transact", "111 ok", serveGenerations("01")},
		"before a scan":               {"transact", "111 ok", serveGenerations("001")},
		"before the confirmation":     {"transact", "111 ok", serveGenerations("0001")},
		"two recoveries":              {"transact", "222 ok", serveGenerations("0112")},
		"same mismatch in each run":   {"transact", "history_collected 0", serveGenerations("0101")},
		"node of an earlier release":  {"transact", "1-1 ok", serveGenerations("1-1")},
		"earlier release reads first": {"transact", "-11 ok", serveGenerations("-1")},
	})
}

// serveGenerations answers each read with the next digit of generations, as both its generation and its value.
// The last digit repeats. A hyphen omits the generation.
func serveGenerations(generations string) func(*fakeNode) {
	return func(n *fakeNode) {
		var readCount atomic.Int32
		n.interceptCall = func(stream *fakeStream, call *v1.Call) (bool, error) {
			if call.GetGet() == nil && call.GetScan() == nil {
				return false, nil
			}
			digit := generations[min(int(readCount.Add(1)), len(generations))-1]
			item := &v1.Item{Key: call.GetScan().GetPrefix(), Value: []byte{digit}, Timestamp: 1}
			response := newGetResponse(call, item)
			reply := response.GetReplies()[0]
			get := reply.GetGet()
			var generation *uint32
			if index := strings.IndexByte("012", digit); index >= 0 {
				generation = new(uint32(index))
			}
			if call.GetGet() != nil {
				item.Key, get.Generation = call.GetGet().GetKeys()[0], generation
			} else {
				reply.Result = &v1.Reply_Scan{Scan: &v1.ScanResponse{Items: get.GetItems(), ReadTimestamp: 1, Generation: generation}}
			}
			stream.sendResponse(response)
			return true, nil
		}
	}
}
