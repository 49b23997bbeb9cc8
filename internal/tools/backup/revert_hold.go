package backup

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// DryRunHoldDuration is how long a dry run of a revert keeps the history for the actual one.
const DryRunHoldDuration = 10 * time.Minute

// The label of a revert's lasting hold ends with dryRunLabelSuffix, or with attemptLabelInfix and revertRun.firstAttemptAt.
const (
	dryRunLabelSuffix = " dry run"
	attemptLabelInfix = " since "
)

// getHoldLabelPrefix is the same for all attempts and dry runs of one command.
func (o RevertOptions) getHoldLabelPrefix() string {
	return fmt.Sprintf("unfinished revert %016x", computeDigest(o.Prefix, int64(o.From), int64(o.To)))
}

// findEarlierAttempt sets r.firstAttemptAt and r.isResumed if a failed attempt has left its hold.
func (r *revertRun) findEarlierAttempt(ctx context.Context, labelPrefix string) error {
	holds, err := r.cluster.listHolds(ctx, labelPrefix+attemptLabelInfix)
	for _, hold := range holds {
		if startedAt, err := strconv.ParseInt(strings.TrimPrefix(hold.GetLabel(), labelPrefix+attemptLabelInfix), 10, 64); err == nil {
			r.firstAttemptAt, r.isResumed = min(r.firstAttemptAt, hlc.Timestamp(startedAt)), true
		}
	}
	return err
}

// revertUnderLastingHold releases the history at From only after a success, because it may be the only copy of the rows.
func (r *revertRun) revertUnderLastingHold(ctx context.Context, labelPrefix string) error {
	c := r.cluster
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
	hold, err := c.maintainLastingHold(ctx, r.options.From, label, ttl)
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
