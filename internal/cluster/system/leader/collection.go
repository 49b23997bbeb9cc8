package leader

import (
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

func (l *Leader) createCollectionCommand(operation collection.Operation) state.CollectionCommand {
	previous := max(l.lastCollectionCommandAt, l.startedAt)
	l.lastCollectionCommandAt = l.deps.Time.ReadMonotonic()
	// Each heartbeat causes a command, so a longer gap is a pause of the leader, in which nobody could renew a hold.
	elapsed := min(l.lastCollectionCommandAt.Sub(previous), l.config.LivenessTTL)
	return state.CollectionCommand{Command: collection.Command{Elapsed: elapsed, Operation: operation}}
}

// proposeCollectionUpgrade runs at the start of a leadership, when no limit can refuse a proposal.
func (l *Leader) proposeCollectionUpgrade() {
	unboundedThreshold := l.state.GetHighestExpiration().Add(-l.config.MinRetention - l.config.LivenessTTL)
	if operation := l.state.Collection.PlanUpgrade(unboundedThreshold); operation != nil {
		l.proposals.enqueueCommand(l.createCollectionCommand(operation), func(error) {})
	}
}

// addCollectionReport takes the report of a heartbeat that waits for enqueueHeartbeats.
func (l *Leader) addCollectionReport(node *state.Node, report meta.CollectionReport) {
	l.recordFlagSettings(node, settings.Values{settings.Retention: report.FlagRetention})
	if retention := l.state.GetSettings()[settings.Retention]; retention == 0 || report.Retention < retention {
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
func (l *Leader) enqueueCollectionBound() {
	if l.pendingRaise != nil {
		reading := l.timekeeper.GetReading(0, l.deps.Time.ReadMonotonic())
		observation := collection.ObserveTime{Time: reading.Time, LastExpiry: l.lastExpiry, Retention: l.state.GetSettings()[settings.Retention]}
		if l.addsStepHolds() {
			observation.StepStart = hlc.Timestamp(reading.StepID)
		}
		l.proposals.enqueueCommand(l.createCollectionCommand(observation), func(error) {})
		l.proposals.enqueueCommand(l.createCollectionCommand(*l.pendingRaise), func(error) {})
		l.pendingRaise = nil
	}
}

// addsStepHolds is true while a large step cannot wait for an operator. The holds of steps can be deleted once clusterversion.Oldest has passed that.
func (l *Leader) addsStepHolds() bool {
	return !l.config.Versions.IsActive(clusterversion.ConfirmedClockSteps)
}

// enqueueStepHoldExtension precedes the heartbeat. A node's first one after a step of the cluster time reports its rows from before that step.
// A process that has survived the step can also report later rows, which only prolong the hold.
func (l *Leader) enqueueStepHoldExtension(received *receivedHeartbeat) {
	node, retention := l.state.GetNode(received.command.NodeID), l.state.GetSettings()[settings.Retention]
	if node.CheckRevocation() != nil || retention == 0 || !l.addsStepHolds() {
		return
	}
	reading, expiration := l.timekeeper.GetReading(0, l.deps.Time.ReadMonotonic()), max(node.Liveness.Expiration, node.Liveness.EndedExpiration)
	operation := collection.ExtendStepHold{LastExpiry: received.lastExpiry, Retention: retention}
	wasAbsent := !node.Liveness.IsLive || node.Liveness.Incarnation != received.command.Heartbeat.Incarnation
	for _, restart := range l.state.Restarts.AppendRestart(reading.GetRestart()) {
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
		operation.HasSeveralSteps = hlc.Timestamp(l.state.FindPreviousStep(reading.GetRestart())) > expiration
		if operation.HasSeveralSteps || operation.From == expiration {
			operation.To++ // The hold of the last step begins after From, so this one needs another ID.
		}
	}
	if expiration != 0 && l.state.Collection.NeedsExtension(operation) {
		l.proposals.enqueueCommand(l.createCollectionCommand(operation), func(error) {})
	}
}

// recordFlagSettings runs before the node's heartbeat is proposed, so that the answer reflects values.
func (l *Leader) recordFlagSettings(node *state.Node, values settings.Values) {
	if values != node.FlagSettings {
		l.proposals.enqueueCommand(state.FlagSettingsCommand{NodeID: node.ID, Values: values}, func(error) {})
	}
}
