package agent

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
)

// LocalStore is the part of store.Store that an Agent uses.
type LocalStore interface {
	HandleNodeChange(nodeID meta.NodeID)
	HandleAssignment(assignment meta.Assignment)
	HandleMergeOrder(order meta.MergeOrder)
	HandleDirectoryEntry(info meta.RangeInfo)
	HandleUnchangedRange(rangeID meta.RangeID)
	HandleKeyEntry(key []byte, info meta.RangeInfo)
	HandleUnlistedRange(rangeID meta.RangeID)
	GetBootCounter() meta.DiskCounter
	SyncDisk(done func(meta.DiskCounter))
	GetAcknowledgedCounter() meta.DiskCounter
	SaveAcknowledgedCounter(counter meta.DiskCounter)
	GetIncarnations() []uint64
	SaveIncarnations(incarnations []uint64)
	GetLoad() meta.NodeLoad
	GetCollectionReport() meta.CollectionReport
	GetDegradation() *peerhealth.Degradation
}

// Dependencies are an Agent's connections to time, network and the rest of the node.
type Dependencies struct {
	Time    hlc.Source
	Clock   *hlc.ClusterClock
	Network meta.Network
	Logger  *slog.Logger
	// Ages is what the previous process saved, or empty.
	Ages hlc.AgeLog
	// View is the last one that the node knows.
	View *system.View
	// OnViewChange may be nil. mustPersist is true if an address, a setting, the node's own record or the group's membership has changed,
	// or if another node may be the group's sole voter.
	OnViewChange func(view *system.View, mustPersist bool)
}

// Agent is a node's client of the system group. It implements store.Cluster.
// Unless stated, methods are called on the store's thread.
type Agent struct {
	dependencies Dependencies
	config       system.Config
	random       *rand.Rand
	store        LocalStore
	route        route
	publisher    publisher
	time         *clustertime.Follower
	view         atomic.Pointer[system.View]
	err          error

	incarnation liveness.Incarnation
	holder      *liveness.Holder
	validUntil  atomic.Int64 // a copy of the holder's, for other goroutines
	// answeredUntil is a TTL after the arrival of the leader's last answer that extended the epoch, or refused or postponed that.
	// validUntil counts from the sending of the heartbeat, so it can pass between two answers that are only late.
	answeredUntil atomic.Int64
	// heartbeat is the latest one. Its NodeID is zero before the first.
	heartbeat     state.HeartbeatCommand
	hints         protocol.PlacementHints
	nextHeartbeat hlc.Instant
	isSyncing     bool
	isDraining    bool
	// firstEpoch is the one that the process may start, according to the last acceptance of its disk, or zero.
	firstEpoch  meta.Epoch
	lastOutcome protocol.HeartbeatOutcome
	// epochEnds has at most one request per node. They leave with the next heartbeat, and the store repeats them.
	epochEnds []protocol.EpochEndRequest
	// awaitsEpochUntil is the end of the period of the last ReportAwaitedEpoch.
	awaitsEpochUntil hlc.Instant
	// permittedThreshold is from the last answer to a heartbeat that has applied.
	permittedThreshold hlc.Timestamp

	redundancy      protocol.RedundancyReport
	redundancyLevel atomic.Uint32 // a copy for other goroutines
}

// New returns an agent that needs SetStore before any other call but those of store.Cluster.
func New(config system.Config, dependencies Dependencies) *Agent {
	a := &Agent{dependencies: dependencies, config: config, random: config.NewRandom(dependencies.Time)}
	a.incarnation = liveness.Incarnation(a.random.Uint64() | 1)
	a.holder = liveness.NewHolder(a.incarnation, config.LivenessTTL, config.ClockRateMargin)
	a.time = clustertime.NewFollower(config.GetTimeConfig(), dependencies.Clock, dependencies.Ages, dependencies.Logger)
	a.view.Store(dependencies.View)
	return a
}

// SetStore connects the agent to the store that was opened with it.
func (a *Agent) SetStore(store LocalStore) { a.store = store }

// GetView returns the latest view. It is safe for concurrent use.
func (a *Agent) GetView() *system.View { return a.view.Load() }

// IsLive reports whether the node's epoch is valid now. It is safe for concurrent use.
func (a *Agent) IsLive() bool {
	return a.dependencies.Time.ReadMonotonic() < hlc.Instant(a.validUntil.Load())
}

// IsConnected reports whether the node is live, or reaches the leader and only waits for a late answer, its next epoch or a step of the cluster time.
// It is safe for concurrent use.
func (a *Agent) IsConnected() bool {
	return a.dependencies.Time.ReadMonotonic() < hlc.Instant(a.answeredUntil.Load())
}

// GetLiveness implements store.Cluster.
func (a *Agent) GetLiveness() meta.Liveness { return a.holder.GetLiveness() }

// GetAgedTimestamp implements store.Cluster.
func (a *Agent) GetAgedTimestamp(age time.Duration) hlc.Timestamp {
	return a.time.GetAgedTimestamp(age)
}

