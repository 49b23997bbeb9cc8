package member

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/olddisk"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

// idleWakeInterval is the timer of a member that has nothing to wait for.
const idleWakeInterval = time.Hour

// Dependencies are a Member's connections to time, disk, network and threads.
type Dependencies struct {
	Time     hlc.Source
	Clock    *hlc.ClusterClock
	Log      Log
	Network  meta.Network
	Executor eventloop.Executor
	Logger   *slog.Logger
	// GetView returns the view of the node's Agent. It is safe for concurrent use.
	GetView func() *system.View
	// IsPortClosed reports whether a node refuses connections. A wrong answer costs only availability. It is called by Process.
	IsPortClosed func(meta.NodeID) bool
	// GetBootCounter returns the disk counter with which the process started. It is safe for concurrent use.
	GetBootCounter func() meta.DiskCounter
	// BootMarker is that of Log, or nil.
	BootMarker *restartcheck.BootMarker
	// IsGenerationNew means that this process has received the recovery plan that it has rebuilt Log from, so no replica needs a restart check.
	IsGenerationNew bool
	// RaftObserver may be nil.
	RaftObserver raftutil.Observer
}

// host is what all parts of a member share. It outlives the replicas.
type host struct {
	Dependencies
	config system.Config
	random *rand.Rand
	writer *logWriter
	// incarnation identifies this process to other members.
	incarnation liveness.Incarnation
	guard       *olddisk.Guard
	isDraining  bool
	// err is the first fatal error. After it, the member sends nothing.
	err error

	// The next fields are read by other goroutines.
	publishedDirectory atomic.Pointer[directory.Snapshot]
	publishedLeader    atomic.Uint32
	publishedTerm      atomic.Uint64
	lastAppliedAt      atomic.Int64 // an hlc.Instant
	hasSuccessor       atomic.Bool
	isForming          atomic.Bool
}

// Member is a node's part of the system group. It is inactive until the leader sends it a replica,
// and again after that replica has been removed. Unless stated, methods are called on the system thread.
type Member struct {
	*host
	replica *replica // nil while inactive
	// lastMemberID is the ID of the latest replica. Messages for a lower or a removed ID are dropped.
	lastMemberID state.MemberID
}

// Open replays the log of a member.
func Open(config system.Config, dependencies Dependencies) (*Member, error) {
	var replayed replayedLog
	openedAt := dependencies.Time.ReadMonotonic()
	err := dependencies.Log.Replay(dependencies.Log.GetOldestSegment(), replayed.replayRecord)
	if err == nil {
		err = errors.Join(replayed.checkOwner(config.NodeID), replayed.checkConsistency())
	}
	if err != nil {
		return nil, fmt.Errorf("replay store/system-log from its oldest segment, %d: %w", dependencies.Log.GetOldestSegment(), err)
	}
	h := &host{
		Dependencies: dependencies,
		config:       config,
		random:       config.NewRandom(dependencies.Time),
	}
	h.writer, h.incarnation = &logWriter{host: h}, liveness.Incarnation(h.random.Uint64()|1)
	m := &Member{host: h, lastMemberID: replayed.memberID}
	h.guard = olddisk.NewGuard(olddisk.Dependencies{
		Config: &h.config, Time: h.Time, Logger: h.Logger, Incarnation: h.incarnation, HasBootMarker: h.BootMarker != nil,
		GetView: h.GetView, IsPortClosed: h.IsPortClosed, SendToMember: h.sendToMember, CreateReplica: m.createReplica,
		RequestSync: func() { h.writer.isDirty = true }, RecordFatalError: h.recordFatalError,
	}, replayed.memberID, replayed.absences, replayed.overridden)
	isLogCurrent := h.BootMarker.VerifyLog(h.Log.GetCounter())
	if !replayed.isPresent {
		return m, nil
	}
	if m.replica = newReplica(h, &replayed); h.err != nil {
		return nil, h.err
	}
	m.replica.logChangedAt = openedAt
	// A sole voter still waits for a second survivor, without whose report it would start the cluster time behind the wall clocks.
	if isLogCurrent || h.IsGenerationNew && m.replica.voters.ToleratesVoterLoss() {
		h.guard.SkipCheck()
	}
	return m, nil
}

// Process is the eventloop.ProcessFunc of the system thread.
func (m *Member) Process() (hlc.Instant, error) {
	now := m.Time.ReadMonotonic()
	next := now.Add(idleWakeInterval)
	if m.err != nil {
		return next, m.err
	}
	if m.replica != nil && m.replica.isRemoved() {
		m.Logger.Info("left the system group")
		m.replaceReplica(m.replica.id, false)
	} else if m.replica != nil && m.replica.isAbandoned(now) {
		// The view may only lag, so the ID stays usable.
		m.replaceReplica(state.NewMemberID(m.config.NodeID, m.replica.id.GetVersion()-1), false)
	}
	next = min(next, m.guard.StartStep(now))
	if m.replica != nil && !m.guard.IsAwaitingVerifiers() {
		next = min(next, m.replica.processEvents(now))
	}
	m.guard.FinishStep(now)
	m.BootMarker.SetCurrent(!m.guard.IsChecking())
	if m.writer.needsSync() {
		m.Log.Append(encodeExclusionRecord(m.guard.ListExclusions(), m.guard.ListOverriddenNodes()))
		m.writer.startSync(now)
	}
	return next, m.err
}

