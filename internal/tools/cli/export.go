package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/atomicfile"
	"github.com/tidemark-db/tidemark/internal/tools/bulk"
)

// minExportTimestamp is in 2001. A lower number is a time in another unit, at which a cluster that has collected nothing yet is empty.
const minExportTimestamp client.Timestamp = 1e18

// exportRun is one run of the export command.
type exportRun struct {
	connection   connectionFlags
	output       outputFlags
	prefixText   string
	timestamp    timestampValue
	staleness    time.Duration
	maxStaleness time.Duration
	canOverwrite bool

	command *cobra.Command
}

type exportOutput struct {
	Timestamp        string          `json:"timestamp"`
	RowCount         int64           `json:"rows"`
	SHA256           string          `json:"sha256"`
	FollowerFraction float64         `json:"follower_fraction"`
	Seconds          float64         `json:"seconds"`
	UnreachableNodes []client.NodeID `json:"unreachable_nodes,omitempty"`
}

func newExportCommand() *cobra.Command {
	r := &exportRun{}
	r.command = &cobra.Command{
		Use:   "export FILE",
		Short: "Write a consistent snapshot as JSON Lines, which import restores",
		Long: `Write all keys and values at one timestamp as JSON Lines, from the nearest replicas. FILE may be - for standard output.

By default the snapshot has every write that was acknowledged before the command started. It may run for longer than
the retention period. FILE appears only once it is complete, and ends with a row count and checksum that import verifies.

With --max-staleness it is the newest snapshot that the reachable replicas can all serve. That needs no majority,
so it works in the last surviving region.`,
		Example: `  tidemark export rows.jsonl
  tidemark export - --prefix shipment/ | gzip > shipments.jsonl.gz
  tidemark export rescued.jsonl --max-staleness 24h`,
		Args: requireArguments("FILE"),
		RunE: func(_ *cobra.Command, arguments []string) error { return r.exportPath(arguments[0]) },
	}
	r.connection.registerFlags(r.command)
	r.output.registerFlags(r.command)
	flags := r.command.Flags()
	flags.Lookup("encoding").Usage = "encoding of --prefix: text, base64"
	flags.StringVar(&r.prefixText, "prefix", "", "export only the keys with this `prefix`")
	flags.Var(&r.timestamp, "timestamp", "export the data as of this time, in Unix nanoseconds or RFC 3339")
	flags.DurationVar(&r.staleness, "staleness", 0, "export the data as of this long ago")
	flags.DurationVar(&r.maxStaleness, "max-staleness", 0, "export the newest snapshot of the reachable replicas, if it is at most this old")
	flags.BoolVar(&r.canOverwrite, "overwrite", false, "replace FILE if it exists, once the export is complete")
	refuseRepeatedFlags(flags, "prefix", "timestamp", "staleness", "max-staleness")
	r.command.MarkFlagsMutuallyExclusive("timestamp", "staleness", "max-staleness")
	return r.command
}

