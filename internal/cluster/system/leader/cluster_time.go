package leader

import (
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

func (l *Leader) newTimekeeper(logChangedAt hlc.Instant) *clustertime.Keeper {
	keeper := clustertime.NewKeeper(l.config.GetTimeConfig(), l.deps.Clock, l.state.GetHighestExpiration(), logChangedAt, l.deps.Logger)
	keeper.SetStepLimit(l.newStepLimit())
	return keeper
}

func (l *Leader) updateClusterTime(now hlc.Instant) {
	nodeCount := 0
	for _, node := range l.state.Nodes {
		if node.Membership != meta.MembershipRemoved && !node.IsDead {
			nodeCount++
		}
	}
	formerStepID := l.timekeeper.GetReading(0, now).StepID
	l.timekeeper.UpdateTime(now, nodeCount, state.ListMemberNodes(l.replica.GetVoters().Current))
	if l.timekeeper.GetReading(0, now).StepID != formerStepID {
		// Leaseholders write until their expirations, beyond the last observed time. The step's hold must be above those writes.
		l.proposals.enqueueCommand(l.createCollectionCommand(collection.ObserveTime{Time: l.state.GetHighestExpiration()}), func(error) {})
	}
}

// enqueueRestart follows a heartbeat, whose entry it shares. So the restart is recorded before any node serves in it.
// Only the tests of rollbacks to the disks of release 0.5 run without clusterversion.RecordedRestarts.
func (l *Leader) enqueueRestart() {
	restart := l.timekeeper.GetReading(0, l.deps.Time.ReadMonotonic()).GetRestart()
	if restart.StepID > l.state.Restarts.GetLast().StepID && l.config.Versions.IsActive(clusterversion.RecordedRestarts) {
		l.proposals.enqueueCommand(state.RecordRestartCommand{Restart: restart}, func(error) {})
	}
}
