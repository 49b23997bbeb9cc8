package olddisk

import (
	"log/slog"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

// Replica is the member's replica of the group.
type Replica interface {
	// GetState returns nil until the first snapshot.
	GetState() *state.State
	// GetVoters returns the voters of GetState.
	GetVoters() state.VoterConfig
	GetAppliedPosition() restartcheck.Position
	// DecodeUnapplied returns the entries after GetAppliedPosition.
	DecodeUnapplied() state.UnappliedEntries
	IsLeader() bool
	// IsDraining reports whether the node is stopping.
	IsDraining() bool
	// FindResponsiveLeader returns the node that leads, as far as the replica has heard lately, or zero.
	FindResponsiveLeader(now hlc.Instant) meta.NodeID

	// PermitCampaign starts the election timer.
	PermitCampaign(now hlc.Instant)
	// CommitLoggedChange commits a pending membership change that the sender of message has applied.
	CommitLoggedChange(message *raftpb.Message)
	// HandleReady applies and sends what the Raft group has ready.
	HandleReady()
	// RevokeDivergedNode has the node written off, if the replica leads.
	RevokeDivergedNode(nodeID meta.NodeID)
}

// Dependencies are a Guard's connections to its member.
type Dependencies struct {
	Config *system.Config
	Time   hlc.Source
	Logger *slog.Logger
	// Incarnation identifies this process to other members.
	Incarnation   liveness.Incarnation
	HasBootMarker bool
	// GetView returns the view of the node's agent. It is safe for concurrent use.
	GetView func() *system.View
	// IsPortClosed reports whether a node refuses connections.
	IsPortClosed func(meta.NodeID) bool
	SendToMember func(to meta.NodeID, message *protocol.MemberMessage)
	// CreateReplica replaces the member's replica by an empty one, if id is the node's and later than its last.
	CreateReplica func(sender meta.NodeID, id state.MemberID)
	// RequestSync has the member log ListExclusions and ListOverriddenNodes, before it runs any task that waits for durability.
	RequestSync func()
	// RecordFatalError stops the member.
	RecordFatalError func(error)
}

// Guard keeps a member whose disk may be old from voting, and refuses other members whose disks are.
// It outlives the member's replicas. Unless stated, methods are called on the system thread.
type Guard struct {
	deps   Dependencies
	config *system.Config

	// id is that of the latest replica. replica and group are nil while the member has none.
	id        state.MemberID
	replica   Replica
	group     *raftdriver.Group
	diskCheck *diskCheck // nil once it has ended

	contacts  map[meta.NodeID]*memberContact
	exclusion exclusion
	overrides overrides
	// verifierViewVersion is the highest view version in a report since this member last led.
	verifierViewVersion system.ViewVersion

	// unknownSender is the last node that AdmitSender has refused, or zero.
	unknownSender meta.NodeID
	// divergedNode has stopped with ErrDiverged and is not written off yet, or is zero. The members are next told at nextDivergenceNotice.
	divergedNode         meta.NodeID
	nextDivergenceNotice hlc.Instant
	// isDivergenceReporter is true if divergedNode has told this node itself. Notices that others relayed could circulate forever.
	isDivergenceReporter bool

	// publishedAwaited is read by other goroutines.
	publishedAwaited atomic.Pointer[[]meta.NodeID]
}

// NewGuard takes the last member ID, the exclusions and the overridden nodes from the member's log.
func NewGuard(deps Dependencies, id state.MemberID, excluded protocol.Absences, overridden []meta.NodeID) *Guard {
	return &Guard{
		deps: deps, config: deps.Config, id: id,
		contacts:  map[meta.NodeID]*memberContact{},
		exclusion: exclusion{current: excluded},
		overrides: overrides{nodeIDs: overridden, agents: map[meta.NodeID]agentContact{}},
	}
}

// StartCheck takes the replica with the ID of NewGuard or of the last DropReplica.
func (g *Guard) StartCheck(replica Replica, group *raftdriver.Group) {
	g.replica, g.group = replica, group
	g.diskCheck = newDiskCheck(g)
}

// SkipCheck takes the proof that the log is current. The check goes on if the node has moved, or the replica has no state.
func (g *Guard) SkipCheck() {
	if g.hasState() && !g.IsMoveUncommitted() {
		g.diskCheck = nil
		g.replica.PermitCampaign(g.deps.Time.ReadMonotonic())
	}
}

// DropReplica forgets the replica, if any. Messages for an ID below id, and for id until StartCheck, get no report.
func (g *Guard) DropReplica(id state.MemberID) {
	g.id, g.replica, g.group, g.diskCheck, g.exclusion = id, nil, nil, nil, exclusion{}
	g.publishedAwaited.Store(nil)
}

// IsChecking reports whether the replica has yet to apply what its verifiers have reported.
func (g *Guard) IsChecking() bool { return g.diskCheck != nil }

// ListExclusions returns the absences of the excluded voters, which the member logs before each sync.
func (g *Guard) ListExclusions() protocol.Absences { return g.exclusion.current }

// ListOverriddenNodes returns the nodes whose write-off the member has accepted and not applied.
func (g *Guard) ListOverriddenNodes() []meta.NodeID { return g.overrides.nodeIDs }

// StartStep runs before the replica's timers, and returns the next deadline.
func (g *Guard) StartStep(now hlc.Instant) hlc.Instant {
	next := min(g.revokeDivergedNode(now), g.processOverrides(now))
	if g.replica != nil {
		next = min(next, g.updateExclusion(now), g.advanceCheck(now))
	}
	return next
}

// FinishStep runs after the replica's timers.
func (g *Guard) FinishStep(now hlc.Instant) {
	if g.replica != nil {
		g.publishAwaited(now)
	}
	g.checkUnknownSender()
	g.checkVerifierViews()
}

// HandleMessage takes every message of another member, and reports whether it is one for a replica. See AdmitMessage.
func (g *Guard) HandleMessage(from meta.NodeID, message *protocol.MemberMessage) bool {
	if g.IsForeignStore(from, message.StoreID) {
		return false
	}
	if g.isLost(from) || g.IsOutdatedCopy(from, message.Address, message.BootCounter) || !g.recordSender(from, message) {
		return false
	}
	for _, nodeID := range message.Overridden {
		g.addOverride(nodeID)
	}
	if from == g.divergedNode {
		g.divergedNode, g.isDivergenceReporter = 0, false // The copy has stopped, so the sender runs on another disk.
	}
	switch message.Kind {
	case protocol.MessageProbe:
		g.deps.CreateReplica(from, state.MemberID(message.Raft.To)) // Its check collects the reports that the sender may need.
		g.answerProbe(from, message)
	case protocol.MessageProbeReply:
		g.handleProbeReply(from, message)
	case protocol.MessageOverride:
	case protocol.MessageDiverged:
		g.divergedNode = meta.NodeID(message.Nonce)
	case protocol.MessageRaft, protocol.MessageChunk, protocol.MessageChunkAck, protocol.MessageLeases, protocol.MessageLeasesAck:
		return true
	}
	return false
}

// RecordJoinRequest takes each request that reaches the member, whether or not it leads.
func (g *Guard) RecordJoinRequest(request system.JoinRequest) {
	g.overrides.recordJoin(request, g.deps.Time.ReadMonotonic())
	g.recordJoiningNode(request)
}

// RecordAgentRequest takes the view version of a request that a node has sent to this member, which does not lead.
func (g *Guard) RecordAgentRequest(from meta.NodeID, viewVersion system.ViewVersion) {
	g.overrides.agents[from] = agentContact{viewVersion, g.deps.Time.ReadMonotonic()}
}

func (g *Guard) hasState() bool { return g.replica != nil && g.replica.GetState() != nil }

// buildLoggedState returns the node records as they would be if the whole log committed.
func (g *Guard) buildLoggedState() *state.State {
	return g.replica.GetState().PredictState(g.replica.DecodeUnapplied())
}
