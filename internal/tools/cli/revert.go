package cli

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/tools/backup"
)

// revertRun is one run of the revert command.
type revertRun struct {
	backupFlags
	prefixText string
	from, to   timestampValue
	isDryRun   bool
}

type revertOutput struct {
	RestoredCount  int64    `json:"restored_rows"`
	DeletedCount   int64    `json:"deleted_rows"`
	UnchangedCount int64    `json:"unchanged_rows"`
	SkippedCount   int64    `json:"skipped_rows"`
	SkippedKeys    []string `json:"skipped_keys"`
	RewrittenKeys  []string `json:"rewritten_keys"`
	IsDryRun       bool     `json:"is_dry_run"`
}

func newRevertCommand() *cobra.Command {
	r := &revertRun{}
	r.command = &cobra.Command{
		Use:   "revert --prefix PREFIX --from TIME --to TIME",
		Short: "Undo the changes of a period, except to keys that were written later",
		Long: `Undo the puts, deletes and deleted intervals with timestamps above --from and at most --to.
Each such key gets a new version with its state at --from. A key that was written after --to is skipped and listed.

The cluster must still have the history at --from: within the retention period, or since the last backup.
Keys are reverted one by one, so readers see a mixture until the command ends. After a failure, repeat the command:
a hold keeps the history for the setting backup_hold. A dry run keeps it for 10 minutes.`,
		Example: "  tidemark revert --prefix shipment/ --from 2027-01-09T08:00:00Z --to 2027-01-09T08:05:00Z --dry-run",
		Args:    requireArguments(),
		RunE:    func(*cobra.Command, []string) error { return r.runCommand() },
	}
	r.host.registerFlags(r.command, adminTimeout)
	r.output.registerFlags(r.command)
	flags := r.command.Flags()
	flags.StringVar(&r.prefixText, "prefix", "", "revert the keys with this `prefix`")
	flags.Var(&r.from, "from", "a time before the first change to undo, in Unix nanoseconds or RFC 3339")
	flags.Var(&r.to, "to", "a time at or after the last change to undo")
	flags.BoolVar(&r.isDryRun, "dry-run", false, "report the result, and write nothing")
	refuseRepeatedFlags(flags, "prefix", "from", "to")
	refuseEmptyFlags(flags, "prefix")
	return r.command
}

func (r *revertRun) runCommand() error {
	if r.prefixText == "" || !r.from.isSet || !r.to.isSet {
		return newUsageError("--prefix, --from and --to are required")
	}
	prefix, err := r.output.encoding.decodeArgument("--prefix", r.prefixText)
	if err := errors.Join(err, checkTimestampUnit("--from", r.from), checkTimestampUnit("--to", r.to)); err != nil {
		return err
	}
	return r.runWithCluster(func(cluster *backup.Cluster) error { return r.revertPrefix(cluster, prefix) }, &r.from, &r.to)
}

func (r *revertRun) revertPrefix(cluster *backup.Cluster, prefix []byte) (err error) {
	skippedKeys, rewrittenKeys := []string{}, []string{}
	var encodingErr error
	reportKey := func(keys *[]string, description string, key []byte) {
		if r.output.isJSON {
			text, err := r.output.encoding.formatJSON(key)
			*keys, encodingErr = append(*keys, text), cmp.Or(encodingErr, err)
			return
		}
		fmt.Fprintf(r.command.OutOrStdout(), "%s: %s\n", description, r.output.encoding.formatText(key))
	}
	ignoreOutputSignals()
	result, err := cluster.RunRevert(r.command.Context(), backup.RevertOptions{
		Prefix: prefix, From: r.from.timestamp, To: r.to.timestamp, IsDryRun: r.isDryRun,
		ReportSkipped:   func(key []byte) { reportKey(&skippedKeys, "Written later, and skipped", key) },
		ReportRewritten: func(key []byte) { reportKey(&rewrittenKeys, "Reverted by an earlier attempt or a client", key) },
	})
	defer func() { err = markPartialWrite(err, result.MayHaveWritten) }()
	if err != nil {
		return fmt.Errorf("the revert has failed after %s: %w", formatQuantity(int(result.RestoredCount+result.DeletedCount), "key"), err)
	}
	if encodingErr != nil {
		return fmt.Errorf("the revert has finished, but its skipped keys cannot be listed: %w", encodingErr)
	}
	format := "Restored %s and deleted %s. Skipped %s. %s needed no change."
	if r.isDryRun {
		format = "Would restore %s and delete %s. Would skip %s. %s need no change.\nA hold keeps the history at --from for another " + formatDuration(backup.DryRunHoldDuration) + "."
	}
	document := revertOutput{
		RestoredCount: result.RestoredCount, DeletedCount: result.DeletedCount, UnchangedCount: result.UnchangedCount,
		SkippedCount: result.SkippedCount, SkippedKeys: skippedKeys, RewrittenKeys: rewrittenKeys, IsDryRun: r.isDryRun,
	}
	return r.printResult(document, format, formatQuantity(int(result.RestoredCount), "key"), formatCount(int(result.DeletedCount)),
		formatCount(int(result.SkippedCount)), formatCount(int(result.UnchangedCount)))
}
