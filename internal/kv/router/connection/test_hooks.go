package connection

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// Only tests use the methods in this file.

// ForceHedging makes the connections hedge each follower read as it is sent, without a budget.
func (p *Pool) ForceHedging() { p.isHedgingForced.Store(true) }

// SetMinHedgeDelay keeps a busy machine from moving the reads of a test that expects a particular replica.
func (p *Pool) SetMinHedgeDelay(delay time.Duration) { p.congestion.SetMinHedgeDelay(delay) }

// SetLinkRate replaces the highest rate at which a large reply has arrived.
func (p *Pool) SetLinkRate(bytesPerSecond int64) { p.monitor.link.rate.Store(bytesPerSecond) }

// DisableTrialHedges must precede the first request.
func (p *Pool) DisableTrialHedges() { p.monitor.link.nextTrialAt = hlc.Never }

// CountUnsentRequests returns the length of the backlog of the first connection to the node.
func (n *Node) CountUnsentRequests() int {
	conn := n.connections[0].Load()
	if conn == nil {
		return 0
	}
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	return len(conn.backlog)
}

// StartGathering returns the signal that ends the wait of a connection with requestsPerSecond, or nil if that does not gather.
func (p *Pool) StartGathering(requestsPerSecond int) (flushed <-chan struct{}) {
	p.gatherer.windowsLeft = minGatherWindowCount
	return p.gatherer.planWrite(&rateMeter{rate: float64(requestsPerSecond)}, 1, 0)
}

// SumHeldTickets returns the cost of the tickets that are held in the windows of all nodes.
func (p *Pool) SumHeldTickets() (cost int64) {
	for _, member := range *p.byID.Load() {
		for class := range classCount {
			cost += member.window.classes[class].inFlightCost.Load()
		}
	}
	return cost
}
