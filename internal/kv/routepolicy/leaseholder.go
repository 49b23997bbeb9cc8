package routepolicy

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// minDegradedDelay is the latency beyond its round trip at which a node is likely to have given up its leases.
const minDegradedDelay = 75 * time.Millisecond

// IsDegraded reports whether a write should first ask another replica who holds the lease.
// Otherwise the first write to each of the node's former ranges would wait for its redirect.
func (n *Node) IsDegraded(roundTrip time.Duration, now hlc.Instant) bool {
	return time.Duration(n.latency.Load()) > roundTrip+minDegradedDelay && now.Sub(hlc.Instant(n.updatedAt.Load())) < sampleLifetime
}

// RecordUnexplainedDelay takes a slow ping that did not wait behind a transfer of the client.
func (n *Node) RecordUnexplainedDelay(now hlc.Instant) {
	n.delayedUntil.Store(int64(now.Add(sampleLifetime)))
}

// HasUnexplainedDelay reports whether RecordUnexplainedDelay was called within sampleLifetime of the last latency sample, or later.
func (n *Node) HasUnexplainedDelay() bool {
	return n.updatedAt.Load() < n.delayedUntil.Load()
}

// CanFinishWrite reports whether a degraded node could answer a write within timeout. Its delay applies to the replication too.
func (n *Node) CanFinishWrite(timeout time.Duration) bool {
	return timeout >= 2*time.Duration(n.latency.Load())
}

// GetSustainedDelay returns the delay that both of the node's last pings had, so a single pause does not count.
// Silence for that long is no failure: each attempt of a lone call would otherwise be abandoned before its reply.
func (n *Node) GetSustainedDelay(now hlc.Instant) time.Duration {
	pings := n.getPings()
	if now.Sub(pings.takenAt) >= sampleLifetime {
		return 0
	}
	return min(pings.delays[0], pings.delays[1], 2*maxOwnDelay)
}
