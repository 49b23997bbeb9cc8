package transport

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The burst is what four ranges may have in flight to a follower that catches up. The recipient reads it only afterwards.
func TestKnownIssueCatchUpResetsASlowLink(t *testing.T) {
	const messageBytes, messageCount = 1 << 20, 64
	sender, recipient := startNode(t, 1), newNode(t, 2)
	recipient.received = make(chan []byte)
	go recipient.acceptConnections()
	sender.addPeer(recipient)
	sender.Send(2, meta.ChannelRaft, []byte("first"))
	recipient.expectMessage(t, []byte("first"))
	for range messageCount {
		sender.Send(2, meta.ChannelRaft, make([]byte, messageBytes))
	}
	receivedCount := 0
	testkit.WaitUntil(t, testTimeout, "a message after the burst arrives", func() bool {
		sender.Send(2, meta.ChannelRaft, nil)
		select {
		case payload := <-recipient.received:
			receivedCount += len(payload) / messageBytes
			return len(payload) == 0
		default:
			return false
		}
	})
	var violation error
	if connectionCount := recipient.acceptCount.Load(); connectionCount > 1 {
		violation = fmt.Errorf("%d of %d messages arrived, over %d connections", receivedCount, messageCount, connectionCount)
	}
	testkit.RequireKnownIssue(t, violation)
}
