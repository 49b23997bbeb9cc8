package transport

import (
	"bytes"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func (n *testNode) waitForBatchedCount(t *testing.T, expected int) {
	t.Helper()
	testkit.WaitUntil(t, testTimeout, "the poller has the expected sockets", func() bool {
		count, isPolling := n.poller.GetSocketCount()
		return count == expected && isPolling == (expected > 0)
	})
}

func TestManySystemRequestersAreReadInBatches(t *testing.T) {
	leader := startNode(t, 1)
	var senders []*testNode
	sendRequest := func(sender *testNode, payload []byte) {
		sender.Send(1, meta.ChannelSystemRequest, payload)
		leader.expectMessage(t, payload)
	}
	for i := range minBatchedCount {
		leader.waitForBatchedCount(t, 0)
		senders = append(senders, startNode(t, meta.NodeID(2+i)))
		senders[i].addPeer(leader)
		sendRequest(senders[i], []byte("first"))
	}
	for _, sender := range senders {
		sendRequest(sender, []byte("second"))
	}
	leader.waitForBatchedCount(t, minBatchedCount)
	for _, size := range []int{0, heartbeatBufferBytes - frameHeaderBytes, 1 << 20, 1} {
		sendRequest(senders[0], bytes.Repeat([]byte{byte(size)}, size))
	}
	senders[1].stopTransport()
	leader.waitForBatchedCount(t, minBatchedCount-1)
	leader.DropConnections()
	leader.waitForBatchedCount(t, 0)
}
