package faults

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// TCP repairs a lost packet by a fast retransmission, and a further loss after a timeout that doubles each time.
const (
	packetBytes           = 1448
	fastRetransmitDelay   = 10 * time.Millisecond
	retransmissionTimeout = 200 * time.Millisecond
	maxRetransmissions    = 8
)

// NetworkFaults degrade all connections of a node, to peers and to clients. The zero value is a healthy network.
type NetworkFaults struct {
	// NetworkDelay and NetworkLossPercent apply to what the node sends. A lost packet holds up its stream until it is retransmitted.
	NetworkDelay       Duration `json:"network_delay,omitempty"`
	NetworkLossPercent float64  `json:"network_loss_percent,omitempty"`
	// NetworkBytesPerSecond limits each direction, for all connections together.
	NetworkBytesPerSecond int64 `json:"network_bytes_per_second,omitempty"`
}

// Network implements socket.Impairment. The zero value is healthy.
type Network struct {
	// faults is nil while the network is healthy.
	faults           atomic.Pointer[NetworkFaults]
	uplink, downlink throttle
}

// SetFaults replaces the network's faults. Bytes that have been sent keep their delay.
func (n *Network) SetFaults(faults NetworkFaults) {
	if faults == (NetworkFaults{}) {
		n.faults.Store(nil)
	} else {
		n.faults.Store(&faults)
	}
}

func (n *Network) getFaults() NetworkFaults {
	if faults := n.faults.Load(); faults != nil {
		return *faults
	}
	return NetworkFaults{}
}

// IsActive implements socket.Impairment.
func (n *Network) IsActive() bool { return n.faults.Load() != nil }

// DrawDelay implements socket.Impairment.
func (n *Network) DrawDelay(byteCount int) time.Duration {
	faults := n.getFaults()
	var repairDelay time.Duration
	for range (byteCount + packetBytes - 1) / packetBytes {
		repairDelay = max(repairDelay, DrawRepairDelay(faults.NetworkLossPercent, rand.Float64))
	}
	return time.Duration(faults.NetworkDelay) + repairDelay
}

// DrawRepairDelay returns the time from a packet's first transmission to the one that arrives.
func DrawRepairDelay(lossPercent float64, drawFraction func() float64) (delay time.Duration) {
	for count := 0; count < maxRetransmissions && 100*drawFraction() < lossPercent; count++ {
		if count == 0 {
			delay = fastRetransmitDelay
		} else {
			delay += retransmissionTimeout << (count - 1)
		}
	}
	return delay
}

// WaitToSend implements socket.Impairment.
func (n *Network) WaitToSend(byteCount int) {
	n.uplink.occupyFor(getServiceTime(int64(byteCount), n.getFaults().NetworkBytesPerSecond))
}

// WaitToReceive implements socket.Impairment.
func (n *Network) WaitToReceive(byteCount int) {
	n.downlink.occupyFor(getServiceTime(int64(byteCount), n.getFaults().NetworkBytesPerSecond))
}
