package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

// benchEmptyKeyCount is the number of keys that bench uses in a cluster that has none.
const benchEmptyKeyCount = 10_000

// benchClusterFlags say which cluster and which keys bench and its subcommands use.
type benchClusterFlags struct {
	credentialFlags
	clusterPath, workloadPath string
	regions                   []string
	keyCount, valueBytes      int
	overwritesRows            bool
	generator                 workload.Shard
	options                   workload.ConnectOptions
}

func (f *benchClusterFlags) registerFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.clusterPath, "cluster", "", "cluster.json `file` that lists the nodes (required)")
	flags.StringVar(&f.workloadPath, "workload", "", "workload `file` in YAML or JSON (default: Zipf point reads, and puts to a tenth of the ranges)")
	flags.StringSliceVar(&f.regions, "region", nil, "send requests only from this `region`; separate several with commas (default: all)")
	flags.IntVar(&f.keyCount, "keys", 0, "`number` of keys (default: as many as the cluster holds)")
	flags.IntVar(&f.valueBytes, "value-size", 0, "`bytes` per value (default: as in the cluster file, or 256)")
	flags.BoolVar(&f.overwritesRows, "overwrite", false, "also replace rows that bench has not written, instead of looking for them first")
	flags.Var(&f.generator, "generator", "this generator's index, from 0, and the number of generators")
	flags.DurationVar(&f.options.Timeout, "timeout", workload.DefaultTimeout, "timeout of each request")
	f.credentialFlags.registerFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("cluster"))
}

// readFiles reads the cluster file and the workload file, and takes the defaults of other flags from them.
func (f *benchClusterFlags) readFiles() (manifest localcluster.Manifest, spec workload.Spec, err error) {
	if manifest, err = localcluster.ReadManifest(f.clusterPath); err != nil {
		return manifest, spec, err
	}
	if f.workloadPath != "" {
		spec, err = workload.ReadSpecFile(f.workloadPath)
	}
	f.keyCount = cmp.Or(f.keyCount, manifest.Sample.KeyCount)
	f.valueBytes = cmp.Or(f.valueBytes, manifest.Sample.ValueBytes, workload.DefaultValueBytes)
	f.certsDirectory = cmp.Or(f.certsDirectory, manifest.CertsDirectory)
	return manifest, spec, err
}

func (f *benchClusterFlags) connectToCluster(ctx context.Context, manifest localcluster.Manifest) (connection *workload.Connection, err error) {
	if f.options.TLS, err = f.loadTLSConfig(); err != nil {
		return nil, err
	}
	f.options.Token = f.token
	for _, region := range f.regions {
		f.options.Regions = append(f.options.Regions, meta.Region(region))
	}
	return workload.Connect(ctx, manifest, f.options)
}

// explainForeignRow adds the remedies to a *workload.ForeignRowError.
func explainForeignRow(err error) error {
	if _, isForeign := errors.AsType[*workload.ForeignRowError](err); isForeign {
		return newUsageError("%w, so nothing was written; set keys.prefix in a --workload file, or pass --overwrite to destroy such rows", err)
	}
	return err
}

// benchOutputFlags say how a report is printed.
type benchOutputFlags struct {
	isJSON, hasTimeSeries bool
}

func (f *benchOutputFlags) registerFlags(command *cobra.Command) {
	addJSONFlag(command, &f.isJSON)
	command.Flags().BoolVar(&f.hasTimeSeries, "time-series", false, "also print rates, failures, longest waits and follower hits for each second")
}

// printReport returns an error if the report has a violation.
func (f *benchOutputFlags) printReport(command *cobra.Command, report *workload.Report) error {
	output := command.OutOrStdout()
	var err error
	switch {
	case f.isJSON:
		if !f.hasTimeSeries {
			report.RemoveTimeSeries()
		}
		err = printJSON(output, report)
	case f.hasTimeSeries:
		err = report.PrintSeconds(output)
		fmt.Fprintln(output)
		fallthrough
	default:
		err = cmp.Or(err, report.PrintSummary(output))
	}
	if report.ViolationCount > 0 {
		return fmt.Errorf("found %d violations, such as %s", report.ViolationCount, report.Examples[0])
	}
	return err
}

type benchFlags struct {
	cluster                   benchClusterFlags
	output                    benchOutputFlags
	config                    workload.Config
	startTime, cpuProfilePath string
}

