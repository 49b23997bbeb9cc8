package store

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// refusalReportDuration is how long a snapshot that cannot fit makes the disk count as scarce, so that the planner chooses another node.
const refusalReportDuration = 5 * time.Second

// diskScarcity decides whether the node takes further replicas.
type diskScarcity struct {
	isBelowReserve bool
	// minFreeBytes is the free space that an added replica must leave.
	minFreeBytes int64
	refusedUntil hlc.Instant
}

// SetBelowPlacementReserve tells the planner to add no replicas to the node.
func (s *Store) SetBelowPlacementReserve(isBelowReserve bool) {
	s.health.scarcity.isBelowReserve = isBelowReserve
}

// SetMinFreeBytes sets the free space that an added replica must leave.
func (s *Store) SetMinFreeBytes(freeBytes int64) { s.health.scarcity.minFreeBytes = freeBytes }

func (h *health) isBelowPlacementReserve() bool {
	return h.scarcity.isBelowReserve || h.now < h.scarcity.refusedUntil
}

func (sd *snapshotDestination) GetSpareBytes() int64 {
	return sd.deps.Engine.GetFreeBytes() - sd.health.scarcity.minFreeBytes - sd.incoming.GetPendingBytes()
}

// admitReplica reports whether the offer leaves minFreeBytes, beside the other incoming snapshots. The planner learns
// of a scarce disk too late to stop those that it has assigned. A copy that writes wait for is exempt.
// So is a voter of keys that the node has dropped, such as the right half of a missed split, which only takes that space again.
func (sd *snapshotDestination) admitReplica(header *snapshot.Offer) bool {
	descriptor := header.State.Descriptor
	member, _ := descriptor.FindReplica(header.To)
	isAwaited := (header.IsNeededForQuorum || descriptor.CountVoters() < meta.MinRedundantVoterCount) && !header.IsHedge
	if isAwaited || sd.HasReplica(header) || member.IsVoter() && sd.storage.local.HasDroppedKey(descriptor.Span.Start) {
		return true
	}
	remainingBytes := sd.deps.Engine.GetFreeBytes() - sd.health.scarcity.minFreeBytes - header.State.SizeBytes
	if remainingBytes >= sd.incoming.GetPendingBytes() {
		return true
	}
	if remainingBytes < 0 {
		sd.health.scarcity.refusedUntil = sd.now.Add(refusalReportDuration)
	}
	return false
}
