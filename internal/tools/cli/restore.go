package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/backup"
)

// restoreRun is one run of the restore command.
type restoreRun struct {
	backupFlags
	locationText, prefixText string
	startText, endText       string
	timestamp                timestampValue
	isDryRun, isCancellation bool
}

type restoreOutput struct {
	Timestamp          int64   `json:"timestamp,string"`
	RowCount           int64   `json:"rows"`
	RowBytes           int64   `json:"bytes"`
	ExpiredRowCount    int64   `json:"expired_rows"`
	SupersededRowCount int64   `json:"superseded_rows"`
	IsResumed          bool    `json:"is_resumed"`
	Seconds            float64 `json:"seconds"`
}

type verificationOutput struct {
	ChainID        string `json:"chain_id"`
	ClusterID      string `json:"cluster_id"`
	Generation     uint32 `json:"generation"`
	FirstTimestamp int64  `json:"first_timestamp,string"`
	Timestamp      int64  `json:"timestamp,string"`
	RunCount       uint64 `json:"runs"`
	StoredBytes    int64  `json:"bytes"`
}

func newRestoreCommand() *cobra.Command {
	r := &restoreRun{}
	r.command = &cobra.Command{
		Use:   "restore --from URL",
		Short: "Load the rows of a backup, as of any timestamp that it covers",
		Long: `Verify a backup, and write its rows into an empty cluster, an empty --prefix, or an empty interval from --start up to --end.
The rows get new timestamps, and keep their expiry.
Readers see rows as they arrive. A key that a client writes or deletes meanwhile keeps that change. To resume after a failure, repeat the command.

` + locationHelp,
		Example: `  tidemark restore --from /mnt/backups/week-2
  tidemark restore --from s3://backups/week-2 --prefix shipment/ --timestamp 2027-01-09T08:00:00Z`,
		Args: requireArguments(),
		RunE: func(*cobra.Command, []string) error { return r.runCommand() },
	}
	r.host.registerFlags(r.command, adminTimeout)
	r.output.registerFlags(r.command)
	flags := r.command.Flags()
	flags.Lookup("encoding").Usage = "encoding of --prefix, --start and --end: text, base64"
	flags.StringVar(&r.locationText, "from", "", "`URL` of the backup")
	flags.StringVar(&r.prefixText, "prefix", "", "restore only the keys with this `prefix`")
	flags.StringVar(&r.startText, "start", "", "restore only the keys from this `key` on")
	flags.StringVar(&r.endText, "end", "", "restore only the keys before this `key`")
	flags.Var(&r.timestamp, "timestamp", "restore the data as of this time, in Unix nanoseconds or RFC 3339 (default: the last run)")
	flags.BoolVar(&r.isDryRun, "dry-run", false, "only verify the backup, without a cluster")
	flags.BoolVar(&r.isCancellation, "cancel", false, "give up the unfinished restore of the selected keys, and keep its rows")
	markCommandLineOnly(flags, "start", "end") // A variable that is meant for scans must not make a restore omit rows.
	refuseRepeatedFlags(flags, "from", "prefix", "start", "end", "timestamp")
	refuseEmptyFlags(flags, "prefix", "start", "end")
	r.command.MarkFlagsOneRequired("from", "cancel")
	r.command.MarkFlagsMutuallyExclusive("dry-run", "cancel")
	return r.command
}

// checkTimestampUnit refuses a number that is a time in another unit.
func checkTimestampUnit(flagName string, value timestampValue) error {
	if value.isSet && value.timestamp < minExportTimestamp {
		return newUsageError("%s %s is in the year %d, expected Unix nanoseconds or an RFC 3339 time", flagName, value.timestamp, value.timestamp.Time().Year())
	}
	return nil
}

func (r *restoreRun) parseKeys() (keys backup.KeySelection, _ error) {
	var prefixErr, startErr, endErr error
	keys.Prefix, prefixErr = r.output.encoding.decodeArgument("--prefix", r.prefixText)
	keys.Start, startErr = r.output.encoding.decodeArgument("--start", r.startText)
	keys.End, endErr = r.output.encoding.decodeArgument("--end", r.endText)
	if err := errors.Join(prefixErr, startErr, endErr); err != nil || r.startText == "" && r.endText == "" {
		return keys, err
	}
	if r.prefixText != "" {
		return keys, newUsageError("--prefix excludes --start and --end")
	}
	if requestErr := (meta.Span{Start: keys.Start, End: keys.End}).Validate(); requestErr != nil {
		return keys, requestErr
	}
	return keys, refuseIgnoredVariables(r.command.Flags(), "start", "end")
}

