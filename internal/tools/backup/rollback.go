package backup

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// checkRunIsRecorded refuses a cluster whose disks are from before the run of last. The chain would keep rows that the cluster has lost.
//
// A run has a hold before it has a manifest. It then raises the cluster's last backup, and releases the chain's earlier holds.
func (c *Cluster) checkRunIsRecorded(ctx context.Context, last *controlv1.BackupManifest) error {
	topology, err := repeatCall(ctx, func() (*tidemarkv1.Topology, error) { return c.client.FetchTopology(ctx) })
	if err != nil {
		return err
	}
	through := hlc.Timestamp(last.GetThrough())
	if apiconvert.GetTopologyHistory(topology).HasLost(getHistoryMark(last).ToHistory(topology.GetGeneration())) {
		return newUnrecordedRunError(last)
	}
	holds, err := c.listHolds(ctx, Run{ChainID: last.GetChainId()}.getHoldLabel())
	isOfLastRun := func(hold *tidemarkv1.Hold) bool { return isHoldOfRun(hold, last, topology) }
	if err != nil || slices.ContainsFunc(holds, isOfLastRun) {
		return err
	}
	state, err := c.updateState(ctx, backupstate.Command{})
	if err != nil {
		return err
	}
	holdDuration, err := c.fetchHoldDuration(ctx)
	// A long retention lets a chain continue without its hold. A later backup of another chain hides the record of the run.
	isRecorded := state.LastBackup == through || areRestartsKnown(last, topology) && state.LastBackup > through && c.client.ReadClock().Sub(through) >= holdDuration
	if err != nil || len(holds) == 0 && isRecorded {
		return err
	}
	if topology.GetIsClockEstimated() {
		return meta.NewError(meta.CodeUnavailable, "node %d lacks the cluster time, which the check of run %d needs", topology.GetNodeId(), last.GetSequence())
	}
	return newUnrecordedRunError(last)
}

func getHistoryMark(run *controlv1.BackupManifest) hlc.HistoryMark {
	return hlc.HistoryMark{ID: hlc.HistoryID(run.GetAgeFloor()), Expiration: hlc.Timestamp(run.GetAgeExpiration())}
}

// areRestartsKnown reports whether topology lists every restart since run.
// Only then do the records of other attempts and chains count, because a rolled back cluster can have those too.
func areRestartsKnown(run *controlv1.BackupManifest, topology *tidemarkv1.Topology) bool {
	restarts, mark := apiconvert.DecodeRestarts(topology.GetRestarts()), getHistoryMark(run)
	switch {
	case topology.GetIsClockEstimated():
		return false
	case len(restarts) == 0: // An earlier release lists none, and has the floor zero until its first restart.
		return topology.GetAgeFloor() == 0
	}
	return int64(restarts.GetLast().StepID) <= run.GetThrough() || mark.Expiration != 0 && restarts.CoversID(mark.ID)
}

// isHoldOfRun also accepts the hold of an earlier attempt at run; see releaseRedundantHold.
func isHoldOfRun(hold *tidemarkv1.Hold, run *controlv1.BackupManifest, topology *tidemarkv1.Topology) bool {
	// A restart on a snapshot with the hold raises the floor above its timestamp.
	isAfterLastRestart := !topology.GetIsClockEstimated() && len(topology.GetRestarts()) == 0 && hold.GetTimestamp() > topology.GetAgeFloor()
	return hold.GetTimestamp() >= run.GetThrough() || hold.GetTimestamp() > run.GetAfter() && (isAfterLastRestart || areRestartsKnown(run, topology))
}

func newUnrecordedRunError(last *controlv1.BackupManifest) error {
	return meta.NewError(meta.CodeConditionFailed, "the cluster has no record of run %d, at timestamp %s, so it has restarted on old or empty disks, "+
		"or the chain's hold was released; start a new chain in an empty destination, and keep this one for any writes that the cluster has lost",
		last.GetSequence(), hlc.Timestamp(last.GetThrough()))
}
