package transport

import (
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// With Linux's default buffer limits, one TCP connection carries about 3 MB per round trip.
// So the large messages of meta.ChannelSnapshot overflow into parallel links.
const (
	parallelLinkCount = 15
	// firstParallelChannel marks the first parallel link in a hello. The others have the next numbers.
	firstParallelChannel = relayChannel + 1
	lastParallelChannel  = firstParallelChannel + parallelLinkCount - 1
	// linkCount covers one link per channel, and then the parallel ones.
	linkCount = linkIndex(meta.ChannelCount) + parallelLinkCount
)

// linkIndex identifies one of the connections to or from a peer that carry frames.
type linkIndex uint8

// findLinkIndex is the inverse of getHelloChannel.
func findLinkIndex(helloChannel meta.Channel) (index linkIndex, isFound bool) {
	if helloChannel >= firstParallelChannel {
		return linkIndex(helloChannel - firstParallelChannel + meta.ChannelCount), helloChannel <= lastParallelChannel
	}
	return linkIndex(helloChannel), helloChannel < meta.ChannelCount
}

func (i linkIndex) isParallel() bool { return meta.Channel(i) >= meta.ChannelCount }

func (i linkIndex) getHelloChannel() meta.Channel {
	if i.isParallel() {
		return meta.Channel(i) - meta.ChannelCount + firstParallelChannel
	}
	return meta.Channel(i)
}

// getChannel returns the channel of the link's messages.
func (i linkIndex) getChannel() meta.Channel {
	if i.isParallel() {
		return meta.ChannelSnapshot
	}
	return meta.Channel(i)
}

// chooseLink returns l or a connected parallel link: the first with the lowest backlog.
// Taking them in turn would leave each idle between its messages, and TCP would shrink its congestion window.
// If all have a backlog, it opens one more for later messages. This one would wait several round trips for it.
func (l *link) chooseLink(payloadBytes int) *link {
	if l.channel != meta.ChannelSnapshot || payloadBytes < meta.MinParallelBytes || !l.transport.config.Versions.IsActive(clusterversion.ParallelSnapshotLinks) {
		return l
	}
	best, closed := l, (*link)(nil)
	bestBytes, _, _ := l.getState()
	for index := linkIndex(meta.ChannelCount); index < linkCount && bestBytes > 0; index++ {
		parallel := &l.peer.links[index]
		switch unsentBytes, isConnected, isDialling := parallel.getState(); {
		case isConnected && unsentBytes < bestBytes:
			best, bestBytes = parallel, unsentBytes
		case !isConnected && !isDialling && closed == nil:
			closed = parallel
		}
	}
	if bestBytes > 0 && closed != nil {
		closed.keepConnected()
	}
	return best
}

// getState returns as unsentBytes the size of what the kernel has not taken yet.
func (l *link) getState() (unsentBytes int, isConnected, isDialling bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.socket == nil {
		return l.waitingBytes, false, l.isDialling
	}
	return l.socket.GetBacklogBytes(), true, false
}