func newBenchCommand() *cobra.Command {
	f := benchFlags{config: workload.Config{ReadsPerSecond: 1000, WritesPerSecond: 80}}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Generate load, check every answer and report",
		Long: `Generate load, check every answer against the history of writes, and report rates, latencies and server usage.

bench overwrites the keys that it uses, by default shipment/0000000000 and up, and must be their only writer.
It first reads the rows that it could overwrite, and refuses to start if it has not written one of them.
It exits with 1 on a wrong answer. Ctrl-C ends the load early and still reports.`,
		Example: "  tidemark bench --cluster /tmp/demo/cluster.json --duration 30s --reads-per-second 10000 --writes-per-second 800",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return f.runBench(command) },
	}
	flags := command.Flags()
	flags.DurationVar(&f.config.Duration, "duration", 10*time.Second, "length of the measured period")
	flags.DurationVar(&f.config.WarmUp, "warm-up", 4*time.Second, "load before the measured period, which is checked but not measured")
	flags.Var(&f.config.ReadsPerSecond, "reads-per-second", "open-loop read rate, or max for a closed loop")
	flags.Var(&f.config.WritesPerSecond, "writes-per-second", "open-loop write rate, or max for a closed loop")
	flags.IntVar(&f.config.Concurrency, "concurrency", workload.DefaultConcurrency, "`number` of reads, and of writes, in flight in a closed loop")
	flags.DurationVar(&f.config.Staleness, "staleness", workload.DefaultStaleness, "how far in the past reads are; 0 for strong reads")
	flags.IntVar(&f.config.WatchCount, "watches", 0, "`number` of checked watches, which divide the keys among them")
	flags.Uint64Var(&f.config.Seed, "seed", 1, "`number` that selects the written ranges and the requests")
	flags.StringVar(&f.config.HistoryPath, "history", "", "keep the history in this `file`, for bench check")
	flags.BoolVar(&f.config.IsLoaded, "expect-loaded", false, "assert that bench has loaded every key: an absent or foreign row is then a violation, and is overwritten")
	flags.StringVar((*string)(&f.cluster.options.Interface), "interface", string(workload.InterfaceClient), "`API` to use: client, pipeline, grpc or http")
	flags.StringVar(&f.startTime, "start-at", "", "begin the warm-up at this `time`, in RFC 3339 or Unix nanoseconds. Each time selects other requests")
	flags.DurationVar(&f.config.PacingInterval, "pacing-interval", workload.DefaultPacingInterval, "time between the ticks at which due requests are sent")
	flags.StringVar(&f.cpuProfilePath, "cpu-profile", "", "write the generator's CPU profile to this `file`")
	f.cluster.registerFlags(command)
	f.output.registerFlags(command)
	command.AddCommand(newBenchLoadCommand(), newBenchSplitKeysCommand(), newBenchCheckCommand())
	return command
}

func (f *benchFlags) runBench(command *cobra.Command) error {
	ctx := command.Context()
	manifest, spec, err := f.cluster.readFiles()
	if err != nil {
		return err
	}
	if err := f.applySpec(command, spec); err != nil {
		return err
	}
	connection, err := f.cluster.connectToCluster(ctx, manifest)
	if err != nil {
		return err
	}
	defer connection.Close()
	f.config.Target = connection.Target
	if f.config.KeyCount == 0 {
		keyCount, err := connection.CountKeys(ctx, spec.GetKeyShape())
		if err != nil {
			return err
		}
		f.config.KeyCount = cmp.Or(keyCount, min(benchEmptyKeyCount, spec.GetKeyShape().GetCapacity()))
	}

	if !f.cluster.overwritesRows && !f.config.IsLoaded {
		if err := connection.CheckRowsOfRun(ctx, f.config); err != nil {
			return explainForeignRow(err)
		}
	}
	if f.cpuProfilePath != "" {
		profile, err := os.Create(f.cpuProfilePath)
		if err != nil {
			return err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	// The generator's own garbage collections would count as the cluster's latency.
	defer debug.SetGCPercent(debug.SetGCPercent(workload.GCPercent))
	report, err := workload.Run(ctx, f.config)
	if err != nil {
		return err
	}
	if f.config.Generator.Count > 1 {
		command.PrintErrf("The history is not checked yet: run 'tidemark bench check' on the histories of all %d generators.\n", f.config.Generator.Count)
	}
	return f.output.printReport(command, report)
}

// applySpec completes f.config. A flag that is set overrides the workload file.
func (f *benchFlags) applySpec(command *cobra.Command, spec workload.Spec) error {
	config := &f.config
	config.Spec, config.Generator, config.Timeout = spec, f.cluster.generator, f.cluster.options.Timeout
	config.KeyCount, config.ValueBytes = f.cluster.keyCount, f.cluster.valueBytes
	if spec.ReadsPerSecond != nil && !command.Flags().Changed("reads-per-second") {
		config.ReadsPerSecond = *spec.ReadsPerSecond
	}
	if spec.WritesPerSecond != nil && !command.Flags().Changed("writes-per-second") {
		config.WritesPerSecond = *spec.WritesPerSecond
	}
	if config.Staleness == 0 {
		config.DefaultMode = workload.ModeStrong
	}
	if f.startTime != "" {
		startTime, err := hlc.ParseTimestamp(f.startTime)
		if err != nil {
			return newUsageError("--start-at is %q: %w", f.startTime, err)
		}
		config.StartTime = startTime.Time()
	}
	if err := config.Validate(); err != nil {
		return newUsageError("%w", err)
	}
	return nil
}
