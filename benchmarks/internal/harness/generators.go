package harness

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

// RunGenerators divides readRate among generatorCount processes of StartBench, each with its own connections.
// Their warm-up begins at startTime. It returns the report of their merged histories.
func (d *Demo) RunGenerators(
	ctx context.Context, generatorCount int, startTime time.Time, readRate float64, flags ...string,
) (*workload.Report, error) {
	group, generatorContext := errgroup.WithContext(ctx)
	historyPaths := make([]string, generatorCount)
	for index := range generatorCount {
		historyPaths[index] = filepath.Join(d.environment.Directory, fmt.Sprintf("%d.history", index))
		// The ticks of separate machines are not in phase.
		phase := d.environment.PacingInterval * time.Duration(index) / time.Duration(generatorCount)
		group.Go(func() error {
			bench, err := d.StartBench(generatorContext, readRate/float64(generatorCount), slices.Concat(flags, []string{
				"--history", historyPaths[index], fmt.Sprintf("--generator=%d/%d", index, generatorCount),
				fmt.Sprint("--start-at=", startTime.Add(phase).UnixNano()),
			})...)
			if err == nil {
				_, err = bench.WaitForReport()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	check := &Bench{Cmd: exec.CommandContext(ctx, d.Executable, append([]string{"bench", "check", "--json"}, historyPaths...)...)}
	check.Stdout, check.Stderr = &check.output, &check.errorOutput
	if err := check.Start(); err != nil {
		return nil, err
	}
	return check.WaitForReport()
}