func (r *exportRun) exportPath(path string) error {
	prefix, err := r.output.encoding.decodeArgument("--prefix", r.prefixText)
	if err := errors.Join(err, r.checkArguments(path)); err != nil {
		return err
	}
	cluster, err := r.connection.dialCluster(r.command.Context())
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := r.timestamp.convertTimeOfDay(cluster.GetTopology(), false); err != nil {
		return err
	}

	progress := newProgressLine(r.command.ErrOrStderr())
	options := bulk.ExportOptions{Prefix: prefix, Timestamp: r.timestamp.timestamp}
	if r.staleness > 0 {
		// Unlike the client's estimate of the time, a read's timestamp is confirmed by a node that has the cluster time.
		first, err := cluster.ScanPage(r.command.Context(), client.ScanRequest{Prefix: prefix, Limit: 1}, client.ReadOptions{Staleness: r.staleness})
		if err != nil {
			return err
		}
		options.Timestamp, options.IsTimestampRelative = first.ReadTimestamp, true
	}
	if path != "-" || !isTerminal(r.command.OutOrStdout()) {
		options.ReportProgress = func(writtenCount, totalCount int) {
			progress.showProgress("Exporting", formatProgressBar(int64(writtenCount), int64(totalCount)))
		}
	}
	destination := func(write func(io.Writer) error) error { return atomicfile.ReplaceStream(path, 0o600, write) }
	startedAt, summaryOutput := time.Now(), r.command.OutOrStdout()
	if path == "-" {
		if r.timestamp.isSet {
			signal.Ignore(syscall.SIGPIPE) // A failed reader must not end the process before it has prolonged its hold.
		}
		destination = func(write func(io.Writer) error) error { return write(r.command.OutOrStdout()) }
		summaryOutput = r.command.ErrOrStderr()
	}
	result, err := r.writeSnapshot(cluster, destination, options)
	progress.eraseLine()
	if errors.Is(err, client.ErrUnavailable) && r.maxStaleness == 0 {
		err = fmt.Errorf("%w\nIf a majority is lost, --max-staleness exports what the reachable replicas hold", err)
	}
	if err != nil {
		return fmt.Errorf("the export to %s is incomplete: %w", path, err)
	}
	return r.printResult(summaryOutput, result, time.Since(startedAt))
}

func (r *exportRun) writeSnapshot(cluster *client.Client, destination bulk.Destination, options bulk.ExportOptions) (result bulk.ExportResult, _ error) {
	if r.maxStaleness == 0 {
		return bulk.ExportToDestination(r.command.Context(), cluster, destination, options)
	}
	node, err := r.connection.loadConfig()
	if err != nil {
		return bulk.ExportResult{}, err
	}
	err = destination(func(output io.Writer) (err error) {
		result, err = bulk.ExportReachable(r.command.Context(), cluster, output, bulk.ReachableOptions{
			Prefix: options.Prefix, ReportProgress: options.ReportProgress, MaxStaleness: r.maxStaleness, Node: node,
		})
		return err
	})
	return result, err
}

func (r *exportRun) checkArguments(path string) error {
	switch {
	case r.command.Flags().Changed("max-staleness") && r.maxStaleness <= 0:
		return newUsageError("--max-staleness %s must be positive", r.maxStaleness)
	case r.staleness < 0:
		return newUsageError("--staleness %s must not be negative", r.staleness)
	case r.timestamp.isSet && r.timestamp.timestamp < minExportTimestamp:
		return newUsageError("--timestamp %s is in the year %d, expected Unix nanoseconds or an RFC 3339 time within the retention period",
			r.timestamp.timestamp, r.timestamp.timestamp.Time().Year())
	case path == "-":
		return nil
	}
	switch extension := strings.ToLower(filepath.Ext(path)); extension {
	case ".csv", ".tsv", ".gz", ".zst":
		return newUsageError("an export is uncompressed JSON Lines, not %s; name it .jsonl, or pass - and use a pipe", extension)
	}
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return newUsageError("%s is not a regular file; pass - to write to standard output", path)
	case !r.canOverwrite:
		return newUsageError("%s exists; pass --overwrite to replace it", path)
	}
	return nil
}

func (r *exportRun) printResult(output io.Writer, result bulk.ExportResult, duration time.Duration) error {
	if r.output.isJSON {
		return printJSON(output, exportOutput{
			Timestamp: result.Timestamp.String(), RowCount: result.RowCount, SHA256: result.SHA256,
			FollowerFraction: result.FollowerFraction, Seconds: duration.Seconds(), UnreachableNodes: result.UnreachableNodes,
		})
	}
	if len(result.UnreachableNodes) > 0 {
		if err := printLine(r.command.ErrOrStderr(), "Nodes %v are unreachable, and may hold later writes.", result.UnreachableNodes); err != nil {
			return err
		}
	}
	return printLine(output, "Exported %s at timestamp %s in %s.",
		formatQuantity(int(result.RowCount), "row"), formatTimestamp(int64(result.Timestamp)), formatDuration(duration))
}
