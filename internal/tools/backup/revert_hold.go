package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/backupstate"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// DryRunHoldDuration is how long a dry run of a revert keeps the history for the actual one.
const DryRunHoldDuration = 10 * time.Minute

// The label of a revert's lasting hold ends with dryRunLabelSuffix, or with attemptLabelInfix and revertRun.firstAttemptAt.
const (
	dryRunLabelSuffix = " dry run"
	attemptLabelInfix = " since "
)

// computeID is the same for all attempts and dry runs of one command.
func (o RevertOptions) computeID() uint64 { return computeDigest(o.Prefix, int64(o.From), int64(o.To)) }

// holdHistory holds From. One empty range of a recovery raises the collection bound of all, so it accepts a partial hold
// if no replica is due to collect From, and every range of the prefix has that history. No revert may stop halfway for lack of it.
func (r *revertRun) holdHistory(ctx context.Context, present hlc.Timestamp) (release func(), _ error) {
	c, options := r.cluster, router.HoldOptions{Label: "revert"}
	release, refusal := c.holdHistory(ctx, r.options.From, options)
	if !errors.Is(refusal, router.ErrHistoryCollected) {
		return release, refusal
	}
	if isRetained, err := c.isHistoryRetained(ctx, r.options.From, present); err != nil {
		return nil, err
	} else if !isRetained {
		return nil, refusal
	}
	r.isHoldPartial, options.AllowsPartial = true, true
	release, err := c.holdHistory(ctx, r.options.From, options)
	if err != nil {
		return nil, err
	}
	if err := c.visitChanges(ctx, meta.NewPrefixSpan(r.options.Prefix), r.options.From, r.options.To, func([]meta.Change) error { return nil }); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// isHistoryRetained reports whether the retention period or a hold covers timestamp.
func (c *Cluster) isHistoryRetained(ctx context.Context, timestamp, present hlc.Timestamp) (bool, error) {
	retention, err := c.fetchDurationSetting(ctx, settings.Retention.GetDefinition().Name)
	if err != nil || present.Sub(timestamp) <= retention {
		return err == nil, err
	}
	holds, err := c.listHolds(ctx, "")
	return slices.ContainsFunc(holds, func(hold *tidemarkv1.Hold) bool { return hold.GetTimestamp() <= int64(timestamp) }), err
}

// findEarlierAttempt sets r.firstAttemptAt and r.isResumed if a failed attempt has left its hold, or a successful one its record.
func (r *revertRun) findEarlierAttempt(ctx context.Context, labelPrefix string) error {
	// A concurrent attempt stores its record before it releases its hold.
	holds, err := r.cluster.listHolds(ctx, labelPrefix+attemptLabelInfix)
	if err != nil {
		return err
	}
	for _, hold := range holds {
		if startedAt, err := strconv.ParseInt(strings.TrimPrefix(hold.GetLabel(), labelPrefix+attemptLabelInfix), 10, 64); err == nil {
			r.firstAttemptAt, r.isResumed = min(r.firstAttemptAt, hlc.Timestamp(startedAt)), true
		}
	}
	state, err := r.cluster.updateState(ctx, backupstate.Command{})
	if record := state.FindRevert(r.id); record.ID != 0 {
		r.firstAttemptAt, r.isResumed = min(r.firstAttemptAt, record.FirstAttemptAt), true
	}
	return err
}

// revertUnderLastingHold releases the history at From only after a success, because it may be the only copy of the rows.
func (r *revertRun) revertUnderLastingHold(ctx context.Context) error {
	c, labelPrefix := r.cluster, fmt.Sprintf("unfinished revert %016x", r.id)
	ttl, err := c.fetchHoldDuration(ctx)
	if err == nil {
		err = r.findEarlierAttempt(ctx, labelPrefix)
	}
	if err != nil {
		return err
	}
	label := fmt.Sprint(labelPrefix, attemptLabelInfix, int64(r.firstAttemptAt))
	if r.options.IsDryRun {
		label, ttl = labelPrefix+dryRunLabelSuffix, DryRunHoldDuration
	}
	hold, err := c.maintainLastingHold(ctx, r.options.From, router.HoldOptions{Label: label, MinTTL: ttl, AllowsPartial: r.isHoldPartial})
	if err != nil {
		return err
	}
	defer hold.stopRenewing()
	if err := r.revertChanges(ctx); err != nil {
		return fmt.Errorf("%w; repeat the command within %s, for which the hold %q keeps the history", err, ttl, label)
	}
	if r.options.IsDryRun {
		return nil
	}
	return c.releaseHolds(ctx, labelPrefix, hlc.MaxTimestamp)
}
