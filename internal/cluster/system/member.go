package system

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
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

// idleWakeInterval is the timer of a member that has nothing to wait for.
const idleWakeInterval = time.Hour

// MemberDependencies are a Member's connections to time, disk, network and threads.
type MemberDependencies struct {
	Time     hlc.Source
	Clock    *hlc.ClusterClock
	Log      Log
	Network  meta.Network
	Executor eventloop.Executor
	Logger   *slog.Logger
	// GetView returns the view of the node's Agent. It is safe for concurrent use.
	GetView func() *View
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
	MemberDependencies
	config Config
	random *rand.Rand
	writer *logWriter
	// incarnation identifies this process to other members.
	incarnation liveness.Incarnation
	contacts    map[meta.NodeID]*memberContact
	exclusion   exclusion
	overrides   overrides
	isDraining  bool
	// verifierViewVersion is the highest view version in a report since this member last led.
	verifierViewVersion ViewVersion
	// err is the first fatal error. After it, the member sends nothing.
	err error

	// The next fields are read by other goroutines.
	publishedDirectory atomic.Pointer[directory.Snapshot]
	publishedLeader    atomic.Uint32
	publishedTerm      atomic.Uint64
	publishedAwaited   atomic.Pointer[[]meta.NodeID]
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
	lastMemberID memberID
	// unknownSender is the last node that AdmitSender has refused, or zero.
	unknownSender meta.NodeID
	// divergedNode has stopped with ErrDiverged and is not written off yet, or is zero. The members are next told at nextDivergenceNotice.
	divergedNode         meta.NodeID
	nextDivergenceNotice hlc.Instant
	// isDivergenceReporter is true if divergedNode has told this node itself. Notices that others relayed could circulate forever.
	isDivergenceReporter bool
}

// OpenMember recovers a member from its log.
func OpenMember(config Config, dependencies MemberDependencies) (*Member, error) {
	var recovered recovery
	openedAt := dependencies.Time.ReadMonotonic()
	err := dependencies.Log.Replay(dependencies.Log.GetOldestSegment(), recovered.replayRecord)
	if err == nil {
		err = errors.Join(recovered.checkOwner(config.NodeID), recovered.checkConsistency())
	}
	if err != nil {
		return nil, fmt.Errorf("replay store/system-log from its oldest segment, %d: %w", dependencies.Log.GetOldestSegment(), err)
	}
	h := &host{
		MemberDependencies: dependencies,
		config:             config,
		random:             newRandom(config, dependencies.Time),
		contacts:           map[meta.NodeID]*memberContact{},
		exclusion:          exclusion{current: recovered.absences},
		overrides:          overrides{nodeIDs: recovered.overridden, agents: map[meta.NodeID]agentContact{}},
	}
	h.writer, h.incarnation = &logWriter{host: h}, liveness.Incarnation(h.random.Uint64()|1)
	m := &Member{host: h, lastMemberID: recovered.memberID}
	isLogCurrent := h.BootMarker.VerifyLog(h.Log.GetCounter())
	if !recovered.isPresent {
		return m, nil
	}
	if m.replica = newReplica(h, &recovered); h.err != nil {
		return nil, h.err
	}
	m.replica.logChangedAt = openedAt
	// A sole voter still waits for a second survivor, without whose report it would start the cluster time behind the wall clocks.
	isLogCurrent = isLogCurrent || h.IsGenerationNew && m.replica.voters.toleratesVoterLoss()
	if isLogCurrent && m.hasState() && !m.IsMoveUncommitted() {
		m.replica.diskCheck = nil
		m.replica.scheduleElection(h.Time.ReadMonotonic(), 0)
	}
	return m, nil
}

// newRandom mixes in the wall clock, so that two processes differ even if their seeds do not.
func newRandom(config Config, source hlc.Source) *rand.Rand {
	return rand.New(rand.NewPCG(config.RandomSeed, uint64(source.ReadWall())))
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
		m.replaceReplica(newMemberID(m.config.NodeID, m.replica.id.getVersion()-1), false)
	}
	next = min(next, m.revokeDivergedNode(now), m.processOverrides(now))
	if r := m.replica; r != nil {
		if next = min(next, r.updateExclusion(now), r.advanceCheck(now)); !r.isAwaitingVerifiers() {
			next = min(next, r.processEvents(now))
		}
		r.publishAwaited(now)
	}
	m.checkUnknownSender()
	m.checkVerifierViews()
	m.BootMarker.SetCurrent(m.replica == nil || m.replica.diskCheck == nil)
	if m.writer.needsSync() {
		m.Log.Append(encodeExclusionRecord(m.exclusion.current, m.overrides.nodeIDs))
		m.writer.startSync(now)
	}
	return next, m.err
}

// StartDraining makes the member hand over leadership, now and whenever it gains it.
func (m *Member) StartDraining() { m.isDraining = true }

