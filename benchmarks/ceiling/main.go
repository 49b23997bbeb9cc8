// Command ceiling measures how many small puts one node commits per second, in a closed loop.
//
//	go run ./benchmarks/ceiling
//	go run ./benchmarks/ceiling --baseline old/tidemark
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tidemark-db/tidemark/benchmarks/internal/harness"
)

const (
	targetWritesPerSecond = 700_000
	// connectDuration is the time that the generators have to start.
	connectDuration = 2 * time.Second
	// uniformWorkload writes to all ranges.
	uniformWorkload = "written_range_fraction: 1\n"
)

// settings are the command's flags.
type settings struct {
	harness.Profile
	baseline                                             string
	valueBytes, generatorCount, concurrency, repeatCount int
}

func main() {
	flags := flag.NewFlagSet("ceiling", flag.ExitOnError)
	s := settings{Profile: harness.Profiles["ceiling"]}
	s.AddFlags(flags)
	flags.StringVar(&s.baseline, "baseline", "", "`path` of another build, to alternate with")
	flags.IntVar(&s.valueBytes, "value-size", 32, "`bytes` per value")
	flags.IntVar(&s.generatorCount, "generators", 4, "`number` of generator processes; one sends at most about 460,000 puts a second")
	flags.IntVar(&s.concurrency, "concurrency", 32_768, "`number` of puts in flight, from all generators together")
	flags.IntVar(&s.repeatCount, "repeats", 3, "runs per build, each on a new cluster")
	harness.RunMain(flags, os.Args[1:], s.runBuilds)
}

func (s *settings) runBuilds(ctx context.Context, environment *harness.Environment) error {
	if s.generatorCount < 1 || s.concurrency < s.generatorCount {
		return fmt.Errorf("--generators is %d, expected 1 to --concurrency, which is %d", s.generatorCount, s.concurrency)
	}
	builds, err := environment.ListBuilds(s.baseline)
	workloadPath := filepath.Join(environment.Directory, "workload.yaml")
	if err := errors.Join(err, os.WriteFile(workloadPath, []byte(uniformWorkload), 0o600)); err != nil {
		return err
	}
	environment.Table.Setup = fmt.Sprintf("%d nodes, %d ranges, %d keys, values of %d bytes, %d puts in flight from %d generators",
		s.NodeCount, s.RangeCount, s.KeyCount, s.valueBytes, s.concurrency, s.generatorCount)
	for range s.repeatCount {
		for _, build := range builds {
			if err := s.measureBuild(ctx, environment, build, workloadPath); err != nil {
				return fmt.Errorf("%s: %w", build.Name, err)
			}
		}
	}
	return nil
}

func (s *settings) measureBuild(ctx context.Context, environment *harness.Environment, build harness.Build, workloadPath string) error {
	demo, err := environment.StartDemo(ctx, build, s.Profile, fmt.Sprint("--value-size=", s.valueBytes), "--round-trips=0")
	if err != nil {
		return err
	}
	defer demo.Stop()
	report, err := demo.RunGenerators(ctx, s.generatorCount, time.Now().Add(connectDuration), 0,
		"--workload", workloadPath, "--writes-per-second=max", fmt.Sprint("--concurrency=", s.concurrency/s.generatorCount),
		"--warm-up", s.GetWarmUp().String(), "--duration", s.Duration.String(), "--overwrite")
	if err != nil {
		return err
	}
	environment.Table.CountChecks(report)
	result := fmt.Sprintf("%.0f; %.2f µs of CPU time each; %d failed",
		report.WritesPerSecond, 1e6*report.ServerCPUSeconds/(report.WritesPerSecond*report.DurationSeconds), report.FailedWriteCount)
	environment.Table.AddRow("Puts a second, "+build.Name, result, fmt.Sprint(">= ", targetWritesPerSecond), report.WritesPerSecond >= targetWritesPerSecond)
	return nil
}
