package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidemark-db/tidemark/internal/base/atomicfile"
	"github.com/tidemark-db/tidemark/internal/server"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
)

const parentPollInterval = 200 * time.Millisecond

// demo is one run of "tidemark demo".
type demo struct {
	command *cobra.Command
	config  localcluster.Config
	// nodeConfig holds the flags that are passed on to the nodes.
	nodeConfig server.Config
	roundTrips []time.Duration
	progress   *progressLine
	// isServing is false while localcluster.Start reports exits as its own errors.
	isServing atomic.Bool
}

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo [-- START_FLAG...]",
		Short: "Run a three-region cluster on this machine, with sample data",
		Long: `Run a cluster on this machine, one process per node, with delays between the regions us-east, us-west and
eu-west, and with clock offsets. Load sample shipments and print commands to try. Ctrl-C stops every node.

Once every range serves, DATA_DIR/cluster.json lists each node's addresses, process ID and restart command.
A node that dies is not restarted. An existing --data-dir is reopened, with its own nodes, ports, ranges and keys.
Flags after -- are passed to each 'tidemark start'.`,
		Example: "  tidemark demo\n  tidemark demo --nodes 30 --ranges 16700 --keys 2700000 --data-dir thirty --fault-injection",
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() == 0 {
				return nil
			}
			return requireArguments()(command, arguments)
		},
	}
	d := &demo{command: command, nodeConfig: server.NewConfig()}
	flags := command.Flags()
	flags.IntVar(&d.config.NodeCount, "nodes", 9, "`number` of nodes, assigned to the regions in turn")
	flags.IntVar(&d.config.Sample.RangeCount, "ranges", 100, "`number` of ranges")
	flags.IntVar(&d.config.Sample.KeyCount, "keys", 10_000, "`number` of sample shipments")
	flags.IntVar(&d.config.Sample.ValueBytes, "value-size", 256, "`bytes` in each sample value")
	flags.DurationSliceVar(&d.roundTrips, "round-trips", []time.Duration{66 * time.Millisecond, 64 * time.Millisecond, 146 * time.Millisecond},
		"round-trip `times` from us-east to us-west, us-east to eu-west, and us-west to eu-west; one value sets all three")
	flags.DurationVar(&d.config.ClockOffset, "clock-offset", 100*time.Millisecond, "each node draws a clock offset within plus or minus this")
	registerTimeoutFlags(command, &d.nodeConfig)
	flags.StringVar(&d.config.Directory, "data-dir", "", "`directory` of the cluster (default: a temporary one, removed at exit)")
	flags.IntVar(&d.config.BasePort, "base-port", 0, "gRPC `port` of the first node; the others follow, and HTTP ports are 100 higher (default: 7400, or the next free ports)")
	flags.BoolVar(&d.config.HasFaultInjection, "fault-injection", false, "enable POST /v1/faults on every node")
	flags.BoolVar(&d.config.HasTLS, "tls", false, "use TLS, with new certificates in DATA_DIR/certs")
	flags.Var((*byteSizeValue)(&d.config.MemoryBytes), "memory", "memory budget of each node (default: the nodes share half of the machine's memory)")
	command.RunE = func(_ *cobra.Command, nodeArguments []string) error {
		if err := d.completeConfig(nodeArguments); err != nil {
			return usageError{err}
		}
		return d.runDemo()
	}
	return command
}

// completeConfig validates the flags before anything is created.
func (d *demo) completeConfig(nodeArguments []string) error {
	switch len(d.roundTrips) {
	case 1:
		d.config.RoundTrips = localcluster.NewRoundTrips(d.roundTrips[0], d.roundTrips[0], d.roundTrips[0])
	case 3:
		d.config.RoundTrips = localcluster.NewRoundTrips(d.roundTrips[0], d.roundTrips[1], d.roundTrips[2])
	default:
		return fmt.Errorf("--round-trips has %d values, expected 3 or 1", len(d.roundTrips))
	}
	if err := d.nodeConfig.RoundTrips.Set(d.config.RoundTrips.String()); err != nil {
		return fmt.Errorf("--round-trips: %w", err)
	}
	if d.config.MemoryBytes != 0 {
		d.nodeConfig.MemoryBytes = d.config.MemoryBytes
	}
	d.config.NodeArguments = append([]string{
		"--retention", d.nodeConfig.Retention.String(), "--dead-node-timeout", d.nodeConfig.DeadNodeTimeout.String(),
	}, nodeArguments...)
	d.config.PrefersDefaultPorts = true
	d.config.ReportProgress, d.config.ReportExit = d.reportProgress, d.reportExit
	d.progress = newProgressLine(d.command.ErrOrStderr())
	return errors.Join(d.config.Validate(), d.nodeConfig.Validate())
}

