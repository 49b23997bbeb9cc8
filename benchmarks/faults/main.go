// Command faults runs the scenarios of package faultsuite, and exits with 1 if one fails.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
	"github.com/tidemark-db/tidemark/internal/testing/faultsuite"
)

func main() {
	config := faultsuite.Config{Output: os.Stdout}
	flags := flag.NewFlagSet("faults", flag.ExitOnError)
	names := flags.String("scenario", "random", "`names` of scenarios, separated by commas, or all")
	flags.DurationVar(&config.Duration, "duration", 5*time.Minute, "length of the scenarios that have no natural end")
	flags.Uint64Var(&config.Seed, "seed", 1, "determines the faults and the requests")
	flags.IntVar(&config.Scale.NodeCount, "nodes", 0, "initial node count (default: the scenario's)")
	flags.IntVar(&config.Scale.RangeCount, "ranges", 0, "initial range count (default: the scenario's)")
	flags.IntVar(&config.Scale.KeyCount, "keys", 0, "key count (default: the scenario's)")
	flags.Var(&config.Scale.ReadsPerSecond, "reads-per-second", "`rate` of reads (default: the scenario's)")
	flags.Var(&config.Scale.WritesPerSecond, "writes-per-second", "`rate` of writes (default: the scenario's)")
	flags.Usage = func() { printUsage(flags) }
	harness.RunMain(flags, os.Args[1:], func(ctx context.Context, environment *harness.Environment) error {
		// The environment's own directory is always deleted, and a failed scenario's files must stay.
		config.Directory = filepath.Dir(environment.Directory)
		config.Executable, config.NodeArguments, config.PacingInterval = environment.Executable, environment.NodeArguments, environment.PacingInterval
		return runScenarios(ctx, *names, config)
	})
}

func printUsage(flags *flag.FlagSet) {
	writer := tabwriter.NewWriter(flags.Output(), 0, 0, 2, ' ', 0)
	fmt.Fprint(writer, "Usage: go run ./benchmarks/faults [flags]\n\nScenarios:\n")
	for _, scenario := range faultsuite.Scenarios {
		fmt.Fprintf(writer, "  %s\t%s\n", scenario.Name, scenario.Summary)
	}
	fmt.Fprint(writer, "\nFlags:\n")
	_ = writer.Flush()
	flags.PrintDefaults()
}

func runScenarios(ctx context.Context, names string, config faultsuite.Config) error {
	scenarios := faultsuite.Scenarios
	if names != "all" {
		scenarios = nil
		for name := range strings.SplitSeq(names, ",") {
			scenario, err := faultsuite.FindScenario(name)
			if err != nil {
				return fmt.Errorf("--scenario: %w; --help lists them", err)
			}
			scenarios = append(scenarios, scenario)
		}
	}
	var failures []error
	for _, scenario := range scenarios {
		fmt.Printf("=== %s: %s\n", scenario.Name, scenario.Summary)
		if err := scenario.Run(ctx, config); err != nil {
			failures = append(failures, err)
			fmt.Printf("--- FAIL %s\n", scenario.Name)
		} else {
			fmt.Printf("--- PASS %s\n", scenario.Name)
		}
		if ctx.Err() != nil {
			break
		}
	}
	return errors.Join(failures...)
}
