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
	mark := hlc.TimeMark{MinStalenessTimestamp: hlc.Timestamp(last.GetAgeFloor()), Expiration: hlc.Timestamp(last.GetAgeExpiration())}
	restarts, through := apiconvert.DecodeRestarts(topology.GetRestarts()), hlc.Timestamp(last.GetThrough())
	if restarts.IsRolledBackFrom(mark) {
		return newUnrecordedRunError(last)
	}
	// A rolled back cluster can have the records of other attempts and chains too. They count only if every restart since the run is known.
	areRestartsKnown := hlc.Timestamp(restarts.GetLast().StepID) <= through || mark.Expiration != 0 && restarts.CoversMark(mark)
	holds, err := c.listHolds(ctx, Run{ChainID: last.GetChainId()}.getHoldLabel())
	// The hold of an earlier attempt at the same run can stand in for its own; see releaseRedundantHold.
	isOfLastRun := func(hold *tidemarkv1.Hold) bool {
		return hold.GetTimestamp() >= last.GetThrough() || areRestartsKnown && hold.GetTimestamp() > last.GetAfter()
	}
	if err != nil || slices.ContainsFunc(holds, isOfLastRun) {
		return err
	}
	state, err := c.updateState(ctx, backupstate.Command{})
	if err != nil {
		return err
	}
	holdDuration, err := c.fetchHoldDuration(ctx)
	// A long retention lets a chain continue without its hold. A later backup of another chain hides the record of the run.
	isRecorded := state.LastBackup == through || areRestartsKnown && state.LastBackup > through && c.client.ReadClock().Sub(through) >= holdDuration
	if err != nil || len(holds) == 0 && isRecorded {
		return err
	}
	return newUnrecordedRunError(last)
}

func newUnrecordedRunError(last *controlv1.BackupManifest) error {
	return meta.NewError(meta.CodeConditionFailed, "the cluster has no record of run %d, at timestamp %s, so it has restarted on old or empty disks, "+
		"or the chain's hold was released; start a new chain in an empty destination, and keep this one for any writes that the cluster has lost",
		last.GetSequence(), hlc.Timestamp(last.GetThrough()))
}