// EncodeAgeLog returns what hlc.DecodeAgeLog turns into the next process's Dependencies.Ages.
func (a *Agent) EncodeAgeLog() []byte { return a.time.EncodeAgeLog() }

// GetNode implements store.Cluster.
func (a *Agent) GetNode(nodeID meta.NodeID) (meta.NodeRecord, bool) {
	return a.GetView().GetNode(nodeID)
}

// GetHistoryHold implements store.Cluster.
func (a *Agent) GetHistoryHold() hlc.Timestamp { return a.GetView().HistoryHold }

// ListSystemMembers implements store.Cluster.
func (a *Agent) ListSystemMembers() []meta.NodeID { return a.GetView().ListMembers() }

// RequestEpochEnd implements store.Cluster.
func (a *Agent) RequestEpochEnd(nodeID meta.NodeID, epoch meta.Epoch) {
	record, _ := a.GetNode(nodeID)
	if nodeID == 0 || epoch < record.Epoch {
		return
	}
	// An epoch that the view does not have yet is known from a lease, whose holder has been live in it.
	a.addEpochEndRequest(protocol.EpochEndRequest{NodeID: nodeID, Epoch: epoch, WasLive: record.IsLive || epoch > record.Epoch})
}

func (a *Agent) addEpochEndRequest(request protocol.EpochEndRequest) {
	if index := slices.IndexFunc(a.epochEnds, func(other protocol.EpochEndRequest) bool { return other.NodeID == request.NodeID }); index < 0 {
		a.epochEnds = append(a.epochEnds, request)
	} else if queued := a.epochEnds[index]; request.Epoch > queued.Epoch || request.Epoch == queued.Epoch && request.WasLive {
		a.epochEnds[index] = request
	}
}

// StartDraining makes the node's record MembershipDraining, with a heartbeat that is sent at once.
func (a *Agent) StartDraining() { a.isDraining, a.nextHeartbeat = true, 0 }

// StartHeartbeat starts the synced write of a heartbeat if one is due. It is called before the store's Process.
func (a *Agent) StartHeartbeat() {
	now := a.dependencies.Time.ReadMonotonic()
	if a.isSyncing || now < a.nextHeartbeat {
		return
	}
	a.nextHeartbeat = now.Add(a.config.HeartbeatInterval)
	if a.firstEpoch == 0 {
		a.createHeartbeat(0) // A disk query; see disk_admission.go.
		return
	}
	a.isSyncing = true
	a.store.SyncDisk(a.createHeartbeat)
}

// Process sends and repeats requests, and returns the next deadline. It is called after the store's Process.
func (a *Agent) Process() (hlc.Instant, error) {
	now := a.dependencies.Time.ReadMonotonic()
	next := a.nextHeartbeat
	if a.isSyncing {
		next = now.Add(a.config.HeartbeatInterval) // The end of the sync wakes the thread.
	}
	if a.route.deadline != 0 && now >= a.route.deadline {
		// After the first relay, the timeout is halved, so that all members are tried within the liveness TTL.
		if a.route.deadline = 0; a.route.relay != 0 {
			a.route.deadline = now.Add(a.config.RequestTimeout / 2)
		}
		a.route.chooseRelay(a.GetView(), a.random)
		a.sendHeartbeat(now)
	}
	a.processBatch(now)
	for _, deadline := range []hlc.Instant{a.route.deadline, a.publisher.deadline} {
		if deadline != 0 {
			next = min(next, deadline)
		}
	}
	return next, a.err
}

func (a *Agent) createHeartbeat(counter meta.DiskCounter) {
	now := a.dependencies.Time.ReadMonotonic()
	a.isSyncing = false
	a.heartbeat = state.HeartbeatCommand{
		NodeID:     a.config.NodeID,
		Heartbeat:  a.holder.CreateHeartbeat(a.store.GetBootCounter(), counter, now),
		HeldEpoch:  a.GetLiveness().Epoch,
		IsDraining: a.isDraining,
		Versions:   a.config.Versions.GetRange(),
		Report:     state.NodeReport{Load: a.store.GetLoad()},
	}
	a.hints = protocol.NewPlacementHints(a.heartbeat.Report.Load, a.store.GetDegradation())
	if a.heartbeat.HeldEpoch == 0 {
		a.heartbeat.Address, a.heartbeat.HTTPAddress, a.heartbeat.FirstEpoch = a.config.Address, a.config.HTTPAddress, a.firstEpoch
		a.heartbeat.Zone = a.config.Zone
	}
	a.sendHeartbeat(now)
}

