package sim

import (
	"bytes"
	"hash/crc32"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// channelSet has bit c set if it includes channel c.
type channelSet uint16

const (
	updateChannel   channelSet = 1 << meta.ChannelClosedTimestamp
	raftChannel     channelSet = 1 << meta.ChannelRaft
	snapshotChannel channelSet = 1 << meta.ChannelSnapshot
	allChannels     channelSet = 1<<meta.ChannelCount - 1
	storeChannels              = updateChannel | raftChannel | snapshotChannel | 1<<meta.ChannelTransaction
	systemChannels             = allChannels &^ storeChannels
)

// link carries one channel from one machine to another.
type link struct {
	// Until cutUntil messages are lost, and until heldUntil they queue up.
	cutUntil, heldUntil time.Duration
	// extraDelay is added to every message.
	extraDelay time.Duration
	// lastArrival keeps ordinary messages in order, as a connection does.
	lastArrival time.Duration
}

// networkNoise gives the probability of each mishap, per message.
type networkNoise struct {
	lossPercent, duplicatePercent, reorderPercent int
}

// Send implements meta.Network. The message reaches whichever process runs as the node on its arrival,
// in the same cluster generation.
func (p *process) Send(to meta.NodeID, channel meta.Channel, payload []byte) {
	s, source := p.machine.simulation, p.machine
	s.fingerprint = crc32.Update(s.fingerprint^uint32(s.now), crc32.IEEETable, payload)
	if channel == meta.ChannelRaft || channel == meta.ChannelSnapshot || channel == meta.ChannelTransaction {
		s.rangeMessageCount++
	}
	s.sentBytes[channel] += len(payload)
	if channel == meta.ChannelSnapshot {
		if source.sentSnapshotBytes += len(payload); s.getRegion(to) != source.region {
			s.crossRegionSnapshotBytes += len(payload)
		}
	}
	if channel == meta.ChannelTransaction {
		s.inquiryMessageCount++
		s.inquiryBytes += len(payload)
	}
	if channel == meta.ChannelSystemReply {
		p.observeReply(payload)
	}
	destination := s.machinesByNode[to]
	if destination == nil {
		return
	}
	versions := p.versions.GetRange()
	deliver := func(payload []byte, delay time.Duration) {
		s.scheduleEvent(delay, func() {
			if receiver := s.findProcess(to); receiver != nil && receiver.generation == p.generation && receiver.versions.AdmitSender(versions) == nil {
				receiver.node.Deliver(p.nodeID, channel, payload)
			}
		})
	}
	if destination == source {
		deliver(payload, 0)
		return
	}
	l := &source.links[destination.index][channel]
	if s.now < l.cutUntil || s.random.drawChance(s.noise.lossPercent) {
		return
	}
	delay := max(l.heldUntil-s.now, 0) + l.extraDelay + s.drawLatency(source, destination) + s.drawImpairment(source, destination, len(payload))
	if s.random.drawChance(s.noise.duplicatePercent) {
		deliver(bytes.Clone(payload), delay+s.random.drawSkewedDuration(8*time.Second, 8))
	}
	if s.random.drawChance(s.noise.reorderPercent) {
		deliver(payload, delay+s.random.drawSkewedDuration(4*time.Second, 8))
		return
	}
	l.lastArrival = max(l.lastArrival, s.now+delay)
	deliver(payload, l.lastArrival-s.now)
}

func (s *simulation) drawLatency(source, destination *machine) time.Duration {
	latency := 200 * time.Microsecond
	if source.region != destination.region {
		latency = s.parameters.regionLatency
	}
	return s.random.drawDuration(latency, latency+latency/4)
}

func (m *machine) visitLinks(destination *machine, channels channelSet, visit func(*link)) {
	for channel := range meta.ChannelCount {
		if channels&(1<<channel) != 0 {
			visit(&m.links[destination.index][channel])
		}
	}
}

// cutOneWay loses what source sends to destination.
func (s *simulation) cutOneWay(source, destination *machine, channels channelSet, duration time.Duration) {
	if source != destination {
		s.tracef("%v: channels %06b to %v are cut for %v", source, channels, destination, duration)
		source.visitLinks(destination, channels, func(l *link) { l.cutUntil = max(l.cutUntil, s.now+duration) })
	}
}

func (s *simulation) cutBothWays(a, b *machine, channels channelSet, duration time.Duration) {
	s.cutOneWay(a, b, channels, duration)
	s.cutOneWay(b, a, channels, duration)
}

func (s *simulation) isolateMachine(m *machine, channels channelSet, duration time.Duration) {
	for _, other := range s.machines {
		s.cutBothWays(m, other, channels, duration)
	}
}

// holdOneWay delays what source sends to destination until the end of duration.
func (s *simulation) holdOneWay(source, destination *machine, channels channelSet, duration time.Duration) {
	s.tracef("%v: channels %06b to %v are held for %v", source, channels, destination, duration)
	source.visitLinks(destination, channels, func(l *link) { l.heldUntil = max(l.heldUntil, s.now+duration) })
}

// isConnected reports whether all given channels work in both directions.
func (s *simulation) isConnected(a, b *machine, channels channelSet) bool {
	isConnected := true
	check := func(l *link) { isConnected = isConnected && s.now >= l.cutUntil }
	a.visitLinks(b, channels, check)
	b.visitLinks(a, channels, check)
	return isConnected
}