// HandleRequest takes a message of ChannelSystemRequest or ChannelSystemDirectory.
func (m *Member) HandleRequest(from meta.NodeID, payload []byte) {
	request, err := decodeRequest(payload)
	if err != nil {
		m.Logger.Warn("dropped a system request", "from", from, "error", err)
		return
	}
	if m.err != nil {
		return
	}
	if m.isForeignStore(request.origin, request.storeID) {
		// Until a verifier has answered, this member's own disk may be the foreign one.
		if !m.replica.isAwaitingVerifiers() {
			m.refuseDisk(from, request, outcomeForeignDisk)
		}
		return
	}
	if m.replica != nil && m.replica.leader != nil {
		m.replica.leader.handleRequest(from, request)
		return
	}
	if from != request.origin {
		return
	}
	if heartbeat := request.heartbeat.heartbeat; m.isOutdatedCopy(from, request.heartbeat.address, heartbeat.BootCounter) {
		m.refuseDisk(from, request, outcomeStaleDisk)
		return
	}
	m.overrides.agents[from] = agentContact{request.viewVersion, m.Time.ReadMonotonic()}
	// The agent may be unable to reach the leader itself, so its request is passed on.
	redirect := reply{destination: from, leader: m.GetLeader()}
	if redirect.leader != 0 {
		redirect.term = meta.Term(m.replica.group.GetHardState().Term)
		m.Network.Send(redirect.leader, request.getChannel(), payload)
	}
	// A sole voter on an old disk needs the nodes that only its learner's view has; see diskCheck.needsViewOf.
	if view := m.GetView(); m.hasState() && (len(m.replica.voters.listAll()) > 1 || m.replica.state.viewVersion >= view.Version) {
		redirect.view = m.replica.state.getViewUpdate(request.viewVersion)
	} else if view.Version > request.viewVersion {
		redirect.view = view.getFullUpdate()
	}
	if redirect.leader != 0 || redirect.view.version != 0 {
		m.Network.Send(from, meta.ChannelSystemReply, redirect.encodeReply())
	}
}

// HandleMemberMessage takes a message of ChannelSystemRaft or ChannelSystemCopy.
func (m *Member) HandleMemberMessage(from meta.NodeID, payload []byte) {
	message, err := decodeMemberMessage(payload)
	if err != nil {
		m.Logger.Warn("dropped a system group message", "from", from, "error", err)
		return
	}
	if m.isForeignStore(from, message.storeID) {
		return
	}
	if m.err != nil || m.isLost(from) || m.isOutdatedCopy(from, message.address, message.bootCounter) || !m.recordSender(from, message) {
		return
	}
	for _, nodeID := range message.overridden {
		m.addOverride(nodeID)
	}
	if from == m.divergedNode {
		m.divergedNode, m.isDivergenceReporter = 0, false // The copy has stopped, so the sender runs on another disk.
	}
	switch message.kind {
	case messageProbe:
		m.answerProbe(from, message)
	case messageProbeReply:
		m.handleProbeReply(from, message)
	case messageOverride:
	case messageDiverged:
		m.divergedNode = meta.NodeID(message.nonce)
	case messageRaft, messageChunk, messageChunkAck, messageLeases, messageLeasesAck:
		m.routeToReplica(from, message)
	}
}

func (m *Member) routeToReplica(from meta.NodeID, message *memberMessage) {
	// A leader or a candidate addresses a higher ID only after the removal of all lower ones has committed.
	// The candidate may need the vote of a replica that an old disk lacks.
	to, isFromLeader := memberID(message.raft.To), message.raft.Type == raftpb.MsgApp || message.raft.Type == raftpb.MsgHeartbeat
	if (isFromLeader || message.raft.Type == raftpb.MsgPreVote) && to > m.lastMemberID && to.getNodeID() == m.config.NodeID {
		m.Logger.Info("joining the system group", "leader", from)
		m.replaceReplica(to, true)
	}
	if m.replica != nil && m.replica.id == to && m.replica.admitMessage(from, message) {
		m.replica.handleMessage(message)
	}
}

func (m *Member) hasState() bool { return m.replica != nil && m.replica.state != nil }

// replaceReplica discards the current replica, if any, and creates an empty one if isPresent.
func (m *Member) replaceReplica(id memberID, isPresent bool) {
	if m.replica != nil {
		m.replica.stopLeading()
	}
	m.replica, m.lastMemberID, m.exclusion = nil, id, exclusion{}
	m.publishedAwaited.Store(nil)
	m.publishedDirectory.Store(nil)
	m.publishedLeader.Store(0)
	m.writer.removeWhenDurable(m.startSegment(id, isPresent))
	if isPresent {
		m.replica = newReplica(m.host, &recovery{memberID: id})
	}
}

// startSegment rotates the log and returns the new segment.
func (h *host) startSegment(id memberID, isPresent bool) uint64 {
	segment := h.Log.Rotate()
	h.writer.appendDurably(encodeMemberRecord(id, isPresent))
	return segment
}

func (h *host) sendToMember(to meta.NodeID, message *memberMessage) {
	if h.err != nil {
		return
	}
	message.incarnation, message.overridden = h.incarnation, h.overrides.nodeIDs
	message.address, message.bootCounter = h.config.Address, h.GetBootCounter()
	message.storeID = h.config.StoreID
	h.Network.Send(to, message.getChannel(), message.encodeMessage())
}

// recordFatalError stops the member, unless err is nil.
func (h *host) recordFatalError(err error) {
	if h.err == nil {
		h.err = err
	}
}