// StartDraining makes the member hand over leadership, now and whenever it gains it.
func (m *Member) StartDraining() { m.isDraining = true }

// HandleRequest takes a message of ChannelSystemRequest or ChannelSystemDirectory.
func (m *Member) HandleRequest(from meta.NodeID, payload []byte) {
	request, err := protocol.DecodeRequest(payload)
	if err != nil {
		m.Logger.Warn("dropped a system request", "from", from, "error", err)
		return
	}
	if m.err != nil {
		return
	}
	if m.guard.IsForeignStore(request.Origin, request.StoreID) {
		// Until a verifier has answered, this member's own disk may be the foreign one.
		if !m.guard.IsAwaitingVerifiers() {
			m.refuseDisk(from, request, protocol.OutcomeForeignDisk)
		}
		return
	}
	if m.replica != nil && m.replica.leader != nil {
		m.replica.leader.HandleRequest(from, request)
		return
	}
	if from != request.Origin {
		return
	}
	if heartbeat := request.Heartbeat.Heartbeat; m.guard.IsOutdatedCopy(from, request.Heartbeat.Address, heartbeat.BootCounter) {
		m.refuseDisk(from, request, protocol.OutcomeStaleDisk)
		return
	}
	m.guard.RecordAgentRequest(from, request.ViewVersion)
	// The agent may be unable to reach the leader itself, so its request is passed on.
	redirect := protocol.Reply{Destination: from, Leader: m.GetLeader()}
	if redirect.Leader != 0 {
		redirect.Term = meta.Term(m.replica.group.GetHardState().Term)
		m.Network.Send(redirect.Leader, request.GetChannel(), payload)
	}
	// A sole voter on an old disk needs the nodes that only its learner's view has; see needsViewOf in package olddisk.
	if view := m.GetView(); m.hasState() && (len(m.replica.voters.ListAll()) > 1 || m.replica.state.ViewVersion >= view.Version) {
		redirect.View = m.replica.state.GetViewUpdate(request.ViewVersion)
	} else if view.Version > request.ViewVersion {
		redirect.View = view.GetFullUpdate()
	}
	if redirect.Leader != 0 || redirect.View.Version != 0 {
		m.Network.Send(from, meta.ChannelSystemReply, redirect.EncodeReply())
	}
}

// HandleMemberMessage takes a message of ChannelSystemRaft or ChannelSystemCopy.
func (m *Member) HandleMemberMessage(from meta.NodeID, payload []byte) {
	message, err := protocol.DecodeMemberMessage(payload)
	if err != nil {
		m.Logger.Warn("dropped a system group message", "from", from, "error", err)
		return
	}
	if m.err == nil && m.guard.HandleMessage(from, message) {
		m.routeToReplica(from, message)
	}
}

func (m *Member) routeToReplica(from meta.NodeID, message *protocol.MemberMessage) {
	// The candidate may need the vote of a replica that an old disk lacks.
	to, isFromLeader := state.MemberID(message.Raft.To), message.Raft.Type == raftpb.MsgApp || message.Raft.Type == raftpb.MsgHeartbeat
	if isFromLeader || message.Raft.Type == raftpb.MsgPreVote {
		m.createReplica(from, to)
	}
	if m.replica != nil && m.replica.id == to && m.guard.AdmitMessage(from, message) {
		m.replica.handleMessage(message)
	}
}

// createReplica relies on members addressing a higher ID only after the removal of all lower ones has committed.
func (m *Member) createReplica(sender meta.NodeID, id state.MemberID) {
	if id > m.lastMemberID && id.GetNodeID() == m.config.NodeID {
		m.Logger.Info("creating a replica of the system group", "sender", sender)
		m.replaceReplica(id, true)
	}
}

func (m *Member) hasState() bool { return m.replica != nil && m.replica.state != nil }

// replaceReplica discards the current replica, if any, and creates an empty one if isPresent.
func (m *Member) replaceReplica(id state.MemberID, isPresent bool) {
	if m.replica != nil {
		m.replica.stopLeading()
	}
	m.replica, m.lastMemberID = nil, id
	m.guard.DropReplica(id)
	m.publishedDirectory.Store(nil)
	m.publishedLeader.Store(0)
	m.writer.removeWhenDurable(m.startSegment(id, isPresent))
	if isPresent {
		m.replica = newReplica(m.host, &replayedLog{memberID: id})
	}
}

// startSegment rotates the log and returns the new segment.
func (h *host) startSegment(id state.MemberID, isPresent bool) uint64 {
	segment := h.Log.Rotate()
	h.writer.appendDurably(encodeMemberRecord(id, isPresent))
	return segment
}

func (h *host) sendToMember(to meta.NodeID, message *protocol.MemberMessage) {
	if h.err != nil {
		return
	}
	message.Incarnation, message.Overridden = h.incarnation, h.guard.ListOverriddenNodes()
	message.Address, message.BootCounter = h.config.Address, h.GetBootCounter()
	message.StoreID = h.config.StoreID
	h.Network.Send(to, message.GetChannel(), message.EncodeMessage())
}

// recordFatalError stops the member, unless err is nil.
func (h *host) recordFatalError(err error) {
	if h.err == nil {
		h.err = err
	}
}