func (r *restoreRun) runCommand() error {
	keys, err := r.parseKeys()
	if err := errors.Join(err, checkTimestampUnit("--timestamp", r.timestamp)); err != nil {
		return err
	}
	if r.isCancellation {
		return r.runWithCluster(func(cluster *backup.Cluster) error { return r.cancelRestore(cluster, keys) })
	}
	location, err := parseLocation("--from", r.locationText)
	if err != nil {
		return err
	}
	options := backup.RestoreOptions{Location: location, Keys: keys, Timestamp: r.timestamp.timestamp, IsTimeOfDay: r.timestamp.isTimeOfDay}
	if r.isDryRun {
		return r.verifyBackup(options)
	}
	// A time of day refers to the clock of the backed-up cluster, so the manifests are checked, and not the clock of this one.
	return r.runWithCluster(func(cluster *backup.Cluster) error { return r.restoreRows(cluster, options) })
}

func (r *restoreRun) cancelRestore(cluster *backup.Cluster, keys backup.KeySelection) error {
	if err := cluster.CancelRestore(r.command.Context(), keys); err != nil {
		return err
	}
	return r.printResult(struct{}{}, "Canceled the restore. To remove the rows that it has written, run 'tidemark delete-range' with the keys of its command.")
}

func (r *restoreRun) verifyBackup(options backup.RestoreOptions) error {
	snapshot, err := backup.VerifySnapshot(r.command.Context(), options)
	if err != nil {
		return err
	}
	document := verificationOutput{
		ChainID: snapshot.Chain.GetId(), ClusterID: snapshot.Chain.GetClusterId(), Generation: snapshot.Chain.GetGeneration(),
		FirstTimestamp: int64(snapshot.FirstTimestamp), Timestamp: int64(snapshot.Timestamp),
		RunCount: snapshot.RunCount, StoredBytes: snapshot.StoredBytes,
	}
	return r.printResult(document, "Verified %s (%s) of cluster %s in generation %d.\nAny timestamp from %s to %s can be restored.",
		formatQuantity(document.RunCount, "run"), humanize.IBytes(uint64(document.StoredBytes)), escapeText(document.ClusterID),
		document.Generation, formatExactTimestamp(snapshot.FirstTimestamp), formatExactTimestamp(snapshot.Timestamp))
}

// formatExactTimestamp prints a time of day that is not rounded out of the restorable interval.
func formatExactTimestamp(timestamp hlc.Timestamp) string {
	return fmt.Sprintf("%d (%s)", timestamp, timestamp.Time().Format(time.RFC3339Nano))
}

func (r *restoreRun) restoreRows(cluster *backup.Cluster, options backup.RestoreOptions) (err error) {
	startedAt := time.Now()
	ignoreOutputSignals()
	result, err := cluster.RunRestore(r.command.Context(), options)
	defer func() { err = markPartialWrite(err, result.MayHaveWritten) }()
	if err != nil {
		return fmt.Errorf("the restore from %s has failed: %w", options.Location, err)
	}
	duration, notes := time.Since(startedAt), ""
	if result.ExpiredRowCount > 0 {
		notes = fmt.Sprintf(" The TTL of another %s has ended since.", formatQuantity(int(result.ExpiredRowCount), "row"))
	}
	if result.SupersededRowCount > 0 {
		notes += fmt.Sprintf(" Clients have written or deleted the keys of another %s during the restore.", formatQuantity(int(result.SupersededRowCount), "row"))
	}
	document := restoreOutput{
		Timestamp: int64(result.Timestamp), RowCount: result.RowCount, RowBytes: result.RowBytes,
		ExpiredRowCount: result.ExpiredRowCount, SupersededRowCount: result.SupersededRowCount, IsResumed: result.IsResumed, Seconds: duration.Seconds(),
	}
	return r.printResult(document, "Restored %s (%s) as of timestamp %s in %s.%s", formatQuantity(int(result.RowCount), "row"),
		humanize.IBytes(uint64(result.RowBytes)), formatTimestamp(document.Timestamp), formatDuration(duration), notes)
}
