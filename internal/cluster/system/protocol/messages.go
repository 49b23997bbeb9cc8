package protocol

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// Request goes from an agent to the leader, directly or through one other member.
// It holds a heartbeat or a directory batch.
type Request struct {
	Origin      meta.NodeID
	ViewVersion system.ViewVersion

	IsHeartbeat bool
	Heartbeat   state.HeartbeatCommand
	Hints       PlacementHints
	EpochEnds   []EpochEndRequest
	// AcknowledgedCounter is the disk counter of the last heartbeat that the origin knows to have committed.
	AcknowledgedCounter meta.DiskCounter
	// StoreID is zero while the node is live.
	StoreID system.StoreID
	// CannotWrite is true if the node is not live. Earlier releases never set it.
	CannotWrite bool
	// SentAt, on the origin's monotonic clock, returns in the reply.
	SentAt hlc.Instant
	Clocks clustertime.Report
	// Redundancy is the last report that the agent has received.
	Redundancy RedundancyReport
	// Collection is as of the sending, like ViewVersion.
	Collection meta.CollectionReport

	Batch DirectoryBatch
}

// EpochEndRequest asks that an epoch not be extended.
type EpochEndRequest struct {
	NodeID meta.NodeID
	Epoch  meta.Epoch
	// WasLive is true if the requester has waited long enough for an epoch that it knew to be live.
	// Otherwise a live epoch only becomes awaited (leader/awaited_epochs.go).
	WasLive bool
}

// BatchID is random, so that a reply cannot be taken for that of another batch or process. Zero means none.
type BatchID uint64

// DirectoryBatch is the directory work of one agent, which repeats it until a reply has its ID.
type DirectoryBatch struct {
	ID           BatchID
	Update       state.UpdateDirectoryCommand
	Lookups      []RangeLookup
	KeyLookups   []string
	MergeReports []meta.MergeReport
}

// RangeLookup asks for a range's entry, unless its version is at most KnownVersion.
type RangeLookup struct {
	RangeID      meta.RangeID
	KnownVersion meta.DescriptorVersion
}

// HeartbeatOutcome is the leader's answer to a heartbeat.
type HeartbeatOutcome uint8

// The outcomes of a heartbeat. Those from OutcomeStaleDisk on stop the process.
const (
	OutcomeNone HeartbeatOutcome = iota
	OutcomeApplied
	OutcomeEpochEnding
	OutcomeDiskAccepted
	OutcomeStaleDisk
	OutcomeForeignDisk
	OutcomeReplaced
	OutcomeDecommissioned
)

// Reply goes from a member to an agent, directly or through one other member. Most parts are usually empty.
// The leader also sends replies unasked: to announce itself, to push node records, and to deliver assignments.
type Reply struct {
	Destination meta.NodeID
	// Leader is zero if the sender knows of none.
	Leader meta.NodeID
	Term   meta.Term
	View   system.ViewUpdate
	// Redundancy is set in all replies of the leader.
	Redundancy RedundancyReport

	Outcome HeartbeatOutcome
	// Incarnation is that of the heartbeat. With OutcomeNone, it means that the heartbeat waits for a step of the cluster time.
	// record is the node's committed record.
	Incarnation liveness.Incarnation
	Record      liveness.Record
	// Time is zero unless the heartbeat has applied.
	Time hlc.Sample
	// PermittedThreshold is the collection bound, or zero unless the heartbeat has applied.
	PermittedThreshold hlc.Timestamp

	BatchID      BatchID
	FirstRangeID meta.RangeID // of a new block, or zero
	Entries      []meta.RangeInfo
	// UnchangedIDs answers the lookups whose entry is not newer than their KnownVersion.
	UnchangedIDs []meta.RangeID
	// OmittedCount is the number of lookups at the end of the batch for which the reply has no space.
	OmittedCount uint32
	// KeyEntries answers the batch's KeyLookups.
	KeyEntries []meta.RangeInfo

	Assignments []meta.Assignment
	MergeOrders []meta.MergeOrder
}

// GetChannel keeps directory batches from delaying heartbeats.
func (r *Request) GetChannel() meta.Channel {
	if r.IsHeartbeat {
		return meta.ChannelSystemRequest
	}
	return meta.ChannelSystemDirectory
}

// RedundancyReport is the leader's finding at a view version. The zero value is no report.
type RedundancyReport struct {
	Level   meta.Redundancy
	Version system.ViewVersion
}

// NewDiskRefusal returns the reply that stops the process that has sent r. leaderID may be zero.
func (r *Request) NewDiskRefusal(outcome HeartbeatOutcome, leaderID meta.NodeID) *Reply {
	return &Reply{Destination: r.Origin, Leader: leaderID, Outcome: outcome, Incarnation: r.Heartbeat.Heartbeat.Incarnation}
}
