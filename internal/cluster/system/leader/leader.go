package leader

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
)

// Leader is the state of one leadership. None of it is replicated: a new leader restarts its timeouts, apart from those in heartbeatAges.
type Leader struct {
	deps    Dependencies
	config  *system.Config
	replica Replica
	group   *raftdriver.Group
	state   *state.State
	id      state.MemberID

	term           meta.Term
	startedAt      hlc.Instant
	proposals      proposals
	directoryQueue directoryQueue
	controller     controller
	timekeeper     *clustertime.Keeper
	growth         growth
	sessions       []*session // sessions[i] belongs to node i+1
	// proposedClockStep is the state's ClockStep once all proposals have applied.
	proposedClockStep clustertime.StepState
	// nextExpiry is no later than the first instant at which an epoch is due to end.
	nextExpiry hlc.Instant
	// pendingRaise combines the reports of the heartbeats that wait for a tick, or is nil.
	pendingRaise            *collection.RaiseBound
	lastExpiry              hlc.Timestamp
	lastCollectionCommandAt hlc.Instant
	// commitStalledAt is the last instant at which isCommitStalled held or the cluster time was stopped, or zero.
	commitStalledAt hlc.Instant
	// contiguousAt is the last tick at which the directory had no gap, or startedAt.
	contiguousAt hlc.Instant

	// pushedView is the view at the last check for urgent changes, and nextPush limits the rate of pushes.
	pushedView *system.View
	nextPush   hlc.Instant

	// settledVersion is the view version at which the group's membership last needed no change.
	settledVersion system.ViewVersion
	// isSurplus is true if the leader's own replica is the next to be demoted.
	isSurplus    bool
	nextTransfer hlc.Instant
	// remainingTransferTicks counts down to the cancellation of the last leadership transfer.
	remainingTransferTicks int

	// hasSuccessor and isForming are as of the last tick.
	hasSuccessor, isForming bool
	// isCurrent is false once this leadership has ended.
	isCurrent bool
}

// session is what the leader knows of a node's agent.
type session struct {
	// route is the node itself, or the member that relayed its last heartbeat.
	route meta.NodeID
	// sentVersion is the view version that the node has if no message was lost. Zero means unknown.
	sentVersion system.ViewVersion
	// hasReported is true after a heartbeat of the registered process.
	hasReported bool
	// renewedAt is no earlier than the sending of the heartbeat in the node's record.
	renewedAt hlc.Instant
	// directHeartbeat and relayedHeartbeat wait for the next tick, or are nil. Only the newest of each route is
	// proposed and answered, so a leader that has fallen behind catches up in one tick.
	directHeartbeat, relayedHeartbeat *receivedHeartbeat
	// endingEpoch is not extended, at another node's request.
	endingEpoch meta.Epoch
	// Another node waits for the end of awaitedEpoch, according to a report that lasts until awaitedUntil.
	awaitedEpoch meta.Epoch
	awaitedUntil hlc.Instant
	answerLag    answerLag
	// lateSentAt is the SentAt of the last heartbeat if that was too late for awaitedEpoch, and otherwise zero.
	lateSentAt hlc.Instant
	// isChangePending is true while a command that ends the epoch, or marks or removes the node, is in flight.
	isChangePending bool
	// copyReportedAt is that of the first recent call of RetireCopy.
	copyReportedAt hlc.Instant
	// isDecommissionConfirmed is set by confirmDecommission.
	isDecommissionConfirmed bool
	// hints, isStoreEmpty and isDraining come from the last heartbeat.
	hints                    protocol.PlacementHints
	isStoreEmpty, isDraining bool
	// leaseCopy is unused unless the node is a member.
	leaseCopy leaseCopy
}

// New starts a leadership, once the replica has applied an entry of its own term.
func New(deps Dependencies, election Election) *Leader {
	now := deps.Time.ReadMonotonic()
	l := &Leader{
		deps: deps, config: deps.Config, replica: deps.Replica, group: deps.Group, state: deps.State, id: election.MemberID,
		term: election.Term, startedAt: now, contiguousAt: now, pushedView: deps.State.GetView(), isCurrent: true,
	}
	l.controller = controller{leader: l, merges: newMergePlanner(l), nextRun: now.Add(l.config.LivenessTTL)}
	l.timekeeper, l.proposedClockStep = l.newTimekeeper(election.LogChangedAt), l.state.ClockStep
	l.proposeCollectionUpgrade()
	l.startGrowth(now)
	l.proposeOverrides()
	l.deps.Logger.Info("leading the system group", "term", l.term, "reason", election.Reason)
	for _, node := range l.state.Nodes {
		if node.Membership != meta.MembershipRemoved {
			l.sendReply(l.getSession(node.ID).route, &protocol.Reply{Destination: node.ID}, l.state.ViewVersion)
		}
	}
	l.backdateSessions(election, now)
	return l
}

