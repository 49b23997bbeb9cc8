package transport

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestOnlyLargeSnapshotMessagesOverflowIntoParallelLinks(t *testing.T) {
	const messageCount = 2 * (parallelLinkCount + 1)
	for _, test := range []struct {
		version         clusterversion.Version
		channel         meta.Channel
		messageBytes    int
		connectionCount int64
	}{
		{clusterversion.ParallelSnapshotLinks, meta.ChannelSnapshot, meta.MinParallelBytes, parallelLinkCount + 1},
		{clusterversion.ParallelSnapshotLinks, meta.ChannelSnapshot, meta.MinParallelBytes - 1, 1},
		{clusterversion.ParallelSnapshotLinks, meta.ChannelSystemCopy, meta.MinParallelBytes, 1},
		{clusterversion.First, meta.ChannelSnapshot, meta.MinParallelBytes, 1},
	} {
		versions := clusterversion.NewTracker(clusterversion.Range{Min: test.version, Max: clusterversion.Latest}, nil)
		sender, recipient := startNode(t, 1, func(c *Config) { c.BacklogBytes, c.Versions = 64<<20, versions }), newNode(t, 2)
		channels := make(chan meta.Channel, messageCount)
		recipient.SetReceiver(test.channel, Receiver{func(_ meta.NodeID, channel meta.Channel, _ []byte) { channels <- channel }, inlineExecutor{}})
		sender.addPeer(recipient)
		for range messageCount {
			sender.Send(2, test.channel, make([]byte, test.messageBytes))
		}
		go recipient.acceptConnections()
		testkit.WaitUntil(t, testTimeout, "all messages arrive", func() bool { return len(channels) == messageCount })
		// No message waits for a parallel link, so its connection can be accepted after the last one.
		testkit.WaitUntil(t, testTimeout, "all connections are accepted", func() bool { return recipient.acceptCount.Load() >= test.connectionCount })
		if actual := recipient.acceptCount.Load(); actual != test.connectionCount {
			t.Errorf("%+v: the sender opened %d connections", test, actual)
		}
	}
}
