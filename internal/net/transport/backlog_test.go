package transport

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The burst is what four ranges may have in flight to a follower that catches up. The recipient reads it only afterwards.
func TestCatchUpDoesNotResetASlowLink(t *testing.T) {
	const messageBytes, messageCount = 1 << 20, 64
	sender, recipient := startNode(t, 1, func(c *Config) { c.CatchUpBytes = messageCount * messageBytes }), newNode(t, 2)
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
	if connectionCount := recipient.acceptCount.Load(); connectionCount > 1 || receivedCount != messageCount {
		t.Errorf("%d of %d messages arrived, over %d connections", receivedCount, messageCount, connectionCount)
	}
}

func TestOnlyOnePeerAtATimeGetsCatchUpBytes(t *testing.T) {
	const messageBytes, messageCount = 1 << 20, 64
	sender := startNode(t, 1, func(c *Config) { c.CatchUpBytes = messageCount * messageBytes })
	for _, nodeID := range []meta.NodeID{2, 3} {
		stalled, executor := newNode(t, nodeID), &stalledExecutor{}
		stalled.SetReceiver(meta.ChannelRaft, Receiver{func(meta.NodeID, meta.Channel, []byte) { executor.Post(nil) }, executor})
		go stalled.acceptConnections()
		sender.addPeer(stalled)
		sender.Send(nodeID, meta.ChannelRaft, nil)
		testkit.WaitUntil(t, testTimeout, "the link is connected", func() bool { return executor.taskCount.Load() == 1 })
	}
	for range messageCount {
		sender.Send(2, meta.ChannelRaft, make([]byte, messageBytes))
		sender.Send(3, meta.ChannelRaft, make([]byte, messageBytes))
	}
	if testutil.ToFloat64(sender.metrics.overflows[meta.ChannelRaft]) == 0 {
		t.Error("two backlogs have exceeded BacklogBytes without an overflow")
	}
}
