package cli

import (
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/storage/objectstore"
	"github.com/tidemark-db/tidemark/internal/tools/backup"
)

const locationHelp = `URL is a directory that this command and all nodes share under one path, or s3://BUCKET/PREFIX.
A bucket needs AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in this command's environment, and perhaps
AWS_REGION and AWS_SESSION_TOKEN. The URL's parameters endpoint and region override those two variables.`

// backupFlags are common to backup, restore and revert.
type backupFlags struct {
	host     hostFlags
	output   outputFlags
	command  *cobra.Command
	progress *progressLine
}

// runWithCluster calls run with a connection to all nodes, once the cluster can tell the times of day among timestamps.
func (f *backupFlags) runWithCluster(run func(*backup.Cluster) error, timestamps ...*timestampValue) error {
	config, err := f.host.loadConfig()
	if err != nil {
		return err
	}
	f.progress = newProgressLine(f.command.ErrOrStderr())
	defer f.progress.eraseLine()
	startedAt := time.Now()
	cluster, err := backup.Dial(f.command.Context(), config, func(stage string, doneCount, totalCount int64) {
		details := ""
		if totalCount > 0 {
			details = formatProgressBar(doneCount, totalCount)
		}
		f.progress.showProgress(stage, details)
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := checkAdvertisedAddresses(f.command.Context(), config, cluster.GetTopology(), time.Since(startedAt)); err != nil {
		return err
	}
	for _, value := range timestamps {
		if err := value.convertTimeOfDay(cluster.GetTopology(), false); err != nil {
			return err
		}
	}
	return run(cluster)
}

// printResult prints document with --json, and otherwise the formatted text.
func (f *backupFlags) printResult(document any, format string, arguments ...any) error {
	if f.progress != nil {
		f.progress.eraseLine()
	}
	if f.output.isJSON {
		return printJSON(f.command.OutOrStdout(), document)
	}
	_, err := fmt.Fprintf(f.command.OutOrStdout(), format+"\n", arguments...)
	return err
}

func parseLocation(flagName, text string) (objectstore.Location, error) {
	location, err := objectstore.ParseLocation(text, os.Getenv)
	if err != nil {
		return location, newUsageError("%s: %v", flagName, err)
	}
	return location, nil
}

// backupRun is one run of the backup command.
type backupRun struct {
	backupFlags
	locationText string
	interval     time.Duration
}

type backupOutput struct {
	ChainID      string  `json:"chain_id"`
	Sequence     uint64  `json:"run"`
	IsFull       bool    `json:"is_full"`
	Timestamp    int64   `json:"timestamp,string"`
	VersionCount int64   `json:"versions"`
	StoredBytes  int64   `json:"bytes"`
	HoldID       uint64  `json:"hold_id,string"`
	Seconds      float64 `json:"seconds"`
}

func newBackupCommand() *cobra.Command {
	r := &backupRun{}
	r.command = &cobra.Command{
		Use:   "backup --to URL",
		Short: "Write a full backup, or the changes since the last one",
		Long: `Back up every write that was acknowledged before the run. The first run to a destination is full, and later ones
have the versions since the last. The nodes write their parts in parallel.

After each run the cluster keeps all history until the next one, for at most the setting backup_hold.

` + locationHelp,
		Example: "  tidemark backup --to /mnt/backups/week-2\n  tidemark backup --to s3://backups/week-2 --every 10m",
		Args:    requireArguments(),
		RunE:    func(*cobra.Command, []string) error { return r.runCommand() },
	}
	r.host.registerFlags(r.command, adminTimeout)
	addJSONFlag(r.command, &r.output.isJSON)
	flags := r.command.Flags()
	flags.StringVar(&r.locationText, "to", "", "`URL` of the destination")
	flags.DurationVar(&r.interval, "every", 0, "repeat the backup at this interval, until the command is stopped")
	refuseRepeatedFlags(flags, "to")
	_ = r.command.MarkFlagRequired("to") // The flag exists.
	return r.command
}

func (r *backupRun) runCommand() error {
	if r.command.Flags().Changed("every") && r.interval < time.Second {
		return newUsageError("--every %s must be at least 1s", r.interval)
	}
	location, err := parseLocation("--to", r.locationText)
	if err != nil {
		return err
	}
	return r.runWithCluster(func(cluster *backup.Cluster) error {
		if r.interval == 0 {
			_, err := r.writeBackup(cluster, location)
			return err
		}
		return r.repeatBackups(cluster, location)
	})
}

// repeatBackups succeeds when the command is stopped.
func (r *backupRun) repeatBackups(cluster *backup.Cluster, location objectstore.Location) error {
	for ctx, hasSucceeded := r.command.Context(), false; ctx.Err() == nil; {
		nextRunAt := time.Now().Add(r.interval)
		switch holdDuration, err := r.writeBackup(cluster, location); {
		case ctx.Err() != nil:
		case err == nil && r.interval >= holdDuration:
			return newUsageError("--every %s must be below the setting backup_hold, which is %s", r.interval, holdDuration)
		case err == nil:
			hasSucceeded = true
		case backup.IsTransient(err) || hasSucceeded && !backup.EndsPeriodicBackup(err):
			delay := min(r.interval, retry.Timeout)
			nextRunAt = time.Now().Add(delay)
			r.progress.eraseLine()
			fmt.Fprintf(r.command.ErrOrStderr(), "Retrying in %s, because %s\n", delay, escapeText(err.Error()))
		default:
			return err
		}
		_ = retry.SleepFor(ctx, time.Until(nextRunAt)) // The loop checks ctx.
		// The CA or all nodes may have been replaced. After an error, the next run uses the old connections, and reports their failure.
		if config, err := r.host.loadConfig(); err == nil && ctx.Err() == nil {
			_ = cluster.Reconnect(ctx, config)
		}
	}
	return nil
}

func (r *backupRun) writeBackup(cluster *backup.Cluster, location objectstore.Location) (holdDuration time.Duration, _ error) {
	startedAt := time.Now()
	run, err := cluster.RunBackup(r.command.Context(), location)
	if err != nil {
		return 0, fmt.Errorf("the backup to %s has failed: %w", location, err)
	}
	kind, unit, duration := "incremental", "version", time.Since(startedAt)
	if run.Sequence == 1 {
		kind, unit = "full", "row"
	}
	document := backupOutput{
		ChainID: run.ChainID, Sequence: run.Sequence, IsFull: run.Sequence == 1, Timestamp: int64(run.Timestamp),
		VersionCount: run.RecordCount, StoredBytes: run.StoredBytes, HoldID: run.HoldID, Seconds: duration.Seconds(),
	}
	return run.HoldDuration, r.printResult(document, "Run %d (%s) has stored %s (%s) up to timestamp %s in %s.\nHold %d keeps all history for the next run, for up to %s.",
		run.Sequence, kind, formatQuantity(int(run.RecordCount), unit), humanize.IBytes(uint64(run.StoredBytes)),
		formatTimestamp(int64(run.Timestamp)), formatDuration(duration), run.HoldID, run.HoldDuration)
}
