package dataservice

import (
	"bytes"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/admission"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// Replies of other nodes arrive whether or not the client reads.
func TestUnreadRepliesStayWithinTheShare(t *testing.T) {
	const poolBytes, replyCount = 3 << 20, 1000
	pool := budget.NewPool(poolBytes)
	queue := newReplyQueue(pool.NewShare(), &admission.Transfer{})
	newValue := func(id uint64) []byte { return bytes.Repeat([]byte{byte(id)}, int(id)*20) }
	for id := range uint64(replyCount) {
		queue.addGetResult(id, &router.GetResult{IsFound: true, Item: router.Item{Value: newValue(id)}})
	}
	if usedBytes := pool.GetUsedBytes(); usedBytes > poolBytes/2 {
		t.Errorf("the replies hold %d bytes, expected about a third of %d", usedBytes, poolBytes)
	}
	nextID := uint64(0)
	for message := queue.takeMessage(); message != nil; message = queue.takeMessage() {
		var response v1.PipelineResponse
		testkit.RequireNoError(t, response.UnmarshalVT(message.ReadOnlyData()))
		message.Free()
		for _, reply := range response.GetReplies() {
			isRefused := reply.GetError().GetCode() == string(meta.CodeOverloaded) && nextID > 100
			if reply.GetId() != nextID || !isRefused && !bytes.Equal(reply.GetGet().GetItems()[0].GetValue(), newValue(nextID)) {
				t.Fatalf("reply %d is %.200v", nextID, reply)
			}
			nextID++
		}
	}
	if nextID != replyCount || pool.GetUsedBytes() != 0 {
		t.Errorf("%d of %d replies were sent, and %d bytes are still held", nextID, replyCount, pool.GetUsedBytes())
	}
}
