package system

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
)

// CreateHold proposes request under a new ID, unless it continues a shared hold. It follows the calling convention of SetMembership, as do the next three.
func (m *Member) CreateHold(request collection.CreateHold, done func(collection.HoldStatus, error)) {
	refuse := func(err error) { done(collection.HoldStatus{}, err) }
	if err := request.CheckArguments(); err != nil {
		refuse(err)
		return
	}
	m.runOnLeader(refuse, func(l *leader) {
		if id, isShared := l.state.collection.FindSharedHold(request); isShared {
			l.changeHold(id, collection.RenewHold{ID: id, TTL: collection.InitialHoldTTL}, done)
			return
		}
		request.CanUseReserve = l.config.Versions.IsActive(clusterversion.ReservedHolds)
		request.ID = collection.HoldID(collection.MinClientHoldID + l.random.Uint64N(collection.MaxHoldID-collection.MinClientHoldID))
		l.changeHold(request.ID, request, done)
	})
}

// RenewHold makes a hold last for at least ttl. It fails with meta.CodeConditionFailed if the hold does not exist.
func (m *Member) RenewHold(id collection.HoldID, ttl time.Duration, done func(collection.HoldStatus, error)) {
	request, refuse := collection.RenewHold{ID: id, TTL: ttl}, func(err error) { done(collection.HoldStatus{}, err) }
	if err := request.CheckArguments(); err != nil {
		refuse(err)
		return
	}
	m.runOnLeader(refuse, func(l *leader) { l.changeHold(id, request, done) })
}

// ReleaseHold removes a hold, if it exists.
func (m *Member) ReleaseHold(id collection.HoldID, done func(error)) {
	m.runOnLeader(done, func(l *leader) {
		l.proposals.enqueueUrgently(l.createCollectionCommand(collection.ReleaseHold{ID: id}), done)
	})
}

// ListHolds passes done the holds after a commit, so that a deposed leader omits none.
func (m *Member) ListHolds(done func([]collection.HoldStatus, error)) {
	m.runOnLeader(func(err error) { done(nil, err) }, func(l *leader) {
		command := l.createCollectionCommand(collection.RaiseBound{})
		l.proposals.enqueueUrgently(command, func(err error) { done(l.state.collection.ListHolds(), err) })
	})
}

func (l *leader) changeHold(id collection.HoldID, operation collection.Operation, done func(collection.HoldStatus, error)) {
	l.proposals.enqueueUrgently(l.createCollectionCommand(operation), func(err error) { done(l.state.collection.FindHold(id), err) })
}

type collectionCommand struct{ collection.Command }

func (l *leader) createCollectionCommand(operation collection.Operation) collectionCommand {
	previous := max(l.lastCollectionCommandAt, l.startedAt)
	l.lastCollectionCommandAt = l.Time.ReadMonotonic()
	// Each heartbeat causes a command, so a longer gap is a pause of the leader, in which nobody could renew a hold.
	elapsed := min(l.lastCollectionCommandAt.Sub(previous), l.config.LivenessTTL)
	return collectionCommand{collection.Command{Elapsed: elapsed, Operation: operation}}
}

func (c collectionCommand) applyTo(s *state) error {
	previousLowest := s.collection.GetLowestHold()
	err := s.collection.ApplyCommand(c.Command)
	if s.collection.GetLowestHold() != previousLowest {
		s.viewVersion++
	}
	return err
}

// proposeCollectionUpgrade runs at the start of a leadership, when no limit can refuse a proposal.
func (l *leader) proposeCollectionUpgrade() {
	unboundedThreshold := l.state.getHighestExpiration().Add(-l.config.MinRetention - l.config.LivenessTTL)
	if operation := l.state.collection.PlanUpgrade(unboundedThreshold); operation != nil {
		l.proposals.enqueueCommand(l.createCollectionCommand(operation), func(error) {})
	}
}

