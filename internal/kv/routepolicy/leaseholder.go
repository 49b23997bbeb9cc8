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

// CanFinishWrite reports whether a degraded node could answer a write within timeout. Its delay applies to the replication too.
func (n *Node) CanFinishWrite(timeout time.Duration) bool {
	return timeout >= 2*time.Duration(n.latency.Load())
}
