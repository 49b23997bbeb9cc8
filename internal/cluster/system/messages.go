package system

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
)

// request goes from an agent to the leader, directly or through one other member.
// It holds a heartbeat or a directory batch.
type request struct {
	origin      meta.NodeID
	viewVersion ViewVersion

	isHeartbeat bool
	heartbeat   heartbeatCommand
	hints       placementHints
	epochEnds   []epochEndRequest
	// acknowledgedCounter is the disk counter of the last heartbeat that the origin knows to have committed.
	acknowledgedCounter meta.DiskCounter
	// storeID is zero while the node is live.
	storeID StoreID
	// cannotWrite is true if the node is not live. Earlier releases never set it.
	cannotWrite bool
	// sentAt, on the origin's monotonic clock, returns in the reply.
	sentAt hlc.Instant
	clocks clustertime.Report
	// redundancy is the last report that the agent has received.
	redundancy redundancyReport
	// collection is as of the sending, like viewVersion.
	collection meta.CollectionReport

	batch directoryBatch
}

// epochEndRequest asks that an epoch not be extended.
type epochEndRequest struct {
	nodeID meta.NodeID
	epoch  meta.Epoch
	// wasLive is true if the requester has waited long enough for an epoch that it knew to be live.
	// Otherwise a live epoch only becomes awaited (awaited_epochs.go).
	wasLive bool
}

// batchID is random, so that a reply cannot be taken for that of another batch or process. Zero means none.
type batchID uint64

type directoryBatch struct {
	id           batchID
	update       updateDirectoryCommand
	lookups      []rangeLookup
	keyLookups   []string
	mergeReports []meta.MergeReport
}

// rangeLookup asks for a range's entry, unless its version is at most knownVersion.
type rangeLookup struct {
	rangeID      meta.RangeID
	knownVersion meta.DescriptorVersion
}

// heartbeatOutcome is the leader's answer to a heartbeat.
type heartbeatOutcome uint8

const (
	outcomeNone heartbeatOutcome = iota
	outcomeApplied
	outcomeEpochEnding
	outcomeDiskAccepted
	outcomeStaleDisk
	outcomeForeignDisk
	outcomeReplaced
	outcomeDecommissioned
)

// reply goes from a member to an agent, directly or through one other member. Most parts are usually empty.
// The leader also sends replies unasked: to announce itself, to push node records, and to deliver assignments.
type reply struct {
	destination meta.NodeID
	// leader is zero if the sender knows of none.
	leader meta.NodeID
	term   meta.Term
	view   viewUpdate
	// redundancy is set in all replies of the leader.
	redundancy redundancyReport

	outcome heartbeatOutcome
	// incarnation is that of the heartbeat. With outcomeNone, it means that the heartbeat waits for a step of the cluster time.
	// record is the node's committed record.
	incarnation liveness.Incarnation
	record      liveness.Record
	// time is zero unless the heartbeat has applied.
	time hlc.Sample
	// permittedThreshold is the collection bound, or zero unless the heartbeat has applied.
	permittedThreshold hlc.Timestamp

	batchID      batchID
	firstRangeID meta.RangeID // of a new block, or zero
	entries      []meta.RangeInfo
	// unchangedIDs answers the lookups whose entry is not newer than their knownVersion.
	unchangedIDs []meta.RangeID
	// omittedCount is the number of lookups at the end of the batch for which the reply has no space.
	omittedCount uint32
	// keyEntries answers the batch's keyLookups.
	keyEntries []meta.RangeInfo

	assignments []meta.Assignment
	mergeOrders []meta.MergeOrder
}

func (r *request) getChannel() meta.Channel {
	if r.isHeartbeat {
		return meta.ChannelSystemRequest
	}
	return meta.ChannelSystemDirectory
}
