package leader

import (
	"errors"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// receivedHeartbeat is a heartbeat that the leader has yet to answer.
type receivedHeartbeat struct {
	command state.HeartbeatCommand
	// from is the node itself, or a relay.
	from        meta.NodeID
	viewVersion system.ViewVersion
	// sentAt is on the node's monotonic clock.
	sentAt, receivedAt hlc.Instant
	// lastExpiry is that of the meta.CollectionReport.
	lastExpiry hlc.Timestamp
}

func (l *Leader) handleHeartbeat(from meta.NodeID, node *state.Node, r *protocol.Request) {
	now := l.deps.Time.ReadMonotonic()
	session, heartbeat := l.getSession(node.ID), r.Heartbeat.Heartbeat
	received := &receivedHeartbeat{command: r.Heartbeat, from: from, viewVersion: r.ViewVersion, sentAt: r.SentAt, receivedAt: now}
	session.route, session.hints, session.isStoreEmpty = from, r.Hints, r.Heartbeat.Report.Load.ReplicaCount == 0
	session.isDraining = r.Heartbeat.IsDraining
	l.timekeeper.RecordReport(node.ID, r.Clocks, now)
	// A process that has not passed the disk check says nothing about other nodes.
	isRegistered, isLate := heartbeat.Incarnation == node.Liveness.Incarnation, false
	if isRegistered {
		l.handleEpochEndRequests(r.EpochEnds, now)
		isLate = l.checkHeartbeatDelay(node, r, now)
		l.revokeAwaitedNodes(r.Hints.AwaitedNodes)
		session.hasReported = true
		l.growth.recordReport(node.ID, r.Redundancy)
		// A heartbeat with the current view was sent after the join at the node's address, so that join has not replaced the node.
		if r.ViewVersion == l.state.ViewVersion && node.Liveness.IsLive && r.Heartbeat.HeldEpoch == node.Liveness.Epoch {
			received.command.HeldEpoch = max(r.Heartbeat.HeldEpoch, node.ReturnEpoch)
		}
	}
	switch {
	case heartbeat.Counter == 0 && !node.IsGone():
		l.answerHeartbeat(received, protocol.OutcomeDiskAccepted)
	case isLate || isRegistered && session.endingEpoch == node.Liveness.Epoch:
		l.answerHeartbeat(received, protocol.OutcomeEpochEnding)
	default:
		l.addCollectionReport(node, r.Collection)
		received.lastExpiry = r.Collection.LastExpiry
		l.timekeeper.RecordExpiry(node.ID, r.Collection.LastExpiry, !r.CannotWrite, now)
		if from == node.ID {
			session.directHeartbeat = chooseNewer(session.directHeartbeat, received)
		} else {
			session.relayedHeartbeat = chooseNewer(session.relayedHeartbeat, received)
		}
		// Without an answer, the node would take itself for cut off. An unregistered process may yet be refused.
		if isRegistered && !l.timekeeper.IsRunning() {
			l.answerHeartbeat(received, protocol.OutcomeNone)
		}
	}
}

// chooseNewer returns received, unless it was overtaken by waiting, which may be nil.
func chooseNewer(waiting, received *receivedHeartbeat) *receivedHeartbeat {
	if waiting != nil && waiting.command.Heartbeat.Incarnation == received.command.Heartbeat.Incarnation &&
		waiting.command.Heartbeat.Counter > received.command.Heartbeat.Counter {
		return waiting
	}
	return received
}

// enqueueHeartbeats moves the session's waiting heartbeats to the proposals, with an expiration from the cluster time.
func (l *Leader) enqueueHeartbeats(session *session) {
	if !l.timekeeper.IsRunning() {
		return
	}
	l.enqueueStepState()
	l.enqueueCollectionBound()
	for _, received := range []*receivedHeartbeat{session.directHeartbeat, session.relayedHeartbeat} {
		if received != nil {
			l.enqueueStepHoldExtension(received)
			received.command.Heartbeat.Expiration = l.timekeeper.GrantExpiration(received.receivedAt)
			l.proposals.enqueueCommand(&received.command, func(err error) { l.finishHeartbeat(received, err) })
			l.enqueueRestart()
		}
	}
	session.directHeartbeat, session.relayedHeartbeat = nil, nil
}

func (l *Leader) finishHeartbeat(received *receivedHeartbeat, err error) {
	switch nodeID := received.command.NodeID; {
	case err == nil:
		if session := l.getSession(nodeID); l.state.GetNode(nodeID).Liveness.Counter == received.command.Heartbeat.Counter {
			session.renewedAt = max(session.renewedAt, received.receivedAt)
		}
		if l.timekeeper.IsRunning() {
			l.answerHeartbeat(received, protocol.OutcomeApplied)
		}
	case errors.Is(err, state.ErrEpochTaken):
		l.answerHeartbeat(received, protocol.OutcomeDiskAccepted)
	case errors.Is(err, system.ErrStaleDisk):
		l.answerHeartbeat(received, protocol.OutcomeStaleDisk)
	case errors.Is(err, system.ErrNodeReplaced):
		l.answerHeartbeat(received, protocol.OutcomeReplaced)
	case errors.Is(err, system.ErrDecommissioned):
		l.answerHeartbeat(received, protocol.OutcomeDecommissioned)
	}
}

func (l *Leader) answerHeartbeat(received *receivedHeartbeat, outcome protocol.HeartbeatOutcome) {
	node := l.state.GetNode(received.command.NodeID)
	answer := protocol.Reply{Destination: node.ID, Outcome: outcome, Incarnation: received.command.Heartbeat.Incarnation, Record: node.Liveness}
	if outcome == protocol.OutcomeApplied {
		answer.PermittedThreshold = l.state.Collection.GetBound()
		now := l.deps.Time.ReadMonotonic()
		answer.Time = hlc.Sample{Reading: l.timekeeper.GetReading(node.Liveness.Expiration, now), SentAt: received.sentAt, Held: now.Sub(received.receivedAt)}
		answer.Time.PendingStep = l.state.ClockStep.GetPendingStep()
		answer.Time.Uncertainty = l.timekeeper.GetUncertainty(answer.Time.Held)
	}
	l.sendReply(received.from, &answer, received.viewVersion)
	l.getSession(node.ID).sentVersion = l.state.ViewVersion
}

func (l *Leader) handleEpochEndRequests(requests []protocol.EpochEndRequest, now hlc.Instant) {
	for _, request := range requests {
		node := l.state.GetNode(request.NodeID)
		switch {
		case node == nil || node.Liveness.Epoch != request.Epoch:
		case !node.Liveness.IsLive:
			l.endEpoch(node) // No process holds this epoch, so there is nothing to wait for.
		case request.WasLive:
			l.getSession(node.ID).endingEpoch = request.Epoch
		default:
			session := l.getSession(node.ID)
			session.awaitedEpoch, session.awaitedUntil = request.Epoch, now.Add(l.config.GetAwaitedPeriod())
		}
	}
}

// checkNodes ends epochs, marks nodes as dead and removes nodes, each when it is due.
func (l *Leader) checkNodes(now hlc.Instant) {
	if l.isCommitStalled(now) || !l.timekeeper.IsRunning() {
		l.commitStalledAt = now
	}
	// After a pause of the leader, of its commits or of the cluster time, heartbeats are still queued or on their way.
	earliestExpiry := max(l.replica.GetUnpausedSince(), l.commitStalledAt).Add(l.config.HeartbeatInterval + l.config.RequestTimeout)
	l.nextExpiry = now.Add(l.config.LivenessTTL)
	for _, node := range l.state.Nodes {
		session := l.getSession(node.ID)
		expiry := max(l.getEpochEnd(node, now), earliestExpiry)
		switch {
		// A node may hold the right half of a split that the directory does not list yet, or be one of its voters.
		case l.state.CanRemove(node) && l.state.Counts.IsContiguous() && (!node.Liveness.IsLive || session.isStoreEmpty):
			l.changeNode(node, state.RemoveNodeCommand{NodeID: node.ID})
		case node.Liveness.IsLive && now >= expiry:
			l.endEpoch(node)
		case node.Liveness.IsLive:
			l.nextExpiry = min(l.nextExpiry, expiry)
		case !node.IsDead && (node.IsReplaced() || now >= expiry && l.measureOutage(node, now) >= l.config.DeadNodeTimeout):
			l.changeNode(node, state.MarkDeadCommand{NodeID: node.ID})
		}
	}
}

func (l *Leader) endEpoch(node *state.Node) {
	l.changeNode(node, state.EndEpochCommand{NodeID: node.ID, Epoch: node.Liveness.Epoch, LastCounter: node.Liveness.Counter})
}

// changeNode proposes c, unless another command of the leader about this node is in flight.
func (l *Leader) changeNode(node *state.Node, c state.Command) {
	session := l.getSession(node.ID)
	if session.isChangePending {
		return
	}
	session.isChangePending = true
	l.enqueueHeartbeats(session) // One that has arrived in time makes c a no-op.
	before := *node
	l.proposals.enqueueUrgently(c, func(error) {
		session.isChangePending = false
		switch {
		case node.Membership == meta.MembershipRemoved && before.Membership != meta.MembershipRemoved:
			l.deps.Logger.Info("removed a node", "node", node.ID)
		case node.Membership == meta.MembershipRemoved:
		case node.IsDead && !before.IsDead:
			l.deps.Logger.Warn("a node is dead; replacing its replicas", "node", node.ID, "is_replaced", node.IsReplaced())
		case before.Liveness.IsLive && !node.Liveness.IsLive:
			l.deps.Logger.Info("ended a node's epoch", "node", node.ID, "epoch", before.Liveness.Epoch,
				"is_requested", session.endingEpoch == before.Liveness.Epoch)
		}
	})
}
