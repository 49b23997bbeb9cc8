package transport

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/net/tickloop"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// heldExecutor leaves its tasks to the test.
type heldExecutor chan func()

func (e heldExecutor) Post(task func()) { e <- task }

// startPolledPair returns once a loop of the recipient polls the sender's replication.
func startPolledPair(t *testing.T, executor interface{ Post(task func()) }) (sender, recipient *testNode, loops *tickloop.Pool) {
	t.Helper()
	loops = &tickloop.Pool{IsForced: true}
	sender = startNode(t, 1, func(c *Config) { c.BacklogBytes = 64 << 20 })
	recipient = newNode(t, 2, func(c *Config) {
		c.Region, c.Loops = "west", loops
		c.RoundTrips = socket.RoundTrips{{RegionA: "east", RegionB: "west", Duration: tickloop.SlowRequestDuration}}
	})
	recipient.receivers[meta.ChannelRaft].Executor = executor
	go recipient.acceptConnections()
	sender.addPeer(recipient)
	testkit.WaitUntil(t, testTimeout, "the link is polled", func() bool {
		sender.Send(2, meta.ChannelRaft, []byte("probe"))
		recipient.expectMessage(t, []byte("probe"))
		return loops.GetMemberCount() == 1
	})
	return sender, recipient, loops
}

func TestPolledLinkDeliversFramesThatSpanTicks(t *testing.T) {
	sender, recipient, loops := startPolledPair(t, inlineExecutor{})
	var payloads [][]byte
	for index := range 200 {
		sizeBytes := rand.N(1 << rand.N(21))
		if index%2 == 0 { // Both ends recycle a buffer of this size.
			sizeBytes = bufferpool.RoundSize(2 << 10)
		}
		payloads = append(payloads, bytes.Repeat([]byte{byte(index)}, sizeBytes))
		sender.Send(2, meta.ChannelRaft, bytes.Clone(payloads[index])) // Send takes ownership.
	}
	for _, payload := range payloads {
		recipient.expectMessage(t, payload)
	}
	sender.stopTransport()
	testkit.WaitUntil(t, testTimeout, "the closed link leaves its loop", func() bool { return loops.GetMemberCount() == 0 })
}

func TestPolledLinkLeavesItsLoopToWaitForItsReceiver(t *testing.T) {
	markers := make(heldExecutor, 8)
	sender, recipient, loops := startPolledPair(t, markers)
	payload := make([]byte, receiveWindowBytes)
	for range 3 {
		sender.Send(2, meta.ChannelRaft, payload)
	}
	recipient.expectMessage(t, payload)
	recipient.expectMessage(t, payload)
	testkit.WaitUntil(t, testTimeout, "the link leaves its loop", func() bool { return loops.GetMemberCount() == 0 })
	if count := len(recipient.received); count > 0 {
		t.Fatalf("%d messages were delivered beyond two windows, expected none", count)
	}
	(<-markers)()
	recipient.expectMessage(t, payload)
}
