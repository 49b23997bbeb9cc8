package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// A restore writes only the keys that have not changed since its start timestamp. Its holds keep those changes,
// and tell a later command that timestamp. Without them, leaseholders refuse its rows once the history is collected.
//
// The start hold precedes the record, and outlasts a record that a failed verification ends. Its label identifies the command.
// The record's hold replaces it before the first row is written. So a restore with only a start hold has written no row.

// getCommonLabelPrefix is common to the start holds of all restores whose records would have prefix.
func getCommonLabelPrefix(prefix []byte) string {
	return fmt.Sprintf("%sof prefix %016x ", backupstate.RestoreHoldPrefix, computeDigest(prefix))
}

// getStartLabelPrefix is common to the start holds of all restores of k.
func (k KeySelection) getStartLabelPrefix() string {
	if !k.isInterval() {
		return getCommonLabelPrefix(k.Prefix) + "from "
	}
	return fmt.Sprintf("%sinterval %016x from ", getCommonLabelPrefix(k.getCommonPrefix()), computeDigest(k.Start, k.End))
}

func (r *restoreRun) getStartLabel() string {
	return fmt.Sprintf("%s%016x", r.options.Keys.getStartLabelPrefix(), computeDigest(r.record.ChainID, int64(r.options.Timestamp)))
}

// computeRecordID lets a later command tell which start hold belongs to the record.
func (r *restoreRun) computeRecordID(startTimestamp hlc.Timestamp) uint64 {
	return r.options.Keys.markRecordID(computeDigest(r.record.ChainID, r.record.Prefix, int64(r.record.Timestamp), int64(startTimestamp)))
}

// findStartTimestamp sets r.startTimestamp and r.hasRecordHold from the holds of earlier attempts, if they have left any.
func (r *restoreRun) findStartTimestamp(ctx context.Context) error {
	holds, err := r.cluster.listHolds(ctx, backupstate.RestoreHoldPrefix)
	if err != nil {
		return err
	}
	for _, hold := range slices.DeleteFunc(holds, (*tidemarkv1.Hold).GetIsPartial) {
		switch timestamp := hlc.Timestamp(hold.GetTimestamp()); {
		case r.record.ID == 0 && hold.GetLabel() == r.getStartLabel():
			r.startTimestamp = timestamp
			return nil
		case hold.GetLabel() == r.record.GetHoldLabel():
			r.startTimestamp, r.hasRecordHold = timestamp, true
			return nil
		case r.computeRecordID(timestamp) == r.record.ID:
			r.startTimestamp = timestamp
		}
	}
	return nil
}

func (r *restoreRun) newMissingHoldError() error {
	return meta.NewError(meta.CodeConditionFailed, "the unfinished restore of %s has no history hold, so it could restore deleted rows; "+
		"%srun 'tidemark restore --cancel' and 'tidemark delete-range' with the same keys, and repeat the command", r.options.Keys, r.formatTimestampAdvice())
}

// maintainHold replaces the hold that the command renews by one with label.
func (r *restoreRun) maintainHold(ctx context.Context, label string) error {
	hold, err := r.cluster.maintainLastingHold(ctx, r.startTimestamp, router.HoldOptions{Label: label, MinTTL: r.holdDuration})
	if err == nil {
		r.hold.stopRenewing()
		r.hold = hold
	}
	return err
}

// replaceStartHold precedes the first write. It also releases the start holds of failed restores with other options.
func (r *restoreRun) replaceStartHold(ctx context.Context) error {
	if !r.hasRecordHold {
		if err := r.maintainHold(ctx, r.record.GetHoldLabel()); err != nil {
			return err
		}
		r.hasRecordHold = true
	}
	return r.releaseStartHolds(ctx)
}

var errRestoreEnded = meta.NewError(meta.CodeConditionFailed, "another command has canceled or finished the restore, or released its hold")

// releaseStartHolds returns errRestoreEnded if the record is gone, because the holds may then be those of a newer restore.
func (r *restoreRun) releaseStartHolds(ctx context.Context) error {
	holds, err := r.cluster.listHolds(ctx, r.options.Keys.getStartLabelPrefix())
	if err != nil || len(holds) == 0 {
		return err
	}
	state, err := r.cluster.updateState(ctx, backupstate.Command{})
	if err == nil && !state.HasRestore(r.record.ID) {
		return errRestoreEnded
	}
	for _, hold := range holds {
		if err == nil {
			err = r.cluster.releaseHold(ctx, hold.GetId())
		}
	}
	return err
}

// finishRestore is endRestore for the restore's own command.
func (r *restoreRun) finishRestore(ctx context.Context) error {
	if err := r.releaseStartHolds(ctx); err != nil && !errors.Is(err, errRestoreEnded) {
		return err
	}
	return r.cluster.endRecord(ctx, r.record)
}

// endRestore removes the record and the holds of a restore.
func (c *Cluster) endRestore(ctx context.Context, record backupstate.Restore, startLabelPrefix string) error {
	// A start hold that outlasted the record would make the next restore skip its check of the interval.
	if err := c.releaseHolds(ctx, startLabelPrefix, hlc.MaxTimestamp); err != nil {
		return err
	}
	return c.endRecord(ctx, record)
}

func (c *Cluster) endRecord(ctx context.Context, record backupstate.Restore) error {
	if _, err := c.updateState(ctx, backupstate.Command{EndRestoreID: record.ID}); err != nil {
		return err
	}
	return c.releaseHolds(ctx, record.GetHoldLabel(), hlc.MaxTimestamp)
}