func (d *demo) runDemo() (err error) {
	ctx, stop := newDemoContext(d.command.Context())
	defer stop()
	if 2*d.config.ClockOffset > d.nodeConfig.MaxClockOffset {
		d.command.PrintErrf("Warning: with --clock-offset %s, clocks can differ by more than the bound of %s, and such nodes take no leases.\n",
			d.config.ClockOffset, d.nodeConfig.MaxClockOffset)
	}
	if d.config.Directory == "" {
		if d.config.Directory, err = os.MkdirTemp("", "tidemark-demo-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(d.config.Directory)) }()
	}
	if d.config.Executable, err = findLastingExecutable(d.config.Directory); err != nil {
		return err
	}
	startedAt := time.Now()
	cluster, err := localcluster.Start(ctx, d.config)
	d.progress.eraseLine()
	if err != nil {
		if ctx.Err() != nil {
			return nil // An interrupt is the normal way to end a demo, at any stage.
		}
		return err
	}
	d.isServing.Store(true)
	d.warnOfIgnoredFlags(cluster)
	printTour(ctx, d.command.OutOrStdout(), cluster, d.config, time.Since(startedAt))
	<-ctx.Done()
	d.isServing.Store(false)
	d.command.PrintErrln("Stopping all nodes.")
	return cluster.Close()
}

func (d *demo) warnOfIgnoredFlags(cluster *localcluster.Cluster) {
	manifest := cluster.GetManifest()
	actualValues := map[string]int{
		"nodes": len(manifest.Nodes), "ranges": manifest.Sample.RangeCount, "keys": manifest.Sample.KeyCount, "value-size": manifest.Sample.ValueBytes,
	}
	d.command.Flags().Visit(func(flag *pflag.Flag) {
		if actual, isStored := actualValues[flag.Name]; isStored && flag.Value.String() != strconv.Itoa(actual) {
			d.command.PrintErrf("Warning: --%s %s is ignored, because the cluster in --data-dir has %d.\n", flag.Name, flag.Value, actual)
		}
	})
}

func (d *demo) reportProgress(progress localcluster.Progress) {
	details := ""
	if progress.TotalCount > 0 {
		details = formatCount(min(progress.DoneCount, progress.TotalCount)) + " of " + formatCount(progress.TotalCount)
	}
	d.progress.showProgress(progress.Stage, details)
}

func (d *demo) reportExit(process *localcluster.Process, exitErr error) {
	if !d.isServing.Load() {
		return
	}
	reason, node := "exit status 0", process.GetNode()
	if exit, hasExited := errors.AsType[*exec.ExitError](exitErr); hasExited && exit.ExitCode() == exitDecommissioned {
		d.command.PrintErrf("Node %d in %s is decommissioned and has ended.\n", node.ID, node.Region)
		return
	}
	if exitErr != nil {
		reason = exitErr.Error()
	}
	d.command.PrintErrf("Node %d in %s has ended (%s). Its log is %s. To restart it:\n  %s\n",
		node.ID, node.Region, reason, process.GetLogPath(), joinShellWords(node.Command...))
}

// newDemoContext also ends when the terminal closes, or when "go run" is killed, which does not pass the signal on.
func newDemoContext(parent context.Context) (context.Context, context.CancelFunc) {
	// A reader of the output that goes away, such as head, must not end the demo without its cleanup.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	endSignal := syscall.SIGHUP
	if signal.Ignored(endSignal) { // Under nohup.
		endSignal = syscall.SIGTERM
	}
	ctx, stop := signal.NotifyContext(parent, endSignal)
	if isStartedByGoRun() {
		go func(parentID int) {
			for ctx.Err() == nil && os.Getppid() == parentID {
				time.Sleep(parentPollInterval)
			}
			stop()
		}(os.Getppid())
	}
	return ctx, stop
}

// isStartedByGoRun reports whether the executable is in a temporary directory or the cache of the go command.
func isStartedByGoRun() bool {
	return goRunDirectoryPattern.MatchString(filepath.Dir(os.Args[0]))
}

var goRunDirectoryPattern = regexp.MustCompile(`/go-build\d+/b\d+/exe$|/[0-9a-f]{64}-d$`)

// findLastingExecutable returns a path of this program that stays valid for the commands in cluster.json.
// The go command deletes what "go run" builds, so that is copied into directory.
func findLastingExecutable(directory string) (string, error) {
	executable, err := os.Executable()
	if err != nil || !isStartedByGoRun() {
		return executable, err
	}
	content, err := os.ReadFile(executable)
	if err != nil {
		return "", err
	}
	if executable, err = filepath.Abs(filepath.Join(directory, "bin", "tidemark")); err != nil {
		return "", err
	}
	if err := os.MkdirAll(filepath.Dir(executable), 0o700); err != nil {
		return "", err
	}
	return executable, atomicfile.Replace(executable, content, 0o755)
}