// backdateSessions counts each TTL from the node's last heartbeat after a prompt change of the leader, so that the epochs of
// nodes that have failed with the previous leader end as soon as after any other failure. The other nodes keep half a TTL
// to find this leader. After a longer time without a leader, all get a full TTL.
func (l *Leader) backdateSessions(election Election, now hlc.Instant) {
	if election.PreviousLeader == 0 || now.Sub(election.LogChangedAt) >= l.config.LivenessTTL {
		return
	}
	for _, node := range l.state.Nodes {
		renewedAt := l.deps.History.heartbeatAges.getUpperBound(node, election.LogChangedAt)
		if node.ID != election.PreviousLeader.GetNodeID() {
			renewedAt = max(renewedAt, now.Add(-l.config.LivenessTTL/2))
		}
		l.getSession(node.ID).renewedAt = renewedAt
	}
}

// Stop fails the commands that have not applied. The leader must get no further call.
func (l *Leader) Stop() {
	l.isCurrent = false
	l.proposals.failAll(&system.NotLeaderError{})
}

// FinishCommand takes the result of each command that applies, in the order of the log.
func (l *Leader) FinishCommand(err error) { l.proposals.finishNext(err) }

// RecordDirectoryChanges passes the result of TakeDirectoryChanges to the planners.
func (l *Leader) RecordDirectoryChanges(changes []meta.RangeInfo) {
	l.controller.recordChanges(changes)
}

// HasSuccessor reports whether a voter that is not leaving could have taken over at the last tick.
func (l *Leader) HasSuccessor() bool { return l.hasSuccessor }

// IsForming reports whether the group waited for initial nodes, or changed its membership, at the last tick.
func (l *Leader) IsForming() bool { return l.isForming }

// getSession takes the ID of a node in the state.
func (l *Leader) getSession(nodeID meta.NodeID) *session {
	for len(l.sessions) < int(nodeID) {
		l.sessions = append(l.sessions, &session{route: meta.NodeID(len(l.sessions) + 1), renewedAt: l.deps.Time.ReadMonotonic()})
	}
	return l.sessions[nodeID-1]
}

// HandleTick runs every TickInterval, and costs O(nodes).
func (l *Leader) HandleTick(now hlc.Instant) {
	l.expireTransfer()
	l.updateClusterTime(now)
	l.proposeOverrides()
	l.checkNodes(now)
	for _, session := range l.sessions {
		l.enqueueHeartbeats(session)
	}
	l.enqueueDirectoryCommands()
	l.probeCommits(now)
	l.proposals.proposeQueued(l.group)
	l.repairMembership(now)
	l.updateRedundancy(now)
	if l.state.Counts.IsContiguous() {
		l.contiguousAt = now
	}
	l.isForming = !l.IsMembershipSettled() || l.state.CountInitialRanges() > 0
	l.considerTransfer(now)
	l.controller.handleTick(now)
	l.copyLeases(now)
}

// ProcessEvents runs after every batch of events, and returns the next deadline.
func (l *Leader) ProcessEvents(now hlc.Instant) hlc.Instant {
	if now >= l.nextExpiry {
		l.checkNodes(now)
	}
	if l.proposals.isUrgent {
		l.proposals.proposeQueued(l.group)
	}
	return l.nextExpiry
}

// HandleRequest takes a request from its origin, or from the member that has relayed it.
func (l *Leader) HandleRequest(from meta.NodeID, r *protocol.Request) {
	node := l.state.GetNode(r.Origin)
	switch {
	case r.IsHeartbeat && !l.admitHeartbeat(from, r), node == nil:
	case r.IsHeartbeat:
		l.handleHeartbeat(from, node, r)
	default:
		l.handleDirectoryBatch(from, r)
	}
}

// sendReply completes answer with the leader's identity, the cluster's redundancy and the records that changed after BaseVersion.
func (l *Leader) sendReply(route meta.NodeID, answer *protocol.Reply, baseVersion system.ViewVersion) {
	answer.Leader, answer.Term, answer.View = l.config.NodeID, l.term, l.state.GetViewUpdate(baseVersion)
	answer.Redundancy = l.getReportFor(answer.Destination)
	l.deps.Network.Send(route, meta.ChannelSystemReply, answer.EncodeReply())
}

// PushView sends urgent changes to all live nodes, at most once per tick. That a node has become live is
// not urgent, so a starting cluster learns of its nodes from the replies to its heartbeats alone.
func (l *Leader) PushView(now hlc.Instant) {
	if l.pushedView.Version == l.state.ViewVersion || now < l.nextPush {
		return
	}
	previous := l.pushedView
	l.pushedView = l.state.GetView()
	if !l.pushedView.HasUrgentChange(previous) {
		return
	}
	l.nextPush = now.Add(l.config.TickInterval)
	for _, node := range l.state.Nodes {
		session := l.getSession(node.ID)
		if node.Liveness.IsLive && session.sentVersion != 0 && session.sentVersion < l.state.ViewVersion {
			l.sendReply(session.route, &protocol.Reply{Destination: node.ID}, session.sentVersion)
			session.sentVersion = l.state.ViewVersion
		}
	}
}

// ProposeCommand calls done once: right after c has applied, with its refusal if any, or with a failure.
func (l *Leader) ProposeCommand(c state.Command, done func(error)) {
	l.proposals.enqueueUrgently(c, done)
}