// addCollectionReport takes the report of a heartbeat that waits for enqueueHeartbeats.
func (l *leader) addCollectionReport(node *nodeState, report meta.CollectionReport) {
	l.recordFlagSettings(node, settings.Values{settings.Retention: report.FlagRetention})
	if retention := l.state.getSettings()[settings.Retention]; retention == 0 || report.Retention < retention {
		report.RequestedThreshold = 0 // The node does not know the cluster's retention yet.
	}
	if l.pendingRaise == nil {
		l.pendingRaise = &collection.RaiseBound{}
	}
	l.lastExpiry = max(l.lastExpiry, report.LastExpiry)
	l.pendingRaise.HighestThreshold = max(l.pendingRaise.HighestThreshold, report.HighestThreshold)
	l.pendingRaise.RequestedThreshold = max(l.pendingRaise.RequestedThreshold, report.RequestedThreshold)
}

// enqueueCollectionBound proposes one command for all waiting heartbeats, which shares their entry and expires holds.
// If it fails, the next heartbeats repeat the reports.
func (l *leader) enqueueCollectionBound() {
	if l.pendingRaise != nil {
		reading := l.timekeeper.GetReading(0, l.Time.ReadMonotonic())
		observation := collection.ObserveTime{Time: reading.Time, LastExpiry: l.lastExpiry}
		if l.addsStepHolds() {
			observation.StepStart = hlc.Timestamp(reading.StepID)
		}
		if l.config.Versions.IsActive(clusterversion.LastingStepHolds) {
			observation.Retention = l.state.getSettings()[settings.Retention]
		}
		l.proposals.enqueueCommand(l.createCollectionCommand(observation), func(error) {})
		l.proposals.enqueueCommand(l.createCollectionCommand(*l.pendingRaise), func(error) {})
		l.pendingRaise = nil
	}
}

// addsStepHolds is true while a large step cannot wait for an operator. The holds of steps can be deleted once clusterversion.Oldest has passed that.
func (l *leader) addsStepHolds() bool {
	return !l.config.Versions.IsActive(clusterversion.ConfirmedClockSteps)
}

// enqueueStepHoldExtension precedes the heartbeat. A node's first one after a step of the cluster time reports its rows from before that step.
// A process that has survived the step can also report later rows, which only prolong the hold.
func (l *leader) enqueueStepHoldExtension(received *receivedHeartbeat) {
	node, retention := l.state.getNode(received.command.nodeID), l.state.getSettings()[settings.Retention]
	if node.checkRevocation() != nil || retention == 0 || !l.config.Versions.IsActive(clusterversion.LastingStepHolds) || !l.addsStepHolds() {
		return
	}
	reading, expiration := l.timekeeper.GetReading(0, l.Time.ReadMonotonic()), max(node.liveness.Expiration, node.liveness.EndedExpiration)
	operation := collection.ExtendStepHold{LastExpiry: received.lastExpiry, Retention: retention}
	wasAbsent := !node.liveness.IsLive || node.liveness.Incarnation != received.command.heartbeat.Incarnation
	for _, restart := range l.state.restarts.AppendRestart(reading.GetRestart()) {
		switch from, to := restart.MinStalenessTimestamp, hlc.Timestamp(restart.StepID); {
		case to <= expiration: // The node has had a heartbeat since.
		case from <= expiration && !wasAbsent: // It has reported during the wait before a step toward the wall clocks.
		case operation.From == 0:
			operation.From, operation.To = max(from, expiration), to
		default:
			operation.To, operation.HasSeveralSteps = operation.To.Add(to.Sub(from)), true
		}
	}
	if operation.From != 0 && !operation.HasSeveralSteps {
		operation.HasSeveralSteps = hlc.Timestamp(l.state.findPreviousStep(reading.GetRestart())) > expiration
		if operation.HasSeveralSteps || operation.From == expiration {
			operation.To++ // The hold of the last step begins after From, so this one needs another ID.
		}
	}
	if expiration != 0 && l.state.collection.NeedsExtension(operation) {
		l.proposals.enqueueCommand(l.createCollectionCommand(operation), func(error) {})
	}
}

// GetPermittedThreshold implements store.Cluster.
func (a *Agent) GetPermittedThreshold() hlc.Timestamp { return a.permittedThreshold }