func (a *Agent) sendHeartbeat(now hlc.Instant) {
	if a.route.leader == 0 && a.route.relay == 0 {
		a.route.chooseRelay(a.GetView(), a.random)
	}
	if a.route.deadline == 0 {
		a.route.deadline = now.Add(a.config.RequestTimeout)
	}
	clocks := clustertime.NewReport(a.dependencies.Clock, now)
	var storeID system.StoreID
	isLive := a.IsLive()
	if !isLive {
		storeID = a.config.StoreID
	}
	for _, to := range []meta.NodeID{a.route.leader, a.route.relay} {
		a.sendRequest(to, &protocol.Request{
			IsHeartbeat: true, Heartbeat: a.heartbeat, Hints: a.hints, EpochEnds: a.epochEnds, Collection: a.store.GetCollectionReport(),
			CannotWrite: !isLive, SentAt: now, Clocks: clocks, Redundancy: a.redundancy, StoreID: storeID, AcknowledgedCounter: a.store.GetAcknowledgedCounter(),
		})
	}
	a.epochEnds = nil
}

func (a *Agent) sendRequest(to meta.NodeID, r *protocol.Request) {
	if to != 0 {
		r.Origin, r.ViewVersion = a.config.NodeID, a.GetView().Version
		a.dependencies.Network.Send(to, r.GetChannel(), r.EncodeRequest())
	}
}

// HandleReply takes a message of ChannelSystemReply.
func (a *Agent) HandleReply(from meta.NodeID, payload []byte) {
	r, err := protocol.DecodeReply(payload)
	if err != nil {
		a.dependencies.Logger.Warn("dropped a system reply", "from", from, "error", err)
		return
	}
	if r.Destination != a.config.NodeID {
		if from == r.Leader {
			a.dependencies.Network.Send(r.Destination, meta.ChannelSystemReply, payload)
		}
		return
	}
	// The liveness comes first: a store that sees its own epoch end then already has the next one.
	previousEpoch := a.GetLiveness().Epoch
	isNewLeader := a.route.updateLeader(r.Leader, r.Term)
	if r.Incarnation == a.incarnation {
		if r.Outcome == protocol.OutcomeNone || r.Outcome == protocol.OutcomeEpochEnding || r.Outcome == protocol.OutcomeApplied {
			a.answeredUntil.Store(int64(a.dependencies.Time.ReadMonotonic().Add(a.config.LivenessTTL)))
		}
		if r.Outcome != protocol.OutcomeNone {
			a.route.recordAnswer(from)
			a.handleOutcome(r)
		}
	}
	if a.GetLiveness().Epoch != previousEpoch {
		a.publisher.held = heldLeases{}
	}
	a.updateRedundancy(r.Redundancy)
	a.updateView(r.View)
	if a.GetLiveness().Epoch != previousEpoch {
		a.store.HandleNodeChange(a.config.NodeID)
	}
	if isNewLeader && a.route.deadline != 0 {
		a.route.deadline = 0
		a.sendHeartbeat(a.dependencies.Time.ReadMonotonic())
	}
	if isNewLeader {
		a.scheduleRepublication()
	}
	a.handleBatchReply(r)
	for _, order := range r.MergeOrders {
		a.store.HandleMergeOrder(order)
	}
	for _, assignment := range r.Assignments {
		a.store.HandleAssignment(assignment)
	}
}

func (a *Agent) handleOutcome(r *protocol.Reply) {
	switch r.Outcome {
	case protocol.OutcomeApplied:
		a.storeLaterRestarts(r.View.Restarts)
		a.storeObservedRestart(r.Time.Reading)
		a.time.HandleSample(r.Time)
		a.holder.Acknowledge(r.Record)
		a.store.SaveAcknowledgedCounter(r.Record.Counter)
		a.permittedThreshold = r.PermittedThreshold
		a.validUntil.Store(int64(a.GetLiveness().ValidUntil))
	case protocol.OutcomeDiskAccepted, protocol.OutcomeStaleDisk, protocol.OutcomeForeignDisk:
		a.handleDiskOutcome(r)
	case protocol.OutcomeReplaced:
		a.err = system.ErrNodeReplaced
	case protocol.OutcomeDecommissioned:
		a.err = system.ErrDecommissioned
	case protocol.OutcomeEpochEnding:
		if a.lastOutcome != r.Outcome {
			a.dependencies.Logger.Warn("this node's epoch is not extended, because its peers cannot reach it", "epoch", r.Record.Epoch)
		}
	case protocol.OutcomeNone:
	}
	a.lastOutcome = r.Outcome
}

// ReportAwaitedEpoch implements store.Cluster. A report that does not repeat a recent one starts a heartbeat.
func (a *Agent) ReportAwaitedEpoch(nodeID meta.NodeID, epoch meta.Epoch) {
	if record, _ := a.GetNode(nodeID); !record.IsLive || epoch != record.Epoch {
		return
	}
	now := a.dependencies.Time.ReadMonotonic()
	if now >= a.awaitsEpochUntil {
		a.nextHeartbeat = now
	}
	a.awaitsEpochUntil = now.Add(a.config.GetAwaitedPeriod())
	a.addEpochEndRequest(protocol.EpochEndRequest{NodeID: nodeID, Epoch: epoch})
}

// GetPermittedThreshold implements store.Cluster.
func (a *Agent) GetPermittedThreshold() hlc.Timestamp { return a.permittedThreshold }

// GetRetention implements store.Cluster.
func (a *Agent) GetRetention() time.Duration { return a.GetView().Settings[settings.Retention] }
