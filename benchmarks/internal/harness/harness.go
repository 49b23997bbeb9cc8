// Package harness holds what the benchmark commands share: a scratch directory with a built
// binary, checked runs, and a table of results against targets.
package harness

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

const modulePath = "github.com/tidemark-db/tidemark"

// ReadsPerWrite is the mix of the default workload.
const ReadsPerWrite = 12.5

// Environment is where a benchmark runs.
type Environment struct {
	// Directory is deleted when the benchmark ends.
	Directory string
	// Executable is the tidemark binary, and NodeArguments are added to each node's command.
	Executable     string
	NodeArguments  []string
	Table          Table
	PacingInterval time.Duration
}

// RunMain parses arguments with flags, calls benchmark, prints its table and exits.
// A missed target is a result. An error or a wrong answer exits with 1.
func RunMain(flags *flag.FlagSet, arguments []string, benchmark func(context.Context, *Environment) error) {
	log.SetFlags(log.Ltime)
	debug.SetGCPercent(workload.GCPercent)
	var environment Environment
	parent := flags.String("data-dir", os.TempDir(), "`directory`, on the disk to measure, in which a scratch directory is created")
	nodeFlags := flags.String("node-flags", "", "further `flags` of tidemark start, separated by spaces")
	flags.StringVar(&environment.Executable, "tidemark", "", "`path` of the binary that runs the nodes (default: built from this checkout)")
	flags.DurationVar(&environment.PacingInterval, "pacing-interval", workload.DefaultPacingInterval, "time between the generator's ticks; longer ones batch requests, and add to their latency")
	err := flags.Parse(arguments)
	if err == nil && flags.NArg() > 0 {
		err = fmt.Errorf("unexpected argument %q", flags.Arg(0))
	}
	if err == nil {
		environment.NodeArguments = strings.Fields(*nodeFlags)
		err = environment.runBenchmark(*parent, benchmark)
	}
	environment.Table.Setup += fmt.Sprintf("; pacing interval %s", environment.PacingInterval)
	if err = errors.Join(err, environment.Table.Print(os.Stdout)); err != nil {
		log.Fatal(err)
	}
}

func (e *Environment) runBenchmark(parent string, benchmark func(context.Context, *Environment) error) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if parent, err = filepath.Abs(parent); err != nil {
		return err
	}
	if e.Directory, err = os.MkdirTemp(parent, "tidemark-benchmark-"); err != nil {
		return err
	}
	defer os.RemoveAll(e.Directory)
	if e.Executable == "" {
		e.Executable, err = e.buildTidemark(ctx)
	} else {
		e.Executable, err = filepath.Abs(e.Executable)
	}
	if err != nil {
		return err
	}
	return benchmark(ctx, e)
}

// buildTidemark builds in the product's own module, so that a benchmark's dependencies cannot change its versions.
func (e *Environment) buildTidemark(ctx context.Context) (string, error) {
	root, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", modulePath).Output()
	if err != nil {
		return "", fmt.Errorf("find the checkout of %s, or pass --tidemark: %w", modulePath, err)
	}
	// The nodes are optimized like those of a release, unless GOFLAGS chooses another profile or none.
	var buildFlags []string
	if !strings.Contains(os.Getenv("GOFLAGS"), "-pgo=") {
		buildFlags = []string{"-pgo=cmd/tidemark/release.pgo"}
	}
	return e.BuildProgram(ctx, "tidemark", strings.TrimSpace(string(root)), "./cmd/tidemark", buildFlags...)
}

// BuildProgram builds a main package in moduleDirectory, and returns the path of the binary.
func (e *Environment) BuildProgram(ctx context.Context, name, moduleDirectory, packagePath string, buildFlags ...string) (string, error) {
	path := filepath.Join(e.Directory, name)
	arguments := slices.Concat([]string{"-C", moduleDirectory, "build", "-o", path}, buildFlags, []string{packagePath})
	if output, err := exec.CommandContext(ctx, "go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", packagePath, err, output)
	}
	return path, nil
}

// RunLoad runs the generator and logs one line. A violation or an incomplete read-back is an error.
func (e *Environment) RunLoad(ctx context.Context, label string, config workload.Config) (*workload.Report, error) {
	config.HistoryPath, config.PacingInterval = filepath.Join(e.Directory, "history"), e.PacingInterval
	report, err := workload.Run(ctx, config)
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	e.Table.CountChecks(report)
	log.Printf("%s: %.0f reads/s (p50 %.2f, p99 %.2f ms), %.0f writes/s (p99 %.1f ms), %d failed; cores: %.2f server, %.2f generator; steal %.0f%%",
		label, report.ReadsPerSecond, report.ReadLatency.P50, report.ReadP99Milliseconds, report.WritesPerSecond, report.WriteP99Milliseconds,
		report.FailedReadCount+report.FailedWriteCount,
		report.ServerCPUSeconds/report.DurationSeconds, report.GeneratorCPUSeconds/report.DurationSeconds, 100*report.StealFraction)
	if report.ViolationCount > 0 || report.UnverifiedKeyCount > 0 {
		failure := fmt.Errorf("%s: %d violations, and %d keys could not be read back", label, report.ViolationCount, report.UnverifiedKeyCount)
		keptPath := e.Directory + ".history"
		log.Printf("keeping the history in %s", keptPath)
		return nil, errors.Join(failure, os.Rename(config.HistoryPath, keptPath), report.PrintSummary(os.Stderr))
	}
	return report, nil
}

// IsLoadHeld reports whether a run completed its open-loop rates without a failure.
func IsLoadHeld(config workload.Config, report *workload.Report) bool {
	const minFraction = 0.97
	return report.FailedReadCount+report.FailedWriteCount == 0 &&
		report.ReadsPerSecond >= minFraction*float64(config.ReadsPerSecond) && report.WritesPerSecond >= minFraction*float64(config.WritesPerSecond)
}

// LogResult logs a table's row as soon as it is known, with the state of the generator and the causes of failures.
func LogResult(cells []string, report *workload.Report) {
	log.Printf("%q; generator %.1f cores, steal %.0f%%", cells, report.GeneratorCPUSeconds/report.DurationSeconds, 100*report.StealFraction)
	if report.FailedReadCount+report.FailedWriteCount > 0 {
		log.Printf("failed reads by code: %v; failed writes: %v", report.ReadFailures, report.WriteFailures)
	}
}
