package store

import (
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/lease"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
)

// diskStallTimeout is the age of a sync at which the node reports itself unavailable to its peers.
// Followers of a written range stop advancing at the start of the stall, and must recover within 3 s.
const diskStallTimeout = 1500 * time.Millisecond

// cutOffTimeout exceeds the time in which all nodes regain their liveness after an outage of the system group.
const cutOffTimeout = 2 * time.Second

// health is what a node knows about its own ability to vote, to lead and to write.
type health struct {
	*environment

	liveness meta.Liveness
	// startEpoch is the first epoch of this process. It orders the processes of a node.
	startEpoch meta.Epoch
	// hasOverdueCheck means that a voter has been waiting for its verifiers for longer than PeerTimeout.
	hasOverdueCheck bool
	waitVersion     peers.WaitVersion
	// openedAt is when the store opened, and verifiedAt when it got its first epoch.
	openedAt, verifiedAt     hlc.Instant
	bootCounter, diskCounter meta.DiskCounter

	// cutOffSince is when the node was first without valid liveness while a peer had it, or zero.
	// isCutOff follows after cutOffTimeout.
	cutOffSince hlc.Instant
	isCutOff    bool

	// crashLoopEnd is when the node has run long enough after repeated crashes, or zero.
	crashLoopEnd hlc.Instant

	// couldLead is canLead as of the last interval.
	couldLead     bool
	isDiskStalled bool
	scarcity      diskScarcity
	relief        diskRelief
	isDiskFull    bool
	// isShuttingDown is set by the node itself, and isRetiring by its record in the system group.
	isShuttingDown, isRetiring bool
	// isLeadingDisabled is permanent. See Store.TryDisableLeading.
	isLeadingDisabled bool

	detector peerhealth.DegradationDetector
	probe    applyProbe
	// degradedNodes is the last argument of observeDegradedNodes.
	degradedNodes        []meta.NodeID
	observeDegradedNodes func([]meta.NodeID)
	// passDueAt is the deadline that the last pass returned.
	passDueAt hlc.Instant
	// isSuspect is a copy of detector.ExpectsToShedAll for other goroutines.
	isSuspect atomic.Bool
}

// isVerified reports whether the system group has accepted this disk as current.
func (h *health) isVerified() bool { return h.verifiedAt != 0 }

func (h *health) isDraining() bool { return h.isShuttingDown || h.isRetiring }

// canLead reports whether the node could use a lease now.
func (h *health) canLead() bool {
	return h.now < h.liveness.ValidUntil && !h.isDiskStalled && !h.isLeadingDisabled
}

// acceptsLeases reports whether peers should give this node leases, or leave elections to it.
func (h *health) acceptsLeases() bool { return h.canLead() && !h.isDraining() }

// isLeaseValid is the cheaper substitute for a confirmation. It assumes that the monotonic clock has not stopped.
// A caller checks it last: a node that was paused before this point may have been replaced, and have missed writes.
func (h *health) isLeaseValid() bool {
	return h.liveness.IsGuaranteed(h.deps.Time.ReadMonotonic())
}

// measureLag counts from the store's start for a replica that has closed nothing yet.
func (h *health) measureLag(closed hlc.Timestamp) time.Duration {
	if closed == 0 {
		return h.now.Sub(h.openedAt)
	}
	return max(hlc.ReadTime(h.deps.Time).Sub(closed), 0)
}

// getHolder returns the identity under which this node holds leases now.
func (h *health) getHolder() lease.Holder {
	return lease.Holder{NodeID: h.config.NodeID, Epoch: h.liveness.Epoch}
}
