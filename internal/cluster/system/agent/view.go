package agent

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// storeLaterRestarts precedes the sample of the same reply. Beside that sample, a view that lacks an earlier restart would look like a rollback.
func (a *Agent) storeLaterRestarts(restarts hlc.Restarts) {
	if restarts.GetLast().StepID > a.GetView().Restarts.GetLast().StepID {
		view := *a.GetView()
		view.Restarts = restarts
		a.view.Store(&view)
	}
}

func (a *Agent) updateView(update system.ViewUpdate) {
	previous := a.GetView()
	view, isApplied := previous.ApplyUpdate(update)
	if !isApplied {
		return
	}
	a.view.Store(view)
	if a.dependencies.OnViewChange != nil {
		// A sole voter checks its disk against the view versions of the other nodes, which must therefore survive a restart.
		members := view.ListMembers()
		mayVerifySoleVoter := len(members) <= 2 && !slices.Equal(members, []meta.NodeID{a.config.NodeID})
		// The next process detects a crash loop from the node's own record.
		own, _ := view.GetNode(a.config.NodeID)
		previousOwn, _ := previous.GetNode(a.config.NodeID)
		a.dependencies.OnViewChange(view, mayVerifySoleVoter || own != previousOwn || view.Settings != previous.Settings || !view.HasSameTopology(previous, a.config.NodeID))
	}
	for _, record := range update.Nodes {
		if previousRecord, _ := previous.GetNode(record.ID); previousRecord != record {
			a.store.HandleNodeChange(record.ID)
		}
	}
}

// storeObservedRestart takes a sample before the node's clock does. Like RecordRestartCommand, it ignores a restart without a heartbeat.
func (a *Agent) storeObservedRestart(sample hlc.Reading) {
	view, restart := *a.GetView(), sample.GetRestart()
	if restart == view.ObservedRestarts.GetLast() || sample.Expiration <= hlc.Timestamp(restart.StepID) {
		return
	}
	view.ObservedRestarts = view.ObservedRestarts.ListBefore(restart).AppendRestart(restart)
	if a.view.Store(&view); a.dependencies.OnViewChange != nil {
		a.dependencies.OnViewChange(&view, true)
	}
}
