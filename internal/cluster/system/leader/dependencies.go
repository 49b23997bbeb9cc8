package leader

import (
	"log/slog"
	"math/rand/v2"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
)

// Replica is the leader's own replica of the group.
type Replica interface {
	// GetVoters returns the voters of the applied state.
	GetVoters() state.VoterConfig
	// IsVoterChangeKnown reports whether an entry has applied whose holders all know of the last change of the voters.
	IsVoterChangeKnown() bool
	// IsResponsive reports whether id is this replica, or has sent a Raft message within Config.StallTimeout.
	IsResponsive(id state.MemberID, now hlc.Instant) bool
	// IsDiskStalled reports whether a sync has been running for longer than Config.StallTimeout.
	IsDiskStalled(now hlc.Instant) bool
	// IsDraining reports whether the node is stopping.
	IsDraining() bool
	// GetUnpausedSince returns the start of the time in which the system thread has run without a pause.
	GetUnpausedSince() hlc.Instant
	// GetLastAppliedAt returns when the last entry applied.
	GetLastAppliedAt() hlc.Instant
	// GetPublishedDirectory returns the directory as of the last PublishDirectoryChanges.
	GetPublishedDirectory() *directory.Snapshot
	// PublishDirectoryChanges passes the changed entries to readers, and to RecordDirectoryChanges.
	PublishDirectoryChanges()
	SendRaftMessage(message *raftpb.Message)
}

// Dependencies are a Leader's connections to its member. All calls in either direction are on the system thread.
type Dependencies struct {
	Config   *system.Config
	Time     hlc.Source
	Clock    *hlc.ClusterClock
	Network  meta.Network
	Executor eventloop.Executor
	Logger   *slog.Logger
	Random   *rand.Rand

	Replica Replica
	Group   *raftdriver.Group
	// State is not replaced during a leadership, because a leader installs no snapshot.
	State   *state.State
	History *NodeHistory

	// ListOverriddenNodes returns the nodes whose write-off must precede every other command.
	ListOverriddenNodes func() []meta.NodeID
	SendToMember        func(to meta.NodeID, message *protocol.MemberMessage)
	// RecordFatalError stops the member.
	RecordFatalError func(error)
}

// Election describes the election with which a leadership starts.
type Election struct {
	MemberID state.MemberID
	Term     meta.Term
	// Reason is why the replica has campaigned, for the log.
	Reason string
	// PreviousLeader is the last other replica that was seen to lead, or zero.
	PreviousLeader state.MemberID
	// LogChangedAt is later than the sending of every node heartbeat in the log or the state.
	LogChangedAt hlc.Instant
}

// NodeHistory is what every replica observes of the nodes, in case it has to lead. The zero value is empty.
type NodeHistory struct {
	heartbeatAges heartbeatAges
	outages       outageHistory
}

// UpdateNodes reports whether a node has failed or become stable again. It costs O(nodes) per TickInterval.
func (h *NodeHistory) UpdateNodes(s *state.State, config *system.Config, now hlc.Instant) bool {
	h.heartbeatAges.updateAges(s, config, now)
	return h.outages.updateOutages(s, config, now)
}
