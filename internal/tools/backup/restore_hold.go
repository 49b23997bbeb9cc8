package backup

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// A restore writes only the keys that have not changed since its start timestamp. Its holds keep those changes,
// and tell a later command that timestamp. Without them, leaseholders refuse its rows once the history is collected.

// findStartTimestamp returns the timestamp at which the unfinished restore has found its keys absent.
func (c *Cluster) findStartTimestamp(ctx context.Context, record backupstate.Restore) (hlc.Timestamp, error) {
	holds, err := c.listHolds(ctx, record.GetHoldLabel())
	if err != nil {
		return 0, err
	}
	if holds = slices.DeleteFunc(holds, (*tidemarkv1.Hold).GetIsPartial); len(holds) == 0 {
		return 0, meta.NewError(meta.CodeConditionFailed, "the unfinished restore of prefix %.64q has no history hold, so it could restore deleted rows; "+
			"run 'tidemark restore --cancel' and 'tidemark delete-range' with that --prefix, and repeat the command", record.Prefix)
	}
	return hlc.Timestamp(holds[0].GetTimestamp()), nil
}

// endRestore removes the record and the holds of a restore.
func (c *Cluster) endRestore(ctx context.Context, record backupstate.Restore) error {
	if _, err := c.updateState(ctx, backupstate.Command{EndRestoreID: record.ID}); err != nil {
		return err
	}
	return c.releaseHolds(ctx, record.GetHoldLabel(), hlc.MaxTimestamp)
}
